package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
)

func TestNewWalletMakesFiveRequestsAndWaitsOnOneOfTwoConnections(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		g := &fakeGateways{recordedTransfer: transfer, behaviors: make([]gatewayBehavior, 4)}
		source := g.openWallet(t)
		time.AfterFunc(time.Second, func() { g.runLocked(func() { assert.Equal(t, 1, g.connectionCount) }) })
		require.Equal(t, creditedTime, g.payReceiver(t, source))
		require.Equal(t, []string{"GetTips", "GetTips", "WatchTransaction", "SubmitTransactions", "GetBalances"}, g.listRequests())
		require.Equal(t, 2, g.dialCount)
	})
}

func TestNeitherAnOlderProofNorAnOlderStateAddsRequests(t *testing.T) {
	transfer := recordTransfer(t)
	transfer.tips.Tips[0].Height++
	synctest.Test(t, func(t *testing.T) {
		g := &fakeGateways{recordedTransfer: transfer, behaviors: []gatewayBehavior{{retractsInclusion: true}, {}}}
		g.payReceiver(t, g.openWallet(t))
		require.Len(t, g.listRequests(), 5)
	})
}

func TestOnlineWalletKeepsItsSecondConnection(t *testing.T) {
	transfer := recordTransfer(t)
	// Without Connect, only the second transfer shows that the wallet stays online.
	for callsConnect, expectedDialCount := range map[bool]int{true: 2, false: 3} {
		synctest.Test(t, func(t *testing.T) {
			g := &fakeGateways{recordedTransfer: transfer, behaviors: make([]gatewayBehavior, 2), blockDelay: time.Minute}
			source := g.openWallet(t)
			if callsConnect {
				require.NoError(t, g.sdk.Connect(t.Context()))
			}
			for range 3 {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				t.Cleanup(cancel)
				_, err := source.SignTransfer(ctx, senderKey, newTransferRequest())
				require.NoError(t, err)
				go func() { _, _ = source.SubmitAndWait(ctx, g.signed, client.WaitOptions{}) }()
				time.Sleep(550 * time.Millisecond)
			}
			g.runLocked(func() {
				require.Equal(t, expectedDialCount, g.dialCount)
				require.Equal(t, 2, g.connectionCount)
			})
		})
	}
}

func TestWalletWaitsOnOneConnectionAfterAFailover(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		behaviors := []gatewayBehavior{{withholdsStates: true}, {}, {isLagging: true}}
		g := &fakeGateways{recordedTransfer: transfer, behaviors: behaviors}
		source := g.openWallet(t)
		time.AfterFunc(6*time.Second, func() { g.runLocked(func() { assert.Equal(t, 1, g.connectionCount) }) })
		require.Equal(t, creditedTime, g.payReceiver(t, source))
	})
}

func TestCopyAndReplacementGoToAnotherOperator(t *testing.T) {
	transfer := recordTransfer(t)
	for _, behavior := range []gatewayBehavior{{dropsSubmissions: true}, {startTime: 5 * time.Second, withholdsStates: true}} {
		synctest.Test(t, func(t *testing.T) {
			g := &fakeGateways{recordedTransfer: transfer, behaviors: []gatewayBehavior{behavior, behavior, {}}, processesPerOperator: 2}
			_, err := g.openWallet(t).SubmitAndWait(t.Context(), g.signed, client.WaitOptions{Until: client.StateCredited})
			require.NoError(t, err)
			require.Less(t, g.getOffset(), 14*time.Second)
		})
	}
}

func TestSlowGatewaysGetAtMostTwiceAQuorumOfRequests(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		g := &fakeGateways{recordedTransfer: transfer, behaviors: slices.Repeat([]gatewayBehavior{{isPaused: true}}, 8)}
		source := g.openWallet(t)
		time.AfterFunc(4*time.Second, func() { assert.Len(t, g.listRequests(), 6) })
		_, err := source.GetParameters(t.Context())
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestSixtyWaitsShareTheConnections(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		g := &fakeGateways{recordedTransfer: transfer, behaviors: make([]gatewayBehavior, 4)}
		source := g.openWallet(t)
		_, err := source.SignTransfer(t.Context(), senderKey, newTransferRequest())
		require.NoError(t, err)
		var waits sync.WaitGroup
		for index := range 60 {
			waits.Go(func() {
				// The first half is canceled, which must not affect the rest.
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second+time.Duration(index/30)*time.Minute)
				defer cancel()
				_, err := source.SubmitAndWait(ctx, g.signed, client.WaitOptions{Until: client.StateCredited})
				assert.Equal(t, index >= 30, err == nil, err)
			})
		}
		time.Sleep(6 * time.Second)
		g.runLocked(func() { require.Equal(t, 30, g.watchCount) })
		waits.Wait()
		require.Equal(t, creditedTime, g.getOffset())
		require.Equal(t, 2, g.dialCount)
	})
}

func TestOneFaultyGatewayCostsNoSlot(t *testing.T) {
	transfer := recordTransfer(t)
	const credited = proofrelayv1.TransactionState_TRANSACTION_STATE_CREDITED
	// A withheld credit is overdue 750 ms after its slot, plus a quarter of the 2.96 s by which the wallet is below 14 s.
	const withheldCreditTime = 13510*time.Millisecond + 2*roundTripTime
	for name, behavior := range map[string]gatewayBehavior{
		"killed":              {isKilled: true},
		"paused":              {isPaused: true},
		"lagging":             {isLagging: true},
		"overloaded":          {refusesConnections: true},
		"dropping":            {dropsSubmissions: true},
		"stale":               {withholdsStates: true},
		"dropping and stale":  {dropsSubmissions: true, withholdsStates: true},
		"empty update":        {falseUpdate: &watchUpdate{}},
		"false rejection":     {falseUpdate: &watchUpdate{State: proofrelayv1.TransactionState_TRANSACTION_STATE_REJECTED}},
		"false non-inclusion": {falseUpdate: &watchUpdate{State: proofrelayv1.TransactionState_TRANSACTION_STATE_NOT_INCLUDED}},
		"unproven credit":     {falseUpdate: &watchUpdate{State: credited}},
		"truncated proof":     {falseUpdate: &watchUpdate{State: credited, Proof: transfer.credited.GetProof()[:100]}},
		"another's credit":    {falseUpdate: transfer.otherCredit},
	} {
		// The fault begins before signing, just before the submission, before the inclusion or before the credit.
		for _, behavior.startTime = range []time.Duration{0, walletStart + 50*time.Millisecond, 2 * time.Second, 5 * time.Second} {
			for faultyIndex := range 2 {
				t.Run(fmt.Sprintf("gateway %d %s from %s", faultyIndex, name, behavior.startTime), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						g := &fakeGateways{recordedTransfer: transfer, behaviors: make([]gatewayBehavior, 3)}
						g.behaviors[faultyIndex] = behavior
						expected := creditedTime
						if faultyIndex == 0 && behavior.startTime > savedTime && (behavior.isPaused || behavior.withholdsStates) {
							expected = withheldCreditTime
						}
						require.Equal(t, expected, g.payReceiver(t, g.openWallet(t)))
						require.LessOrEqual(t, len(g.listRequests()), 8, g.listRequests())
					})
				})
			}
		}
	}
}

func TestLateGatewayStillDeliversWhileTheNextOneWithholds(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		g := &fakeGateways{recordedTransfer: transfer, behaviors: []gatewayBehavior{{}, {withholdsStates: true}}, blockDelay: 1300 * time.Millisecond}
		_, err := g.openWallet(t).SubmitAndWait(t.Context(), g.signed, client.WaitOptions{Until: client.StateSaved})
		require.NoError(t, err)
		require.Equal(t, savedTime+g.blockDelay, g.getOffset())
		synctest.Wait()
		require.Equal(t, 2, g.peakWatchCount)
	})
}

func TestStaleGatewayDoesNotDisplaceALateOne(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		behaviors := []gatewayBehavior{{}, {startTime: savedTime, withholdsStates: true, claimsOldHeights: true}}
		g := &fakeGateways{recordedTransfer: transfer, behaviors: behaviors, relayDelay: 3 * time.Second}
		require.Equal(t, creditedTime+g.relayDelay, g.payReceiver(t, g.openWallet(t)))
	})
}

func TestWaitsLeaveAGatewayThatGoesSilentDuringARelayerOutage(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		// The gateways have no evidence, so all waits back off at the first one.
		g := &fakeGateways{recordedTransfer: transfer, relayDelay: 24 * time.Second}
		g.behaviors = []gatewayBehavior{{startTime: 35 * time.Second, isPaused: true}, {}}
		source := g.openWallet(t)
		const waitCount = 20
		for range waitCount {
			go func() { _, _ = source.SubmitAndWait(t.Context(), g.signed, client.WaitOptions{}) }()
		}
		time.Sleep(30*time.Second - g.getOffset())
		g.runLocked(func() { require.Equal(t, 1, g.pingCount, "the waits must share a ping") })
		watchRequestCount := g.countRequests("WatchTransaction")
		time.Sleep(40900*time.Millisecond - g.getOffset())
		require.GreaterOrEqual(t, g.countRequests("WatchTransaction"), watchRequestCount+waitCount)
	})
}

func TestQueryDialsEachCrashedValidatorOnceWhileGatewaysLag(t *testing.T) {
	config := recordTransfer(t).config
	config.Gateways = []string{"http://gateway.invalid"}
	config.Ledgers[0].Endpoints = []string{"http://validator0.invalid", "http://validator1.invalid"}
	synctest.Test(t, func(t *testing.T) {
		requestCounts := make(map[string]int)
		serveRequest := func(request *http.Request) (*http.Response, error) {
			if requestCounts[request.URL.Host]++; request.URL.Host != "gateway.invalid" {
				return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
			}
			body := io.NopCloser(strings.NewReader(`{"code": "unavailable"}`))
			return &http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{"Content-Type": {"application/json"}}, Body: body}, nil
		}
		sdk, err := client.New(&config, client.WithHTTPClient(&http.Client{Transport: roundTripFunc(serveRequest)}))
		require.NoError(t, err)
		_, err = sdk.Ledgers()[0].GetHeader(t.Context(), 1)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Greater(t, requestCounts["gateway.invalid"], 3)
		require.Equal(t, []int{1, 1}, []int{requestCounts["validator0.invalid"], requestCounts["validator1.invalid"]})
	})
}

func TestTwoDroppingGatewaysCostOneSlot(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		dropping := gatewayBehavior{dropsSubmissions: true}
		g := &fakeGateways{recordedTransfer: transfer, behaviors: []gatewayBehavior{dropping, dropping, {}}, blockDelay: 2 * time.Second}
		require.Equal(t, creditedTime, g.payReceiver(t, g.openWallet(t)))
	})
}

func TestQueryResubmitsOnlyToConfirmARejection(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		g := &fakeGateways{recordedTransfer: transfer, behaviors: make([]gatewayBehavior, 3), blockDelay: 5 * time.Minute}
		_, err := g.openWallet(t).SubmitAndWait(t.Context(), g.signed, client.WaitOptions{Until: client.StateSaved})
		require.NoError(t, err)
		require.Contains(t, g.listRequests(), "GetTransaction")
		require.Equal(t, 1, g.countRequests("SubmitTransactions"))
	})
}

func TestRefusedWalletLearnsItBeforeItSigns(t *testing.T) {
	transfer := recordTransfer(t)
	refusing := gatewayBehavior{refusesConnections: true}
	synctest.Test(t, func(t *testing.T) {
		g := &fakeGateways{recordedTransfer: transfer, behaviors: []gatewayBehavior{refusing, refusing, refusing}}
		_, err := g.openWallet(t).SignTransfer(t.Context(), senderKey, newTransferRequest())
		require.ErrorIs(t, err, client.ErrOverloaded)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Equal(t, 3, g.dialCount, "each gateway must be tried once")
	})
	synctest.Test(t, func(t *testing.T) {
		g := &fakeGateways{recordedTransfer: transfer, behaviors: []gatewayBehavior{{}, refusing, refusing}}
		_, err := g.openWallet(t).SignTransfer(t.Context(), senderKey, newTransferRequest())
		require.ErrorIs(t, err, client.ErrOverloaded, "one connection cannot confirm a result")
		require.Greater(t, g.dialCount, 3, "an accepted wallet must retry for a second connection")
		require.Less(t, g.getOffset(), walletStart+3*time.Second)
	})
}

func TestUnsignedWalletDialsRarelyInAnOverload(t *testing.T) {
	transfer := recordTransfer(t)
	const walletCount = 20
	const recoveryTime = 6 * time.Minute
	for name, test := range map[string]struct {
		behavior gatewayBehavior
		// acceptedCount gateways serve the wallet. The limits are means, for minutes 0 to 3 and 3 to 6.
		acceptedCount, maxEarlyDials, maxLateDials int
	}{
		"connects hang":           {gatewayBehavior{dropsConnections: true}, 0, 12, 7},
		"all but one hang":        {gatewayBehavior{dropsConnections: true}, 1, 12, 7},
		"connections are closed":  {gatewayBehavior{refusesConnections: true}, 0, 15, 7},
		"all but one are refused": {gatewayBehavior{refusesConnections: true}, 1, 18, 7},
	} {
		t.Run(name, func(t *testing.T) {
			test.behavior.endTime = recoveryTime
			var earlyDialCount, totalDialCount int
			for range walletCount {
				synctest.Test(t, func(t *testing.T) {
					g := &fakeGateways{recordedTransfer: transfer, behaviors: slices.Repeat([]gatewayBehavior{test.behavior}, 9), processesPerOperator: 3}
					clear(g.behaviors[:test.acceptedCount])
					source := g.openWallet(t)
					time.AfterFunc(recoveryTime/2-walletStart, func() { g.runLocked(func() { earlyDialCount += g.dialCount }) })
					time.AfterFunc(recoveryTime-walletStart, func() { g.runLocked(func() { totalDialCount += g.dialCount }) })
					for ; ; time.Sleep(time.Second) {
						_, err := source.SignTransfer(t.Context(), senderKey, newTransferRequest())
						if err == nil {
							break
						}
						require.ErrorIs(t, err, client.ErrOverloaded)
					}
					require.Greater(t, g.getOffset(), recoveryTime)
					require.Less(t, g.getOffset(), recoveryTime+time.Minute)
				})
			}
			t.Logf("%.1f and %.1f dials", float64(earlyDialCount)/walletCount, float64(totalDialCount-earlyDialCount)/walletCount)
			require.LessOrEqual(t, earlyDialCount, test.maxEarlyDials*walletCount)
			require.LessOrEqual(t, totalDialCount-earlyDialCount, test.maxLateDials*walletCount)
		})
	}
}

func TestOneReachableGatewaySufficesToSignButNotForAResult(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		g := &fakeGateways{recordedTransfer: transfer, behaviors: []gatewayBehavior{{isKilled: true}, {}}}
		source := g.openWallet(t)
		_, err := source.SignTransfer(t.Context(), senderKey, newTransferRequest())
		require.NoError(t, err)
		_, err = source.GetParameters(t.Context())
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.NotErrorIs(t, err, client.ErrOverloaded)
	})
}

func TestAcceptedWalletNeedsNoFurtherConnection(t *testing.T) {
	transfer := recordTransfer(t)
	refusing := gatewayBehavior{startTime: walletStart + 100*time.Millisecond, refusesConnections: true}
	// The second delay makes the wallet try other gateways. With the third, the credit arrives just after another slot.
	for _, relayDelay := range []time.Duration{0, 5 * time.Second, 12 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			g := &fakeGateways{recordedTransfer: transfer, behaviors: []gatewayBehavior{refusing, refusing, refusing}, relayDelay: relayDelay}
			require.Equal(t, creditedTime+relayDelay, g.payReceiver(t, g.openWallet(t)))
		})
	}
}

func TestLateBalanceOfTheWatchedGatewayCountsWhileOthersRefuse(t *testing.T) {
	transfer := recordTransfer(t)
	congested := gatewayBehavior{startTime: savedTime, refusesConnections: true, balanceDelay: 5 * time.Second}
	synctest.Test(t, func(t *testing.T) {
		g := &fakeGateways{recordedTransfer: transfer, behaviors: []gatewayBehavior{congested, congested, congested}}
		g.payReceiver(t, g.openWallet(t))
		require.Equal(t, creditedTime+roundTripTime+congested.balanceDelay, g.getOffset())
	})
}

func TestRefusedWalletWithOneConnectionDialsTwoOfThreeOperators(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		g := &fakeGateways{recordedTransfer: transfer, behaviors: slices.Repeat([]gatewayBehavior{{refusesConnections: true}}, 3), hasKeys: true}
		_, err := g.openWallet(t).SignTransfer(t.Context(), senderKey, newTransferRequest())
		require.ErrorIs(t, err, client.ErrOverloaded)
		require.Equal(t, 2, g.dialCount)
	})
}

func TestWalletBacksOffWhileAnOverloadDelaysTheConfirmationOfItsProof(t *testing.T) {
	transfer := recordTransfer(t)
	synctest.Test(t, func(t *testing.T) {
		const pushTime = creditedTime + 2*time.Minute
		const recoveryTime = pushTime + 2*time.Minute
		refusing := gatewayBehavior{startTime: savedTime, endTime: recoveryTime, refusesConnections: true}
		behaviors := []gatewayBehavior{{}, refusing}
		g := &fakeGateways{recordedTransfer: transfer, behaviors: behaviors, relayDelay: pushTime - creditedTime}
		source := g.openWallet(t)
		time.AfterFunc(pushTime-walletStart, func() { g.runLocked(func() { g.dialCount = 0 }) })
		_, err := source.SubmitAndWait(t.Context(), g.signed, client.WaitOptions{Until: client.StateCredited})
		require.NoError(t, err)
		require.Greater(t, g.getOffset(), recoveryTime)
		require.Less(t, g.getOffset(), recoveryTime+7*time.Second)
		g.runLocked(func() { require.Less(t, g.dialCount, 170) })
	})
}

func TestSavedTransferHasOneWatchAndBoundedRequests(t *testing.T) {
	transfer := recordTransfer(t)
	// The mean over many wallets removes the effect of jitter. A wallet that waits until StateSaved then repeats a
	// quorum query, as it does to read a balance. The limits are for the first minute, with eight gateways.
	const walletCount = 100
	for name, test := range map[string]struct {
		behavior        gatewayBehavior
		until           client.State
		maxMeanAttempts float64
	}{
		"wait without evidence":        {gatewayBehavior{}, client.StateCredited, 7 + 2.5},
		"wait at lagging gateways":     {gatewayBehavior{isLagging: true}, client.StateCredited, 10},
		"wait at overloaded gateways":  {gatewayBehavior{refusesConnections: true}, client.StateCredited, 10},
		"wait at silent gateways":      {gatewayBehavior{isPaused: true}, client.StateCredited, 8.5},
		"query at overloaded gateways": {gatewayBehavior{refusesConnections: true}, client.StateSaved, 72},
		"query at silent gateways":     {gatewayBehavior{isPaused: true}, client.StateSaved, 26},
	} {
		t.Run(name, func(t *testing.T) {
			test.behavior.startTime = savedTime + roundTripTime
			attemptCount := 0
			for range walletCount {
				synctest.Test(t, func(t *testing.T) {
					g := &fakeGateways{recordedTransfer: transfer, behaviors: slices.Repeat([]gatewayBehavior{test.behavior}, 8), relayDelay: time.Hour}
					source := g.openWallet(t)
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					defer cancel()
					_, err := source.SignTransfer(ctx, senderKey, newTransferRequest())
					require.NoError(t, err)
					time.AfterFunc(savedTime-g.getOffset(), func() { g.runLocked(func() { g.requests = nil }) })
					time.AfterFunc(22*time.Second-g.getOffset(), func() { g.runLocked(func() { assert.LessOrEqual(t, g.watchCount, 1) }) })
					status, _ := source.SubmitAndWait(ctx, g.signed, client.WaitOptions{Until: test.until})
					for poll.Sleep(ctx, time.Second) == nil {
						_, _ = source.Counterparty().GetTip(ctx)
					}
					synctest.Wait()
					require.NotZero(t, status.Included.Height)
					require.LessOrEqual(t, g.peakWatchCount, 2)
					attemptCount += len(g.listRequests())
				})
			}
			meanAttempts := float64(attemptCount) / walletCount
			t.Logf("%.1f attempts per wallet", meanAttempts)
			require.LessOrEqual(t, meanAttempts, test.maxMeanAttempts)
		})
	}
}

func TestProcessesShareTheWalletsAndEachWalletAsksTwoOperators(t *testing.T) {
	config := recordTransfer(t).config
	config.Gateways = []string{"http://a1.invalid http://a2.invalid http://a3.invalid", "http://b1.invalid http://b2.invalid http://b3.invalid"}
	synctest.Test(t, func(t *testing.T) {
		const walletCount = 1800
		dialCounts := make(map[string]int)
		for range walletCount {
			addresses := make(chan string, 6)
			sdk, err := client.New(&config, client.WithDialer(func(_ context.Context, _, address string) (net.Conn, error) {
				addresses <- address
				time.Sleep(roundTripTime)
				return nil, errors.New("injected failure")
			}))
			require.NoError(t, err)
			require.ErrorIs(t, sdk.Connect(t.Context()), client.ErrUnavailable)
			first := <-addresses
			second := <-addresses
			require.NotEqual(t, first[0], second[0])
			dialCounts[first]++
			dialCounts[second]++
		}
		require.Len(t, dialCounts, 6)
		for address, dialCount := range dialCounts {
			require.InDelta(t, walletCount/3, dialCount, 140, address) // 7 standard deviations
		}
	})
}
