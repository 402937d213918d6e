package channel

import "github.com/proofrelay/proofrelay/protocol"

// Pruning is the planned effect of a PruneReceipts.
type Pruning struct {
	StreamID    uint64
	PrunedBelow uint64
}

// PlanPruning fails unless the source's proven send state raises the stream's pruned_below.
func (v View) PlanPruning(streamID uint64, proven protocol.SendState) (Pruning, error) {
	if state, _ := v.GetReceiveState(streamID); proven.SettledBelow <= state.PrunedBelow {
		return Pruning{}, ErrPruned
	}
	return Pruning{StreamID: streamID, PrunedBelow: proven.SettledBelow}, nil
}

// ApplyPruning raises pruned_below and deletes the receipts under it.
func (e *Editor) ApplyPruning(pruning Pruning) {
	start := protocol.BuildReceiptKey(protocol.BatchID{StreamID: pruning.StreamID})
	end := protocol.BuildReceiptKey(protocol.BatchID{StreamID: pruning.StreamID, BatchIndex: pruning.PrunedBelow})
	var keys [][]byte
	for key := range e.provable.Range(start, end) {
		keys = append(keys, key)
	}
	for _, key := range keys {
		e.provable.Delete(key)
	}
	e.counts.Receipts -= len(keys)

	state, _ := e.GetReceiveState(pruning.StreamID)
	state.PrunedBelow = pruning.PrunedBelow
	if protocol.IsOrderedSharedStream(pruning.StreamID) {
		// Only the stream of an earlier epoch can have a deleted batch that was never delivered.
		state.NextSequence = max(state.NextSequence, state.PrunedBelow)
	}
	e.storeReceiveState(pruning.StreamID, state)
}
