package client_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// commitTogether commits transactions in one Kestrel block.
func (n *testNetwork) commitTogether(transactions ...protocol.SignedTransaction) (references []client.Reference) {
	require.Empty(n.t, n.Kestrel.CommitTransactions(transactions...).Skipped)
	for _, signed := range transactions {
		references = append(references, n.newReference(signed))
	}
	return references
}

// requireStates publishes all blocks and checks that GetStatuses and GetStatus both give expected.
func (n *testNetwork) requireStates(references []client.Reference, expected ...client.State) []*client.Status {
	n.t.Helper()
	n.publishBlocks()
	statuses, err := n.kestrel.sdk.GetStatuses(n.ctx, references)
	require.NoError(n.t, err)
	require.Len(n.t, statuses, len(expected))
	for index, status := range statuses {
		require.Equal(n.t, expected[index], status.State, "index %d", index)
		require.Equal(n.t, n.getStatus(references[index]), status)
	}
	return statuses
}

func TestTransfersOfOneBatchEndDifferently(t *testing.T) {
	n := startNetwork(t)
	n.Osprey.CommitEmptyBlocks(1)
	references := n.commitTogether(n.signTransfer(7), n.signTransfer(8, setTimeoutHeight(2)))
	statuses := n.requireStates(references, client.StateSaved, client.StateSaved)
	require.False(t, statuses[1].Refundable)
	require.EqualValues(t, 1, statuses[1].DestinationHeight)

	n.RelayOnce()
	require.True(t, n.requireStates(references, client.StateCredited, client.StateSaved)[1].Refundable)

	n.RelayUntilIdle()
	statuses = n.requireStates(references, client.StateAcknowledged, client.StateRefunded)
	require.Equal(t, ledgertest.RelayerAddress, statuses[0].Credited.FeeReceiver)
	require.Zero(t, statuses[1].Credited)
	require.False(t, statuses[1].Refundable)
}

func TestStatusesOfOtherOperationsAndAbsentTransactions(t *testing.T) {
	n := startNetwork(t)
	send := &protocol.Send{Payment: n.Kestrel.BuildTransfer(4).Payment}
	references := n.commitTogether(n.Kestrel.SignOperation(0, send), n.Kestrel.SignOperation(0, &protocol.OpenChannel{FeeDenom: "ukes", Fee: send.Fee}))
	pooled := n.signTransfer(1)
	_, err := n.kestrel.sdk.Submit(n.ctx, pooled)
	require.NoError(t, err)
	references = append(references, n.newReference(pooled), n.newReference(n.signTransfer(1)), references[0])

	statuses := n.requireStates(references, client.StateExecuted, client.StateExecuted, client.StatePending, client.StateUnknown, client.StateExecuted)
	require.Equal(t, protocol.Packet{Sender: senderKey.Address(), Payment: send.Payment}, statuses[0].Packet)
	require.EqualValues(t, 1, statuses[1].ChannelID)
	n.requireStates(nil)
}

func TestClosedOrderedChannelMakesLaterTransfersRefundable(t *testing.T) {
	n := startNetwork(t)
	n.commitTogether(n.Kestrel.SignOperation(0, &protocol.OpenChannel{Ordered: true, FeeDenom: "ukes", Fee: protocol.NewAmount(ledgertest.MinimumFee)}))
	useChannel := func(transfer *protocol.Transfer) { transfer.ChannelID = 1 }
	references := []client.Reference{n.commitTransfer(7, useChannel, setTimeoutHeight(1)), n.commitTransfer(8, useChannel)}
	n.Osprey.CommitEmptyBlocks(1)
	n.Kestrel.CommitRelays(n.Kestrel.FetchRelay(protocol.RelayKey{Kind: protocol.RelayTimeoutBatch, StreamID: protocol.BuildStreamID(0, true)}, 1))

	require.True(t, n.requireStates(references, client.StateRefunded, client.StateSaved)[1].Refundable)
}

func TestTransfersShareTheRequestsOfTheirBatch(t *testing.T) {
	n := startNetwork(t)
	references := n.commitTransfers(3 * protocol.MaxBatchPackets)
	n.RelayUntilIdle()
	n.publishBlocks()

	statuses, err := n.kestrel.sdk.GetStatuses(n.ctx, references)
	require.NoError(t, err)
	require.Less(t, countRequests(n.listValidators()), 100)
	for index, status := range statuses {
		require.Equal(t, client.StateAcknowledged, status.State)
		require.EqualValues(t, index, status.Sequence)
		require.Equal(t, protocol.NewAmount(uint64(index+1)), status.Packet.Amount)
	}
}

func TestBatchSettledInMoreBlocksThanOneResponseHolds(t *testing.T) {
	const refundCount = 66
	n := startNetwork(t)
	transactions := []protocol.SignedTransaction{n.signTransfer(1)}
	expected := []client.State{client.StateSaved}
	for height := range uint64(refundCount) {
		transactions, expected = append(transactions, n.signTransfer(1, setTimeoutHeight(height+1))), append(expected, client.StateRefunded)
	}
	references := n.commitTogether(transactions...)
	for range refundCount {
		n.Osprey.CommitEmptyBlocks(1)
		n.Kestrel.CommitRelays(n.Kestrel.FetchRelay(protocol.RelayKey{Kind: protocol.RelayTimeoutBatch, StreamID: streamID}, n.Osprey.Height()))
	}

	n.requireStates(references, expected...)
}

func TestGenuineProofsOfAnotherTransferAreRefused(t *testing.T) {
	n := startNetwork(t)
	refunded := n.commitTransfer(7, setTimeoutHeight(1))
	credited := n.commitTransfer(8)
	n.RelayUntilIdle()
	saved := n.commitTransfer(9)
	n.publishBlocks()
	source := n.kestrel.sdk.Endpoints()[0].Service
	destination := n.osprey.sdk.Endpoints()[0].Service
	inclusion, err := source.GetTransaction(n.ctx, connect.NewRequest(&proofrelayv1.GetTransactionRequest{Id: refunded.ID.String()}))
	require.NoError(t, err)
	refund, err := source.GetBatchEvents(n.ctx, connect.NewRequest(&proofrelayv1.GetBatchEventsRequest{StreamId: streamID}))
	require.NoError(t, err)
	credit, err := destination.GetBatchEvents(n.ctx, connect.NewRequest(&proofrelayv1.GetBatchEventsRequest{StreamId: streamID, BatchIndex: 1, Incoming: true}))
	require.NoError(t, err)

	injectFault(n.listValidators(), delayResponses(20*time.Millisecond))
	injectFault(n.osprey.validators[:1], replaceResponses(credit.Msg))
	for _, replayed := range []proto.Message{inclusion.Msg, refund.Msg} {
		injectFault(n.kestrel.validators[:1], replaceResponses(replayed))
		for expected, reference := range map[client.State]client.Reference{client.StateAcknowledged: credited, client.StateSaved: saved} {
			n.openClient()
			require.Equal(t, expected, n.getStatus(reference).State)
		}
	}
}

func TestInclusionWithoutItsPacketIsRefused(t *testing.T) {
	n := startNetwork(t)
	reference := n.commitTransfer(7)
	n.publishBlocks()
	injectFault(n.kestrel.validators, editResponses(func(response *proofrelayv1.GetTransactionResponse) { removeBody(response.GetBlock().GetEvents()[1]) }))

	_, err := n.kestrel.sdk.GetInclusion(n.ctx, reference)
	require.ErrorContains(t, err, "or its payment")
}

func TestReceiptProvesACreditWhoseBlockIsPruned(t *testing.T) {
	n := startNetwork(t)
	references := []client.Reference{n.commitTransfer(7)}
	n.RelayOnce()
	n.Osprey.CommitEmptyBlocks(1)
	pruneHistory(n.osprey.validators, 1)
	require.Zero(t, n.requireStates(references, client.StateCredited)[0].Credited)

	injectFault(n.osprey.validators, failWithCode(connect.CodeUnavailable))
	n.requireUndetermined(references[0], client.ErrUnavailable)
}

func TestFindStatusSearchesBothLedgers(t *testing.T) {
	n := startNetwork(t)
	signed := n.Osprey.SignOperation(0, n.Osprey.BuildTransfer(7))
	n.Osprey.CommitTransactions(signed)
	n.publishBlocks()
	status, ledger, err := n.client.FindStatus(n.ctx, protocol.Hash{1})
	require.NoError(t, err)
	require.Nil(t, ledger)
	require.Equal(t, client.StateUnknown, status.State)

	injectFault(n.kestrel.validators, failWithCode(connect.CodeUnavailable))
	_, ledger, err = n.client.FindStatus(n.ctx, signed.ID())
	require.NoError(t, err)
	require.Same(t, n.osprey.sdk, ledger)
	_, _, err = n.client.FindStatus(n.ctx, protocol.Hash{1})
	require.ErrorIs(t, err, client.ErrUnavailable)
}
