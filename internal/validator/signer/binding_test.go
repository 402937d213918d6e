package signer

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyACopyOfAFileInUseWaitsForItsFence(t *testing.T) {
	directory := t.TempDir()
	if readBirthTime(directory) == 0 {
		t.Skip("the file system has no birth times")
	}
	openSigner := func(path string) *Signer {
		opened, err := Open(path, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), func(err error) { t.Error(err) })
		require.NoError(t, err)
		return opened
	}
	copyFile := func(sourcePath string) string {
		time.Sleep(20 * time.Millisecond) // Birth times have the resolution of a kernel tick.
		contents, err := os.ReadFile(sourcePath)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), StateFileName)
		require.NoError(t, os.WriteFile(path, contents, 0o600))
		return path
	}
	requireDecision := func(expected SigningDecision, path string, overrideHeight int64) {
		t.Helper()
		opened := openSigner(path)
		decision, err := NewSigningPolicy(opened, overrideHeight).EvaluateObservation(Observation{Height: 5, IsNeeded: true})
		require.NoError(t, err)
		require.Equal(t, expected, decision)
		require.NoError(t, opened.Close())
	}

	path := filepath.Join(directory, StateFileName)
	running := openSigner(path)
	require.NoError(t, running.excludeThrough(getEndPosition(5)))
	backupPath := copyFile(path)
	require.NoError(t, running.file.handle.Close()) // A crash.
	requireDecision(DecisionResumed, path, 0)
	requireDecision(DecisionResumed, copyFile(path), 0)

	requireDecision(DecisionUnusable, backupPath, 0)
	requireDecision(DecisionUnusable, backupPath, 0)
	requireDecision(DecisionOverridden, backupPath, 6)
	requireDecision(DecisionResumed, backupPath, 0)

	// After a crash, an older release replaces the file and writes a record.
	running = openSigner(path)
	require.NoError(t, running.file.writeRecord(record{position: Position{Height: 6, Step: StepProposal}}))
	require.NoError(t, running.file.handle.Close())
	requireDecision(DecisionResumed, copyFile(path), 0)
}
