package service

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// provingValidator serves the header and the state proofs of block, as an in-memory http.RoundTripper.
type provingValidator struct {
	proofrelayv1connect.UnimplementedLedgerServiceHandler
	block *ledgertest.FinalizedBlock
}

func (v provingValidator) GetHeader(
	context.Context, *connect.Request[proofrelayv1.GetHeaderRequest],
) (*connect.Response[proofrelayv1.GetHeaderResponse], error) {
	return connect.NewResponse(&proofrelayv1.GetHeaderResponse{Header: v.block.Header.Encode()}), nil
}

func (v provingValidator) GetStateProof(
	_ context.Context, request *connect.Request[proofrelayv1.GetStateProofRequest],
) (*connect.Response[proofrelayv1.GetStateProofResponse], error) {
	value, proof, err := v.block.State.Channels().ProveKey(request.Msg.GetKey())
	header := v.block.Header
	return connect.NewResponse(&proofrelayv1.GetStateProofResponse{Height: header.Height(), Header: header.Encode(), Value: value, Proof: proof}), err
}

func (v provingValidator) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	_, handler := proofrelayv1connect.NewLedgerServiceHandler(v)
	handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// mirrorKestrel returns a ledger that has indexed savingBlock, and whose upstream proves the latest state.
func mirrorKestrel(t *testing.T, pair *ledgertest.Pair, savingBlock *ledgertest.FinalizedBlock) *mirror.Ledger {
	indexes, err := index.OpenPair(vfs.NewMem(), "data", protocol.Route{SourceID: "kestrel", DestinationID: "osprey"}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	for _, opened := range indexes {
		t.Cleanup(func() { require.NoError(t, opened.Close()) })
	}
	block, err := index.NewBlock(savingBlock.Header, savingBlock.Events)
	require.NoError(t, err)
	require.NoError(t, indexes[0].AddBlocks([]*index.VerifiedBlock{block}))
	file := networkfile.Build(pair.Genesis, map[string][]string{"kestrel": {"http://kestrel.invalid"}, "osprey": {"http://osprey.invalid"}})
	remote, err := client.New(file, client.WithHTTPClient(&http.Client{Transport: provingValidator{block: pair.Kestrel.GetBlock(pair.Kestrel.Height())}}))
	require.NoError(t, err)
	t.Cleanup(remote.Close)
	return &mirror.Ledger{Source: upstream.NewSource(t.Context(), remote.Ledgers()[0], prometheus.NewRegistry()), Index: indexes[0]}
}

func TestChannelIsOpenOnlyForTransfersBelowClosedAt(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 1})
	kestrel := pair.Kestrel
	kestrel.CommitTransactions(kestrel.SignOperation(0, &protocol.OpenChannel{Ordered: true, FeeDenom: "ukes", Fee: protocol.NewAmount(ledgertest.MinimumFee)}))
	// The timeout of sequence 1 closes the channel.
	const closedAt = 1
	var transfers []protocol.SignedTransaction
	for sequence := range 3 {
		transfer := kestrel.BuildTransfer(7)
		transfer.ChannelID = 1
		if sequence == closedAt {
			transfer.TimeoutHeight = 1
		}
		transfers = append(transfers, kestrel.SignOperation(0, transfer))
	}
	savingBlock := kestrel.CommitTransactions(transfers...)
	require.Empty(t, savingBlock.Skipped)
	pair.Osprey.CommitEmptyBlocks(1)
	kestrel.CommitRelays(kestrel.FetchRelay(protocol.RelayKey{Kind: protocol.RelayTimeoutBatch, StreamID: protocol.BuildStreamID(0, true)}, 1))
	ledger := mirrorKestrel(t, pair, savingBlock)

	var openChannelHeights []uint64
	for _, signed := range transfers {
		transaction, err := ledger.Index.GetInclusion(signed.ID())
		require.NoError(t, err)
		transferTracker := &tracker{ledger: ledger, transaction: transaction}
		require.NoError(t, transferTracker.proveChannelOpen(t.Context()))
		openChannelHeights = append(openChannelHeights, transferTracker.openChannelHeight)
	}
	require.Equal(t, []uint64{kestrel.Height(), 0, 0}, openChannelHeights)
}
