package submit

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/protocol"
)

var oneAccepted = []protocol.Code{""}

func TestFaultyValidatorsCostNoSlot(t *testing.T) {
	for name, behaviors := range map[string][]behavior{
		"drops after accepting":   {dropping},
		"paused":                  {paused},
		"paused and dropping":     {paused, dropping},
		"dropping and paused":     {dropping, paused},
		"two false rejections":    {rejecting, rejecting},
		"rejecting then dropping": {rejecting, dropping},
		"dropping then rejecting": {dropping, rejecting},
	} {
		t.Run(name, func(t *testing.T) {
			runWithNetwork(t, behaviors, func(t *testing.T, n *fakeNetwork) {
				time.Sleep(n.options.Schedule.BlockInterval - time.Second)
				signed := signSend(0)
				require.Equal(t, oneAccepted, n.submitForCodes(walletAddress, signed))
				n.commitBlock()
				require.True(t, n.HasTransaction(signed.ID()))
				n.requireNothingHeld()
			})
		})
	}
}

func TestExecutedTransactionIsAcceptedAgainEvenAfterItsExpiry(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		signed := signSend(0)
		for range 5 {
			require.Equal(t, oneAccepted, n.submitForCodes(walletAddress, signed))
			n.commitBlock()
		}
		n.requireNothingHeld()
	})
}

func TestInvalidTransactionsNeverReachAValidator(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		valid := signSend(0)
		forgedApproval := &protocol.Governance{
			Action:    protocol.ActionFreezeClient,
			Approvals: []protocol.Approval{{PublicKey: ledgertest.DeriveAccountKey(0).PublicKey()}},
		}
		for code, encoded := range map[protocol.Code][]byte{
			protocol.CodeMalformed:        valid[:40],
			protocol.CodeInvalidSignature: corruptSignature(valid),
			protocol.CodeWrongLedger:      signSend(0, func(edited *protocol.Transaction) { edited.LedgerID = "kestrel" }),
			protocol.CodeWrongNetwork:     signSend(0, func(edited *protocol.Transaction) { edited.NetworkID[1]++ }),
			protocol.CodeExpired:          signSend(0, func(edited *protocol.Transaction) { edited.ValidUntilHeight = 0 }),
			protocol.CodeInvalidField:     signSend(0, func(edited *protocol.Transaction) { edited.Operation = new(protocol.Send) }),
			protocol.CodeUnauthorized:     signSend(0, func(edited *protocol.Transaction) { edited.Operation = forgedApproval }),
		} {
			require.Equal(t, []protocol.Code{code}, n.submitForCodes(abuserAddress, encoded))
		}
		require.Empty(t, n.listRequestSizes())
		// The forged copy had the same ID, and must not displace the real transaction.
		require.Equal(t, oneAccepted, n.submitForCodes(walletAddress, valid))
		require.Len(t, n.pooled, 1)
	})
}

func TestWalletsDoNotWaitForTheVerificationOfApprovals(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		freeze := &protocol.Governance{Action: protocol.ActionFreezeClient}
		submission := n.Submit(abuserAddress, [][]byte{signSend(0, func(edited *protocol.Transaction) { edited.Operation = freeze })})
		n.submitForCodes(walletAddress, signSends(1, 2)...)
		require.NoError(t, submission.Wait(t.Context()))
		synctest.Wait()
		require.Subset(t, n.listRequestSizes(), []int{1, 2})
	})
}

func TestWalletsShareOneRequestAndAHeavyClientGetsItsOwn(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		n.Submit(abuserAddress, signSends(0, 30))
		for accountIndex := range 100 {
			n.Submit(walletAddress, signSends(accountIndex, 1))
		}
		time.Sleep(2 * copyDelay)
		synctest.Wait()
		require.ElementsMatch(t, []int{30, 100, 30, 100}, n.listRequestSizes(), "each batch is sent once and copied once")
	})
}

func TestForwardedTransactionsWaitForTheFirstValidatorsBroadcast(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		forwarded := signSend(0)
		n.SubmitForwarded(walletAddress, [][]byte{forwarded})
		time.Sleep(copyWindow / 2)
		n.SubmitForwarded(walletAddress, signSends(1, 1))
		time.Sleep(broadcastDelay)
		synctest.Wait()
		require.Empty(t, n.listRequestSizes())
		time.Sleep(copyWindow)
		synctest.Wait()
		require.Equal(t, []int{2}, n.listRequestSizes())
		n.commitBlock()
		require.Contains(t, n.executed, forwarded.ID())
		n.requireNothingHeld()
	})
}

func TestConsecutiveBatchesShareTheirCopy(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		for accountIndex := range 3 {
			n.submitForCodes(walletAddress, signSend(accountIndex))
		}
		time.Sleep(copyDelay)
		synctest.Wait()
		require.Equal(t, []int{1, 1, 1, 3}, n.listRequestSizes())
	})
}

func TestBusyGatewaySendsFewerRequestsAndMissesNoSlot(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		const interval, walletCount = 10 * time.Millisecond, 1000
		time.Sleep(n.options.Schedule.BlockInterval - flushLead - (walletCount-1)*interval)
		for accountIndex := range walletCount {
			n.Submit(walletAddress, signSends(accountIndex, 1))
			time.Sleep(interval)
		}
		n.commitBlock()
		require.Len(t, n.executed, walletCount)
		require.Less(t, len(n.listRequestSizes()), 170, "batches of maxFlushDelay and their copies would be about 250")
	})
}

func TestTransactionShortlyBeforeASlotIsFlushedInTime(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		time.Sleep(n.options.Schedule.BlockInterval - flushLead)
		n.Submit(walletAddress, signSends(0, 1))
		n.commitBlock()
		require.Len(t, n.executed, 1)
	})
}

func TestOverloadAndSilenceAreRetryable(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		n.refuseAccount0(protocol.CodeOverloaded)
		require.Equal(t, []protocol.Code{protocol.CodeOverloaded}, n.submitForCodes(walletAddress, signSend(0)))
		n.requireNothingHeld()
	})
	runWithNetwork(t, append(slices.Repeat([]behavior{paused}, 6), rejecting), func(t *testing.T, n *fakeNetwork) {
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(n.Submit(walletAddress, signSends(0, 1)).Wait(t.Context())))
		n.requireNothingHeld()
	})
}

func TestOverloadOfLessThanAThirdRefusesNothing(t *testing.T) {
	runWithNetwork(t, []behavior{overloaded, overloaded}, func(t *testing.T, n *fakeNetwork) {
		require.Equal(t, oneAccepted, n.submitForCodes(walletAddress, signSend(0)))
	})
}

func TestReplaysOfARejectedTransactionDoNotBlockItsSender(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		n.refuseAccount0(protocol.CodeTimeoutPassed)
		n.submitForCodes(abuserAddress, slices.Repeat([][]byte{signSend(0)}, 4000)...)
		n.refuseAccount0("")
		require.Equal(t, oneAccepted, n.submitForCodes(walletAddress, signSend(0)))
	})
}

func TestExecutedTransactionsAreAcceptedAlthoughValidatorsRejectThem(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		executed := signSends(0, 2100)
		n.submitForCodes(walletAddress, executed...)
		n.commitBlock()
		n.refuseAccount0(protocol.CodeWrongSequence)
		require.Equal(t, oneAccepted, slices.Compact(n.submitForCodes(abuserAddress, executed...)))
		require.Equal(t, []protocol.Code{protocol.CodeWrongSequence}, n.submitForCodes(walletAddress, signSend(0)))
		n.commitBlock()
		n.commitBlock()
		n.requireNothingHeld()
	})
}

func TestPausedValidatorDelaysOnlyTheFirstBatch(t *testing.T) {
	runWithNetwork(t, []behavior{paused}, func(t *testing.T, n *fakeNetwork) {
		n.submitForCodes(walletAddress, signSend(0))
		startTime := time.Now()
		n.submitForCodes(walletAddress, signSend(0))
		require.Less(t, time.Since(startTime), 2*maxFlushDelay)
	})
}

func TestFailuresBlockOnlyTheHeavyRequestsOfTheirAddress(t *testing.T) {
	for name, failing := range map[string][]byte{
		"forged": corruptSignature(signSend(1)), "unfunded": signSend(0),
		"for another ledger": signSend(1, func(edited *protocol.Transaction) { edited.LedgerID = "kestrel" }),
	} {
		t.Run(name, func(t *testing.T) {
			runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
				n.refuseAccount0(protocol.CodeInsufficientFunds)
				var err error
				for range 4 {
					err = n.Submit(abuserAddress, slices.Repeat([][]byte{failing}, 3000)).Wait(t.Context())
				}
				delay, isRefused := remote.GetRetryDelay(err)
				require.True(t, isRefused)
				require.Equal(t, oneAccepted, n.submitForCodes(abuserAddress, signSend(1)))
				require.Equal(t, oneAccepted, slices.Compact(n.submitForCodes(walletAddress, signSends(1, 30)...)))
				time.Sleep(delay)
				require.Equal(t, oneAccepted, slices.Compact(n.submitForCodes(abuserAddress, signSends(1, 30)...)))
			})
		})
	}
}

func TestHeavyRequestsLeaveCapacityToTheWalletsOfTheirAddress(t *testing.T) {
	for name, getShares := range map[string]func(*quotas) *fairShares{
		"undecided": func(q *quotas) *fairShares { return &q.undecided },
		"pending":   func(q *quotas) *fairShares { return &q.pending },
	} {
		limited := newQuotas()
		heavy := clientKey{abuserAddress, true}
		getShares(limited).addWeight(heavy, getShares(limited).freeWeight/2)
		require.Error(t, limited.reserveRequest(heavy, 1, 1, 0, time.Now()), name)
		require.NoError(t, limited.reserveRequest(clientKey{abuserAddress, false}, 1, 1, 0, time.Now()), name)
	}
}

func TestWalletsReachAnUpstreamGatewayInLightRequests(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		n.hasGatewayUpstream = true
		for accountIndex := range maxLightWeight + 1 {
			n.Submit(walletAddress, signSends(accountIndex, 1))
		}
		time.Sleep(2 * maxFlushDelay)
		synctest.Wait()
		require.ElementsMatch(t, []int{maxLightWeight, 1}, n.listRequestSizes())
	})
}

func TestOverloadedSenderIsRefusedBeforeVerification(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		n.refuseAccount0(protocol.CodeOverloaded)
		n.submitForCodes(walletAddress, slices.Repeat([][]byte{signSend(0)}, 2100)...)
		require.Equal(t, []protocol.Code{protocol.CodeOverloaded, ""}, n.submitForCodes(walletAddress, signSend(0), signSend(1)))
		require.Equal(t, []int{2100, 2100, 2100, 1}, n.listRequestSizes())
	})
}

func TestFairSharesRefuseTheHeaviestKeysFirst(t *testing.T) {
	const heavyKeyCount = 9
	getKey := func(index int) clientKey { return clientKey{address: netip.AddrFrom4([4]byte{192, 0, 2, byte(index)})} }
	shares := newFairShares(1000)
	for attempt := range 10_000 {
		if key := getKey(attempt % heavyKeyCount); shares.hasCapacity(key, 1, 0) {
			shares.addWeight(key, 1)
		}
	}
	for index := range heavyKeyCount {
		require.Equal(t, 100, shares.weights[getKey(index)])
	}
	require.True(t, shares.hasCapacity(getKey(heavyKeyCount), 100, 0))
}

func TestForgeriesInLightRequestsLimitTheirAddressToSingleTransactions(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		forged := slices.Repeat([][]byte{corruptSignature(signSend(1))}, maxLightWeight/2)
		var submissions []*Submission
		for range 400 {
			submissions = append(submissions, n.Submit(abuserAddress, forged))
		}
		for _, submission := range submissions {
			<-submission.Done
		}
		_, isRefused := remote.GetRetryDelay(n.Submit(abuserAddress, forged).Wait(t.Context()))
		require.True(t, isRefused)
		require.Equal(t, oneAccepted, n.submitForCodes(abuserAddress, signSend(1)))
	})
}

func TestMinorityChoosesNeitherTheCodeNorTheTextOfARejection(t *testing.T) {
	for _, code := range []protocol.Code{protocol.CodeInsufficientFunds, protocol.CodeFeeTooLow} {
		for _, behaviors := range [][]behavior{{honest, honest, rejecting}, {rejecting, honest, rejecting}} {
			runWithNetwork(t, behaviors, func(t *testing.T, n *fakeNetwork) {
				n.refuseAccount0(code)
				submission := n.Submit(walletAddress, signSends(0, 1))
				require.NoError(t, submission.Wait(t.Context()))
				require.Equal(t, &protocol.Rejection{Code: code}, submission.Results[0].Rejection)
			})
		}
	}
}
