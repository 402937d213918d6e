package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
)

func TestOnlyAQuorumsReportOfAHaltSavesTheOtherEndpoints(t *testing.T) {
	transfer := recordTransfer(t)
	const validCase = "valid"
	type tip = proofrelayv1.LedgerTip
	cases := map[string]func(*tip, *confirmationInputs){
		validCase:          func(*tip, *confirmationInputs) {},
		"current signer":   func(last *tip, i *confirmationInputs) { i.tips[1].NextValidatorsHash = last.GetNextValidatorsHash() },
		"other height":     func(_ *tip, i *confirmationInputs) { i.tips[1].Height++ },
		"old confirmation": func(_ *tip, i *confirmationInputs) { i.signingTime = i.signingTime.Add(-time.Minute) },
		"no proof":         func(last *tip, _ *confirmationInputs) { last.ParametersProof = nil },
	}
	for name, alter := range listInvalidConfirmations() {
		cases[name] = func(_ *tip, i *confirmationInputs) { alter(i) }
	}
	for name, alter := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				last := proto.CloneOf(transfer.tips.GetTips()[1])
				g := newKeyedGateways(transfer, gatewayBehavior{haltedTip: last, alterTipConfirmation: func(inputs *confirmationInputs) {
					inputs.tips[1] = &tip{LedgerId: "osprey", Height: last.GetHeight()}
					alter(last, inputs)
				}})
				_, err := g.openWallet(t).SignTransfer(t.Context(), senderKey, newTransferRequest())
				require.NoError(t, err)
				require.Equal(t, name == validCase, len(g.listRequests()) == 1, g.listRequests())
			})
		})
	}
}
