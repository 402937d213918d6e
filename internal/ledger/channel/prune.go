package channel

import "github.com/proofrelay/proofrelay/protocol"

// Pruning is the planned effect of a PruneReceipts.
type Pruning struct {
	ChannelID   uint64
	PrunedBelow uint64
}

// PlanPruning fails unless the source's proven send state raises the channel's pruned_below.
func (v View) PlanPruning(channelID uint64, proven protocol.SendState) (Pruning, error) {
	if state, _ := v.GetReceiveState(channelID); proven.SettledBelow <= state.PrunedBelow {
		return Pruning{}, ErrPruned
	}
	return Pruning{ChannelID: channelID, PrunedBelow: proven.SettledBelow}, nil
}

// ApplyPruning raises pruned_below and deletes the receipts under it.
func (e *Editor) ApplyPruning(pruning Pruning) {
	start := protocol.BuildReceiptKey(protocol.BatchID{StreamID: pruning.ChannelID})
	end := protocol.BuildReceiptKey(protocol.BatchID{StreamID: pruning.ChannelID, BatchIndex: pruning.PrunedBelow})
	var keys [][]byte
	for key := range e.provable.Range(start, end) {
		keys = append(keys, key)
	}
	for _, key := range keys {
		e.provable.Delete(key)
	}
	e.counts.Receipts -= len(keys)

	state, _ := e.GetReceiveState(pruning.ChannelID)
	state.PrunedBelow = pruning.PrunedBelow
	e.storeReceiveState(pruning.ChannelID, state)
}
