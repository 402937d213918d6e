package ledger

import (
	"iter"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// From version 3, a flow limit bounds the net flow of every interval that is no longer than its window. Each
// direction has a stack of the flow that is neither offset nor older than the window. Opposite flow offsets the
// newest entries first, so the stack's sum is the highest net flow of any interval that ends now. An offset that
// finds no entry is discarded: it would raise the quota of the intervals that start after it.

// bucketsPerWindow bounds the stack. The flow of one bucket shares an entry and expires with its newest part, so
// quota returns at most 1/bucketsPerWindow of a window late, and never early.
const bucketsPerWindow = 24

// flowHistory is one direction's stack. States share entries, so every change copies them first.
type flowHistory struct {
	entries protocol.FlowHistory
	sum     protocol.Amount
}

func newFlowHistory(entries protocol.FlowHistory) flowHistory {
	return flowHistory{entries: entries, sum: entries.SumAmounts()}
}

// blockFlow is the flow of one block in one direction. A block's lanes put added before offset.
type blockFlow struct {
	height uint64
	// earlierBlockCount is the number of blocks below height whose flow is included: those of the last fixed window.
	earlierBlockCount uint64
	added             protocol.Amount
	offset            protocol.Amount
}

// applyBlock returns the history that the block after block sees.
func (h flowHistory) applyBlock(block blockFlow, limit protocol.Amount, windowBlocks uint64) flowHistory {
	if limit.IsZero() {
		return flowHistory{}
	}
	bucketBlocks := (windowBlocks-1)/bucketsPerWindow + 1
	entries := offsetEntries(pushEntry(slices.Clone(h.entries), block, bucketBlocks), block)
	return newFlowHistory(slices.DeleteFunc(entries, func(entry protocol.FlowEntry) bool {
		return entry.LastHeight+windowBlocks <= block.height+1
	}))
}

func pushEntry(entries protocol.FlowHistory, block blockFlow, bucketBlocks uint64) protocol.FlowHistory {
	if block.added.IsZero() {
		return entries
	}
	// Only a change of the window, and so of bucketBlocks, can fill the stack.
	count := len(entries)
	if count == 0 || (count < protocol.MaxFlowEntries && entries[count-1].LastHeight/bucketBlocks != block.height/bucketBlocks) {
		entries = append(entries, protocol.FlowEntry{FirstHeight: block.height - block.earlierBlockCount})
	}
	newest := &entries[len(entries)-1]
	newest.LastHeight = block.height
	addTo(&newest.Amount, block.added)
	return entries
}

func offsetEntries(entries protocol.FlowHistory, block blockFlow) protocol.FlowHistory {
	previous := entries
	for offset := block.offset; !offset.IsZero() && len(entries) > 0; entries = entries[:len(entries)-1] {
		newest := &entries[len(entries)-1]
		if newest.Amount.Cmp(offset) > 0 {
			subtractFrom(&newest.Amount, offset)
			var fits bool
			if newest.Offset, fits = newest.Offset.Add(offset); !fits {
				// Round trips can add up to more than any supply. No refund of the earlier packets returns quota then.
				newest.FirstHeight = block.height + 1
				newest.Offset = protocol.Amount{}
			}
			break
		}
		subtractFrom(&offset, newest.Amount)
	}
	if len(entries) > 0 && len(entries) < len(previous) {
		// Without this empty entry, a larger bucket could extend an older entry across the removed packets' heights.
		lastHeight := previous[len(previous)-1].LastHeight
		entries = append(entries, protocol.FlowEntry{FirstHeight: lastHeight + 1, LastHeight: lastHeight})
	}
	return entries
}

// removePackets returns the history without the refunded packets of sourceHeight, if an entry still includes them.
func (h flowHistory) removePackets(sourceHeight uint64, amounts iter.Seq[protocol.Amount]) flowHistory {
	for index, entry := range h.entries {
		if sourceHeight < entry.FirstHeight || entry.LastHeight < sourceHeight {
			continue
		}
		for amount := range amounts {
			// Any of the entry's packets may be the offset one, whose refund must not return its quota again.
			returned, exceedsOffset := amount.Sub(entry.Offset)
			switch {
			case !exceedsOffset:
				subtractFrom(&entry.Offset, amount)
			case returned.Cmp(entry.Amount) <= 0:
				subtractFrom(&entry.Amount, returned)
				entry.Offset = protocol.Amount{}
			}
		}
		entries := slices.Clone(h.entries)
		entries[index] = entry
		return newFlowHistory(entries)
	}
	return h
}

// advanceFlowHistories moves the block's counts to the histories, and stores those where a client can prove them.
// The first block of version 3 thereby takes over the counts of the last fixed window.
func (e *execution) advanceFlowHistories() {
	for index := range e.denomStates {
		current := &e.denomStates[index].flow
		limit := &e.table.Denoms[index].FlowLimit
		windowBlocks := e.countWindowBlocks(limit)
		if windowBlocks == 0 {
			*current = flow{}
			continue
		}
		outflow := blockFlow{height: e.height, earlierBlockCount: e.height - current.startHeight, added: current.sent, offset: current.credited}
		inflow := blockFlow{height: e.height, added: current.credited, offset: current.acknowledged}
		*current = flow{
			startHeight: e.height + 1,
			outflow:     current.outflow.applyBlock(outflow, limit.MaxOutflow, windowBlocks),
			inflow:      current.inflow.applyBlock(inflow, limit.MaxInflow, windowBlocks),
		}
	}
	usage := e.buildFlowUsage()
	for start := 0; start < len(usage); start += protocol.FlowUsagePageLength {
		e.channels.SetEntry(protocol.BuildFlowUsageKey(start), usage[start:min(start+protocol.FlowUsagePageLength, len(usage))].Encode())
	}
}

func (m *metadata) buildFlowUsage() protocol.FlowUsage {
	usage := make(protocol.FlowUsage, len(m.denomStates))
	for index := range usage {
		current := &m.denomStates[index].flow
		usage[index] = protocol.DenomFlow{Outflow: current.outflow.entries, Inflow: current.inflow.entries}
	}
	return usage
}

// loadFlowHistories completes a state from a snapshot, whose metadata lacks the histories.
func (s *State) loadFlowHistories() error {
	usage, err := protocol.LoadFlowUsage(s.table.Denoms, func(key []byte) ([]byte, error) { return s.channels.GetEntry(key), nil })
	for index := range min(len(usage), len(s.denomStates)) {
		s.denomStates[index].flow.outflow = newFlowHistory(usage[index].Outflow)
		s.denomStates[index].flow.inflow = newFlowHistory(usage[index].Inflow)
	}
	return err
}

// DescribeDenoms returns each denom's parameters and remaining quota for the next block.
func (s *State) DescribeDenoms() []protocol.DenomStatus {
	var usage protocol.FlowUsage
	if s.active.Version >= protocol.Version3 {
		usage = s.buildFlowUsage()
	}
	return usage.DescribeDenoms(s.table.Denoms)
}
