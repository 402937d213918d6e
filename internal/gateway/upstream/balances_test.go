package upstream

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// paddingValidator pads its responses to the size of proofs whose leaves hold many denoms.
type paddingValidator struct{ prunedValidator }

func (v paddingValidator) GetBalanceProofs(
	_ context.Context, request *connect.Request[proofrelayv1.GetBalanceProofsRequest],
) (*connect.Response[proofrelayv1.GetBalanceProofsResponse], error) {
	const unknownField, paddingPerProof = 100, 17 << 10
	block := v.ledger.GetBlock(v.ledger.Height())
	response := &proofrelayv1.GetBalanceProofsResponse{Height: v.ledger.Height(), Header: block.Header.Encode()}
	for _, address := range request.Msg.GetAddresses() {
		response.Proofs = append(response.Proofs, block.State.ProveBalances(protocol.Address(address)))
	}
	tag := protowire.AppendTag(nil, unknownField, protowire.BytesType)
	response.ProtoReflect().SetUnknown(protowire.AppendBytes(tag, make([]byte, paddingPerProof*len(response.GetProofs()))))
	return connect.NewResponse(response), nil
}

// Wallets share a request, so one wallet's large proofs must not make it fail.
func TestFullRequestOfLargeBalanceProofsSucceeds(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector slows the transfer of 17 MB to about requestTimeout")
	}
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	pair.Kestrel.CommitEmptyBlocks(1)
	source := openSource(t, pair, paddingValidator{prunedValidator{ledger: pair.Kestrel}})
	query := &proofrelayv1.GetBalanceProofsRequest{
		Addresses: slices.Repeat([][]byte{make([]byte, protocol.AddressSize)}, maxCoalescedAddresses), SinglePage: true,
	}

	page, err := source.ProveBalancePage(t.Context(), query, 1)
	require.NoError(t, err)
	require.Len(t, page.Proofs, maxCoalescedAddresses)
}

// limitedValidator refuses a page of more than maxSplitAddresses, as a validator does if every proof has the largest size.
type limitedValidator struct{ prunedValidator }

func (v limitedValidator) GetBalanceProofs(
	_ context.Context, request *connect.Request[proofrelayv1.GetBalanceProofsRequest],
) (*connect.Response[proofrelayv1.GetBalanceProofsResponse], error) {
	if len(request.Msg.GetAddresses()) > maxSplitAddresses {
		return nil, connect.NewError(connect.CodeResourceExhausted, errors.New("the response is too large"))
	}
	block := v.ledger.GetBlock(v.ledger.Height())
	response := &proofrelayv1.GetBalanceProofsResponse{Height: v.ledger.Height(), Header: block.Header.Encode()}
	for _, address := range request.Msg.GetAddresses() {
		response.Proofs = append(response.Proofs, block.State.ProveBalances(protocol.Address(address)))
	}
	return connect.NewResponse(response), nil
}

func TestSharedRequestAboveTheResponseLimitIsSplit(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	pair.Kestrel.CommitEmptyBlocks(1)
	source := openSource(t, pair, limitedValidator{prunedValidator{ledger: pair.Kestrel}})
	const addressCount = 1000
	failures := make(chan error, addressCount)
	batch := &balanceBatch{minHeight: 1}
	for index := range addressCount {
		address := protocol.Address{byte(index), byte(index >> 8)}
		batch.addresses = append(batch.addresses, address[:])
		batch.callbacks = append(batch.callbacks, func(proven BalanceProof, err error) {
			if err == nil {
				_, err = lightclient.VerifyBalances(proven.Header.Trailer.BalancesRoot, address, proven.Proof)
			}
			failures <- err
		})
	}
	source.sendBalanceBatch(batch)
	for range addressCount {
		require.NoError(t, <-failures)
	}
}

func TestLargeBalanceProofsRefuseOnlyTheirClient(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	pair.Kestrel.CommitEmptyBlocks(1)
	source := openSource(t, pair, limitedValidator{prunedValidator{ledger: pair.Kestrel}})
	heavyClient, lightClient := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	readBalances := func(clientAddress netip.Addr) error {
		failures := make(chan error)
		source.RequestBalances(clientAddress, protocol.Address{}, 1, func(_ BalanceProof, err error) { failures <- err })
		return <-failures
	}
	// The open batch is not sent, so that the test can answer it.
	batch := new(balanceBatch)
	source.balances.open = batch
	largeProof := BalanceProof{Proof: make([]byte, largeProofBytesPerSecond)}
	for range 600 {
		source.RequestBalances(heavyClient, protocol.Address{}, 1, func(BalanceProof, error) {})
	}
	source.balances.open = nil
	for _, deliver := range batch.callbacks {
		deliver(largeProof, nil)
	}
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(readBalances(heavyClient)))
	require.NoError(t, readBalances(lightClient))
}
