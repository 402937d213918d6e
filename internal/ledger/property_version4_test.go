package ledger_test

import (
	"maps"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// recordPaymentID takes the payment ID of an executed transaction from its signed bytes.
func (c *blockChecker) recordPaymentID(id protocol.Hash, transaction *protocol.Transaction) {
	if transaction.PaymentID.IsZero() {
		return
	}
	key := paymentKey{c.host.ID, transaction.Sender(), transaction.PaymentID}
	require.Zero(c.t, c.paymentHeights[key], "payment ID %s is used twice", key.id)
	c.paymentHeights[key] = c.height
	payment := protocol.RecordedPayment{Sender: key.sender, PaymentID: key.id, TransactionID: id, Kind: transaction.Operation.Kind()}
	if cancel, ok := transaction.Operation.(*protocol.CancelPayment); ok {
		payment.Cancel = *cancel
	}
	c.expectedPayments = append(c.expectedPayments, payment)
}

func (c *blockChecker) expectCredits(event *protocol.BatchSettled, index int, packet *protocol.Packet) {
	c.expectedShares[balanceKey{event.FeeReceiver, packet.Denom}] += convertAmount(packet.Fee)
	if event.Refunded.IsSet(index) {
		c.expectedRefunds = append(c.expectedRefunds, protocol.SettlementPayment{
			BatchID: event.Batch.BatchID, IsRefund: true, PacketIndex: index,
			Account: packet.Sender, Denom: packet.Denom, Amount: packet.Amount, Fee: packet.Fee,
		})
	}
}

// checkVersion4 applies the events of version 4, and compares them and its state with the model.
func (c *blockChecker) checkVersion4(block *ledgertest.FinalizedBlock, events []protocol.Event) {
	var payments []protocol.RecordedPayment
	var refunds []protocol.SettlementPayment
	var roots []protocol.VerifiedRoot
	shares := map[balanceKey]int64{}
	for _, event := range events {
		require.True(c.t, c.isVersion4 || event.Kind() < protocol.EventPaymentsRecorded, "%s precedes version 4", event.Kind())
		switch event := event.(type) {
		case *protocol.PaymentsRecorded:
			payments = append(payments, event.Payments...)
		case *protocol.RootsVerified:
			roots = append(roots, event.Roots...)
		case *protocol.SettlementsPaid:
			for _, payment := range event.Payments {
				c.credit(payment.Account, payment.Denom, payment.Amount, payment.Fee)
				if payment.IsRefund {
					refunds = append(refunds, payment)
				} else {
					shares[balanceKey{payment.Account, payment.Denom}] += convertAmount(payment.Fee)
				}
			}
		}
	}
	for _, payment := range payments {
		c.debit(payment.Sender, payment.Cancel.FeeDenom, payment.Cancel.Fee)
	}
	require.Equal(c.t, c.expectedPayments, payments)
	require.Equal(c.t, c.expectedRefunds, refunds)
	maps.DeleteFunc(c.expectedShares, func(_ balanceKey, share int64) bool { return share == 0 })
	require.Equal(c.t, c.expectedShares, shares)
	c.checkPaymentLog(block)
	c.checkLightClient(block, roots)
}

func (c *blockChecker) checkPaymentLog(block *ledgertest.FinalizedBlock) {
	var usedCount uint64
	for key, expectedHeight := range c.paymentHeights {
		if key.ledgerID == c.host.ID {
			height, _ := block.State.FindPayment(key.sender, key.id)
			require.Equal(c.t, expectedHeight, height)
			usedCount++
		}
	}
	require.Equal(c.t, usedCount, block.State.GetPaymentLogHead().Count)
	for _, skipped := range block.Skipped {
		if transaction := c.transactions[skipped.ID]; protocol.GetRejectionCode(skipped.Reason) == protocol.CodePaymentIDUsed {
			require.NotZero(c.t, c.paymentHeights[paymentKey{c.host.ID, transaction.Sender(), transaction.PaymentID}], "an unused ID is refused")
		}
	}
}

func (c *blockChecker) checkLightClient(block *ledgertest.FinalizedBlock, listedRoots []protocol.VerifiedRoot) {
	encoded := getEntry(block, protocol.BuildLightClientKey())
	if !c.isVersion4 {
		require.Nil(c.t, encoded)
		return
	}
	var expectedRoots []protocol.VerifiedRoot
	for _, relay := range block.Block.Relays {
		if relay.Message.Kind == protocol.RelayHeader {
			expectedRoots = append(expectedRoots, protocol.VerifiedRoot{Height: relay.Header().Height(), ProtocolRoot: relay.Header().Trailer.ProtocolRoot})
		}
	}
	require.Equal(c.t, expectedRoots, listedRoots)

	client := block.State.Client()
	expected := &protocol.LightClientState{
		Frozen: client.IsFrozen(), RecoveryHeight: client.RecoveryHeight(), ValidatorsHash: client.ValidatorsHash(), Roots: []protocol.VerifiedRoot{},
	}
	for height, root := range client.Roots() {
		expected.Roots = append(expected.Roots, protocol.VerifiedRoot{Height: height, ProtocolRoot: root})
	}
	state, err := protocol.DecodeLightClientState(encoded)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, state)
	require.Equal(c.t, client.LatestHeight(), state.LatestHeight())
}
