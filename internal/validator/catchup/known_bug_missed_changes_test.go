//go:build knownbugs

package catchup

import (
	"context"
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Validators 4 to 7 replace 0 to 3, and are replaced by them again. All crash when only validator 4 has stored the second
// change. Validators 0 and 1 have missed both changes, so they are below the first, like the local validator 2.
// Validators 5 and 6 have the first. Quorums of both sets run, and the ledger needs the local one.
func TestKnownBugValidatorThatMissedTwoSetChangesStalls(t *testing.T) {
	const localIndex, sourceIndex = 2, 4
	pair, history := buildHistory(t, protocol.Version2, 1)
	changes, err := history.ListValidatorSetChanges(0, 0)
	require.NoError(t, err)
	require.Len(t, changes, 2)
	firstHeight, secondHeight := changes[0].Height, changes[1].Height
	view, err := pair.Genesis.GetView(pair.Kestrel.ID)
	require.NoError(t, err)
	var publicKeys []protocol.PublicKey
	var meshKeys []ed25519.PrivateKey
	for index := range 8 {
		publicKeys = append(publicKeys, pair.Kestrel.DeriveValidators(index, 1)[0].PublicKey)
		seed := pair.Kestrel.GetValidatorKey(publicKeys[index]).Seed()
		meshKeys = append(meshKeys, ed25519.NewKeyFromSeed(seed[:]))
	}
	// confirmFirstChange returns the result for the running peers at heights, with absentPeerCount more in Peers.
	confirmFirstChange := func(heights map[int]uint64, absentPeerCount int) error {
		meshes := peertest.StartMeshes(t, len(meshKeys), meshKeys...)
		options := Options{Genesis: view, Mesh: meshes[localIndex], Store: openTestStore(t)}
		for index, key := range publicKeys {
			if index != localIndex {
				options.Peers = append(options.Peers, key)
			}
		}
		for range absentPeerCount {
			options.Peers = append(options.Peers, protocol.GeneratePrivateKey().PublicKey())
		}
		attempt := syncAttempt{height: firstHeight - 1, validators: view.Host.Validators}
		attempt.source.PublicKey = publicKeys[sourceIndex]
		attempt.fetchHeader = func(context.Context, uint64) (*lightclient.Header, error) { return nil, errSourceFailed }
		for index, height := range heights {
			(&peersync.Server{Store: copyHistory(t, history, height)}).RegisterHandlers(meshes[index])
			attempt.responses = append(attempt.responses, peersync.StatusResponse{PublicKey: publicKeys[index], Status: peersync.Status{Height: height}})
		}
		syncer := NewSyncer(options)
		syncer.confirmer, err = newConfirmer(&syncer.options)
		require.NoError(t, err)
		return syncer.confirmDownload(t.Context(), attempt, pair.Kestrel.GetBlock(firstHeight).Header)
	}
	// A third set of four has retired or is not yet started.
	const absentPeerCount = 4
	heights := map[int]uint64{0: firstHeight - 1, 1: firstHeight - 1, 4: secondHeight - 1, 5: secondHeight - 1, 6: secondHeight - 1}
	require.NoError(t, confirmFirstChange(heights, absentPeerCount), "all peers list the same last change")
	heights[sourceIndex] = secondHeight
	require.NoError(t, confirmFirstChange(heights, absentPeerCount), "BUG: peers that list different last set changes confirm neither")
}
