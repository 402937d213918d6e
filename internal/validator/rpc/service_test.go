package rpc

import (
	"math"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/mempool"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestEveryStepOfATransferIsProven(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	source := startNode(t, pair.Kestrel)
	destination := startNode(t, pair.Osprey)
	operation := pair.Kestrel.BuildTransfer(500)
	transfer := pair.Kestrel.SignOperation(0, operation)
	send := pair.Kestrel.SignOperation(0, &protocol.Send{Payment: operation.Payment})
	pair.Kestrel.CommitTransactions(transfer, send)
	pair.RelayUntilIdle()
	source.publishBlocks()
	destination.publishBlocks()

	for id, kind := range map[protocol.Hash]protocol.EventKind{transfer.ID(): protocol.EventBatchSent, send.ID(): protocol.EventSendsExecuted} {
		included := callMethod(t, source.service.GetTransaction, &proofrelayv1.GetTransactionRequest{Id: id.String(), ValidUntilHeight: 1})
		require.ElementsMatch(t, []protocol.EventKind{protocol.EventTransactionsIncluded, kind}, source.verifyEvents(included.GetBlock()))
		require.Nil(t, included.GetNonInclusion())
	}
	streamID := protocol.BuildStreamID(0, false)
	received := callMethod(t, destination.service.GetBatchEvents, &proofrelayv1.GetBatchEventsRequest{StreamId: streamID, Incoming: true})
	require.Equal(t, []protocol.EventKind{protocol.EventBatchReceived}, destination.verifyEvents(received.GetBlocks()[0]))
	settled := callMethod(t, source.service.GetBatchEvents, &proofrelayv1.GetBatchEventsRequest{StreamId: streamID, PacketIndex: new(uint32(0))})
	require.Equal(t, []protocol.EventKind{protocol.EventBatchSettled}, source.verifyEvents(settled.GetBlocks()[0]))
	require.Empty(t, callMethod(t, source.service.GetBatchEvents, &proofrelayv1.GetBatchEventsRequest{StreamId: streamID, PacketIndex: new(uint32(1))}).GetBlocks())

	balances := callMethod(t, destination.service.GetBalances, &proofrelayv1.GetBalancesRequest{Address: protocol.FormatAddress("osprey", operation.Receiver)})
	proven, err := lightclient.VerifyBalances(destination.verifyHeader(balances.GetHeader()).Trailer.BalancesRoot, operation.Receiver, balances.GetProof())
	require.NoError(t, err)
	require.Equal(t, "500", proven[1].Amount.String())
	require.Equal(t, "500", balances.GetBalances()[1].GetAmount())

	for _, key := range [][]byte{protocol.BuildSendStateKey(streamID), protocol.BuildCommitmentKey(protocol.BatchID{})} {
		entry := callMethod(t, source.service.GetStateProof, &proofrelayv1.GetStateProofRequest{Key: key})
		root := source.verifyHeader(entry.GetHeader()).Trailer.ProtocolRoot
		require.NoError(t, lightclient.VerifyEntry(root, lightclient.Entry{Key: key, Value: entry.GetValue()}, entry.GetProof()))
	}
	require.Equal(t, pair.Kestrel.GetBlock(1).Items, callMethod(t, source.service.GetBlock, &proofrelayv1.GetBlockRequest{Height: 1}).GetItems())
}

func TestGetBlockReturnsOnlyHeadersOnRequest(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	pair.Kestrel.CommitTransactions(pair.Kestrel.SignOperation(0, pair.Kestrel.BuildTransfer(1)))
	items := pair.Osprey.CommitRelays(pair.Osprey.ListPendingRelays()...).Items
	require.Len(t, items, 3, "header, delivery and trailer")
	node := startNode(t, pair.Osprey)
	node.publishBlocks()
	require.Equal(t, items[:1], callMethod(t, node.service.GetBlock, &proofrelayv1.GetBlockRequest{Height: 1, HeadersOnly: true}).GetItems())
}

func TestNonInclusionIsSignedOnlyIfHistoryCoversTheValidityWindow(t *testing.T) {
	ledger := ledgertest.NewPair(t, ledgertest.Options{}).Osprey
	window := ledger.Parameters.MaxValidityBlocks
	ledger.CommitEmptyBlocks(int(window) + 10)
	complete := startNode(t, ledger)
	partial := startNode(t, ledger)
	partial.skipHistory(4)
	complete.publishBlocks()
	partial.publishBlocks()
	for _, testCase := range []struct {
		node             *testNode
		validUntilHeight uint64
		isSigned         bool
	}{
		{complete, 0, false},
		{complete, 1, true},
		{complete, window + 10, true},
		{complete, window + 11, false},
		{complete, math.MaxUint64, false},
		{partial, 5, false},
		{partial, window + 4, false},
		{partial, window + 5, true},
	} {
		id := protocol.Hash{1}
		response := callMethod(t, testCase.node.service.GetTransaction, &proofrelayv1.GetTransactionRequest{Id: id.String(), ValidUntilHeight: testCase.validUntilHeight})
		require.Equal(t, testCase.isSigned, response.GetNonInclusion() != nil, "valid_until_height %d", testCase.validUntilHeight)
		if testCase.isSigned {
			statement := protocol.NonInclusion{NetworkID: ledger.GetSigningNetworkID(), LedgerID: ledger.ID, TransactionID: id, FirstHeight: response.GetFirstHeight(), LastHeight: response.GetLastHeight()}
			require.True(t, testCase.node.PrivateKey.PublicKey().Verify(statement.GetSignedBytes(), protocol.Signature(response.GetNonInclusion().GetSignature())))
		}
	}
}

func TestBlockEventsArePagedFilteredAndAwaited(t *testing.T) {
	ledger := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	node := startNode(t, ledger)
	for range 6 {
		ledger.CommitTransactions(ledger.SignOperation(0, ledger.BuildTransfer(1)))
	}
	require.Empty(t, callMethod(t, node.service.GetBlockEvents, &proofrelayv1.GetBlockEventsRequest{FirstHeight: 1, WaitMs: 1}).GetBlocks())
	time.AfterFunc(20*time.Millisecond, node.publishBlocks)
	require.Equal(t, uint64(6), callMethod(t, node.service.WaitForBlock, &proofrelayv1.WaitForBlockRequest{AfterHeight: 5, WaitMs: 30_000}).GetHeight())

	request := &proofrelayv1.GetBlockEventsRequest{FirstHeight: 2, MaxBlocks: 3, Kinds: []uint32{uint32(protocol.EventBatchSent)}}
	blocks := callMethod(t, node.service.GetBlockEvents, request).GetBlocks()
	require.Len(t, blocks, 3)
	for index, block := range blocks {
		require.Equal(t, uint64(2+index), block.GetHeight())
		require.Equal(t, []protocol.EventKind{protocol.EventBatchSent}, node.verifyEvents(block))
	}
}

func TestChannelsAndValidatorSetChangesAreListed(t *testing.T) {
	ledger := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	node := startNode(t, ledger)
	ledger.CommitTransactions(
		ledger.SignOperation(2, &protocol.OpenChannel{Ordered: true, FeeDenom: "ukes", Fee: protocol.NewAmount(ledgertest.MinimumFee)}),
		ledger.SignOperation(3, &protocol.OpenChannel{Ordered: true, FeeDenom: "ukes", Fee: protocol.NewAmount(ledgertest.MinimumFee)}),
		ledger.SignOperation(0, ledger.BuildGovernance(protocol.ActionUpdateValidators, ledger.DeriveValidators(1, 4), 0)))
	ledger.CommitEmptyBlocks(3)
	node.publishBlocks()

	channels := callMethod(t, node.service.ListChannels, &proofrelayv1.ListChannelsRequest{FirstChannelId: 1, Limit: 1}).GetChannels()
	require.Len(t, channels, 1)
	require.Equal(t, protocol.FormatAddress(ledger.ID, ledgertest.DeriveAccountKey(2).Address()), channels[0].GetOpener())
	require.Nil(t, channels[0].ClosedAt)

	headers := callMethod(t, node.service.ListValidatorSetChanges, &proofrelayv1.ListValidatorSetChangesRequest{}).GetHeaders()
	require.Len(t, headers, 1)
	for _, afterHeight := range []uint64{node.verifyHeader(headers[0]).Height(), math.MaxUint64} {
		require.Empty(t, callMethod(t, node.service.ListValidatorSetChanges, &proofrelayv1.ListValidatorSetChangesRequest{AfterHeight: afterHeight}).GetHeaders())
	}
	require.Equal(t, uint64(1), callMethod(t, node.service.GetStatus, &proofrelayv1.GetStatusRequest{}).GetGovernanceSequence())
}

func TestErrorsNameTheFieldAndValue(t *testing.T) {
	ledger := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	node := startNode(t, ledger)
	service := node.service
	invalid := connect.CodeInvalidArgument
	requireFailure(t, service.GetHeader, &proofrelayv1.GetHeaderRequest{}, connect.CodeUnavailable, "latest height is 0")
	ledger.CommitEmptyBlocks(9)
	node.skipHistory(4)
	node.publishBlocks()
	requireFailure(t, service.GetTransaction, &proofrelayv1.GetTransactionRequest{Id: "xyz"}, invalid, `id "xyz"`)
	requireFailure(t, service.GetBalances, &proofrelayv1.GetBalancesRequest{Address: protocol.FormatAddress("osprey", protocol.Address{1})}, invalid, `address "osprey1`)
	requireFailure(t, service.GetStateProof, &proofrelayv1.GetStateProofRequest{}, invalid, "key: has 0 bytes")
	requireFailure(t, service.WaitForBlock, &proofrelayv1.WaitForBlockRequest{WaitMs: 30_001}, invalid, `wait_ms "30001"`)
	requireFailure(t, service.ListChannels, &proofrelayv1.ListChannelsRequest{Limit: 1001}, invalid, `limit "1001"`)
	requireFailure(t, service.GetBatchEvents, &proofrelayv1.GetBatchEventsRequest{PacketIndex: new(uint32(1024))}, invalid, `packet_index "1024"`)
	requireFailure(t, service.GetBlockEvents, &proofrelayv1.GetBlockEventsRequest{}, invalid, `first_height "0"`)
	requireFailure(t, service.GetBlockEvents, &proofrelayv1.GetBlockEventsRequest{FirstHeight: 4}, connect.CodeOutOfRange, "the retained heights are 5 to 9")
	requireFailure(t, service.GetEventBodies, &proofrelayv1.GetEventBodiesRequest{Height: 5, EventIndexes: []uint32{1}}, invalid, `event_index "1"`)
	requireFailure(t, service.GetEventBodies, &proofrelayv1.GetEventBodiesRequest{Height: 5, EventIndexes: make([]uint32, 17)}, invalid, `event_indexes "17"`)
	requireFailure(t, service.GetEventBodies, &proofrelayv1.GetEventBodiesRequest{Height: 4}, connect.CodeOutOfRange, "the retained heights are 5 to 9")
	requireFailure(t, service.GetEventBodies, &proofrelayv1.GetEventBodiesRequest{Height: 10}, connect.CodeUnavailable, "height 10 is not finalized")
	requireFailure(t, service.GetHeader, &proofrelayv1.GetHeaderRequest{Height: 3}, connect.CodeOutOfRange, "height 3 is pruned")
	requireFailure(t, service.GetBlock, &proofrelayv1.GetBlockRequest{Height: 4}, connect.CodeOutOfRange, "height 4 is pruned")
	requireFailure(t, service.GetBlock, &proofrelayv1.GetBlockRequest{Height: 10}, connect.CodeUnavailable, "height 10 is not finalized")
}

func TestSubmitReportsEachTransactionAndOverload(t *testing.T) {
	ledger := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	valid := ledger.SignOperation(0, ledger.BuildTransfer(1))
	invalidText := ledger.BuildTransfer(1)
	invalidText.Denom = "\xff\xfe"
	request := &proofrelayv1.SubmitTransactionsRequest{Transactions: [][]byte{valid, ledger.SignOperation(0, invalidText), {1}}}
	results := callMethod(t, startNode(t, ledger).service.SubmitTransactions, request).GetResults()
	require.Equal(t, valid.ID().String(), results[0].GetId())
	require.Nil(t, results[0].GetRejection())
	require.Equal(t, "denom", results[1].GetRejection().GetField())
	require.Equal(t, string(protocol.CodeMalformed), results[2].GetRejection().GetCode())

	overloaded := startNode(t, ledger, func(options *Options) {
		options.Mempool = &fakeMempool{tip: options.Tip, refusal: &mempool.OverloadError{Limit: "capacity", RetryAfter: time.Second}}
	})
	_, err := overloaded.service.SubmitTransactions(t.Context(), connect.NewRequest(request))
	delay, isRetryable := client.GetRetryDelay(err)
	require.True(t, isRetryable)
	require.Equal(t, time.Second, delay)
}

func TestOrderFieldsAreRefused(t *testing.T) {
	node := startNode(t, ledgertest.NewPair(t, ledgertest.Options{}).Kestrel)
	callMethod(t, node.service.SubmitTransactions, &proofrelayv1.SubmitTransactionsRequest{})
	for _, request := range []*proofrelayv1.SubmitTransactionsRequest{{MaxHeight: new(uint64(0))}, {KeepSenderOrder: true}} {
		requireFailure(t, node.service.SubmitTransactions, request, connect.CodeInvalidArgument, "account sequences")
	}
}
