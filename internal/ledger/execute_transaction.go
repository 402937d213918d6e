package ledger

import (
	"cmp"
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/protocol"
)

// chargeTransaction checks a transaction and debits its cost. If it fails, nothing has changed.
func (e *execution) chargeTransaction(shard *shard, transaction *Transaction) error {
	if err := e.base.checkUnexecuted(transaction); err != nil || transaction.Kind == protocol.OperationGovernance {
		return err
	}
	idPrefix := [idPrefixSize]byte(transaction.ID[:])
	if _, found := shard.chargedIDs.Find(idPrefix); found {
		return rejectDuplicate(transaction)
	}
	paymentKey := transaction.PaymentKey()
	if paymentKey != nil {
		if _, found := shard.paymentKeys.Find(*paymentKey); found {
			return rejectUsedPaymentID(transaction, e.height)
		}
	}
	sequence := transaction.AccountSequence()
	if sequence != nil {
		expected := max(shard.accountSequences[transaction.Sender], e.base.GetAccountSequence(transaction.Sender))
		if err := checkAccountSequence(sequence, expected); err != nil {
			return err
		}
	}
	var outgoing *channel.Channel
	if transaction.usesChannel() {
		if outgoing = e.getUsableChannel(shard, transaction.channelID); outgoing == nil {
			return e.base.rejectMissingChannel(transaction.channelID)
		}
	}
	key := e.GetDebitKey(transaction)
	if err := e.checkOperation(transaction, key.Denom, outgoing); err != nil {
		return err
	}
	isClose := transaction.Kind == protocol.OperationCloseChannel
	if isClose {
		if _, isRepeated := shard.closedChannelIDs.Find(transaction.channelID); isRepeated {
			return channel.RejectAsClosed(transaction.channelID)
		}
	}
	if !e.balances.Debit(key, e.GetCost(transaction)) {
		return e.CheckFunds(transaction, e.balances.GetBalance(key))
	}
	shard.chargedIDs.Insert(idPrefix)
	if paymentKey != nil {
		shard.paymentKeys.Insert(*paymentKey)
	}
	if isClose {
		shard.closedChannelIDs.Insert(transaction.channelID)
	}
	if sequence != nil {
		if shard.accountSequences == nil {
			shard.accountSequences = map[protocol.Address]uint64{}
		}
		shard.accountSequences[transaction.Sender] = sequence.Number + 1
	}
	shard.addShares(transaction, key.Denom)
	return nil
}

// addShares divides a charged transaction's fee. The sums are of debited tokens, so they cannot overflow.
func (s *shard) addShares(transaction *Transaction, denom bank.DenomIndex) {
	if transaction.Kind != protocol.OperationTransfer {
		s.validatorShares.addAmount(denom, transaction.fee)
		return
	}
	relayShare, validatorShare := protocol.SplitFee(transaction.fee)
	s.validatorShares.addAmount(denom, validatorShare)
	s.settlementShares.addAmount(denom, relayShare)
	s.transferAmounts.addAmount(denom, transaction.getAmount())
}

// getUsableChannel returns a channel that an earlier block opened, or nil. The result is valid until the next
// call for shard.
func (e *execution) getUsableChannel(shard *shard, channelID uint64) *channel.Channel {
	if !shard.hasLastChannel || shard.lastChannel.ID != channelID {
		shard.lastChannel, shard.hasLastChannel = e.channels.GetChannel(channelID)
	}
	if !shard.hasLastChannel || channelID >= e.base.channels.NextChannelID() {
		return nil
	}
	return &shard.lastChannel
}

// recordTransaction completes a charged transaction. Only a governance operation can fail here.
func (e *execution) recordTransaction(transaction *Transaction) error {
	if transaction.Kind == protocol.OperationGovernance {
		if err := e.applyGovernance(transaction); err != nil {
			return err
		}
	}
	if sequence := transaction.AccountSequence(); sequence != nil {
		e.channels.SetEntry(protocol.BuildAccountSequenceKey(transaction.Sender), protocol.AppendUvarint(nil, sequence.Number+1))
	}
	if key := transaction.PaymentKey(); key != nil {
		e.recordPayment(transaction, key)
	}
	e.counts.Transactions++
	included := e.events.addInclusion(transaction)
	switch transaction.Kind {
	case protocol.OperationTransfer:
		included.BatchID, included.PacketIndex = e.channels.AppendPacket(transaction.channelID, transaction)
		included.Fee = transaction.fee
		e.counts.SentPackets++
		if e.table.hasFlowLimits {
			current := &e.denomStates[e.GetDebitKey(transaction).Denom].flow
			current.addFlow(&current.sent, transaction.getOutflow())
		}
	case protocol.OperationSend:
		e.events.addSend(transaction)
	case protocol.OperationOpenChannel:
		included.ChannelID = e.openChannel(transaction)
	case protocol.OperationCloseChannel:
		included.ChannelID = transaction.channelID
		e.closingTransactions = append(e.closingTransactions, transaction)
	}
	return nil
}

func (t *Transaction) getCause() channel.Cause {
	return channel.Cause{TransactionID: t.ID, Fee: protocol.Coin{Denom: t.denom.Value(), Amount: t.fee}}
}

func (e *execution) openChannel(transaction *Transaction) (channelID uint64) {
	deposit := protocol.Coin{Denom: transaction.denom.Value(), Amount: e.GetCost(transaction)}
	subtractFrom(&deposit.Amount, transaction.fee)
	addTo(&e.balances.Totals(e.GetDebitKey(transaction).Denom).HeldFees, deposit.Amount)
	operation := transaction.details.operation.(*protocol.OpenChannel)
	settings := channel.Settings{Ordered: operation.Ordered, Shared: operation.Shared, Opener: transaction.Sender, Deposit: deposit}
	return e.channels.OpenChannel(settings, transaction.getCause())
}

// finishTransactions ends the transactions of a version 2 block. Channels close only now, behind every packet
// that the block sent on them.
func (e *execution) finishTransactions() {
	for _, transaction := range e.closingTransactions {
		e.channels.CloseChannel(transaction.channelID, transaction.getCause())
	}
	for _, sum := range e.distributeCharges() {
		e.payValidators(sum.denom, sum.amount)
	}
}

// distributeCharges moves the debited tokens to their destinations, and returns the validators' share by denom
// index. A transfer's amount and delivery share leave the ledger, and its equal settlement share is held.
func (e *execution) distributeCharges() (validatorShares denomSums) {
	for index := range e.shards {
		shard := &e.shards[index]
		for _, sum := range shard.transferAmounts {
			e.lockTokens(sum.denom, sum.amount)
		}
		for _, sum := range shard.settlementShares {
			e.lockTokens(sum.denom, sum.amount)
			addTo(&e.balances.Totals(sum.denom).HeldFees, sum.amount)
		}
		for _, sum := range shard.validatorShares {
			validatorShares.addAmount(sum.denom, sum.amount)
		}
	}
	for _, event := range e.events.sends {
		for index := range event.Sends {
			send := &event.Sends[index]
			e.queueCredit(bank.Key{Address: send.Receiver, Denom: e.table.getDenomIndex(send.Denom)}, &send.Amount)
		}
	}
	slices.SortFunc(validatorShares, func(left, right denomSum) int { return cmp.Compare(left.denom, right.denom) })
	return validatorShares
}
