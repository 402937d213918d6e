package custody

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func loadConfigText(t *testing.T, text string) (*Config, error) {
	path := filepath.Join(t.TempDir(), "custody.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadConfig(path)
}

func TestDocumentedConfigurationLoads(t *testing.T) {
	guide, err := os.ReadFile("../../docs/custody.md")
	require.NoError(t, err)
	config, err := loadConfigText(t, string(regexp.MustCompile("(?s)```toml\n(.*?)```").FindSubmatch(guide)[1]))
	require.NoError(t, err)
	require.Equal(t, filepath.Join(filepath.Dir(config.path), "hot.key"), config.KeyFile)
	require.Equal(t, "500000000000", config.Withdrawals.Limits[0].PerDay.String())
}

func TestConfigRefusesUnsafeSettings(t *testing.T) {
	const base = "version = 1\nkey_file = 'hot.key'\n"
	for settings, expected := range map[string]string{
		"listen_address = ':7400'":                    "is not on loopback",
		"listen_address = '192.0.2.1:7400'":           "is not on loopback",
		"token_file = s3cret":                         "line 3",
		"tls_key_file = 'tls.key'":                    "need each other",
		"database = 'host=db password=s3cret'":        "looks like a connection string",
		"token = 's3cret'":                            `unknown key "token"`,
		"[[withdrawals.limits]]\nledger = 'kestrel'":  `"withdrawals.limits[0].denom" is missing`,
		"[withdrawals]\nlimits = [{per_week = '10'}]": "unknown key",
	} {
		_, err := loadConfigText(t, base+settings)
		require.ErrorContains(t, err, expected, settings)
		require.NotContains(t, err.Error(), "s3cret")
	}
	config, err := loadConfigText(t, base+"listen_address = ':7400'\nallow_plaintext = true\n[withdrawals]\nallowed_receivers = []")
	require.NoError(t, err)
	require.NotNil(t, config.Withdrawals.AllowedReceivers, "an empty list allows no receiver")
}

func TestTokensAreRequiredAndNeverQuoted(t *testing.T) {
	config := NewConfig("")
	for text, expected := range map[string]string{"": "has no token", testToken + "\ns3cret": "token 2 of $" + TokenVariable + " has 6 characters"} {
		t.Setenv(TokenVariable, text)
		_, err := config.loadTokens()
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "s3cret")
	}
	t.Setenv(TokenVariable, testToken+"\r\n\r\n"+strings.ToUpper(testToken))
	tokens, err := config.loadTokens()
	require.NoError(t, err)
	require.Equal(t, []string{testToken, strings.ToUpper(testToken)}, tokens)

	config.TokenFile = testToken
	_, err = config.loadTokens()
	require.ErrorContains(t, err, "token_file names no existing file")
	require.NotContains(t, err.Error(), testToken)
}
