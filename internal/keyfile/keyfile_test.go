package keyfile_test

import (
	"encoding/hex"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/protocol"
)

func supplyPassphrase(passphrase string) func() (string, error) {
	return func() (string, error) { return passphrase, nil }
}

func writeKey(t *testing.T, passphrase string) (key protocol.PrivateKey, path, contents string) {
	t.Helper()
	key, path = protocol.GeneratePrivateKey(), filepath.Join(t.TempDir(), "account.key")
	require.NoError(t, keyfile.Write(path, key, passphrase))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return key, path, string(text)
}

func formatSeed(key protocol.PrivateKey) string {
	seed := key.Seed()
	return hex.EncodeToString(seed[:])
}

func TestEncryptedKeyNeedsItsPassphrase(t *testing.T) {
	key, path, contents := writeKey(t, "correct horse")
	require.NotContains(t, contents, formatSeed(key))

	publicKey, err := keyfile.ReadPublicKey(path)
	require.NoError(t, err)
	require.Equal(t, key.PublicKey(), publicKey)

	_, err = keyfile.Read(path, supplyPassphrase("incorrect horse"))
	require.ErrorIs(t, err, keyfile.ErrWrongPassphrase)
	_, err = keyfile.Read(path, supplyPassphrase("correct horse "))
	require.ErrorContains(t, err, "white space")

	decrypted, err := keyfile.Read(path, supplyPassphrase("correct horse"))
	require.NoError(t, err)
	require.Equal(t, key.Seed(), decrypted.Seed())
}

func TestPassphraseOpensTheKeyInAnotherUnicodeForm(t *testing.T) {
	_, path, _ := writeKey(t, "cafe\u0301")
	_, err := keyfile.Read(path, supplyPassphrase("caf\u00e9"))
	require.NoError(t, err)
}

func TestKeyFileIsPrivateAndNeverOverwritten(t *testing.T) {
	key, path, _ := writeKey(t, "")
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode().Perm())

	require.ErrorIs(t, keyfile.Write(path, protocol.GeneratePrivateKey(), ""), fs.ErrExist)
	stored, err := keyfile.Read(path, nil)
	require.NoError(t, err)
	require.Equal(t, key.Seed(), stored.Seed())
}

func TestCorruptKeyFileIsRejectedWithoutLeakingTheSeed(t *testing.T) {
	key, path, contents := writeKey(t, "")
	seed := formatSeed(key)
	for expectedError, replacement := range map[string][2]string{
		"version is 2":                {`"version": 1`, `"version": 2`},
		"public_key is missing":       {"public_key", "key"},
		"does not belong to the seed": {key.PublicKey().String(), protocol.GeneratePrivateKey().PublicKey().String()},
		"64 hexadecimal digits":       {seed, seed + "0"},
		"invalid character":           {seed + `"`, seed},
	} {
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(contents, replacement[0], replacement[1], 1)), 0o600))
		_, err := keyfile.Read(path, nil)
		require.ErrorContains(t, err, expectedError)
		require.NotContains(t, err.Error(), seed)
	}
}

func TestPassphraseFileOverridesTheEnvironment(t *testing.T) {
	t.Setenv(keyfile.PassphraseVariable, "from environment")
	passphrase, err := keyfile.NewPassphraseSource("").Get()
	require.NoError(t, err)
	require.Equal(t, "from environment", passphrase)

	path := filepath.Join(t.TempDir(), "passphrase")
	for _, contents := range []string{"from file ", "from file \n", "\ufefffrom file \r\n\r\n"} {
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		passphrase, err = keyfile.NewPassphraseSource(path).GetNew()
		require.NoError(t, err)
		require.Equal(t, "from file ", passphrase)
	}

	require.NoError(t, os.WriteFile(path, []byte("\n"), 0o600))
	_, err = keyfile.NewPassphraseSource(path).GetNew()
	require.ErrorContains(t, err, "is empty")
}
