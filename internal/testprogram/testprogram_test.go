package testprogram

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// outcomeRecorder records how a test would end.
type outcomeRecorder struct {
	testing.TB
	outcome string
}

func (r *outcomeRecorder) Fatalf(string, ...any) { r.outcome = "failed" }

func (r *outcomeRecorder) Skipf(string, ...any) { r.outcome = "skipped" }

func TestMissingProgramFailsOnlyInCI(t *testing.T) {
	installedPath, err := os.Executable()
	require.NoError(t, err)
	missingPath := filepath.Join(t.TempDir(), "missing")
	for value, expected := range map[string]string{"": "skipped", "true": "failed"} {
		t.Setenv("CI", value)
		recorder := &outcomeRecorder{TB: t}
		require.Equal(t, installedPath, FindExecutable(recorder, missingPath, installedPath))
		require.Empty(t, recorder.outcome)
		FindExecutable(recorder, missingPath)
		require.Equal(t, expected, recorder.outcome)
	}
}
