package ledger

import (
	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/protocol"
)

// A transaction sees the state after the block's relay messages, less the costs of its own sender's
// earlier transactions. What other transactions create (a Send's credit, a channel, a recovered
// client) is usable from the next block. Senders are thus independent, and bundles run in two passes:
//
//  1. chargeTransaction decides and debits, in parallel across senders and in order for each.
//  2. recordTransaction assigns sequences and channel IDs, in block order.
//
// Governance operations cost nothing and depend on each other, so the second pass decides them.

// charge is a transaction that waits for the first pass.
type charge struct {
	transaction *Transaction
	failure     *error
}

// bundleOutcome is an executed bundle.
type bundleOutcome struct {
	*Bundle
	failures []error // by transaction index; nil for a success
}

func (o bundleOutcome) listSkipped() (skipped []SkippedTransaction) {
	for index, failure := range o.failures {
		if failure != nil {
			skipped = append(skipped, SkippedTransaction{ID: o.Transactions[index].ID, Reason: failure})
		}
	}
	return skipped
}

func (o bundleOutcome) iterateSuccesses(yield func(*Transaction) bool) {
	for index, failure := range o.failures {
		if failure == nil && !yield(&o.Transactions[index]) {
			return
		}
	}
}

// finishRelayLanes fixes the state that the block's transactions see.
func (e *execution) finishRelayLanes() {
	e.runShards()
	e.afterRelays = e.metadata
}

// applyBundles executes bundles. Dividing a block's bundles over several calls changes no result.
func (e *execution) applyBundles(bundles []*Bundle) []bundleOutcome {
	e.reserveCharges(bundles)
	outcomes := make([]bundleOutcome, len(bundles))
	for bundleIndex, bundle := range bundles {
		failures := make([]error, len(bundle.Transactions))
		outcomes[bundleIndex] = bundleOutcome{Bundle: bundle, failures: failures}
		for index, shardIndex := range bundle.shardIndexes {
			shard := &e.shards[shardIndex]
			shard.charges = append(shard.charges, charge{transaction: &bundle.Transactions[index], failure: &failures[index]})
		}
	}
	e.runShards()
	for _, outcome := range outcomes {
		for index, failure := range outcome.failures {
			if failure == nil {
				outcome.failures[index] = e.recordTransaction(&outcome.Transactions[index])
			}
		}
	}
	e.outcomes = append(e.outcomes, outcomes...)
	return outcomes
}

// reserveCharges sizes the queues exactly: growing them would allocate five times as much.
func (e *execution) reserveCharges(bundles []*Bundle) {
	var counts [shardCount]int
	for _, bundle := range bundles {
		for index, count := range bundle.shardSizes {
			counts[index] += int(count)
		}
	}
	for index, count := range counts {
		e.shards[index].charges = make([]charge, 0, count)
	}
}

// chargeTransaction checks a transaction and debits its cost. If it fails, nothing has changed.
func (e *execution) chargeTransaction(shard *shard, transaction *Transaction) error {
	if err := e.base.checkUnexecuted(transaction); err != nil || transaction.Kind == protocol.OperationGovernance {
		return err
	}
	idPrefix := [idPrefixSize]byte(transaction.ID[:])
	if _, found := shard.chargedIDs.Find(idPrefix); found {
		return rejectDuplicate(transaction)
	}
	isTransfer := transaction.Kind == protocol.OperationTransfer
	if isTransfer {
		if err := e.afterRelays.checkTransfer(transaction, e.getUsableChannel(shard, transaction.channelID)); err != nil {
			return err
		}
	}
	if key := transaction.DebitKey(); !e.balances.Debit(key, transaction.Cost) {
		return e.parameters.CheckFunds(transaction, e.balances.GetBalance(key))
	}
	shard.chargedIDs.Insert(idPrefix)
	// The sums are of debited tokens, so they cannot overflow.
	shard.proposerShares.addAmount(transaction.Denom, transaction.proposerShare)
	if isTransfer {
		leaving, settlementShare := transaction.Cost, transaction.packet.Fee.Amount
		subtractFrom(&leaving, transaction.proposerShare)
		subtractFrom(&leaving, settlementShare)
		shard.leavingAmounts.addAmount(transaction.Denom, leaving)
		shard.settlementShares.addAmount(transaction.Denom, settlementShare)
	}
	return nil
}

// getUsableChannel returns a channel that an earlier block opened, or nil.
func (e *execution) getUsableChannel(shard *shard, channelID uint64) *channel.Channel {
	if cached := shard.channels[channelID]; cached != nil {
		return cached
	}
	if _, found := e.base.channels.GetChannel(channelID); !found {
		return nil
	}
	if shard.channels == nil {
		shard.channels = map[uint64]*channel.Channel{}
	}
	outgoing, _ := e.channels.GetChannel(channelID)
	shard.channels[channelID] = &outgoing
	return &outgoing
}

// recordTransaction completes a charged transaction. Only a governance operation can fail here.
func (e *execution) recordTransaction(transaction *Transaction) error {
	included := protocol.IncludedTransaction{ID: transaction.ID, Kind: transaction.Kind}
	switch operation := transaction.operation.(type) {
	case *protocol.Send:
		e.sends = append(e.sends, protocol.ExecutedSend{ID: transaction.ID, Sender: transaction.Sender, Payment: operation.Payment})
	case *protocol.OpenChannel:
		included.ChannelID = e.channels.OpenChannel(channel.Settings{Ordered: operation.Ordered, Shared: operation.Shared, Opener: transaction.Sender})
	case *protocol.Governance:
		if err := e.applyGovernance(operation); err != nil {
			return err
		}
	default:
		included.BatchID, included.PacketIndex = e.channels.AppendPacket(transaction.channelID, &transaction.packet)
		e.counts.SentPackets++
	}
	if e.counts.Transactions%protocol.MaxEventEntries == 0 {
		entries := make([]protocol.IncludedTransaction, 0, protocol.MaxEventEntries)
		e.includedEvents = append(e.includedEvents, &protocol.TransactionsIncluded{Transactions: entries})
	}
	event := e.includedEvents[len(e.includedEvents)-1]
	event.Transactions = append(event.Transactions, included)
	e.counts.Transactions++
	return nil
}

func (e *execution) applyGovernance(governance *protocol.Governance) error {
	if err := e.checkGovernance(governance); err != nil {
		return err
	}
	e.governanceSequence++
	if governance.Action == protocol.ActionUpdateValidators {
		e.validators = governance.Validators
	} else {
		// Any retained root may be forged, so recovery keeps none.
		e.client = counterparty.NewClient(governance.Validators, governance.Height)
	}
	return nil
}

// distributeCharges moves the debited tokens to their destinations. A transfer's amount and delivery
// share leave the ledger, and its settlement share is held.
func (e *execution) distributeCharges() {
	for index := range e.shards {
		shard := &e.shards[index]
		for _, sum := range shard.leavingAmounts {
			e.lockTokens(sum.denom, sum.amount)
		}
		for _, sum := range shard.settlementShares {
			addTo(&e.balances.Totals(sum.denom).HeldFees, sum.amount)
		}
		for _, sum := range shard.proposerShares {
			e.payFee(e.proposer, sum.denom, sum.amount)
		}
	}
	for index := range e.sends {
		send := &e.sends[index]
		e.balances.Credit(bank.Key{Address: send.Receiver, Denom: e.parameters.denomIndexes[send.Denom]}, send.Amount)
	}
}
