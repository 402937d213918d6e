package load

import (
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/histogram"
	"github.com/proofrelay/proofrelay/protocol"
)

// Statistics describes the generator's own behavior.
type Statistics struct {
	// RepeatedTransactions counts the repeats of a payment ID that an endpoint answered.
	RepeatedTransactions uint64
	// Refusals counts the transactions that an answered request refused, by code. A retried one counts each time.
	Refusals map[string]uint64
	// Lag runs, per transfer, from the scheduled time until it is signed and ready to send.
	Lag histogram.Histogram
	// RequestLatency covers answered requests, and OverloadLatency those refused with
	// resource_exhausted.
	RequestLatency, OverloadLatency histogram.Histogram
	// FailedRequests got neither answer. LastError is the error of the latest.
	FailedRequests uint64
	LastError      string
	// ResubmittedRequests were accepted, then passed over by a block.
	ResubmittedRequests uint64
	// UpgradeRefusedRequests had a transfer that was refused because of its protocol version.
	UpgradeRefusedRequests uint64
	// UpgradeRefusal runs, by source, from the first to the last refusal that the activation caused.
	UpgradeRefusal    [2]time.Duration
	firstRefusalTimes [2]time.Time
}

func (s *Statistics) recordUpgradeRefusal(sourceIndex int, now time.Time) {
	s.UpgradeRefusedRequests++
	if s.firstRefusalTimes[sourceIndex].IsZero() {
		s.firstRefusalTimes[sourceIndex] = now
	}
	s.UpgradeRefusal[sourceIndex] = now.Sub(s.firstRefusalTimes[sourceIndex])
}

type statisticsRecorder struct {
	mutex sync.Mutex
	value Statistics
}

func (r *statisticsRecorder) updateStatistics(edit func(statistics *Statistics)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	edit(&r.value)
}

func (s *Statistics) countRefusals(rejections []error) {
	for _, rejection := range rejections {
		if rejection == nil {
			continue
		}
		if s.Refusals == nil {
			s.Refusals = make(map[string]uint64)
		}
		s.Refusals[string(protocol.GetRejectionCode(rejection))]++
	}
}
