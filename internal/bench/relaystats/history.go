package relaystats

import (
	"sort"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// blockHistory holds one record per block of a ledger, at index height - 1.
type blockHistory []blockRecord

type blockRecord struct {
	// proposalTime is the start of the last slot before commitTime. No header records the time of
	// the proposal, and this estimate is late for a block that took longer than a slot.
	proposalTime, commitTime time.Time
	clientHeight             uint64
}

// addBlock appends a block, and returns the start of the first slot in which it was due.
func (h *blockHistory) addBlock(schedule protocol.Schedule, commitTime time.Time, clientHeight uint64) (dueTime time.Time) {
	record := blockRecord{proposalTime: schedule.GetSlotTime(schedule.GetSlot(commitTime)), commitTime: commitTime, clientHeight: clientHeight}
	dueTime = record.proposalTime
	if len(*h) > 0 {
		dueTime = schedule.GetNextSlotTime((*h)[len(*h)-1].commitTime)
	}
	*h = append(*h, record)
	return dueTime
}

// countHeaderDelay returns the number of blocks of h that were proposed after counterparty finalized
// height, up to and including the first whose light client has reached that height.
func (h blockHistory) countHeaderDelay(counterparty blockHistory, height uint64) int {
	if height == 0 || height > uint64(len(counterparty)) {
		return 0
	}
	includingIndex := sort.Search(len(h), func(index int) bool { return h[index].clientHeight >= height })
	firstIndex := sort.Search(includingIndex, func(index int) bool { return h[index].proposalTime.After(counterparty[height-1].commitTime) })
	return includingIndex - firstIndex + 1
}
