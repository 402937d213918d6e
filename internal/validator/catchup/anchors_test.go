package catchup

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// servePartialHistory makes mesh a peer that has only the given heights of source.
func servePartialHistory(t *testing.T, pair *ledgertest.Pair, source *store.Store, mesh *peer.Mesh, heights []uint64) {
	storage := importLatestBlock(t, pair, source, nil, mesh).Store
	for _, height := range heights {
		block, err := source.GetBlock(height)
		require.NoError(t, err)
		fetched := store.FetchedBlock{LoggedBlock: *block, Events: pair.Kestrel.GetBlock(height).Events}
		require.NoError(t, storage.FillHistoryGap([]store.FetchedBlock{fetched}))
	}
	(&peersync.Server{Store: storage}).RegisterHandlers(mesh)
}

// In buildHistory, the current set signs heights 1 to 3, 8 and 9, and a retired set signs 4 to 7.
func TestBackfillContinuesBelowAHeightThatNoPeerHas(t *testing.T) {
	for name, test := range map[string]struct {
		version protocol.Version
		// honestHeights has the heights of each honest peer, and forkedHeights those of a peer with another history.
		honestHeights [][]uint64
		forkedHeights []uint64
		expected      string
	}{
		"signed by the current set":   {protocol.Version2, [][]uint64{{1, 8, 9}, {3, 5, 6, 7}}, nil, "1 to 1, 3 to 3, 5 to 9"},
		"end of the gap is missing":   {protocol.Version2, [][]uint64{{4, 5, 6, 7, 8}}, nil, "4 to 8"},
		"retired set and two peers":   {protocol.Version2, [][]uint64{{4, 5, 6}, {6}}, nil, "4 to 6"},
		"fork by a retired set":       {protocol.Version2, [][]uint64{{4, 5}}, []uint64{4, 5}, "none"},
		"version 1 and two peers":     {protocol.Version1, [][]uint64{{1, 2}, {1, 2}}, []uint64{1, 2}, "1 to 2"},
		"version 1 of other networks": {protocol.Version1, nil, []uint64{1, 2, 3}, "none"},
	} {
		t.Run(name, func(t *testing.T) {
			pair, honest := buildHistory(t, test.version, 1)
			forkedPair, forked := buildHistory(t, test.version, 2)
			var keys []ed25519.PrivateKey
			for _, validator := range pair.Kestrel.State().Validators() {
				seed := pair.Kestrel.GetValidatorKey(validator.PublicKey).Seed()
				keys = append(keys, ed25519.NewKeyFromSeed(seed[:]))
			}
			meshes := peertest.StartMeshes(t, len(keys), keys...)
			changes, err := honest.ListValidatorSetChanges(0, 0)
			require.NoError(t, err)
			options := importLatestBlock(t, pair, honest, changes, meshes[0])
			require.Equal(t, eventlog.Ranges{{First: 1, Last: 9}}, options.Store.ListHistoryGaps())
			servePartialHistory(t, forkedPair, forked, meshes[1], test.forkedHeights)
			for index, heights := range test.honestHeights {
				servePartialHistory(t, pair, honest, meshes[2+index], heights)
			}

			for hasProgressed := true; hasProgressed; {
				hasProgressed, err = fillNewestGap(t.Context(), options, options.Store.ListHistoryGaps())
				require.NoError(t, err)
			}
			require.Equal(t, test.expected, options.Store.GetHistoryRanges().String())
			for height := uint64(1); height <= honest.LatestHeight(); height++ {
				if header, err := loadHeader(options.Store, height); err == nil {
					require.Equal(t, pair.Kestrel.GetBlock(height).Header.Hash(), header.Hash())
				}
			}
		})
	}
}
