package keyderive_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/sdk/keyderive"
)

// The vectors' keys were computed with the crypto module of Node.js. The TypeScript client reads the same file.
func TestRestoreKeyMatchesVectors(t *testing.T) {
	var vectors struct {
		Valid, Invalid []struct {
			Name, Input, Cause string
			Position           int
			PublicKey          string `json:"public_key"`
		}
	}
	text, err := os.ReadFile("../../../docs/mnemonic-vectors.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &vectors))
	require.NotEmpty(t, vectors.Valid)
	require.NotEmpty(t, vectors.Invalid)

	for _, vector := range vectors.Valid {
		key, err := keyderive.RestoreKey(vector.Input, 0)
		require.NoError(t, err, vector.Name)
		require.Equal(t, vector.PublicKey, key.PublicKey().String(), vector.Name)
	}
	for _, vector := range vectors.Invalid {
		_, err := keyderive.RestoreKey(vector.Input, 0)
		require.ErrorIs(t, err, keyderive.ErrInvalidMnemonic, vector.Name)
		expectedText := map[string]string{
			"word_count": "word count", "numbering": "numbering", "checksum": "checksum",
			"unknown_word": fmt.Sprintf("word %d is not", vector.Position),
		}[vector.Cause]
		require.NotEmpty(t, expectedText, vector.Name)
		require.ErrorContains(t, err, expectedText, vector.Name)
		for word := range strings.FieldsSeq(vector.Input) {
			require.NotContains(t, err.Error(), word, vector.Name)
		}
	}
}

func TestGeneratedMnemonicsAreValidAndDistinct(t *testing.T) {
	mnemonic := keyderive.GenerateMnemonic()
	require.Len(t, strings.Fields(mnemonic), 24)
	require.NotEqual(t, mnemonic, keyderive.GenerateMnemonic())
	_, err := keyderive.RestoreKey(mnemonic, 0)
	require.NoError(t, err)
}
