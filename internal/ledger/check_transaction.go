package ledger

import (
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/protocol"
)

// CheckTransaction returns the *protocol.Rejection for which the next block would skip transaction
// if it held nothing else. An executed transaction that has not expired gets protocol.CodeDuplicate.
func (s *State) CheckTransaction(transaction *Transaction) error {
	if err := s.CheckTransactionRules(transaction); err != nil {
		return err
	}
	return s.parameters.CheckFunds(transaction, s.balances.GetBalance(transaction.DebitKey()))
}

// CheckTransactionRules is CheckTransaction without the check of the sender's balance, for a caller
// that subtracts the costs of pooled transactions and then calls Parameters.CheckFunds.
func (s *State) CheckTransactionRules(transaction *Transaction) error {
	if err := s.checkUnexecuted(transaction); err != nil {
		return err
	}
	switch transaction.Kind {
	case protocol.OperationTransfer:
		outgoing, found := s.channels.GetChannel(transaction.channelID)
		if !found {
			return s.checkTransfer(transaction, nil)
		}
		return s.checkTransfer(transaction, &outgoing)
	case protocol.OperationGovernance:
		return s.checkGovernance(transaction.operation.(*protocol.Governance))
	default:
		return nil
	}
}

// CheckFunds returns a *protocol.Rejection if transaction costs more than available.
func (p *Parameters) CheckFunds(transaction *Transaction, available protocol.Amount) error {
	if available.Cmp(transaction.Cost) >= 0 {
		return nil
	}
	field, value := "amount", transaction.getAmount()
	if transaction.Kind == protocol.OperationOpenChannel {
		field, value = "fee", transaction.Cost
	}
	return protocol.Rejectf(protocol.CodeInsufficientFunds, field, value, "insufficient funds: needs %s %s including the fee, but the sender has %s available",
		transaction.Cost, p.Denoms[transaction.Denom].Name, available)
}

// getAmount returns Cost without the fee.
func (t *Transaction) getAmount() protocol.Amount {
	amount := t.Cost
	for _, share := range []protocol.Amount{t.proposerShare, t.packet.Fee.Amount, t.packet.Fee.Amount} {
		subtractFrom(&amount, share)
	}
	return amount
}

// checkUnexecuted requires that the next block is in the transaction's validity window, and that no
// block up to s executed it.
func (s *State) checkUnexecuted(transaction *Transaction) error {
	validUntilHeight, blockHeight := transaction.ValidUntilHeight, s.height+1
	if validUntilHeight < blockHeight {
		return protocol.Rejectf(protocol.CodeExpired, "valid_until_height", validUntilHeight, "is below block height %d", blockHeight)
	}
	if validUntilHeight-blockHeight > s.parameters.MaxValidityBlocks {
		return protocol.Rejectf(protocol.CodeValidityTooLong, "valid_until_height", validUntilHeight,
			"is more than %d blocks above block height %d", s.parameters.MaxValidityBlocks, blockHeight)
	}
	if s.HasExecuted(transaction.ID, validUntilHeight) {
		return rejectDuplicate(transaction)
	}
	return nil
}

// checkTransfer checks a transfer on the channel outgoing, which is nil if it does not exist.
func (m *metadata) checkTransfer(transaction *Transaction, outgoing *channel.Channel) error {
	if outgoing == nil {
		return protocol.Rejectf(protocol.CodeUnknownChannel, "channel_id", transaction.channelID, "no such channel")
	}
	if m.client.IsFrozen() {
		return protocol.Rejectf(protocol.CodeClientFrozen, "channel_id", transaction.channelID,
			"the light client of ledger %s is frozen; transfers resume after its recovery", m.parameters.CounterpartyID)
	}
	if timeoutHeight := transaction.packet.TimeoutHeight; timeoutHeight <= m.client.LatestHeight() {
		return protocol.Rejectf(protocol.CodeTimeoutPassed, "timeout_height", timeoutHeight,
			"has passed: ledger %s has reached height %d", m.parameters.CounterpartyID, m.client.LatestHeight())
	}
	return outgoing.CheckSender(transaction.Sender)
}

func (m *metadata) checkGovernance(governance *protocol.Governance) error {
	if governance.Sequence != m.governanceSequence {
		return protocol.Rejectf(protocol.CodeInvalidField, "sequence", governance.Sequence, "expected governance sequence %d", m.governanceSequence)
	}
	return governance.VerifyApprovals(m.parameters.LedgerID, m.validators)
}

func rejectDuplicate(transaction *Transaction) error {
	return &protocol.Rejection{Code: protocol.CodeDuplicate, Field: "id", Value: transaction.ID.String(), Reason: "is already executed"}
}
