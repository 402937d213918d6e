package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/protocol"
)

func (n *testNetwork) requireUndetermined(reference client.Reference, expectedCause error) {
	n.t.Helper()
	status := n.getStatus(reference)
	require.Equal(n.t, client.StateUndetermined, status.State)
	require.ErrorIs(n.t, status.Cause, expectedCause)
	require.False(n.t, status.Refundable)
	require.Zero(n.t, status.DestinationHeight)
	require.Contains(n.t, statusreport.DescribeStatus(chain.Unwrap(n.kestrel.sdk), status, statusreport.Conditions{}), "cannot be determined")
}

// pruneAllButOneValidator leaves the blocks so far only on Kestrel's last validator, which it returns.
func (n *testNetwork) pruneAllButOneValidator() (archive []*testValidator) {
	pruneHistory(n.kestrel.validators[:3], n.Kestrel.Height())
	pruneHistory(n.osprey.validators, n.Osprey.Height())
	n.publishFirstBlocks()
	return n.kestrel.validators[3:]
}

var hideBatchEvents = editResponses(func(response *proofrelayv1.GetBatchEventsResponse) { response.Blocks = nil })

func TestCreditThatArrivesDuringAQueryHasItsBlock(t *testing.T) {
	n := startNetwork(t)
	reference := n.commitTransfer(7)
	n.RelayOnce()
	n.publishBlocks()
	var wasReceiptRead atomic.Bool
	injectFault(n.osprey.validators, func(ctx context.Context, response proto.Message) error {
		if _, isReceipt := response.(*proofrelayv1.GetStateProofResponse); isReceipt || wasReceiptRead.Load() {
			wasReceiptRead.Store(true)
			return nil
		}
		return hideBatchEvents(ctx, response)
	})
	require.NotZero(t, n.getStatus(reference).Credited.Height)
}

func TestPrunedOutcomeIsNeverSavedOrRefundable(t *testing.T) {
	n := startVersion3Network(t)
	reference := n.commitTransfer(7, setTimeoutHeight(2))
	n.RelayUntilIdle()
	archive := n.pruneAllButOneValidator()

	injectFault(archive, delayResponses(100*time.Millisecond))
	require.Equal(t, client.StateAcknowledged, n.getStatus(reference).State, "the slowest validator retains the settlement")

	injectFault(archive, hideBlocks(2))
	n.requireUndetermined(reference, client.ErrHistoryPruned)
	_, err := n.kestrel.sdk.Wait(n.ctx, reference, client.WaitOptions{})
	require.ErrorIs(t, err, client.ErrHistoryPruned)
}

func TestPrunedRefundOfAPartlySettledBatchIsNotSaved(t *testing.T) {
	n := startVersion3Network(t)
	references := n.commitTogether(n.signTransfer(7, setTimeoutHeight(1)), n.signTransfer(8))
	n.Osprey.CommitEmptyBlocks(1)
	n.Kestrel.CommitRelays(n.Kestrel.FetchRelay(protocol.RelayKey{Kind: protocol.RelayTimeoutBatch, StreamID: streamID}, 1))
	injectFault(n.pruneAllButOneValidator(), hideBlocks(2))

	n.requireUndetermined(references[0], client.ErrHistoryPruned)
	require.Equal(t, client.StateSaved, n.getStatus(references[1]).State, "state alone proves it")
}

func TestWaitOutlastsPruningUntilTheBatchIsSettled(t *testing.T) {
	n := startVersion3Network(t)
	reference := n.commitTransfer(7, setTimeoutHeight(1))
	n.Osprey.CommitEmptyBlocks(1)
	n.Kestrel.CommitEmptyBlocks(2)
	archive := n.pruneAllButOneValidator()
	injectFault(archive, hideBlocks(2))

	n.requireUndetermined(reference, client.ErrHistoryPruned)
	require.NoError(t, n.kestrel.sdk.QueryWait(n.ctx, reference), "the refund is still to come")

	n.RelayUntilIdle()
	n.pruneAllButOneValidator()
	require.ErrorIs(t, n.kestrel.sdk.QueryWait(n.ctx, reference), client.ErrHistoryPruned)
}

func TestReceiptFromTheLosingSideOfAForkIsNoCredit(t *testing.T) {
	n := startNetwork(t)
	n.commitTransfer(7)
	n.Osprey.CommitRelays(n.Osprey.ListPendingRelays()...)
	n.Kestrel.Rewind(0)
	references := []client.Reference{n.commitTransfer(8)}
	require.True(t, n.requireStates(references, client.StateSaved)[0].Declined)

	deposits, err := collectDeposits(n.ctx, n.osprey, client.Cursor{})
	require.NoError(t, err)
	require.Zero(t, deposits[0].TransactionID)
}

func TestClosedChannelKeepsItsStatusesAndItsMarkerIsNoDeposit(t *testing.T) {
	n := startNetwork(t)
	fee := protocol.NewAmount(ledgertest.MinimumFee)
	n.commitTogether(n.Kestrel.SignOperation(0, &protocol.OpenChannel{Ordered: true, FeeDenom: "ukes", Fee: fee}))
	transfer := n.commitTransfer(7, func(transfer *protocol.Transfer) { transfer.ChannelID = 1 })
	n.publishFirstBlocks()
	channel, _, err := n.kestrel.sdk.GetChannelState(n.ctx, 1)
	require.NoError(t, err)
	require.Equal(t, protocol.ChannelState{NextSequence: 1, ClosedAt: protocol.NeverClosed}, channel)

	closing, err := n.kestrel.sdk.SignOperation(n.ctx, senderKey, &protocol.CloseChannel{ChannelID: 1, FeeDenom: "ukes", Fee: fee}, 0)
	require.NoError(t, err)
	references := append(n.commitTogether(closing), transfer)
	require.False(t, n.requireStates(references, client.StateExecuted, client.StateSaved)[1].Refundable)
	n.RelayUntilIdle()
	for _, status := range n.requireStates(references, client.StateExecuted, client.StateAcknowledged) {
		require.EqualValues(t, 1, status.ChannelID)
	}
	_, exists, err := n.kestrel.sdk.GetChannelState(n.ctx, 1)
	require.NoError(t, err)
	require.False(t, exists)
	deposits, err := collectDeposits(n.ctx, n.osprey, client.Cursor{})
	require.NoError(t, err)
	require.Len(t, deposits, 1)
	require.EqualValues(t, 1, deposits[0].ChannelID)
}
