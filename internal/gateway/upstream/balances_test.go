package upstream

import (
	"context"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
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
