package config_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/config"
)

func writeConfig(t *testing.T, contents string) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "validator.toml")
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

func TestMinimalFileGetsDefaultsAndResolvedPaths(t *testing.T) {
	path := writeConfig(t, "\ufeffledger_id = 'kestrel'\r\n\r\n")
	loaded, err := config.LoadValidator(path)
	require.NoError(t, err)
	require.Equal(t, "127.0.0.1:7100", loaded.APIAddress)
	require.Equal(t, filepath.Join(filepath.Dir(path), "data"), loaded.DataDirectory)
}

func TestErrorNamesTheInvalidKey(t *testing.T) {
	for key, line := range map[string]string{
		"api_adress":                  "api_adress = '127.0.0.1:1'", //nolint:misspell // The unknown key is the test case.
		"version":                     "version = 2",
		"peer_address":                "peer_address = '127.0.0.1:70000'",
		"data_directory":              "data_directory = ''",
		"tls_key_file":                "tls_certificate_file = 'certificate.pem'",
		"history_retention":           "history_retention = '-1h'",
		"disk_reserve_megabytes":      "disk_reserve_megabytes = -1",
		"log_level":                   "log_level = 'verbose'",
		"max_transactions_per_second": "max_transactions_per_second = -1",
		"peers[0].public_key":         "[[peers]]\nconsensus_address = '127.0.0.1:1'\npeer_address = '127.0.0.1:2'",
	} {
		_, err := config.LoadValidator(writeConfig(t, "ledger_id = 'kestrel'\n"+line))
		require.ErrorContains(t, err, key)
	}
}

func TestBlockBodiesKeyOfTheFirstReleaseStillLoads(t *testing.T) {
	for _, value := range []string{"compact", "inline"} {
		_, err := config.LoadValidator(writeConfig(t, "ledger_id = 'kestrel'\nblock_bodies = '"+value+"'"))
		require.NoError(t, err)
	}
}

func TestHistoryIsDeletedOnlyWithTheOperatorsConsent(t *testing.T) {
	for lines, expected := range map[string]time.Duration{
		"":                               0,
		"history_retention = '168h0m0s'": 0, // Release 0.3.0 generated this line.
		"history_retention = '7d'\narchives = ['https://gateway.example/kestrel/archive']": 168 * time.Hour,
		"allow_history_loss = true":                           0,
		"history_retention = '7d'\nallow_history_loss = true": 168 * time.Hour,
	} {
		loaded, err := config.LoadValidator(writeConfig(t, "ledger_id = 'kestrel'\n"+lines))
		require.NoError(t, err)
		require.Equal(t, expected, loaded.GetRetention(), lines)
	}
}
