package submit

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestFirstBlockAfterARestartDuringASlotHasEveryRequest(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		first := signSend(0)
		second := signSend(0)
		n.submitForCodes(walletAddress, first, second)
		time.Sleep(n.options.Schedule.BlockInterval)
		n.restartValidators()
		n.commitBlock()
		require.Equal(t, []protocol.Hash{first.ID(), second.ID()}, n.executed)
	})
}

func TestRestartedValidatorsGetASendersTransactionsInOrder(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		for range 3 {
			n.submitForCodes(walletAddress, signSends(0, maxBatchWeight/2)...)
		}
		time.Sleep(time.Second)
		synctest.Wait()
		expected := n.pooled
		n.restartValidators()
		n.commitBlock()
		require.Equal(t, expected, n.executed)
		n.requireNothingHeld()
	})
}

func TestOverloadedSenderDelaysNoWalletAfterARestart(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		const walletCount = 40
		n.submitForCodes(abuserAddress, signSends(0, maxBatchWeight)...)
		for index := range walletCount {
			n.Submit(walletAddress, signSends(1+index, 1))
		}
		time.Sleep(time.Second)
		n.refuseAccount0(protocol.CodeOverloaded)
		n.restartValidators()
		n.commitBlock()
		require.Len(t, n.executed, walletCount)
	})
}

func TestTwoDroppingValidatorsCostNoSlot(t *testing.T) {
	runWithNetwork(t, []behavior{dropping, dropping}, func(t *testing.T, n *fakeNetwork) {
		n.submitForCodes(walletAddress, signSend(0))
		n.commitBlock()
		require.Len(t, n.executed, 1)
		require.Len(t, n.requestSizes, 3, "it is sent, copied and sent again")
	})
}

func TestRoundsContinueAfterAStartWithTheClockBeforeGenesis(t *testing.T) {
	runBeforeGenesis(t, 24*time.Hour, []behavior{dropping, dropping}, func(t *testing.T, n *fakeNetwork) {
		n.submitForCodes(walletAddress, signSend(0))
		time.Sleep(n.options.Schedule.BlockInterval)
		synctest.Wait()
		require.Len(t, n.pooled, 1)
	})
}

func TestEachRoundAsksAnotherValidator(t *testing.T) {
	runWithNetwork(t, []behavior{honest, honest, dropping, dropping}, func(t *testing.T, n *fakeNetwork) {
		signed := signSend(0)
		n.submitForCodes(walletAddress, signed)
		n.commitBlock(signed.ID())
		n.commitBlock()
		n.commitBlock()
		require.Len(t, n.executed, 1)
	})
}

func TestRejectedTransactionIsSentAgainUntilItsExpiry(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		executed := signSend(0)
		expired := signSend(0, func(edited *protocol.Transaction) { edited.ValidUntilHeight = 1 })
		n.submitForCodes(walletAddress, executed, expired)
		n.refuseAccount0(protocol.CodeInsufficientFunds)
		n.commitBlock(executed.ID(), expired.ID())
		isPending, lastFailure := n.GetStatus(executed.ID())
		require.True(t, isPending)
		require.Equal(t, protocol.CodeInsufficientFunds, protocol.GetRejectionCode(lastFailure))
		isPending, _ = n.GetStatus(expired.ID())
		require.False(t, isPending)

		n.refuseAccount0("")
		n.commitBlock()
		require.Equal(t, []protocol.Hash{executed.ID()}, n.executed)
		n.requireNothingHeld()
	})
}

func TestFailuresOfItsAddressDoNotDropAnAcceptedTransaction(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		signed := signSend(0)
		n.submitForCodes(abuserAddress, signed)
		n.refuseAccount0(protocol.CodeInsufficientFunds)
		n.mutex.Lock()
		n.quotas.failures.addPenalty(abuserAddress, maxPenalty, time.Now())
		n.mutex.Unlock()
		n.commitBlock(signed.ID())
		n.refuseAccount0("")
		n.commitBlock()
		require.Equal(t, []protocol.Hash{signed.ID()}, n.executed)
		n.requireNothingHeld()
	})
}

func TestOverloadedSenderDelaysNoOtherSenderOfItsShard(t *testing.T) {
	const otherSenderCount = 10 * resendShardCount
	for _, countPerSender := range []int{maxLightWeight, 10 * maxLightWeight} {
		runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
			for index := range 1 + otherSenderCount {
				n.submitForCodes(walletAddress, signSends(index, countPerSender)...)
			}
			time.Sleep(time.Second)
			n.refuseAccount0(protocol.CodeOverloaded)
			n.restartValidators()
			n.commitBlock()
			executedCount := len(n.executed)
			require.Equal(t, otherSenderCount*countPerSender, executedCount)
		})
	}
}

func TestReplayOfAnExecutedTransactionDoesNotStayPendingUntilItsExpiry(t *testing.T) {
	runWithNetwork(t, nil, func(_ *testing.T, n *fakeNetwork) {
		signed := signSend(0, func(edited *protocol.Transaction) { edited.ValidUntilHeight = 100 })
		n.submitForCodes(walletAddress, signed)
		n.commitBlock()
		n.submitForCodes(walletAddress, signed)
		n.commitBlock()
		n.commitBlock()
		n.requireNothingHeld()
	})
}

func TestOverloadedValidatorsGetOnlyLightRetries(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		n.submitForCodes(walletAddress, signSends(0, 100)...)
		time.Sleep(time.Second)
		n.refuseAccount0(protocol.CodeOverloaded)
		n.commitBlock()
		require.Equal(t, []int{100, 100, 100, 100, 100}, n.requestSizes[:5])
		require.Equal(t, []int{maxLightWeight}, slices.Compact(n.requestSizes[5:]))
	})
}

func TestRoundOmitsATransactionThatItsValidatorMayNotHaveBroadcastYet(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		time.Sleep(n.options.Schedule.BlockInterval - maxResendLead - copyDelay/2)
		n.submitForCodes(walletAddress, signSend(0))
		n.commitBlock()
		require.Len(t, n.requestSizes, 2)
	})
}

// One fee can invalidate any number of accepted transactions, and those with a sequence are valid for days.
func TestRejectedTransactionIsNotSentAgainForDays(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		setSequence := func(edited *protocol.Transaction) {
			edited.Sequence = new(protocol.AccountSequence)
			edited.ValidUntilHeight = n.options.Schedule.CountBlocks(protocol.MaxSequencedValidity)
		}
		executable := signSend(1, setSequence)
		n.submitForCodes(abuserAddress, signSend(0, setSequence), executable)
		n.refuseAccount0(protocol.CodeWrongSequence)
		time.Sleep(protocol.MaxValidity + 2*n.options.Schedule.BlockInterval)
		n.restartValidators()
		n.commitBlock()
		require.Equal(t, []protocol.Hash{executable.ID()}, n.executed)
		n.requireNothingHeld()
	})
}

func TestRejectedTransactionKeepsNoReservedCapacity(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		executable := signSend(1)
		n.submitForCodes(abuserAddress, signSend(0), executable)
		time.Sleep(time.Second)
		n.refuseAccount0(protocol.CodeInsufficientFunds)
		n.mutex.Lock()
		n.quotas.pending.freeWeight = reservedPendingCapacity - 1
		n.mutex.Unlock()
		n.restartValidators()
		n.commitBlock()
		require.Equal(t, []protocol.Hash{executable.ID()}, n.executed)
		n.requireNothingHeld()
	})
}

func TestRoundSendsABoundedPartOfAClientsRejectedTransactions(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		n.submitForCodes(abuserAddress, signSends(0, maxRejectedWeight+100)...)
		n.submitForCodes(walletAddress, signSend(0))
		time.Sleep(time.Second)
		n.refuseAccount0(protocol.CodeInsufficientFunds)
		n.restartValidators()
		n.commitBlock()
		n.refuseAccount0("")
		for _, expectedCount := range []int{maxRejectedWeight + 1, maxRejectedWeight + 101} {
			n.commitBlock()
			executedCount := len(n.executed)
			require.Equal(t, expectedCount, executedCount)
		}
		n.requireNothingHeld()
	})
}

func TestRestartingValidatorsGetOnlyLightRetries(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		for index := range 10 * resendShardCount {
			n.Submit(walletAddress, signSends(index, maxLightWeight))
		}
		time.Sleep(time.Second)
		n.restartValidators()
		n.commitBlock()
		require.Equal(t, maxLightWeight, slices.Max(n.refusedSizes[resendShardCount*len(n.options.Endpoints):]))
	})
}

func TestWalletsAreResentConcurrentlyAndNotBehindAHeavySender(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		const walletCount = 40
		n.submitForCodes(abuserAddress, signSends(0, walletCount)...)
		for index := range walletCount {
			n.Submit(walletAddress, signSends(1+index, 1))
		}
		time.Sleep(time.Second)
		n.restartValidators()
		// A request with walletCount transactions ends after the slot.
		n.transactionDuration.Store(int64((maxResendLead + 100*time.Millisecond) / walletCount))
		n.stateMutex.Lock()
		n.readyTime = time.Now()
		n.stateMutex.Unlock()
		n.commitBlock()
		require.Len(t, n.executed, walletCount)
		time.Sleep(sendTimeout)
	})
}

func TestDuplicateReachesValidatorsOnlyWhileTheyRejectIt(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		signed := signSend(0)
		n.submitForCodes(walletAddress, signed)
		n.refuseAccount0(protocol.CodeInsufficientFunds)
		n.commitBlock(signed.ID())
		n.refuseAccount0("")
		requestCount := len(n.requestSizes)
		for range 2 {
			n.submitForCodes(walletAddress, signed)
			require.Len(t, n.requestSizes, requestCount+1)
		}
	})
}
