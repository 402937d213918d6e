package bench

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryCommittedScenarioIsValid(t *testing.T) {
	for _, pattern := range []string{"../../scenarios/*.json", "../../scenarios/short/*.json"} {
		paths, err := filepath.Glob(pattern)
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			_, err := LoadScenario(path)
			require.NoError(t, err)
		}
	}
}

func TestInvalidValidatorSettingIsAnErrorBeforeTheRun(t *testing.T) {
	for settings, expected := range map[string]string{
		`{"retention": "1m"}`:          `validator_settings: unknown key "retention"`,
		`{"history_retention": "-1m"}`: "history_retention",
	} {
		path := filepath.Join(t.TempDir(), "scenario.json")
		text := `{"accounts": 1, "validators": {"kestrel": 1, "osprey": 1}, "validator_settings": ` + settings + `}`
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := LoadScenario(path)
		require.ErrorContains(t, err, expected)
	}
}
