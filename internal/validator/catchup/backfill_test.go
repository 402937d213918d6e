package catchup

import (
	"context"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
	"github.com/stretchr/testify/require"
)

func openTestStore(t *testing.T) *store.Store {
	storage, err := store.Open(store.Options{Directory: "data", FS: vfs.NewMem(), BlockInterval: time.Second})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, storage.Close()) })
	return storage
}

// buildHistory returns a ledger that transfers amount and then replaces its validators twice, ending
// with the original ones, and a store of its blocks. All such ledgers have the same genesis and keys.
func buildHistory(t *testing.T, version protocol.Version, amount uint64) (*ledgertest.Pair, *store.Store) {
	pair := ledgertest.NewPair(t, ledgertest.Options{Version: version})
	ledger := pair.Kestrel
	ledger.CommitTransactions(ledger.SignOperation(0, ledger.BuildTransfer(amount)))
	for _, validators := range []protocol.ValidatorSet{ledger.DeriveValidators(4, 4), ledger.State().Validators()} {
		ledger.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateValidators, Validators: validators})
		ledger.CommitEmptyBlocks(3)
	}
	storage := openTestStore(t)
	for height := uint64(1); height <= ledger.Height(); height++ {
		block := ledger.GetBlock(height)
		require.NoError(t, storage.AppendBlock(&store.LoggedBlock{
			Height: height, SignedHeader: block.Header.Encode(), ChangesValidatorSet: block.Header.ChangesValidators(),
		}))
		require.NoError(t, storage.AppendEvents(height, block.Events))
	}
	return pair, storage
}

// importLatestBlock returns the options of a validator that has restored a snapshot at the end of source.
func importLatestBlock(
	t *testing.T, pair *ledgertest.Pair, source *store.Store, changes []store.ValidatorSetChange, mesh *peer.Mesh,
) Options {
	anchor, err := source.GetBlock(source.LatestHeight())
	require.NoError(t, err)
	options := Options{Mesh: mesh, Store: openTestStore(t), Logger: slog.New(slog.DiscardHandler)}
	options.Genesis, err = pair.Genesis.GetView(pair.Kestrel.ID)
	require.NoError(t, err)
	require.NoError(t, options.Store.ImportSnapshot(anchor, changes, func(io.Writer) error { return nil }))
	return options
}

func fillAllGaps(t *testing.T, options Options) {
	for gaps := options.Store.ListHistoryGaps(); len(gaps) > 0; gaps = options.Store.ListHistoryGaps() {
		hasProgressed, err := fillNewestGap(t.Context(), options, gaps)
		require.NoError(t, err)
		require.True(t, hasProgressed)
	}
}

func TestGapIsFilledOnlyWithTheHistoryBelowTheLocalHeader(t *testing.T) {
	pair, honest := buildHistory(t, protocol.Version2, 1)
	_, forked := buildHistory(t, protocol.Version2, 2)
	changes, err := honest.ListValidatorSetChanges(0, 0)
	require.NoError(t, err)
	meshes := peertest.StartMeshes(t, 4)
	options := importLatestBlock(t, pair, honest, changes, meshes[0])

	(&peersync.Server{Store: forked}).RegisterHandlers(meshes[1])
	hasProgressed, err := fillNewestGap(t.Context(), options, options.Store.ListHistoryGaps())
	require.NoError(t, err)
	require.False(t, hasProgressed, "the fork has valid signatures")

	meshes[2].HandleRequest(peer.TypeEventBodies, func(context.Context, peer.ID, []byte) ([]byte, error) {
		return protocol.AppendBytes(nil, "forged"), nil
	})
	forger := peersync.Source{Mesh: meshes[0], Peer: meshes[2].LocalID()}
	require.ErrorContains(t, forger.FetchEventBodies(t.Context(), 1, make([]protocol.EncodedEvent, 1)), "does not match its hash")

	(&peersync.Server{Store: honest}).RegisterHandlers(meshes[3])
	fillAllGaps(t, options)
	for height := uint64(1); height <= honest.LatestHeight(); height++ {
		for eventIndex, event := range pair.Kestrel.GetBlock(height).Events {
			bodies, err := options.Store.ReadEventBodies(height, []int{eventIndex})
			require.NoError(t, err)
			require.Equal(t, event.Body, bodies[0])
		}
	}
}

func TestSnapshotSourceCannotOmitARevertedSetChange(t *testing.T) {
	pair, _ := buildHistory(t, protocol.Version2, 1)
	var download snapshotDownload
	require.ErrorContains(t, download.checkSetChain(pair.Kestrel.GetBlock(pair.Kestrel.Height()).Header), "was omitted")
	for height := uint64(1); height <= pair.Kestrel.Height(); height++ {
		header := pair.Kestrel.GetBlock(height).Header
		require.NoError(t, download.checkSetChain(header))
		if header.ChangesValidators() {
			download.followChange(header)
		}
	}
}

// Version 1 has no set chain, so there the omission shows only in the history.
func TestBackfillRestoresTheSetChangesThatASnapshotSourceOmitted(t *testing.T) {
	pair, honest := buildHistory(t, protocol.Version1, 1)
	meshes := peertest.StartMeshes(t, 2)
	(&peersync.Server{Store: honest}).RegisterHandlers(meshes[1])
	options := importLatestBlock(t, pair, honest, nil, meshes[0])
	fillAllGaps(t, options)

	expected, err := honest.ListValidatorSetChanges(0, 0)
	require.NoError(t, err)
	restored, err := options.Store.ListValidatorSetChanges(0, 0)
	require.NoError(t, err)
	require.Len(t, restored, 2)
	require.Equal(t, expected, restored)
}
