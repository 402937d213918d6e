package load

import (
	"sync"

	"github.com/proofrelay/proofrelay/internal/bench/histogram"
)

// Statistics describes the generator's own behavior.
type Statistics struct {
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
}

type statisticsRecorder struct {
	mutex sync.Mutex
	value Statistics
}

func (r *statisticsRecorder) update(edit func(statistics *Statistics)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	edit(&r.value)
}
