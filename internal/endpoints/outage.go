package endpoints

import (
	"context"
	"iter"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	outageProbeInterval = 250 * time.Millisecond
	outageProbeTimeout  = 1500 * time.Millisecond
)

// WatchOutages probes all, which must not be empty, until ctx ends. An outage lasts while at most a third of
// them give the same answer, so faulty endpoints cannot cause one. At the end of each, it yields the time
// at which it first probed all of them, and the answer.
func WatchOutages[E any, T comparable](ctx context.Context, all []E, probe SendFunc[E, T]) iter.Seq2[time.Time, T] {
	findAgreement := func(probed []E) (T, bool) {
		probeCtx, cancel := context.WithTimeout(ctx, outageProbeTimeout)
		defer cancel()
		return FindAgreement(probeCtx, probed, probe)
	}
	return func(yield func(time.Time, T) bool) {
		var startTime time.Time
		for index := 0; poll.Sleep(ctx, outageProbeInterval) == nil; index = (index + 1) % len(all) {
			if startTime.IsZero() {
				if _, hasAnswered := findAgreement(all[index : index+1]); hasAnswered {
					continue
				}
			}
			probeTime := time.Now()
			switch answer, isAgreed := findAgreement(all); {
			case !isAgreed && startTime.IsZero():
				startTime = probeTime
			case isAgreed && !startTime.IsZero():
				if !yield(startTime, answer) {
					return
				}
				startTime = time.Time{}
			}
		}
	}
}
