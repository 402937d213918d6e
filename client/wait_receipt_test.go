package client_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

func deriveOperatorKey(index int) protocol.PrivateKey {
	return protocol.NewPrivateKey([protocol.SeedSize]byte{0xfe, byte(index)})
}

// confirmationInputs describes the confirmation that a fake gateway relays.
type confirmationInputs struct {
	networkID protocol.Hash
	// submission is nil for an empty batch.
	submission  *proofrelayv1.ForwardedSubmission
	tips        []*proofrelayv1.LedgerTip
	signerIndex int
	signingTime time.Time
	delay       time.Duration
	// isForged changes a height after signing.
	isForged bool
}

func (s *fakeSocket) buildConfirmationInputs(submission *proofrelayv1.ForwardedSubmission, alter func(*confirmationInputs)) *confirmationInputs {
	inputs := &confirmationInputs{
		networkID: s.config.NetworkID, submission: proto.CloneOf(submission), tips: proto.CloneOf(s.tips).GetTips(),
		signerIndex: (s.index + 1) % len(s.behaviors), signingTime: time.Now(), delay: 100 * time.Millisecond,
	}
	for _, tip := range inputs.tips {
		tip.ParametersHash = new(protocol.HashBytes(tip.GetParameters()))[:]
	}
	if alter != nil {
		alter(inputs)
	}
	return inputs
}

func (i *confirmationInputs) signConfirmations() []*trust.Confirmation {
	batch := trust.BatchIdentity{NetworkID: i.networkID, Root: protocol.ComputeMerkleRoot(nil)}
	if i.submission != nil {
		batch.Root = trust.HashSubmission(i.submission)
	}
	confirmation := batch.SignConfirmation(deriveOperatorKey(i.signerIndex), i.tips, i.signingTime)
	if i.isForged {
		confirmation.Tips[0].Height++
	}
	return []*trust.Confirmation{confirmation}
}

func (s *fakeSocket) sendReceipt(ctx context.Context, request *walletRequest) {
	watch := request.GetWatch()
	if watch.GetChallenge() == nil {
		return
	}
	submission := &proofrelayv1.ForwardedSubmission{LedgerId: watch.GetLedgerId(), Transaction: watch.GetTransaction(), Challenge: watch.GetChallenge()}
	inputs := s.buildConfirmationInputs(submission, s.getBehavior(s.index).alterReceipt)
	receipt := &proofrelayv1.SubmissionReceipt{Confirmations: inputs.signConfirmations(), Path: protocol.MerklePath{LeafCount: 1}.Encode()}
	if poll.Sleep(ctx, inputs.delay) == nil {
		s.sendResponse(request, &walletResponse{HasMore: true, Response: &proofrelayv1.WalletResponse_Update{Update: &watchUpdate{Receipt: receipt}}})
	}
}

func (s *fakeSocket) answerTipsRequest(query *proofrelayv1.GetTipsRequest, behavior gatewayBehavior) *proofrelayv1.GetTipsResponse {
	answer := s.describeTips(behavior)
	switch {
	case !s.hasKeys:
	case query.GetChallenge() != nil:
		time.Sleep(behavior.challengeDelay)
		inputs := s.buildConfirmationInputs(&proofrelayv1.ForwardedSubmission{Challenge: new(protocol.HashLeaf(query.GetChallenge()))[:]}, behavior.alterReceipt)
		answer.Receipt = &proofrelayv1.SubmissionReceipt{Confirmations: inputs.signConfirmations(), Path: protocol.MerklePath{LeafCount: 1}.Encode()}
	case query.GetProofLedgerId() != "":
		answer.Tips[1] = s.lastTip
	default:
		answer.Confirmations = s.buildConfirmationInputs(nil, behavior.alterTipConfirmation).signConfirmations()
	}
	if behavior.haltedTip != nil {
		answer.Tips, answer.HaltedTips = answer.GetTips()[:1], []*proofrelayv1.LedgerTip{behavior.haltedTip}
		return answer
	}
	for _, tip := range answer.GetTips() {
		if s.hasKeys && query.GetAcceptConfirmations() {
			tip.Header, tip.ParametersProof = nil, nil
		}
	}
	return answer
}

func newKeyedGateways(transfer *recordedTransfer, first gatewayBehavior) *fakeGateways {
	return &fakeGateways{recordedTransfer: transfer, behaviors: []gatewayBehavior{first, {}, {}}, hasKeys: true}
}

func listInvalidConfirmations() map[string]func(*confirmationInputs) {
	return map[string]func(*confirmationInputs){
		"forged":        func(i *confirmationInputs) { i.isForged = true },
		"other network": func(i *confirmationInputs) { i.networkID[0]++ },
		"same operator": func(i *confirmationInputs) { i.signerIndex = 0 },
		"unpinned key":  func(i *confirmationInputs) { i.signerIndex = 9 },
	}
}

func TestWalletWithKeysMakesThreeRequestsOnOneConnection(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		g := newKeyedGateways(transfer, gatewayBehavior{})
		require.Equal(t, creditedTime, g.payReceiver(t, g.openWallet(t)))
		require.Equal(t, []string{"GetTips", "WatchTransaction", "GetBalances"}, g.listRequests())
		require.Equal(t, 1, g.dialCount)
	})
}

func TestDenomsThatTheNetworkFileLacksNeedAProof(t *testing.T) {
	transfer := recordTransfer(t)
	slices.Reverse(transfer.config.Ledgers[1].Denoms)
	synctest.Test(t, func(t *testing.T) {
		g := newKeyedGateways(transfer, gatewayBehavior{})
		g.payReceiver(t, g.openWallet(t))
		require.Equal(t, []string{"GetTips", "WatchTransaction", "GetBalances", "GetTips"}, g.listRequests())
		require.Equal(t, 1, g.dialCount)
	})
}

func TestSlowGatewayIsNotHedgedWhileItPushesResults(t *testing.T) {
	transfer := recordTransfer(t)
	// The wallet starts 1 s after a slot of Osprey, or 4 s later.
	for delay, expectedDuration := range map[time.Duration]time.Duration{0: 2 * time.Second, 4 * time.Second: 500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			g := newKeyedGateways(transfer, gatewayBehavior{isPaused: true})
			source := g.openWallet(t)
			time.Sleep(delay)
			_, err := source.SignTransfer(t.Context(), senderKey, newTransferRequest())
			require.NoError(t, err)
			require.Equal(t, walletStart+delay+expectedDuration+2*roundTripTime, g.getOffset())
		})
	}
}

func TestOnlineWalletWithKeysHasOneConnection(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		g := newKeyedGateways(transfer, gatewayBehavior{})
		source := g.openWallet(t)
		require.NoError(t, g.sdk.Connect(t.Context()))
		g.payReceiver(t, source)
		require.Equal(t, 1, g.dialCount)
	})
}

func TestDroppingGatewayWithInvalidReceiptDoesNotDelayTheCredit(t *testing.T) {
	transfer := recordTransfer(t)
	cases := listInvalidConfirmations()
	cases["withheld"] = func(i *confirmationInputs) { i.delay = time.Hour }
	cases["replayed"] = func(i *confirmationInputs) { i.submission.Challenge[0]++ }
	cases["empty batch"] = func(i *confirmationInputs) { i.submission = nil }
	cases["other ledger"] = func(i *confirmationInputs) { i.submission.LedgerId = "osprey" }
	cases["corrupted transaction"] = func(i *confirmationInputs) { i.submission.Transaction[len(transfer.signed)-1]++ }
	for name, alter := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := newKeyedGateways(transfer, gatewayBehavior{dropsSubmissions: true, alterReceipt: alter})
				g.blockDelay = 8 * time.Second // Kestrel's last slot before the credit.
				require.Equal(t, creditedTime, g.payReceiver(t, g.openWallet(t)))
				require.Equal(t, []string{"GetTips", "WatchTransaction", "WatchTransaction", "GetTips", "GetBalances"}, g.listRequests())
				require.Equal(t, 2, g.dialCount)
			})
			// A caller that waits for the inclusion loses no slot of the source either.
			synctest.Test(t, func(t *testing.T) {
				g := newKeyedGateways(transfer, gatewayBehavior{dropsSubmissions: true, alterReceipt: alter})
				source := g.openWallet(t)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				require.NoError(t, g.sdk.Connect(ctx))
				_, err := source.SubmitAndWait(ctx, g.signed, client.WaitOptions{Until: client.StateSaved})
				require.NoError(t, err)
				require.Equal(t, savedTime, g.getOffset())
			})
		})
	}
}

func TestSigningAsksASecondOperatorWithoutAValidConfirmation(t *testing.T) {
	transfer := recordTransfer(t)
	cases := listInvalidConfirmations()
	cases["expired"] = func(i *confirmationInputs) { i.signingTime = i.signingTime.Add(-6 * time.Second) }
	cases["stale tip"] = func(i *confirmationInputs) { i.tips[0].Height += 2 }
	cases["other parameters"] = func(i *confirmationInputs) { i.tips[0].ParametersHash[0]++ }
	cases["retired set"] = func(i *confirmationInputs) { i.tips[0].NextValidatorsHash[0]++ }
	for name, alter := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := newKeyedGateways(transfer, gatewayBehavior{alterTipConfirmation: alter})
				_, err := g.openWallet(t).SignTransfer(t.Context(), senderKey, newTransferRequest())
				require.NoError(t, err)
				require.Equal(t, 2, g.dialCount)
			})
		})
	}
}

func TestConfirmationWithoutAChallengeGivesNoResult(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		g := &fakeGateways{recordedTransfer: transfer, behaviors: []gatewayBehavior{{}, {isKilled: true}, {isKilled: true}}, hasKeys: true}
		source := g.openWallet(t)
		_, err := source.SignTransfer(t.Context(), senderKey, newTransferRequest())
		require.NoError(t, err)
		_, err = source.GetParameters(t.Context())
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestReceiptExpiresRelativeToItsChallenge(t *testing.T) {
	transfer := recordTransfer(t)
	// The challenge is drawn 40 ms after walletStart, and its receipt arrives after 160 ms.
	for age, expectedRequestCount := range map[time.Duration]int{0: 3, 100 * time.Millisecond: 4} {
		synctest.Test(t, func(t *testing.T) {
			g := newKeyedGateways(transfer, gatewayBehavior{})
			source := g.openWallet(t)
			g.payReceiver(t, source)
			time.Sleep(walletStart + client.ConfirmationLifetime + age - g.getOffset())
			_, err := source.VerifyHeader(t.Context(), source.Endpoints()[0], transfer.tips.GetTips()[0].GetHeader())
			require.NoError(t, err)
			require.Len(t, g.listRequests(), expectedRequestCount)
			require.Equal(t, 1, g.dialCount)
		})
	}
}

func TestLateReceiptFinishesAWalletThatOtherOperatorsRefuse(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		g := newKeyedGateways(transfer, gatewayBehavior{alterReceipt: func(i *confirmationInputs) { i.delay = time.Second }})
		g.behaviors[1].refusesConnections = true
		g.behaviors[2].refusesConnections = true
		require.Equal(t, creditedTime, g.payReceiver(t, g.openWallet(t)))
		require.LessOrEqual(t, g.dialCount, 3, "one dial per operator")
	})
}

func TestEachOperatorHasOneDistinctKey(t *testing.T) {
	first := client.GatewayKey{URL: "https://a2/", PublicKey: deriveOperatorKey(0).PublicKey()}
	otherKey := deriveOperatorKey(1).PublicKey()
	mapKeys := func(second client.GatewayKey) (map[protocol.PublicKey]int, error) {
		network := client.Network{Gateways: []string{"https://b", "https://a1 https://a2"}, GatewayKeys: []client.GatewayKey{first, second}}
		return network.MapOperatorKeys()
	}
	indexes, err := mapKeys(client.GatewayKey{URL: "https://unlisted", PublicKey: otherKey})
	require.NoError(t, err)
	require.Equal(t, map[protocol.PublicKey]int{first.PublicKey: 1}, indexes)
	_, err = mapKeys(client.GatewayKey{URL: "https://b", PublicKey: first.PublicKey})
	require.ErrorContains(t, err, "gateway_keys[1] repeats")
	_, err = mapKeys(client.GatewayKey{URL: "https://a1", PublicKey: otherKey})
	require.ErrorContains(t, err, "gateway_keys[1] repeats")
}
