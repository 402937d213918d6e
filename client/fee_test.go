package client_test

import (
	"math"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// signForFeeMultiple returns the fee of a new transfer, as a multiple of the minimum.
func signForFeeMultiple(t *testing.T, source *client.Ledger, request client.TransferRequest) uint64 {
	signed, err := source.SignTransfer(t.Context(), senderKey, request)
	require.NoError(t, err)
	transaction, err := protocol.DecodeTransaction(signed)
	require.NoError(t, err)
	fee, _ := transaction.Operation.(*protocol.Transfer).Fee.Uint64()
	return fee / ledgertest.MinimumFee
}

func TestDefaultFeeFollowsAQuorumOfValidatorsUpToTheCap(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	for name, test := range map[string]struct {
		feeClasses                    [4]int64
		maxMultiple, expectedMultiple uint64
	}{
		"idle":            {[4]int64{}, 0, 1},
		"one liar":        {[4]int64{9}, 0, 1},
		"congested":       {[4]int64{9, 1, 1, 1}, 0, 2},
		"default cap":     {[4]int64{9, 9, 9, 9}, 0, 4},
		"cap of one":      {[4]int64{9, 9, 9, 9}, 1, 1},
		"cap of ten":      {[4]int64{9, 9, 9, 9}, 10, 8},
		"never a mistake": {[4]int64{60, 60, 60, 60}, math.MaxUint64, 512},
	} {
		for index, validator := range n.kestrel.validators {
			validator.feeClass.Store(test.feeClasses[index])
		}
		n.openClient()
		request := newTransferRequest()
		request.MaxFeeMultiple = test.maxMultiple
		require.Equal(t, test.expectedMultiple, signForFeeMultiple(t, n.kestrel.sdk, request), name)
		request.Fee = protocol.NewAmount(ledgertest.MinimumFee)
		require.EqualValues(t, 1, signForFeeMultiple(t, n.kestrel.sdk, request), "%s, with an explicit fee", name)
	}
}

func TestGatewayRaisesTheDefaultFeeOnlyWithAnotherOperatorsSignature(t *testing.T) {
	transfer := recordTransfer(t)
	transfer.tips.Tips[0].FeeClass = 2
	for signedClass, expectedMultiple := range map[uint32]uint64{0: 1, 1: 2, 5: 4} {
		synctest.Test(t, func(t *testing.T) {
			g := newKeyedGateways(transfer, gatewayBehavior{alterTipConfirmation: func(i *confirmationInputs) { i.tips[0].FeeClass = signedClass }})
			require.Equal(t, expectedMultiple, signForFeeMultiple(t, g.openWallet(t), newTransferRequest()))
			require.Equal(t, []string{"GetTips"}, g.listRequests())
		})
	}
}
