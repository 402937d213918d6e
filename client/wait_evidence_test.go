package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/waitrule"
	"github.com/proofrelay/proofrelay/protocol"
)

func (n *testNetwork) proveState(ledger *testLedger, key []byte) *proofrelayv1.GetStateProofResponse {
	n.publishBlocks()
	entry, err := ledger.sdk.Endpoints()[0].Service.GetStateProof(n.ctx, connect.NewRequest(&proofrelayv1.GetStateProofRequest{Key: key}))
	require.NoError(n.t, err)
	return entry.Msg
}

func (n *testNetwork) proveNoReceipt() *proofrelayv1.WaitEvidence {
	receipt := n.proveState(n.osprey, protocol.BuildReceiptKey(protocol.BatchID{StreamID: streamID}))
	require.Empty(n.t, receipt.GetValue())
	state := n.proveState(n.osprey, protocol.BuildReceiveStateKey(streamID))
	return &proofrelayv1.WaitEvidence{
		LedgerId: "osprey", Header: receipt.GetHeader(), ReceiptProof: receipt.GetProof(), ReceiveState: state.GetValue(), ReceiveStateProof: state.GetProof(),
	}
}

// explainWait answers once, and then once per second while it has the evidence of a stall.
func (s *fakeSocket) explainWait(ctx context.Context, request *walletRequest) {
	delay := time.Duration(request.GetWatch().GetExplainAfterMs())*time.Millisecond + time.Microsecond
	for ; poll.Sleep(ctx, delay) == nil; delay = time.Second {
		behavior := s.getBehavior(s.index)
		tips := s.describeTips(behavior).GetTips()
		update := &watchUpdate{SourceHeight: tips[0].GetHeight(), DestinationHeight: tips[1].GetHeight(), Evidence: new(proofrelayv1.WaitEvidence)}
		if s.stallEvidence != nil {
			update.Evidence = proto.CloneOf(s.stallEvidence)
			inputs := s.buildConfirmationInputs(nil, nil)
			inputs.tips[1].Height = s.stallHeight
			if behavior.alterEvidence != nil {
				behavior.alterEvidence(update.GetEvidence(), inputs)
			}
			update.Evidence.Confirmations = inputs.signConfirmations()
		}
		s.sendResponse(request, &walletResponse{HasMore: true, Response: &proofrelayv1.WalletResponse_Update{Update: update}})
		if s.stallEvidence == nil {
			return
		}
	}
}

func TestExplainedWaitNeedsOneConnectionHoweverLongTheOutage(t *testing.T) {
	transfer := recordTransfer(t)
	// A block from before the inclusion needs no proof of absence.
	earlier := &proofrelayv1.WaitEvidence{LedgerId: "osprey", Header: transfer.tips.GetTips()[1].GetHeader()}
	for height, evidence := range map[uint64]*proofrelayv1.WaitEvidence{1: earlier, 11: transfer.uncredited} {
		synctest.Test(t, func(t *testing.T) {
			g := newKeyedGateways(transfer, gatewayBehavior{})
			g.stallEvidence, g.stallHeight, g.relayDelay = evidence, height, 4*time.Minute
			source := g.openWallet(t)
			require.NoError(t, g.sdk.Connect(t.Context()))
			status, err := source.SubmitAndWait(t.Context(), g.signed, client.WaitOptions{Until: client.StateCredited})
			require.NoError(t, err)
			require.Equal(t, client.StateCredited, status.State)
			require.Equal(t, creditedTime+g.relayDelay+roundTripTime, g.getOffset())
			require.Equal(t, []string{"GetTips", "WatchTransaction", "GetTips"}, g.listRequests(), "the last one has a challenge")
			require.Equal(t, 1, g.dialCount)
		})
	}
}

func TestOnRetryReportsAStallWhileAGatewayKeepsTheSubmission(t *testing.T) {
	transfer := recordTransfer(t)
	cases := map[string]struct {
		blockDelay         time.Duration
		hasKeys, isStalled bool
	}{
		"late block":            {blockDelay: 4 * time.Second, hasKeys: true},
		"stall":                 {blockDelay: 40 * time.Second, hasKeys: true, isStalled: true},
		"stall without signers": {blockDelay: 40 * time.Second, isStalled: true},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := newKeyedGateways(transfer, gatewayBehavior{})
				g.stallEvidence, g.stallHeight = &proofrelayv1.WaitEvidence{LedgerId: "kestrel", Header: transfer.tips.GetTips()[0].GetHeader()}, 1
				g.blockDelay, g.relayDelay, g.hasKeys = testCase.blockDelay, time.Minute, testCase.hasKeys
				var causes []error
				options := client.WaitOptions{Until: client.StateSaved, OnRetry: func(cause error) { causes = append(causes, cause) }}
				status, err := g.openWallet(t).SubmitAndWait(t.Context(), g.signed, options)
				require.NoError(t, err)
				require.NotZero(t, status.Included.Height)
				require.Equal(t, testCase.isStalled, len(causes) > 0, causes)
				for _, cause := range causes {
					require.ErrorIs(t, cause, client.ErrUnavailable)
					require.ErrorContains(t, cause, "kestrel is stalled")
				}
			})
		})
	}
}

func TestInvalidEvidenceDoesNotKeepAWalletAtAWithholdingGateway(t *testing.T) {
	transfer := recordTransfer(t)
	type alteration = func(*proofrelayv1.WaitEvidence, *confirmationInputs)
	cases := map[string]alteration{
		"no proof":          func(e *proofrelayv1.WaitEvidence, _ *confirmationInputs) { e.ReceiptProof = nil },
		"another key":       func(e *proofrelayv1.WaitEvidence, _ *confirmationInputs) { e.ReceiptProof = e.GetReceiveStateProof() },
		"no receive state":  func(e *proofrelayv1.WaitEvidence, _ *confirmationInputs) { e.ReceiveStateProof = nil },
		"unsigned header":   func(e *proofrelayv1.WaitEvidence, _ *confirmationInputs) { e.Header[len(e.GetHeader())/2]++ },
		"the source":        func(e *proofrelayv1.WaitEvidence, _ *confirmationInputs) { e.LedgerId = "kestrel" },
		"a later block":     func(_ *proofrelayv1.WaitEvidence, i *confirmationInputs) { i.tips[1].Height++ },
		"no tip":            func(_ *proofrelayv1.WaitEvidence, i *confirmationInputs) { i.tips = i.tips[:1] },
		"old confirmations": func(_ *proofrelayv1.WaitEvidence, i *confirmationInputs) { i.signingTime = transfer.config.GenesisTime },
		"pruned receipt": func(e *proofrelayv1.WaitEvidence, i *confirmationInputs) {
			proto.Merge(e, transfer.pruned)
			i.tips[1].Height = 13
		},
	}
	for name, alter := range listInvalidConfirmations() {
		cases[name] = func(_ *proofrelayv1.WaitEvidence, i *confirmationInputs) { alter(i) }
	}
	for name, alter := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := newKeyedGateways(transfer, gatewayBehavior{withholdsCredit: true, alterEvidence: alter})
				g.stallEvidence, g.stallHeight = transfer.uncredited, 11
				require.Less(t, g.payReceiver(t, g.openWallet(t)), 14500*time.Millisecond)
			})
		})
	}
}

func TestBareChallengeNeedsAValidReceipt(t *testing.T) {
	transfer := recordTransfer(t)
	cases := listInvalidConfirmations()
	cases["replayed"] = func(i *confirmationInputs) { i.submission.Challenge[0]++ }
	cases["empty batch"] = func(i *confirmationInputs) { i.submission = nil }
	for name, alter := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := newKeyedGateways(transfer, gatewayBehavior{startTime: time.Minute, alterReceipt: alter})
				g.stallEvidence, g.stallHeight, g.relayDelay = transfer.uncredited, 11, 2*time.Minute
				g.payReceiver(t, g.openWallet(t))
				require.Equal(t, 2, g.dialCount, "a second operator must confirm the validator sets")
			})
		})
	}
}

func TestUnansweredChallengeDoesNotBlockAnotherGateway(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		g := newKeyedGateways(transfer, gatewayBehavior{challengeDelay: 10 * time.Second})
		source := g.openWallet(t)
		require.NoError(t, g.sdk.Connect(t.Context()))
		header := transfer.tips.GetTips()[0].GetHeader()
		go func() { _, _ = source.VerifyHeader(t.Context(), source.Endpoints()[0], header) }()
		time.Sleep(waitrule.OverdueDelay)
		startTime := time.Now()
		_, err := source.VerifyHeader(t.Context(), source.Endpoints()[1], header)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), waitrule.OverdueDelay)
	})
}

func TestEvidenceOfARetiredSetExplainsNothing(t *testing.T) {
	transfer := recordTransfer(t)
	// Every operator names another set of Osprey, so the keys that sign the evidence may have leaked.
	transfer.tips.GetTips()[1].NextValidatorsHash[0]++
	synctest.Test(t, func(t *testing.T) {
		g := newKeyedGateways(transfer, gatewayBehavior{})
		g.stallEvidence, g.stallHeight, g.relayDelay = transfer.uncredited, 11, time.Hour
		source := g.openWallet(t)
		require.NoError(t, g.sdk.Connect(t.Context()))
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		_, err := source.SubmitAndWait(ctx, g.signed, client.WaitOptions{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 3, g.countRequests("WatchTransaction"), "each operator must be asked")
	})
}

// A wait with an account sequence reports its rejection only once it knows that the lower numbers are included.
func TestSequencedTransferDoesNotDeferItsInclusion(t *testing.T) {
	transfer := recordTransfer(t)
	transaction, err := protocol.DecodeTransaction(transfer.signed)
	require.NoError(t, err)
	transaction.Sequence = new(protocol.AccountSequence)
	synctest.Test(t, func(t *testing.T) {
		g := newKeyedGateways(transfer, gatewayBehavior{withholdsStates: true})
		source := g.openWallet(t)
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(2*time.Second, cancel)
		_, err := source.SubmitAndWait(ctx, transaction.Sign(senderKey), client.WaitOptions{})
		require.ErrorIs(t, err, context.Canceled)
		require.Greater(t, g.countRequests("WatchTransaction"), 1, "the inclusion must be overdue after its slot")
	})
}
