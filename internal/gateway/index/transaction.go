package index

import (
	"errors"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/proofbuilder"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Transaction is an executed transaction and its most advanced known outcome. It shares its events with
// the other transactions of its batch, and is not safe for concurrent use.
type Transaction struct {
	Kind    protocol.OperationKind
	Outcome lightclient.Outcome

	index     *Index
	location  transactionLocation
	inclusion *provableEvent
	// payment is nil unless Kind is a transfer or a send. outcome is nil for OutcomeIncluded.
	payment *provableEvent
	outcome *provableEvent
	// isDelivered means that RefreshOutcome has seen the delivery of the transfer's batch.
	isDelivered bool
}

// GetInclusion returns the transaction id with OutcomeIncluded, or nil if no stored block executed it.
func (x *Index) GetInclusion(id protocol.Hash) (*Transaction, error) {
	return x.GetInclusionSince(id, 1)
}

// GetInclusionSince is GetInclusion for a transaction that is not valid below firstHeight. If that is recent, it needs
// no database read to find nothing.
func (x *Index) GetInclusionSince(id protocol.Hash, firstHeight uint64) (*Transaction, error) {
	return ignoreMissing(x.loadTransaction(id, firstHeight))
}

func ignoreMissing(transaction *Transaction, err error) (*Transaction, error) {
	if errors.Is(err, disk.ErrNotFound) || errors.Is(err, eventlog.ErrPruned) {
		return nil, nil
	}
	return transaction, err
}

// HasTransaction reports whether a stored block is known to have executed the transaction id.
func (x *Index) HasTransaction(id protocol.Hash) bool { return x.HasTransactionSince(id, 1) }

// HasTransactionSince is to HasTransaction what GetInclusionSince is to GetInclusion.
func (x *Index) HasTransactionSince(id protocol.Hash, firstHeight uint64) bool {
	_, err := x.findLocation(&id, firstHeight)
	return err == nil
}

// findLocation returns the location of a transaction with the prefix of id, or disk.ErrNotFound.
func (x *Index) findLocation(id *protocol.Hash, firstHeight uint64) (transactionLocation, error) {
	if location, isFound := x.tail.Load().findTransaction(id); isFound {
		return location, nil
	}
	if !x.recentIDs.mayContain(id, firstHeight) {
		return transactionLocation{}, disk.ErrNotFound
	}
	encoded, err := x.disk.Get(appendTransactionKey(nil, id))
	if err != nil {
		return transactionLocation{}, err
	}
	return decodeTransactionLocation(encoded)
}

func (x *Index) loadTransaction(id protocol.Hash, firstHeight uint64) (*Transaction, error) {
	location, err := x.findLocation(&id, firstHeight)
	if err != nil {
		return nil, err
	}
	t := &Transaction{index: x, location: location, Outcome: lightclient.OutcomeIncluded}
	if t.inclusion, err = t.loadOwnEvent(t.location.inclusion); err != nil {
		return nil, err
	}
	// In both protocol versions an entry starts with the ID and the operation kind.
	entry := t.inclusion.trees.Entries.ProveLeaf(t.location.inclusion.entryIndex).Leaf
	if protocol.Hash(entry) != id {
		return nil, disk.ErrNotFound
	}
	t.Kind = protocol.OperationKind(entry[protocol.HashSize])
	if t.Kind == protocol.OperationTransfer || t.Kind == protocol.OperationSend {
		if t.payment, err = t.loadOwnEvent(t.location.payment); err != nil {
			return nil, err
		}
	}
	return t, nil
}

func (t *Transaction) loadOwnEvent(position entryPosition) (*provableEvent, error) {
	return t.index.loadEvent(eventlog.EventPosition{Height: t.location.height, EventIndex: position.eventIndex})
}

// FindTransaction returns the execution of the transaction id, or nil, and the heights that it searched.
func (x *Index) FindTransaction(id protocol.Hash) (*eventlog.Execution, eventlog.Ranges, error) {
	searched := x.GetRanges()
	t, err := x.GetInclusion(id)
	searched = x.excludeRemoved(searched)
	if t == nil || !searched.Contains(t.location.height) {
		return nil, searched, err
	}
	execution := &eventlog.Execution{Height: t.location.height, EventIndexes: []int{t.location.inclusion.eventIndex}}
	if t.payment != nil {
		execution.EventIndexes = append(execution.EventIndexes, t.location.payment.eventIndex)
	}
	return execution, searched, nil
}

// Height returns the block that executed the transaction.
func (t *Transaction) Height() uint64 { return t.location.height }

// BatchID returns the batch of a transfer.
func (t *Transaction) BatchID() protocol.BatchID { return t.payment.batch.BatchID }

// PacketIndex returns the position of a transfer in its batch.
func (t *Transaction) PacketIndex() int { return t.location.payment.entryIndex }

// IsFinal reports whether Outcome can no longer change.
func (t *Transaction) IsFinal() bool {
	return t.Kind != protocol.OperationTransfer || t.Outcome > lightclient.OutcomeCredited
}

// RefreshOutcome advances Outcome to the latest one that either ledger's index has.
func (t *Transaction) RefreshOutcome() error {
	if t.IsFinal() {
		return nil
	}
	event, err := t.findOutcome(t.index, protocol.EventBatchSettled)
	if event == nil && err == nil {
		event, err = t.findBatchEvent(t.index.counterparty, protocol.EventBatchReceived, func(event *provableEvent) bool {
			t.isDelivered = true
			return event.credited.IsSet(t.location.payment.entryIndex)
		})
	}
	t.setOutcome(event)
	return err
}

// SelectCredit makes the credit the outcome, if the destination's index has it, even after the
// acknowledgement. A receiver needs that block, and not the source's.
func (t *Transaction) SelectCredit() error {
	event, err := t.findOutcome(t.index.counterparty, protocol.EventBatchReceived)
	t.setOutcome(event)
	return err
}

func (t *Transaction) setOutcome(event *provableEvent) {
	if event != nil {
		t.outcome = event
		t.Outcome = event.getOutcome(t.location.payment.entryIndex)
	}
}

// findOutcome returns the event of kind in ledger that credited or settled the packet, or nil.
func (t *Transaction) findOutcome(ledger *Index, kind protocol.EventKind) (*provableEvent, error) {
	return t.findBatchEvent(ledger, kind, func(event *provableEvent) bool {
		return event.getOutcome(t.location.payment.entryIndex) != lightclient.OutcomeIncluded
	})
}

// findBatchEvent returns the first event of kind in ledger about the packet's batch that satisfies isMatch, or nil.
func (t *Transaction) findBatchEvent(
	ledger *Index, kind protocol.EventKind, isMatch func(*provableEvent) bool,
) (*provableEvent, error) {
	if t.Kind != protocol.OperationTransfer {
		return nil, nil
	}
	// A recovery can lower the light client's height, so only a recent batch may rely on it.
	var recentHeight uint64
	if t.index.tail.Load().findBlock(t.Height()) != nil {
		recentHeight = t.Height()
	}
	positions, err := ledger.findOutcomes(kind, t.BatchID(), recentHeight)
	if err != nil {
		return nil, err
	}
	for _, position := range positions {
		event, err := ledger.loadEvent(position)
		if errors.Is(err, eventlog.ErrPruned) {
			continue
		}
		if err != nil {
			return nil, err
		}
		// After a fork, the destination can have received another batch with this ID.
		if event.batch == t.payment.batch && isMatch(event) {
			return event, nil
		}
	}
	return nil, nil
}

// EncodeProof returns the encoded result of BuildProof, or nil.
func (t *Transaction) EncodeProof() []byte {
	if proof := t.BuildProof(); proof != nil {
		return proof.Encode()
	}
	return nil
}

// BuildProof returns the proof of Outcome, or nil if that needs a version 1 block. Its byte slices are shared.
func (t *Transaction) BuildProof() *lightclient.TransferProof {
	if !t.inclusion.block.hasEntryTree || (t.outcome != nil && !t.outcome.block.hasEntryTree) {
		return nil
	}
	inclusion := proofbuilder.Leaf{Trees: t.inclusion.trees, Index: t.location.inclusion.entryIndex}
	payment := proofbuilder.Leaf{Trees: t.payment.getTrees(), Index: t.location.payment.entryIndex}
	return proofbuilder.BuildTransferProof(inclusion, payment, t.outcome.getTrees())
}
