package submit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestLoserOfAPaymentIDIsRejectedAndNotSentAgain(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		id := protocol.DerivePaymentID("order-1")
		setID := func(transaction *protocol.Transaction) { transaction.PaymentID, transaction.ValidUntilHeight = id, 100 }
		loser, otherSender := signSend(0, setID), signSend(1, setID)
		n.submitForCodes(walletAddress, loser, otherSender)
		n.commitBlock(loser.ID(), otherSender.ID())

		winner := protocol.RecordedPayment{Sender: ledgertest.DeriveAccountKey(0).Address(), PaymentID: id, TransactionID: protocol.Hash{1}}
		require.Equal(t, []protocol.Hash{loser.ID()}, n.RejectLosers(&protocol.PaymentsRecorded{Payments: []protocol.RecordedPayment{winner}}))
		_, failure := n.GetStatus(loser.ID())
		require.Equal(t, protocol.CodePaymentIDUsed, protocol.GetRejectionCode(failure))

		for range 3 {
			n.commitBlock()
		}
		require.Equal(t, []protocol.Hash{otherSender.ID()}, n.executed)
		n.requireNothingHeld()
		require.Empty(t, n.competitors)
	})
}
