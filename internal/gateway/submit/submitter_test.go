package submit

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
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

func TestTwoDroppingValidatorsCostOneSlotOnce(t *testing.T) {
	runWithNetwork(t, []behavior{dropping, dropping}, func(t *testing.T, n *fakeNetwork) {
		for range 2 {
			n.submitForCodes(walletAddress, signSend(0))
			n.commitBlock()
		}
		require.Len(t, n.executed, 2)
	})
}

func TestResubmissionContinuesUntilExpiry(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		signed := signSend(0)
		n.submitForCodes(walletAddress, signed)
		n.refuseAccount0(protocol.CodeInsufficientFunds)
		n.commitBlock(signed.ID())
		isPending, lastFailure := n.GetStatus(signed.ID())
		require.True(t, isPending)
		require.Equal(t, protocol.CodeInsufficientFunds, protocol.GetRejectionCode(lastFailure))

		n.refuseAccount0("")
		n.commitBlock()
		require.Equal(t, []protocol.Hash{signed.ID()}, n.pooled)
		n.commitBlock(signed.ID())
		require.Empty(t, n.pooled)
		n.requireNothingHeld()
	})
}

func TestResubmissionKeepsTheOrderOfASendersRequest(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		overtaken := signSend(0)
		otherSender := signSend(1)
		last := signSend(0)
		n.submitForCodes(walletAddress, overtaken, otherSender, signSend(0), last)
		n.commitBlock(overtaken.ID(), otherSender.ID(), last.ID())
		require.Equal(t, []protocol.Hash{otherSender.ID(), last.ID()}, n.pooled)
	})
}

func TestAnotherSendersExpiryDropsNothing(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		first := signSend(0)
		expiring := signSend(2, func(edited *protocol.Transaction) { edited.ValidUntilHeight = 1 })
		last := signSend(0)
		n.submitForCodes(walletAddress, first, expiring, last)
		n.commitBlock(first.ID(), expiring.ID(), last.ID())
		require.Equal(t, []protocol.Hash{first.ID(), last.ID()}, n.pooled)
	})
}

func TestTransactionIsNotOfferedAgainOnceItsSuccessorIsPooledWithoutIt(t *testing.T) {
	for _, behaviors := range [][]behavior{{rejectingFirst}, {dropping, rejectingFirst}} {
		runWithNetwork(t, behaviors, func(t *testing.T, n *fakeNetwork) {
			second := signSend(0)
			n.submitForCodes(walletAddress, signSend(0), second)
			n.commitBlock(second.ID())
			n.commitBlock()
			require.Equal(t, []protocol.Hash{second.ID()}, n.executed)
			n.requireNothingHeld()
		})
	}
}

func TestRefusedTransactionIsNotOfferedAgainWhileItsPredecessorIsPooledWithoutIt(t *testing.T) {
	runWithNetwork(t, []behavior{dropping, rejectingLast}, func(t *testing.T, n *fakeNetwork) {
		first := signSend(0)
		second := signSend(0)
		n.submitForCodes(walletAddress, first, second)
		// A full block leaves the bundle of first in the pools. A validator would put second in another one, and
		// bundles have no order.
		n.commitBlock(first.ID())
		require.Equal(t, []protocol.Hash{first.ID()}, n.pooled)
		n.commitBlock()
		n.commitBlock()
		require.Equal(t, []protocol.Hash{first.ID(), second.ID()}, n.executed)
		n.requireNothingHeld()
	})
}

func TestOrderedTransactionsAreNotResentWhileABlockIsUnseen(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		time.Sleep(n.options.Schedule.BlockInterval - confirmationDelay/2)
		n.submitForCodes(walletAddress, signSends(0, 2)...)
		time.Sleep(5 * time.Second)
		synctest.Wait()
		require.Len(t, n.requestSizes, 1)
	})
}

func TestExecutedTransactionIsAcceptedAgainEvenAfterItsExpiry(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		signed := signSend(0)
		for range 5 {
			require.Equal(t, oneAccepted, n.submitForCodes(walletAddress, signed))
			n.commitBlock()
			n.requireNothingHeld()
		}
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
		require.Empty(t, n.requestSizes)
		// The forged copy had the same ID, and must not displace the real transaction.
		require.Equal(t, oneAccepted, n.submitForCodes(walletAddress, valid))
		require.Len(t, n.pooled, 1)
	})
}

func TestWalletsShareOneRequestAndAHeavyClientGetsItsOwn(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		n.Submit(abuserAddress, signSends(0, 30))
		for accountIndex := range 100 {
			n.Submit(walletAddress, signSends(accountIndex, 1))
		}
		n.commitBlock()
		require.Len(t, n.executed, 130)
		require.ElementsMatch(t, []int{30, 100, 30, 100}, n.requestSizes, "each batch is sent once and confirmed once")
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

func TestForgeriesBlockTheirAddressButNotTheSenderThatTheyName(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		n.submitForCodes(abuserAddress, slices.Repeat([][]byte{corruptSignature(signSend(0))}, 2100)...)
		delay, isRefused := client.GetRetryDelay(n.Submit(abuserAddress, signSends(1, 1)).Wait(t.Context()))
		require.True(t, isRefused)
		require.Equal(t, oneAccepted, n.submitForCodes(walletAddress, signSend(0)))
		time.Sleep(delay)
		require.Equal(t, oneAccepted, n.submitForCodes(abuserAddress, signSend(1)))
	})
}

func TestRejectionsBlockTheirSenderBeforeItsAddress(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		n.refuseAccount0(protocol.CodeInsufficientFunds)
		require.Equal(t, protocol.CodeInsufficientFunds, n.submitForCodes(walletAddress, signSends(0, 2100)...)[0])
		require.Len(t, n.requestSizes, 3, "more than a third of seven validators must reject")
		require.Equal(t, []protocol.Code{protocol.CodeOverloaded, ""}, n.submitForCodes(walletAddress, signSend(0), signSend(1)))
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

func TestFairSharesRefuseTheHeaviestKeysFirst(t *testing.T) {
	const heavyKeyCount = 9
	shares := newFairShares[int](1000)
	for attempt := range 10_000 {
		if key := attempt % heavyKeyCount; shares.hasCapacity(key, 1) {
			shares.addWeight(key, 1)
		}
	}
	for key := range heavyKeyCount {
		require.Equal(t, 100, shares.weights[key])
	}
	require.True(t, shares.hasCapacity(heavyKeyCount, 100))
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
		n.requireNothingHeld()
	})
}
