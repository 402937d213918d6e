package replica

import (
	"sort"

	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// findClientHeader dates the counterparty's header at clientHeight by the first stored block up to base that had verified it.
// The header is older than the result if that history is missing. The result is nil if clientHeight is 0.
func findClientHeader(stored *store.Store, base *store.LoggedBlock, clientHeight uint64) *commitObservation {
	if clientHeight == 0 {
		return nil
	}
	blockTime := base.Time
	// Each match of the search is below the previous one. An unreadable block counts as a pruned one.
	sort.Search(int(base.Height), func(height int) bool {
		if !hasClientHeight(stored, uint64(height), clientHeight) {
			return false
		}
		block, err := stored.GetBlock(uint64(height))
		if err == nil {
			blockTime = block.Time
		}
		return err == nil
	})
	return observeCommit(blockTime)
}

// hasClientHeight reports whether the summary of the block at height is readable and has clientHeight.
func hasClientHeight(stored *store.Store, height, clientHeight uint64) bool {
	events, err := stored.ListEvents(height)
	if err != nil || len(events) == 0 {
		return false
	}
	bodies, err := stored.ReadEventBodies(height, []int{len(events) - 1})
	if err != nil {
		return false
	}
	event, err := protocol.DecodeEvent(protocol.EventBlockSummary, bodies[0])
	summary, isSummary := event.(*protocol.BlockSummary)
	return err == nil && isSummary && summary.ClientHeight == clientHeight
}
