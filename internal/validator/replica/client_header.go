package replica

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// headerSearchInterval is the time between two checks for history that has been fetched.
const headerSearchInterval = time.Second

// headerSearch holds the arguments and the result of findClientHeader, and the gaps of the history before that call.
type headerSearch struct {
	base         *store.LoggedBlock
	clientHeight uint64
	gaps         eventlog.Ranges
	result       *commitObservation
}

// dateClientHeader dates the counterparty's header in the state of base, a block that this process has not executed.
func (r *Replica) dateClientHeader(base *store.LoggedBlock, clientHeight uint64) {
	search := &headerSearch{base: base, clientHeight: clientHeight, gaps: r.options.Store.ListHistoryGaps()}
	search.result = findClientHeader(r.options.Store, base, clientHeight)
	r.metrics.state.clientHeader.Store(search.result)
	r.headerSearch.Store(search)
}

// repeatHeaderSearches corrects the date of dateClientHeader as the history below a snapshot arrives, until ctx ends.
func (r *Replica) repeatHeaderSearches(ctx context.Context) error {
	current := &r.metrics.state.clientHeader
	for poll.Sleep(ctx, headerSearchInterval) == nil {
		search := r.headerSearch.Load()
		if search == nil || search.result == nil || search.result != current.Load() {
			continue
		}
		if gaps := r.options.Store.ListHistoryGaps(); !slices.Equal(gaps, search.gaps) {
			search.gaps = gaps
			found := findClientHeader(r.options.Store, search.base, search.clientHeight)
			found.observedAt = search.result.observedAt
			if found.commitTime.Before(search.result.commitTime) && current.CompareAndSwap(search.result, found) {
				search.result = found
			}
		}
	}
	return nil
}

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
