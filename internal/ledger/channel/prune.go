package channel

import (
	"iter"
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger/statetree"
	"github.com/proofrelay/proofrelay/protocol"
)

// A declined packet holds the source's settled_below until its timeout. From version 3, pruned_below follows
// received_below instead, so that later receipts are deleted and an ordered stream passes its holes. A receipt with a
// declined packet is retained until settled_below passes it, because clients take a commitment without a receipt to
// mean that nothing was credited.

// retainedValue is the value of every key with protocol.KeyPrefixRetainedReceipt.
var retainedValue = []byte{1}

// Pruning is the planned effect of a PruneReceipts.
type Pruning struct {
	StreamID     uint64
	PrunedBelow  uint64
	settledBelow uint64
}

// PlanPruning fails unless, in a block of version, the source's proven send state raises the stream's pruned_below
// or deletes a retained receipt.
func (v View) PlanPruning(streamID uint64, proven protocol.SendState, version protocol.Version) (Pruning, error) {
	state, _ := v.GetReceiveState(streamID)
	pruning := Pruning{StreamID: streamID, PrunedBelow: max(state.PrunedBelow, proven.SettledBelow), settledBelow: proven.SettledBelow}
	if version >= protocol.Version3 {
		pruning.PrunedBelow = max(state.PrunedBelow, proven.GetReceivedBelow(streamID))
	}
	hasEffect := pruning.PrunedBelow > state.PrunedBelow
	for range v.iterateBatchKeys(protocol.KeyPrefixRetainedReceipt, streamID, 0, proven.SettledBelow) {
		hasEffect = true
		break
	}
	if !hasEffect {
		return Pruning{}, ErrPruned
	}
	return pruning, nil
}

// iterateBatchKeys yields the keys with prefix of the batches from startIndex up to but excluding endIndex.
func (v View) iterateBatchKeys(prefix byte, streamID, startIndex, endIndex uint64) iter.Seq[[]byte] {
	entries := v.provableEntries.Range(protocol.BuildStateKey(prefix, streamID, startIndex), protocol.BuildStateKey(prefix, streamID, endIndex))
	return func(yield func([]byte) bool) {
		entries(func(key []byte, _ statetree.Bytes) bool { return yield(key) })
	}
}

func replacePrefix(key []byte, prefix byte) []byte { return append([]byte{prefix}, key[1:]...) }

func (e *Editor) retainReceipt(receiptKey []byte) {
	e.provable.Set(replacePrefix(receiptKey, protocol.KeyPrefixRetainedReceipt), retainedValue)
}

// MigrateToVersion3 precedes the relay messages of the first version 3 block, whose parent is base. Version 2 did not
// record which receipts have a declined packet, so all are retained.
func (e *Editor) MigrateToVersion3(base *State) {
	for id := range base.Receipts(protocol.BatchID{StreamID: protocol.FirstSharedStreamID}) {
		e.retainReceipt(protocol.BuildReceiptKey(id))
	}
	for streamID := range base.Streams(protocol.FirstSharedStreamID) {
		e.raiseWatermarks(streamID)
	}
}

// ApplyPruning raises pruned_below and deletes the receipts under it, except those that are still retained.
func (e *Editor) ApplyPruning(pruning Pruning) {
	state, _ := e.GetReceiveState(pruning.StreamID)
	var receiptKeys [][]byte
	for key := range e.iterateBatchKeys(protocol.KeyPrefixReceipt, pruning.StreamID, state.PrunedBelow, pruning.PrunedBelow) {
		if e.GetEntry(replacePrefix(key, protocol.KeyPrefixRetainedReceipt)) == nil {
			receiptKeys = append(receiptKeys, key)
		}
	}
	for _, key := range slices.Collect(e.iterateBatchKeys(protocol.KeyPrefixRetainedReceipt, pruning.StreamID, 0, pruning.settledBelow)) {
		e.provable.Delete(key)
		receiptKeys = append(receiptKeys, replacePrefix(key, protocol.KeyPrefixReceipt))
	}
	for _, key := range receiptKeys {
		e.provable.Delete(key)
	}
	e.counts.Receipts -= len(receiptKeys)

	state.PrunedBelow = pruning.PrunedBelow
	if protocol.IsOrderedSharedStream(pruning.StreamID) {
		// Only the stream of an earlier epoch can have a deleted batch that was never delivered.
		state.NextSequence = max(state.NextSequence, state.PrunedBelow)
	}
	e.storeReceiveState(pruning.StreamID, state)
}
