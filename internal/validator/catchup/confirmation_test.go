package catchup

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// Of three configured peers, one serves the header, the second lacks it, and the third is down.
func TestSignerOfAPeersLatestBlockConfirmsItFromTheHeightBelow(t *testing.T) {
	const changeHeight = 3
	for name, test := range map[string]struct {
		headerHeight, sourceHeight, secondHeight uint64
		isSecondSigner, expectConfirmed          bool
	}{
		"set change":                    {changeHeight, changeHeight, changeHeight - 1, true, true},
		"first block":                   {1, 1, 0, true, true},
		"set change by other keys":      {changeHeight, changeHeight, changeHeight - 1, false, false},
		"first block by other keys":     {1, 1, 0, false, false},
		"signer is further behind":      {changeHeight, changeHeight, 0, true, false},
		"empty signer of an old header": {1, changeHeight, 0, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			pair, history := buildHistory(t, protocol.Version2, 1)
			require.True(t, pair.Kestrel.GetBlock(changeHeight).Header.ChangesValidators())
			view, err := pair.Genesis.GetView(pair.Kestrel.ID)
			require.NoError(t, err)
			header := pair.Kestrel.GetBlock(test.headerHeight).Header
			voters := header.ListVoters(view.Host.Validators)
			secondKey := protocol.GeneratePrivateKey()
			if test.isSecondSigner {
				secondKey = pair.Kestrel.GetValidatorKey(voters[1])
			}
			var meshKeys []ed25519.PrivateKey
			for _, key := range []protocol.PrivateKey{pair.Kestrel.GetValidatorKey(voters[0]), secondKey, protocol.GeneratePrivateKey()} {
				seed := key.Seed()
				meshKeys = append(meshKeys, ed25519.NewKeyFromSeed(seed[:]))
			}
			meshes := peertest.StartMeshes(t, len(meshKeys), meshKeys...)
			peers := []protocol.PublicKey{voters[0], secondKey.PublicKey(), voters[2]}
			var responses peersync.StatusResponses
			for index, height := range []uint64{test.sourceHeight, test.secondHeight} {
				(&peersync.Server{Store: copyHistory(t, history, height)}).RegisterHandlers(meshes[index])
				responses = append(responses, peersync.StatusResponse{PublicKey: peers[index], Status: peersync.Status{Height: height}})
			}
			confirmer, err := newConfirmer(&Options{Genesis: view, Mesh: meshes[2], Peers: peers, Store: openTestStore(t)})
			require.NoError(t, err)

			isConfirmed := func() bool {
				return confirmer.confirmHeader(t.Context(), header, responses, test.headerHeight-1) == nil
			}
			if test.expectConfirmed {
				// Like the syncer, this repeats a round of requests that exceeds confirmationTimeout.
				require.Eventually(t, isConfirmed, 20*confirmationTimeout, confirmationTimeout/100)
			} else {
				require.False(t, isConfirmed())
			}
		})
	}
}

// Of three configured peers, one has blocks, the second is at height 0, and the third is down.
func TestPeerAtHeightZeroCountsOnlyForAValidatorThatNeverHadABlock(t *testing.T) {
	const changeHeight = 3
	for name, test := range map[string]struct {
		isAtGenesis     bool
		sourceHeight    uint64
		expectConfirmed bool
	}{
		"missed the first blocks": {true, changeHeight - 1, true},
		"lost its blocks":         {false, changeHeight - 1, false},
		"missed a set change":     {true, changeHeight, false},
	} {
		t.Run(name, func(t *testing.T) {
			pair, history := buildHistory(t, protocol.Version2, 1)
			view, err := pair.Genesis.GetView(pair.Kestrel.ID)
			require.NoError(t, err)
			meshes := peertest.StartMeshes(t, 3)
			options := &Options{Genesis: view, Mesh: meshes[2], Store: openTestStore(t), IsAtGenesis: func() bool { return test.isAtGenesis }}
			var responses peersync.StatusResponses
			for index, height := range []uint64{test.sourceHeight, 0} {
				server := &peersync.Server{Store: copyHistory(t, history, height)}
				server.RegisterHandlers(meshes[index])
				options.Peers = append(options.Peers, protocol.PublicKey(meshes[index].LocalID()))
				responses = append(responses, peersync.StatusResponse{PublicKey: options.Peers[index], Status: peersync.Status{Height: height}})
			}
			options.Peers = append(options.Peers, protocol.GeneratePrivateKey().PublicKey())
			confirmer, err := newConfirmer(options)
			require.NoError(t, err)

			isConfirmed := func() bool {
				return confirmer.confirmHeader(t.Context(), pair.Kestrel.GetBlock(1).Header, responses, 0) == nil
			}
			if test.expectConfirmed {
				require.Eventually(t, isConfirmed, 20*confirmationTimeout, confirmationTimeout/100)
			} else {
				require.False(t, isConfirmed())
			}
		})
	}
}

// copyHistory returns a store with the headers of source up to lastHeight, without events.
func copyHistory(t *testing.T, source *store.Store, lastHeight uint64) *store.Store {
	storage := openTestStore(t)
	for height := uint64(1); height <= lastHeight; height++ {
		block, err := source.GetBlock(height)
		require.NoError(t, err)
		require.NoError(t, storage.AppendBlock(block))
		listed, err := source.ListEvents(height)
		require.NoError(t, err)
		events := make([]protocol.EncodedEvent, len(listed))
		for index, event := range listed {
			bodies, err := source.ReadEventBodies(height, []int{index})
			require.NoError(t, err)
			events[index] = protocol.EncodedEvent{Kind: event.Kind, Body: bodies[0], BodyHash: event.BodyHash}
		}
		require.NoError(t, storage.AppendEvents(height, events))
	}
	return storage
}
