package signer

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestStateIDLastsAsLongAsTheFile(t *testing.T) {
	directory := t.TempDir()
	stateID := openSigner(t, directory).StateID()
	require.NoError(t, openSigner(t, directory).SignVote(ledgerID, newPrevote(1, 0, 1)))
	require.Equal(t, stateID, openSigner(t, directory).StateID())
	require.NotEqual(t, stateID, openSigner(t, t.TempDir()).StateID())
}

func TestTornCreationStartsANewState(t *testing.T) {
	directory := t.TempDir()
	openSigner(t, directory)
	require.NoError(t, os.Truncate(filepath.Join(directory, StateFileName), slotBytes/2))
	stateID := openSigner(t, directory).StateID()
	require.NotZero(t, stateID)
	require.Equal(t, stateID, openSigner(t, directory).StateID())
}

func TestPeerStateRegistryKeepsTheFirstIDOfEachKeyAcrossRestarts(t *testing.T) {
	path := filepath.Join(t.TempDir(), "registry")
	for _, step := range []struct{ key, announced, expected byte }{{1, 0, 0}, {1, 5, 5}, {1, 6, 5}, {2, 6, 6}, {1, 0, 5}} {
		registry, err := OpenPeerStateRegistry(path, func(err error) { t.Error(err) })
		require.NoError(t, err)
		firstID, err := registry.RecordFirstStateID(protocol.PublicKey{step.key}, protocol.Hash{step.announced})
		require.NoError(t, err)
		require.Equal(t, protocol.Hash{step.expected}, firstID, "%+v", step)
	}
}

func TestPeerStateRegistryConfirmsNothingAfterAFailedWrite(t *testing.T) {
	var failure error
	registry, err := OpenPeerStateRegistry(filepath.Join(t.TempDir(), "missing", "registry"), func(err error) { failure = err })
	require.NoError(t, err)
	for range 2 {
		_, err = registry.RecordFirstStateID(protocol.PublicKey{1}, protocol.Hash{1})
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
	require.ErrorIs(t, failure, fs.ErrNotExist)
}

func TestPeerStateRegistryOpensVersion1AndDetectsLaterDamage(t *testing.T) {
	path := filepath.Join(t.TempDir(), "registry")
	key, stateID := protocol.PublicKey{1}, protocol.Hash{5}
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "version = 1\n\n[first_state_ids]\n%s = '%s'\n", key, stateID), 0o600))
	registry, err := OpenPeerStateRegistry(path, func(err error) { t.Error(err) })
	require.NoError(t, err)
	firstID, err := registry.RecordFirstStateID(key, protocol.Hash{6})
	require.NoError(t, err)
	require.Equal(t, stateID, firstID)
	_, err = registry.RecordFirstStateID(protocol.PublicKey{2}, protocol.Hash{6})
	require.NoError(t, err)

	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	text := string(contents)
	for _, damaged := range []string{
		strings.Replace(text, stateID.String(), protocol.Hash{7}.String(), 1),
		strings.Replace(text, key.String(), protocol.PublicKey{3}.String(), 1),
		strings.Split(text, key.String())[0],
		"",
	} {
		require.NoError(t, os.WriteFile(path, []byte(damaged), 0o600))
		_, err = OpenPeerStateRegistry(path, nil)
		require.ErrorContains(t, err, "checksum")
	}
}
