package ledger

import (
	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/protocol"
)

// Transaction is a user transaction that passed every check that needs no state, except that of its
// signature. It may be copied, but not modified.
type Transaction struct {
	ID               protocol.Hash
	Encoded          protocol.SignedTransaction
	ValidUntilHeight uint64
	Sender           protocol.Address
	Kind             protocol.OperationKind
	// Denom and Cost are what execution debits from Sender: the amount plus the fee. Cost is zero
	// for a governance operation.
	Denom bank.DenomIndex
	Cost  protocol.Amount

	// A transfer has a channelID and a packet. The other kinds have an operation.
	operation     protocol.Operation
	channelID     uint64
	proposerShare protocol.Amount
	packet        channel.PreparedPacket
}

// PrepareTransaction parses and validates a signed transaction. The result aliases encoded. A
// failure is a *protocol.Rejection.
func (p *Parameters) PrepareTransaction(encoded []byte) (Transaction, error) {
	decoded, err := protocol.DecodeTransaction(encoded)
	if err != nil {
		return Transaction{}, err
	}
	if decoded.LedgerID != p.LedgerID {
		return Transaction{}, protocol.Rejectf(protocol.CodeWrongLedger, "ledger_id", decoded.LedgerID, "this is ledger %q", p.LedgerID)
	}
	if err := decoded.Operation.Validate(); err != nil {
		return Transaction{}, err
	}
	transaction := Transaction{
		ID:               protocol.SignedTransaction(encoded).ID(),
		Encoded:          encoded,
		ValidUntilHeight: decoded.ValidUntilHeight,
		Sender:           decoded.Signer.Address(),
		Kind:             decoded.Operation.Kind(),
		operation:        decoded.Operation,
	}
	switch operation := decoded.Operation.(type) {
	case *protocol.Transfer:
		err = p.prepareTransfer(&transaction, operation)
	case *protocol.Send:
		err = p.preparePayment(&transaction, "denom", &operation.Payment)
	case *protocol.OpenChannel:
		err = p.preparePayment(&transaction, "fee_denom", &protocol.Payment{Denom: operation.FeeDenom, Fee: operation.Fee})
	}
	if err != nil {
		return Transaction{}, err
	}
	return transaction, nil
}

// preparePayment sets what transaction costs, with the whole fee as the proposer's share.
func (p *Parameters) preparePayment(transaction *Transaction, denomField string, payment *protocol.Payment) error {
	denom, found := p.denomIndexes[payment.Denom]
	if !found {
		return protocol.Rejectf(protocol.CodeUnknownDenom, denomField, payment.Denom, "ledger %s has no such denom", p.LedgerID)
	}
	if minimumFee := p.Denoms[denom].MinimumFee; payment.Fee.Cmp(minimumFee) < 0 {
		return protocol.Rejectf(protocol.CodeFeeTooLow, "fee", payment.Fee, "is below the minimum of %s %s", minimumFee, payment.Denom)
	}
	transaction.Denom, transaction.proposerShare = denom, payment.Fee
	transaction.Cost, _ = payment.Amount.Add(payment.Fee) // Payment.Validate excludes an overflow.
	return nil
}

func (p *Parameters) prepareTransfer(transaction *Transaction, transfer *protocol.Transfer) error {
	if err := p.preparePayment(transaction, "denom", &transfer.Payment); err != nil {
		return err
	}
	packet := transfer.BuildPacket(transaction.Sender)
	// A pool holds up to millions of transfers, so keep neither the operation nor its strings.
	packet.Denom, transaction.operation = p.Denoms[transaction.Denom].Name, nil
	transaction.channelID, transaction.packet = transfer.ChannelID, channel.PreparePacket(&packet)
	_, transaction.proposerShare = protocol.SplitFee(transfer.Fee)
	return nil
}

// DebitKey names the balance that pays Cost.
func (t *Transaction) DebitKey() bank.Key { return bank.Key{Address: t.Sender, Denom: t.Denom} }
