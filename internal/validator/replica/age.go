package replica

import "time"

// maxHeaderDelay is the longest time from a counterparty's commit to the execution of its header
// that is attributed to relayers. A longer one is attributed to the ledgers' clocks.
const maxHeaderDelay = 5 * time.Minute

// commitObservation dates a commit on two clocks.
type commitObservation struct {
	// commitTime is on the ledger's clock. Vote timestamps never decrease, so it stays in the future
	// after clocks that were ahead are corrected.
	commitTime time.Time
	// observedAt is on this process's monotonic clock.
	observedAt time.Time
}

func observeCommit(commitTime time.Time) *commitObservation {
	return &commitObservation{commitTime, time.Now()}
}

// observeHeader dates a counterparty's commit at headerTime, whose header a block executed at blockTime.
func observeHeader(headerTime, blockTime time.Time) *commitObservation {
	if delay := blockTime.Sub(headerTime); delay < 0 || delay > maxHeaderDelay {
		return observeCommit(blockTime)
	}
	return observeCommit(headerTime)
}

func (o *commitObservation) getAge(ledgerTime time.Time) time.Duration {
	return max(ledgerTime.Sub(o.commitTime), time.Since(o.observedAt))
}
