package mirror

import (
	"math"

	"github.com/proofrelay/proofrelay/protocol"
)

// GetFirstDeliverableHeight returns the counterparty's height from which no batch can have been received below
// this ledger's latest range. A delivery needs a header at or above the batch's height.
func (l *Ledger) GetFirstDeliverableHeight() uint64 {
	firstHeight := l.Index.GetLatestRange().First
	if firstHeight == 1 {
		return 1
	}
	_, summaries, err := l.Index.ReadEvents(firstHeight, protocol.EventBlockSummary)
	if err != nil || len(summaries) == 0 {
		return math.MaxUint64
	}
	return summaries[0].(*protocol.BlockSummary).ClientHeight + 1
}
