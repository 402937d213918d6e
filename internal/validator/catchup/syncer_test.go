package catchup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// A validator stays out of consensus below unconfirmedHeight. If the ledger needs its vote, a false one halts the ledger.
func TestOnlyTheLocalSetsNextBlockRaisesTheUnconfirmedHeight(t *testing.T) {
	ledger := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	retired := ledger.State().Validators()
	current := ledger.DeriveValidators(4, 4)
	ledger.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateValidators, Validators: current})
	ledger.CommitEmptyBlocks(5)
	forged := ledger.GetHeaderTemplate(1)
	forged.Height = 5
	forgedSuccessor := ledger.GetHeaderTemplate(1)
	forgedSuccessor.Height = 6

	for name, test := range map[string]struct {
		header, successor *lightclient.Header
		expectedHeight    uint64
	}{
		"next block":                    {header: ledger.GetBlock(5).Header, successor: ledger.GetBlock(6).Header, expectedHeight: 5},
		"overstated height":             {header: ledger.GetBlock(5).Header},
		"repeated block":                {header: ledger.GetBlock(5).Header, successor: ledger.GetBlock(5).Header},
		"successor of the retired set":  {header: ledger.GetBlock(5).Header, successor: ledger.SignHeader(forgedSuccessor)},
		"older block":                   {header: ledger.GetBlock(3).Header, successor: ledger.GetBlock(6).Header},
		"next block of the retired set": {header: ledger.SignHeader(forged), successor: ledger.GetBlock(6).Header},
	} {
		t.Run(name, func(t *testing.T) {
			syncer := NewSyncer(Options{})
			tracker := trust.NewTracker(ledger.Parameters.Identity(), retired, trust.Roster{})
			require.NoError(t, tracker.LearnChange(ledger.GetBlock(2).Header))
			syncer.confirmer = &confirmer{Options: &syncer.options, tracker: tracker}
			attempt := syncAttempt{source: buildResponses(farAhead)[0], height: 4, validators: current}
			attempt.fetchHeader = func(context.Context, uint64) (*lightclient.Header, error) {
				if test.successor == nil {
					return nil, errSourceFailed
				}
				return test.successor, nil
			}
			require.Error(t, syncer.confirmNextBlock(t.Context(), attempt, test.header))
			require.Equal(t, test.expectedHeight, syncer.unconfirmedHeight)
		})
	}
}
