package ledger

import (
	"github.com/proofrelay/proofrelay/internal/bank"
	"github.com/proofrelay/proofrelay/internal/channel"
	"github.com/proofrelay/proofrelay/internal/counterparty"
	"github.com/proofrelay/proofrelay/protocol"
)

// failure is the reason why the transaction at index of a bundle was skipped.
type failure struct {
	index  int
	reason error
}

func appendSkipped(skipped []SkippedTransaction, bundle *Bundle, failures []failure) []SkippedTransaction {
	for _, failure := range failures {
		skipped = append(skipped, SkippedTransaction{ID: bundle.Transactions[failure.index].ID, Reason: failure.reason})
	}
	return skipped
}

// prefetchBalances reads the senders' balances on all cores, so that the sequential pass does not
// wait for the cache misses of the balance trie.
func (e *execution) prefetchBalances(bundles []*Bundle) {
	transactionCount := 0
	for _, bundle := range bundles {
		transactionCount += len(bundle.Transactions)
	}
	keys := make([]bank.Key, 0, min(transactionCount, MaxBlockTransactions))
	for _, bundle := range bundles {
		for index := range min(len(bundle.Transactions), cap(keys)-len(keys)) {
			keys = append(keys, bundle.Transactions[index].DebitKey())
		}
	}
	e.balances.Prefetch(keys)
}

// applyBundle executes the transactions of bundle in order, and returns those that failed.
func (e *execution) applyBundle(bundle *Bundle) (failures []failure) {
	for index := range bundle.Transactions {
		if err := e.applyTransaction(&bundle.Transactions[index]); err != nil {
			failures = append(failures, failure{index: index, reason: err})
		}
	}
	return failures
}

// applyTransaction executes one transaction. If it fails, nothing has changed.
func (e *execution) applyTransaction(transaction *Transaction) error {
	err := e.parameters.checkValidity(transaction, e.height)
	if err != nil {
		return err
	}
	if e.replayIDs.Contains(transaction.ID, transaction.ValidUntilHeight) {
		return rejectDuplicate(transaction)
	}
	included := protocol.IncludedTransaction{ID: transaction.ID, Kind: transaction.Kind}
	switch operation := transaction.operation.(type) {
	case *protocol.Send:
		err = e.applySend(transaction, operation)
	case *protocol.OpenChannel:
		included.ChannelID, err = e.applyOpenChannel(transaction, operation)
	case *protocol.Governance:
		err = e.applyGovernance(operation)
	default:
		included.BatchID, included.PacketIndex, err = e.applyTransfer(transaction)
	}
	if err != nil {
		return err
	}
	e.replayIDs.Add(transaction.ID, transaction.ValidUntilHeight)
	e.recordIncluded(included)
	return nil
}

func (e *execution) recordIncluded(included protocol.IncludedTransaction) {
	if e.counts.Transactions%protocol.MaxEventEntries == 0 {
		entries := make([]protocol.IncludedTransaction, 0, protocol.MaxEventEntries)
		e.includedEvents = append(e.includedEvents, &protocol.TransactionsIncluded{Transactions: entries})
	}
	event := e.includedEvents[len(e.includedEvents)-1]
	event.Transactions = append(event.Transactions, included)
	e.counts.Transactions++
}

// chargeSender debits the transaction's cost. It must be the last step that can fail.
func (e *execution) chargeSender(transaction *Transaction) error {
	if key := transaction.DebitKey(); !e.balances.Debit(key, transaction.Cost) {
		return e.parameters.CheckFunds(transaction, e.balances.GetBalance(key))
	}
	addTo(&e.proposerFees[transaction.Denom], transaction.proposerShare)
	return nil
}

func (e *execution) applyTransfer(transaction *Transaction) (id protocol.BatchID, packetIndex int, err error) {
	outbox := e.channels.GetOutbox(transaction.channelID)
	if outbox == nil {
		return id, 0, rejectUnknownChannel(transaction)
	}
	if err := e.checkTransfer(transaction, &outbox.Channel); err != nil {
		return id, 0, err
	}
	if err := e.chargeSender(transaction); err != nil {
		return id, 0, err
	}
	// The amount and the delivery share leave the ledger. The settlement share is held here.
	leaving, settlementShare := transaction.Cost, transaction.packet.Fee.Amount
	subtractFrom(&leaving, transaction.proposerShare)
	subtractFrom(&leaving, settlementShare)
	e.lockTokens(transaction.Denom, leaving)
	addTo(&e.balances.Totals(transaction.Denom).HeldFees, settlementShare)

	e.counts.SentPackets++
	id, packetIndex = outbox.AppendPacket(&transaction.packet)
	return id, packetIndex, nil
}

func (e *execution) applySend(transaction *Transaction, send *protocol.Send) error {
	if err := e.chargeSender(transaction); err != nil {
		return err
	}
	e.balances.Credit(bank.Key{Address: send.Receiver, Denom: transaction.Denom}, send.Amount)
	e.sends = append(e.sends, protocol.ExecutedSend{ID: transaction.ID, Sender: transaction.Sender, Payment: send.Payment})
	return nil
}

func (e *execution) applyOpenChannel(transaction *Transaction, open *protocol.OpenChannel) (channelID uint64, err error) {
	if err := e.chargeSender(transaction); err != nil {
		return 0, err
	}
	return e.channels.OpenChannel(channel.Settings{Ordered: open.Ordered, Shared: open.Shared, Opener: transaction.Sender}), nil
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
