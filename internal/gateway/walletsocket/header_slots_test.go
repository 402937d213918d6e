package walletsocket

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
)

func TestParametersCrossAConnectionOnceAndSharedTipsStayWhole(t *testing.T) {
	parameters := []byte("parameters")
	shared := &proofrelayv1.GetTipsResponse{
		Tips:          []*proofrelayv1.LedgerTip{{Parameters: parameters, NextValidatorsHash: []byte("hash")}},
		Confirmations: []*proofrelayv1.OperatorConfirmation{{TimeMs: 1}},
		Receipt:       &proofrelayv1.SubmissionReceipt{Path: []byte("path")},
		HaltedTips:    []*proofrelayv1.LedgerTip{{Parameters: parameters}},
	}
	require.Equal(t, 4, shared.ProtoReflect().Descriptor().Fields().Len(), "compactTips must copy each field")
	expected := proto.CloneOf(shared)
	expected.Tips[0].Parameters = []byte{0}
	expected.Tips[0].NextValidatorsHash = []byte{1}
	var slots headerSlots
	for _, expectedSlotCount := range []int{2, 0} {
		response := &proofrelayv1.WalletResponse{Response: &proofrelayv1.WalletResponse_Tips{Tips: shared}}
		slots.compactResponse(response, nil)
		require.Len(t, response.GetHeaders(), expectedSlotCount)
		require.True(t, proto.Equal(expected, response.GetTips()))
		require.Equal(t, parameters, shared.GetTips()[0].GetParameters())
	}
}

func TestBalancesWithSlotsKeepOnlyTheirProof(t *testing.T) {
	balances := &proofrelayv1.GetBalancesResponse{Balances: []*proofrelayv1.Coin{{Denom: "ukes", Amount: "1"}}, Proof: []byte("proof")}
	new(headerSlots).compactResponse(&proofrelayv1.WalletResponse{Response: &proofrelayv1.WalletResponse_Balances{Balances: balances}}, nil)
	require.Empty(t, balances.GetBalances())
	require.Equal(t, []byte("proof"), balances.GetProof())
}
