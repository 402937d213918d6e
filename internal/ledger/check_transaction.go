package ledger

import (
	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/protocol"
)

// CheckTransaction returns the *protocol.Rejection for which the next block would not execute transaction
// if it held nothing else. An executed transaction that has not expired gets protocol.CodeDuplicate, or
// protocol.CodeWrongSequence if it has an account sequence.
func (s *State) CheckTransaction(transaction *Transaction) error {
	if err := s.CheckTransactionRules(transaction); err != nil {
		return err
	}
	return s.CheckFunds(transaction, s.balances.GetBalance(s.GetDebitKey(transaction)))
}

// CheckTransactionRules is CheckTransaction without the check of the sender's balance, for a caller
// that subtracts the costs of pooled transactions and then calls CheckFunds.
func (s *State) CheckTransactionRules(transaction *Transaction) error {
	return s.CheckTransactionRulesAt(transaction, 0)
}

// CheckTransactionRulesAt is CheckTransactionRules behind other transactions of the same sender, which raise its
// account sequence to expectedSequence. A value below the account's sequence in s has no effect.
func (s *State) CheckTransactionRulesAt(transaction *Transaction, expectedSequence uint64) error {
	if err := s.checkUnexecuted(transaction); err != nil {
		return err
	}
	if sequence := transaction.AccountSequence(); sequence != nil {
		if err := checkAccountSequence(sequence, max(expectedSequence, s.GetAccountSequence(transaction.Sender))); err != nil {
			return err
		}
	}
	if transaction.Kind == protocol.OperationGovernance {
		return s.checkGovernance(new(s.startGovernance()), transaction)
	}
	var outgoing *channel.Channel
	if transaction.usesChannel() {
		found, exists := s.channels.GetChannel(transaction.channelID)
		if !exists {
			return s.rejectMissingChannel(transaction.channelID)
		}
		outgoing = &found
	}
	return s.checkOperation(transaction, s.GetDebitKey(transaction).Denom, outgoing)
}

// GetDebitKey names the balance that pays for transaction. Once its denom is listed, no later state gives
// another key. Until then, the balance under the key is zero.
func (m *metadata) GetDebitKey(transaction *Transaction) bank.Key {
	return bank.Key{Address: transaction.Sender, Denom: findDenom(m.table.denomIndexes, transaction.denom)}
}

// GetCost returns what the next block debits for a transaction that passes CheckTransactionRules: its Cost,
// and the deposit of a new channel.
func (m *metadata) GetCost(transaction *Transaction) protocol.Amount {
	if transaction.Kind != protocol.OperationOpenChannel {
		return transaction.Cost
	}
	cost, _ := m.computeOpeningCost(transaction)
	return cost
}

// computeOpeningCost returns the fee plus the deposit. ok is false if the denom is unlisted or the sum overflows.
func (m *metadata) computeOpeningCost(transaction *Transaction) (cost protocol.Amount, ok bool) {
	denom := m.GetDebitKey(transaction).Denom
	if denom == unlistedDenom {
		return transaction.fee, false
	}
	deposit, isDepositInRange := m.table.Denoms[denom].MinimumFee.Mul(m.getDepositMultiplier())
	cost, ok = deposit.Add(transaction.fee)
	return cost, ok && isDepositInRange
}

// CheckFunds returns a *protocol.Rejection if transaction costs more than available.
func (m *metadata) CheckFunds(transaction *Transaction, available protocol.Amount) error {
	cost := m.GetCost(transaction)
	if available.Cmp(cost) >= 0 {
		return nil
	}
	if amount := transaction.getAmount(); !amount.IsZero() {
		return protocol.Rejectf(protocol.CodeInsufficientFunds, "amount", amount,
			"insufficient funds: needs %s %s including the fee, but the sender has %s available",
			cost, transaction.denom.Value(), available)
	}
	return protocol.Rejectf(protocol.CodeInsufficientFunds, "fee", transaction.fee,
		"insufficient funds: needs %s %s including any channel deposit, but the sender has %s available",
		cost, transaction.denom.Value(), available)
}

// GetAccountSequence returns the protocol.AccountSequence.Number that the account's next transaction needs.
func (s *State) GetAccountSequence(address protocol.Address) uint64 {
	encoded := s.channels.GetEntry(protocol.BuildAccountSequenceKey(address))
	if encoded == nil {
		return 0
	}
	return protocol.NewReader(encoded).ReadUvarint("sequence")
}

func checkAccountSequence(sequence *protocol.AccountSequence, expected uint64) error {
	switch {
	case sequence.Number == expected:
		return nil
	case sequence.Number < expected:
		return protocol.Rejectf(protocol.CodeWrongSequence, "sequence", sequence.Number,
			"is used, possibly by this transaction: check its status before signing again; the next is %d", expected)
	default:
		return protocol.Rejectf(protocol.CodeWrongSequence, "sequence", sequence.Number, "the account's next is %d", expected)
	}
}

// checkUnexecuted requires that no block up to s executed the transaction or used its payment ID, and that the next
// block has its version and is in its validity window.
func (s *State) checkUnexecuted(transaction *Transaction) error {
	// This comes first, because any other rejection of a resubmission would read as "not executed".
	if s.HasExecuted(transaction.ID, transaction.ValidUntilHeight) {
		return rejectDuplicate(transaction)
	}
	if err := s.checkTransactionVersion(transaction); err != nil {
		return err
	}
	validUntilHeight := transaction.ValidUntilHeight
	blockHeight := s.height + 1
	switch {
	case validUntilHeight < blockHeight:
		return protocol.Rejectf(protocol.CodeExpired, "valid_until_height", validUntilHeight, "is below block height %d", blockHeight)
	case transaction.AccountSequence() == nil && validUntilHeight-blockHeight > s.parameters.MaxValidityBlocks:
		return protocol.Rejectf(protocol.CodeValidityTooLong, "valid_until_height", validUntilHeight,
			"is more than %d blocks above block height %d", s.parameters.MaxValidityBlocks, blockHeight)
	case transaction.details != nil && blockHeight < transaction.details.firstValidHeight:
		return protocol.Rejectf(protocol.CodeValidityTooLong, "valid_until_height", validUntilHeight,
			"the transaction is valid from height %d, which is above block height %d",
			transaction.details.firstValidHeight, blockHeight)
	}
	if key := transaction.PaymentKey(); key != nil {
		return s.checkPaymentID(transaction, key)
	}
	return nil
}

// checkOperation checks a transaction that pays a fee in denom. outgoing is its channel, if it uses one.
func (m *metadata) checkOperation(transaction *Transaction, denom bank.DenomIndex, outgoing *channel.Channel) error {
	if err := m.checkFee(transaction, denom); err != nil {
		return err
	}
	switch transaction.Kind {
	case protocol.OperationTransfer:
		return m.checkTransfer(transaction, denom, outgoing)
	case protocol.OperationCloseChannel:
		return outgoing.CheckCloser(transaction.Sender)
	case protocol.OperationOpenChannel:
		if _, ok := m.computeOpeningCost(transaction); !ok {
			return protocol.Rejectf(protocol.CodeInsufficientFunds, "fee", transaction.fee, "overflows 256 bits with the deposit")
		}
	}
	return nil
}

func (m *metadata) checkFee(transaction *Transaction, denom bank.DenomIndex) error {
	if denom == unlistedDenom {
		field := "fee_denom"
		if transaction.Kind == protocol.OperationTransfer || transaction.Kind == protocol.OperationSend {
			field = "denom"
		}
		return protocol.Rejectf(protocol.CodeUnknownDenom, field, transaction.denom.Value(),
			"ledger %s has no such denom", m.parameters.LedgerID)
	}
	parameters := &m.table.Denoms[denom]
	if transaction.details != nil {
		if err := checkMultipleFee(transaction, parameters); err != nil {
			return err
		}
	}
	if transaction.fee.Cmp(parameters.MinimumFee) < 0 {
		return protocol.Rejectf(protocol.CodeFeeTooLow, "fee", transaction.fee,
			"is below the minimum of %s %s", parameters.MinimumFee, parameters.Name)
	}
	return nil
}

// checkMultipleFee requires one minimum fee for each signature, and one for a payment ID.
func checkMultipleFee(transaction *Transaction, parameters *protocol.DenomParameters) error {
	signatureCount := transaction.SignatureCount()
	hasPaymentID := transaction.PaymentKey() != nil
	multiple := protocol.CountMinimumFees(signatureCount, hasPaymentID)
	if share, _ := transaction.fee.DivMod(multiple); multiple == 1 || share.Cmp(parameters.MinimumFee) >= 0 {
		return nil
	}
	if hasPaymentID {
		return protocol.Rejectf(protocol.CodeFeeTooLow, "fee", transaction.fee,
			"is below %d times the minimum of %s %s: once per signature, and once for the payment ID", multiple, parameters.MinimumFee, parameters.Name)
	}
	return protocol.Rejectf(protocol.CodeFeeTooLow, "fee", transaction.fee,
		"is below the minimum of %s %s for each of %d signatures", parameters.MinimumFee, parameters.Name, signatureCount)
}

func (m *metadata) checkTransfer(transaction *Transaction, denom bank.DenomIndex, outgoing *channel.Channel) error {
	counterpartyID := m.parameters.CounterpartyID
	if m.client.IsFrozen() {
		return protocol.Rejectf(protocol.CodeClientFrozen, "channel_id", transaction.channelID,
			"the light client of ledger %s is frozen; transfers resume after its recovery", counterpartyID)
	}
	latestHeight := m.client.LatestHeight()
	if transaction.timeoutHeight <= latestHeight {
		return protocol.Rejectf(protocol.CodeTimeoutPassed, "timeout_height", transaction.timeoutHeight,
			"has passed: ledger %s has reached height %d", counterpartyID, latestHeight)
	}
	if err := outgoing.CheckSender(transaction.Sender); err != nil || m.isVersion1() {
		return err
	}
	switch {
	case m.client.ActivationHeight() == 0:
		return protocol.Rejectf(protocol.CodeUpgradePending, "channel_id", transaction.channelID,
			"ledger %s is not yet known to run protocol version 2; retry after its upgrade", counterpartyID)
	case transaction.timeoutHeight-latestHeight > m.parameters.MaxTimeoutBlocks:
		return protocol.Rejectf(protocol.CodeTimeoutTooFar, "timeout_height", transaction.timeoutHeight,
			"is more than %d blocks above height %d of ledger %s", m.parameters.MaxTimeoutBlocks, latestHeight, counterpartyID)
	case m.table.Denoms[denom].Paused:
		return protocol.Rejectf(protocol.CodeDenomPaused, "denom", transaction.denom.Value(), "governance has paused its transfers")
	default:
		return m.checkOutflow(transaction, denom)
	}
}

func (s *State) rejectMissingChannel(channelID uint64) error {
	if channelID < s.channels.NextChannelID() {
		return channel.RejectAsClosed(channelID)
	}
	return protocol.Rejectf(protocol.CodeUnknownChannel, "channel_id", channelID, "no such channel")
}

func rejectDuplicate(transaction *Transaction) error {
	return protocol.Rejectf(protocol.CodeDuplicate, "id", transaction.ID, "is already executed")
}
