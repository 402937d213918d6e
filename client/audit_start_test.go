package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/audit"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestDefaultAuditChecksOldBlocksThatOneEndpointServes(t *testing.T) {
	const quorumHeight = 8
	for name, test := range map[string]struct {
		missingHeights      []uint64
		expectedFirstHeight uint64
	}{
		"all blocks":   {nil, 1},
		"pruned start": {[]uint64{1, 2}, 4},
		"gap":          {[]uint64{4}, 6},
	} {
		t.Run(name, func(t *testing.T) {
			n := startVersion3Network(t)
			n.commitDeposits()
			n.Kestrel.CommitEmptyBlocks(quorumHeight)
			n.publishBlocks()
			claimQuorumHeight := editResponses(func(status *proofrelayv1.GetStatusResponse) { status.EarliestHeight = quorumHeight })
			injectFault(n.kestrel.validators[1:], func(ctx context.Context, response proto.Message) error {
				return errors.Join(claimQuorumHeight(ctx, response), hideBlocks(quorumHeight-1)(ctx, response))
			})
			injectFault(n.kestrel.validators[:1], withoutArchive(func(ctx context.Context, response proto.Message) error {
				page, _ := response.(*proofrelayv1.GetBlockEventsResponse)
				for index, block := range page.GetBlocks() {
					if !slices.Contains(test.missingHeights, block.GetHeight()) {
						continue
					}
					if page.Blocks = page.Blocks[:index]; index == 0 {
						return failWithCode(connect.CodeOutOfRange)(ctx, response)
					}
					break
				}
				return nil
			}))

			report, err := audit.Run(n.ctx, n.client)
			require.NoError(t, err)
			require.Empty(t, report.Violations)
			require.Equal(t, test.expectedFirstHeight, report.Ledgers[0].FirstHeight)
		})
	}
}

func TestPartialAuditChecksACreditBelowARecoveredClientHeight(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	n.Osprey.CommitGovernance(protocol.Governance{Action: protocol.ActionFreezeClient})
	n.Osprey.CommitGovernance(protocol.Governance{Action: protocol.ActionRecoverClient, Validators: n.Kestrel.DeriveValidators(0, 4), Height: 9})
	n.Osprey.CommitEmptyBlocks(2)
	n.Osprey.CommitTransactions(n.Osprey.SignOperation(0, n.Osprey.BuildTransfer(1)))
	for range 2 { // The header, and then the batch.
		n.Kestrel.CommitRelays(n.Kestrel.ListPendingRelays()...)
	}
	n.Kestrel.CommitEmptyBlocks(10)
	n.publishBlocks()

	report, err := audit.RunRange(n.ctx, n.client, audit.Range{FirstHeights: map[string]uint64{"osprey": n.Osprey.Height()}})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, 1, report.Ledgers[1].CreditedPackets)
}
