package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// Mesh 0 is the local validator. Its peers are the source, mesh 1, and two others.
func TestSnapshotSourceCannotListChangesWithoutBound(t *testing.T) {
	pair, history := buildHistory(t, protocol.Version2, 1)
	view, err := pair.Genesis.GetView(pair.Kestrel.ID)
	require.NoError(t, err)
	changes, err := history.ListValidatorSetChanges(0, 0)
	require.NoError(t, err)
	first := changes[0].Height

	forger := ledgertest.NewPair(t, ledgertest.Options{Version: protocol.Version2}).Kestrel
	forger.CommitEmptyBlocks(1)
	forger.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateValidators, Validators: forger.DeriveValidators(8, 4)})
	forger.CommitEmptyBlocks(1)
	forged := copyHistory(t, history, first-1)
	require.NoError(t, forged.AppendBlock(&store.LoggedBlock{
		Height: first, SignedHeader: forger.GetBlock(first).Header.Encode(), ChangesValidatorSet: true,
	}))
	require.NoError(t, forged.AppendEvents(first, forger.GetBlock(first).Events))
	lagging := copyHistory(t, history, first)

	for name, test := range map[string]struct {
		source, others *store.Store
		// checkInterval is 0 for a source that is slow enough for a check of every change.
		checkInterval time.Duration
		earlierCount  int
		expectedError string
	}{
		"slow honest source":              {source: history, others: history},
		"slow source of a forged change":  {source: forged, others: history, expectedError: "no quorum of the 3 configured peers lists"},
		"slow source of a further change": {source: history, others: lagging, expectedError: "no quorum of the 3 configured peers lists"},
		"no quorum within the interval":   {source: history, others: lagging, checkInterval: time.Hour},
		"MaxSetChanges":                   {source: history, others: history, earlierCount: trust.MaxSetChanges - len(changes)},
		"over MaxSetChanges": {
			source: history, others: history, earlierCount: trust.MaxSetChanges - len(changes) + 1, expectedError: "lists more than",
		},
	} {
		t.Run(name, func(t *testing.T) {
			meshes := peertest.StartMeshes(t, 4)
			options := Options{Genesis: view, Mesh: meshes[0], Store: openTestStore(t)}
			for index, storage := range []*store.Store{test.source, test.others, test.others} {
				(&peersync.Server{Store: storage}).RegisterHandlers(meshes[index+1])
				options.Peers = append(options.Peers, protocol.PublicKey(meshes[index+1].LocalID()))
			}
			confirmer, err := newConfirmer(&options)
			require.NoError(t, err)
			download := snapshotDownload{
				confirmer: confirmer, source: options.getSource(options.Peers[0]), height: history.LatestHeight(),
				parameters: pair.Kestrel.Parameters, trusted: view.Host.Validators, trustedHeight: 1,
				changeCheckInterval: test.checkInterval, changes: make([]store.ValidatorSetChange, test.earlierCount),
			}

			err = download.fetchChanges(t.Context())
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, changes, download.changes[test.earlierCount:])
		})
	}
}
