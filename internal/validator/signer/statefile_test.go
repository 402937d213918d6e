package signer

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOpenWritesTheStateAgainUnchanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "signing-state")
	file, err := openStateFile(path)
	require.NoError(t, err)
	require.NoError(t, file.writeRecord(record{position: Position{Height: 1}}))
	require.NoError(t, file.handle.Close())
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	oldTime := time.Unix(1, 0)
	require.NoError(t, os.Chtimes(path, oldTime, oldTime))

	file, err = openStateFile(path)
	require.NoError(t, err)
	require.NoError(t, file.handle.Close())
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.True(t, info.ModTime().After(oldTime))
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// A power loss can destroy the sectors of a write, even one that changes no byte.
func TestOpenDoesNotOverwriteTheOnlyCopy(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, openSigner(t, directory).SignVote(ledgerID, newPrevote(1, 0, 1)))
	originalPath := filepath.Join(directory, "original")
	require.NoError(t, os.Link(filepath.Join(directory, StateFileName), originalPath))
	oldTime := time.Unix(1, 0)
	require.NoError(t, os.Chtimes(originalPath, oldTime, oldTime))

	require.Equal(t, Position{1, 0, StepPrevote}, openSigner(t, directory).Position())
	info, err := os.Stat(originalPath)
	require.NoError(t, err)
	require.Equal(t, oldTime, info.ModTime())
}

func TestOpenRemovesTheTemporaryFilesOfAKilledProcess(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, openSigner(t, directory).SignVote(ledgerID, newPrevote(1, 0, 1)))
	suffix := "." + rand.Text() + ".tmp"
	isKept := map[string]bool{StateFileName + suffix: false, "peers" + suffix: false, StateFileName + ".1" + suffix: true, StateFileName + ".backup.tmp": true}
	for name := range isKept {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}

	require.Equal(t, Position{1, 0, StepPrevote}, openSigner(t, directory).Position())
	_, err := OpenPeerStateRegistry(filepath.Join(directory, "peers"), nil)
	require.NoError(t, err)
	for name, expected := range isKept {
		_, err := os.Stat(filepath.Join(directory, name))
		require.Equal(t, expected, err == nil, name)
	}
}
