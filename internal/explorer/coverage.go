package explorer

import (
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/statusreport"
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
	switch firstHeight := l.Index.GetLatestRange().First; {
	case len(l.Follower.ListCopyingHeights()) > 0:
		return fmt.Errorf("this server is still copying blocks of %s below height %d", l.ID(), firstHeight)
	case l.isCopying():
		return fmt.Errorf("no archive that this server reaches has the blocks of %s below height %d", l.ID(), firstHeight)
	default:
		return fmt.Errorf("blocks of %s below height %d are pruned", l.ID(), firstHeight)
	}
}

// describeGap names the missing blocks that may have the outcome of a transfer that this ledger saved at height.
func (l *ledger) describeGap(height uint64) error {
	if height < l.Index.GetLatestRange().First {
		return l.describeMissingHistory()
	}
	return l.counterparty.describeMissingHistory()
}

// markHiddenCredit makes a saved transfer undetermined while its destination is unreachable, as the SDKs do, unless the
// indexed blocks already rule out a credit. scan may be nil.
func (l *ledger) markHiddenCredit(status *txstatus.Status, scan *statusreport.ChannelScan) {
	mayBeCredited := status.State == txstatus.StateSaved && !status.Declined && !status.Refundable && (scan == nil || !scan.IsBlocked)
	if unreachable := l.counterparty.checkReachable(); mayBeCredited && unreachable != nil {
		status.State = txstatus.StateUndetermined
		status.Cause = errors.New(unreachable.Message)
	}
}
