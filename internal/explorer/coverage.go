package explorer

import (
	"errors"
	"fmt"
)

// coverage is the newest heights of a ledger that the index has without a gap. It is empty if FirstHeight
// exceeds LastHeight.
type coverage struct {
	Ledger      string `json:"ledger"`
	FirstHeight uint64 `json:"first_height"`
	LastHeight  uint64 `json:"last_height"`
	// IsCopying is set while the gateway copies earlier heights.
	IsCopying bool `json:"copying"`
}

func (e *Explorer) describeCoverage() (described [2]coverage) {
	for index, l := range e.ledgers {
		heights := l.Index.GetLatestRange()
		described[index] = coverage{Ledger: l.ID(), FirstHeight: heights.First, LastHeight: heights.Last, IsCopying: l.isCopying()}
	}
	return described
}

func (l *ledger) isCopying() bool { return len(l.Follower.ListPendingHeights()) > 0 }

func (l *ledger) describeMissingHistory() error {
	if l.isCopying() {
		return fmt.Errorf("this server is still copying blocks of %s below height %d", l.ID(), l.Index.GetLatestRange().First)
	}
	return fmt.Errorf("blocks of %s below height %d are pruned", l.ID(), l.Index.GetLatestRange().First)
}

// checkOutcomeVisible returns nil if the indexes would have any credit or refund of a transfer that this ledger
// saved at height. Otherwise the lack of one says nothing.
func (l *ledger) checkOutcomeVisible(height uint64) error {
	switch unreachable := l.counterparty.checkReachable(); {
	case unreachable != nil:
		return errors.New(unreachable.Message)
	case height < l.Index.GetLatestRange().First:
		return l.describeMissingHistory()
	case height < l.counterparty.GetFirstDeliverableHeight():
		return l.counterparty.describeMissingHistory()
	default:
		return nil
	}
}
