package relayrpc

import (
	"context"
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/relaypool"
	"github.com/proofrelay/proofrelay/protocol"
)

type discardedBodies struct{}

func (discardedBodies) AddBatchBody(*ledger.BatchBody) {}

// testValidator serves RelayService for one ledger of a pair.
type testValidator struct {
	proofrelayv1connect.RelayServiceClient
	ledger *ledgertest.Ledger
	tip    *chain.Tip
	pool   *relaypool.Pool
	server *httptest.Server
}

func startValidators(t *testing.T) (source, destination *testValidator) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	return startValidator(t, pair.Kestrel), startValidator(t, pair.Osprey)
}

func startValidator(t *testing.T, served *ledgertest.Ledger) *testValidator {
	v := &testValidator{ledger: served, tip: chain.NewTip()}
	v.pool = relaypool.New(relaypool.Options{Tip: v.tip, Bodies: discardedBodies{}})
	_, handler := NewHandler(Options{Tip: v.tip, Pool: v.pool})
	v.server = httptest.NewUnstartedServer(handler)
	var connectionCount atomic.Uint64
	v.server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return caller.NewContext(ctx, caller.Identity{ConnectionID: connectionCount.Add(1)})
	}
	v.server.EnableHTTP2 = true
	v.server.StartTLS()
	t.Cleanup(v.server.Close)
	v.RelayServiceClient = proofrelayv1connect.NewRelayServiceClient(v.server.Client(), v.server.URL)
	v.commitBlock()
	v.tip.SetReady(true)
	return v
}

// commitBlock commits the pool's candidates and one outgoing packet for each of timeoutHeights.
func (v *testValidator) commitBlock(timeoutHeights ...uint64) {
	candidates := &ledger.Block{Relays: v.pool.ListCandidates(v.ledger.State())}
	for _, timeoutHeight := range timeoutHeights {
		transfer := v.ledger.BuildTransfer(10)
		transfer.TimeoutHeight = timeoutHeight
		candidates.Bundles = append(candidates.Bundles, v.ledger.BuildBundle(v.ledger.SignOperation(0, transfer)))
	}
	block, _ := v.ledger.CommitProposal(candidates, ledger.ProposalOptions{MaxBytes: 64 << 20})
	v.tip.Publish(&chain.PublishedBlock{Height: v.ledger.Height(), State: block.State, SignedHeader: block.Header.Encode()})
}

func callMethod[Request, Response any](t *testing.T, method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request) *Response {
	t.Helper()
	response, err := method(t.Context(), connect.NewRequest(request))
	require.NoError(t, err)
	return response.Msg
}

// relayMessage offers, fetches and uploads the first message of kind on channel 0, and commits it.
func relayMessage(t *testing.T, prover, executor *testValidator, kind proofrelayv1.RelayKind, progress uint64) {
	t.Helper()
	key := &proofrelayv1.RelayKey{Kind: kind, StreamId: protocol.FirstSharedStreamID}
	offer := &proofrelayv1.OfferRelayRequest{Offers: []*proofrelayv1.RelayOffer{{Key: key, Progress: progress}}}
	require.Equal(t, proofrelayv1.OfferStatus_OFFER_STATUS_MISSING, callMethod(t, executor.OfferRelay, offer).Answers[0].Status)
	proven := callMethod(t, prover.GetRelayMessages, &proofrelayv1.GetRelayMessagesRequest{Keys: []*proofrelayv1.RelayKey{key}})
	results := callMethod(t, executor.SubmitRelay, &proofrelayv1.SubmitRelayRequest{Headers: [][]byte{proven.Header}, Messages: proven.Messages})
	require.Equal(t, proofrelayv1.RelayStatus_RELAY_STATUS_ACCEPTED, results.MessageResults[0].Status, results.MessageResults[0].Detail)
	require.Equal(t, proofrelayv1.OfferStatus_OFFER_STATUS_KNOWN, callMethod(t, executor.OfferRelay, offer).Answers[0].Status)
	executor.commitBlock()
}

func TestBatchIsDeliveredSettledAndPrunedThroughTheAPI(t *testing.T) {
	source, destination := startValidators(t)
	source.commitBlock(500, 500, 1, 500)
	batches := callMethod(t, source.ListOutgoingBatches, &proofrelayv1.ListOutgoingBatchesRequest{})
	require.Equal(t, []uint64{500, 1, 500}, batches.Batches[0].TimeoutHeights)
	require.Equal(t, []uint32{2, 1, 1}, batches.Batches[0].TimeoutRunLengths)
	require.EqualValues(t, 2, batches.Batches[0].SourceHeight)
	require.Equal(t, protocol.NeverClosed, batches.Streams[0].ClosedAt)

	relayMessage(t, destination, source, proofrelayv1.RelayKind_RELAY_KIND_TIMEOUT_BATCH, 1)
	require.Equal(t, []byte{0b0100}, callMethod(t, source.ListOutgoingBatches, &proofrelayv1.ListOutgoingBatchesRequest{}).Batches[0].Settled)
	relayMessage(t, source, destination, proofrelayv1.RelayKind_RELAY_KIND_RECEIVE_BATCH, 0)
	require.Equal(t, []byte{0b1011}, callMethod(t, destination.ListReceipts, &proofrelayv1.ListReceiptsRequest{}).Receipts[0].Credited)
	relayMessage(t, destination, source, proofrelayv1.RelayKind_RELAY_KIND_ACKNOWLEDGE_BATCH, 4)

	require.Empty(t, callMethod(t, source.ListOutgoingBatches, &proofrelayv1.ListOutgoingBatchesRequest{}).Batches)
	watermarks := callMethod(t, source.GetWatermarks, &proofrelayv1.GetWatermarksRequest{SendStreamIds: []uint64{protocol.FirstSharedStreamID, 9}, ReceiveStreamIds: []uint64{protocol.FirstSharedStreamID}})
	require.Len(t, watermarks.SendStreams, 1)
	require.EqualValues(t, 1, watermarks.SendStreams[0].SettledBelow)
	require.Empty(t, watermarks.ReceiveStreams)

	relayMessage(t, source, destination, proofrelayv1.RelayKind_RELAY_KIND_PRUNE_RECEIPTS, 1)
	require.Empty(t, callMethod(t, destination.ListReceipts, &proofrelayv1.ListReceiptsRequest{}).Streams)
}

func TestPagesAtOneHeightListEveryEntryOnce(t *testing.T) {
	source, destination := startValidators(t)
	for range 3 {
		source.commitBlock(500)
	}
	destination.ledger.CommitRelays(destination.ledger.ListPendingRelays()...)
	destination.commitBlock()

	batches := callMethod(t, source.ListOutgoingBatches, &proofrelayv1.ListOutgoingBatchesRequest{Limit: 2})
	require.Len(t, batches.Batches, 2)
	source.commitBlock(500)
	batches = callMethod(t, source.ListOutgoingBatches, &proofrelayv1.ListOutgoingBatchesRequest{Height: batches.Height, Start: batches.Next, Limit: 2})
	require.Len(t, batches.Batches, 1)
	require.EqualValues(t, 2, batches.Batches[0].BatchIndex)
	require.Nil(t, batches.Next)

	receipts := callMethod(t, destination.ListReceipts, &proofrelayv1.ListReceiptsRequest{Limit: 2})
	receipts = callMethod(t, destination.ListReceipts, &proofrelayv1.ListReceiptsRequest{Start: receipts.Next})
	require.Len(t, receipts.Receipts, 1)
	require.EqualValues(t, 2, receipts.Receipts[0].BatchIndex)
}

func TestInvalidQueryNamesItsCause(t *testing.T) {
	source, _ := startValidators(t)
	for range chain.RecentBlockCount {
		source.commitBlock()
	}
	type request = proofrelayv1.GetRelayMessagesRequest
	for expectedError, invalid := range map[string]*request{
		"out_of_range: height 1 is no longer retained": {Height: 1},
		"unavailable: height 99 is above":              {Height: 99},
		"invalid_argument: keys[0]: kind 259":          {Keys: []*proofrelayv1.RelayKey{{Kind: 259}}},
		"invalid_argument: keys[0]: index is 4":        {Keys: []*proofrelayv1.RelayKey{{Kind: proofrelayv1.RelayKind_RELAY_KIND_PRUNE_RECEIPTS, Index: 4}}},
		"invalid_argument: keys has 2049 elements":     {Keys: make([]*proofrelayv1.RelayKey, apilimits.MaxRelayListLength+1)},
	} {
		_, err := source.GetRelayMessages(t.Context(), connect.NewRequest(invalid))
		require.ErrorContains(t, err, expectedError)
	}
	unprovable := &request{OmitHeader: true, Keys: []*proofrelayv1.RelayKey{{Kind: proofrelayv1.RelayKind_RELAY_KIND_RECEIVE_BATCH}}}
	require.Equal(t, [][]byte{{}}, callMethod(t, source.GetRelayMessages, unprovable).Messages)

	source.tip.SetReady(false)
	_, err := source.GetRelayMessages(t.Context(), connect.NewRequest(&request{}))
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
}

func TestOversizedUploadIsRefused(t *testing.T) {
	source, _ := startValidators(t)
	_, err := source.SubmitRelay(t.Context(), connect.NewRequest(&proofrelayv1.SubmitRelayRequest{Messages: [][]byte{make([]byte, 8<<20)}}))
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
	_, err = source.SubmitRelay(t.Context(), connect.NewRequest(&proofrelayv1.SubmitRelayRequest{Headers: make([][]byte, apilimits.MaxRelayHeaders+1)}))
	require.ErrorContains(t, err, "headers has 65 elements")
}

func TestMalformedMessageIsRejectedOverJSON(t *testing.T) {
	source, _ := startValidators(t)
	response, err := source.server.Client().Post(source.server.URL+proofrelayv1connect.RelayServiceSubmitRelayProcedure,
		"application/json", strings.NewReader(`{"messages": ["CQA="]}`))
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(body), "RELAY_STATUS_REJECTED")
	require.Contains(t, string(body), "unknown relay message kind 9")
}

func TestListingFoldsEachChannelIntoRefundHeights(t *testing.T) {
	source, destination := startValidators(t)
	host := source.ledger
	open := &protocol.OpenChannel{Ordered: true, FeeDenom: "ukes", Fee: protocol.NewAmount(ledgertest.MinimumFee)}
	host.CommitTransactions(host.SignOperation(0, open), host.SignOperation(0, open), host.SignOperation(0, open))
	type packet struct{ channelID, timeoutHeight uint64 }
	for _, packets := range [][]packet{{{1, 1}}, {{1, 500}, {2, 90}, {2, 70}, {2, 500}, {3, 500}}} {
		var transactions []protocol.SignedTransaction
		for _, sent := range packets {
			transfer := host.BuildTransfer(1)
			transfer.ChannelID = sent.channelID
			transfer.TimeoutHeight = sent.timeoutHeight
			transactions = append(transactions, host.SignOperation(0, transfer))
		}
		host.CommitTransactions(transactions...)
	}
	timeoutKey := protocol.RelayKey{Kind: protocol.RelayTimeoutBatch, StreamID: protocol.BuildStreamID(0, true)}
	host.CommitRelays(host.FetchRelay(timeoutKey, destination.ledger.Height()))
	source.commitBlock()

	listing := callMethod(t, source.ListOutgoingBatches, new(proofrelayv1.ListOutgoingBatchesRequest))
	require.Equal(t, []uint64{0, 90, 70, 500}, listing.Batches[1].TimeoutHeights, "channel 1 is closed")
	require.Equal(t, []uint32{1, 1, 2, 1}, listing.Batches[1].TimeoutRunLengths)
	require.Len(t, listing.Streams, 1)
	require.True(t, listing.Streams[0].NeedsReceipt)
}

func TestListingParsesNoBatchBelowMinSourceHeight(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	source := pair.Kestrel
	pair.Osprey.UpdateDenom("kestrel/ukes", func(denom *protocol.DenomParameters) { denom.Paused = true })
	var transactions []protocol.SignedTransaction
	for range protocol.MaxBatchPackets {
		transactions = append(transactions, source.SignOperation(0, source.BuildTransfer(1)))
	}
	source.CommitTransactions(transactions...)
	pair.RelayUntilIdle()
	block := &chain.PublishedBlock{Height: source.Height(), State: source.State()}
	alloctest.RequireAtMost(t, 4<<10, func() { buildBatchPage(block, pageKey{limit: 1, minSourceHeight: 2}) })
}
