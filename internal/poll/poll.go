// Package poll provides cancellable waits.
package poll

import (
	"context"
	"time"
)

// Sleep waits for duration, or returns the cause of the end of ctx.
func Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return context.Cause(ctx)
}

// WaitUntil evaluates condition at once and then after each interval, until it holds or ctx ends.
func WaitUntil(ctx context.Context, interval time.Duration, condition func() bool) error {
	return RepeatStep(ctx, interval, func() (bool, error) { return condition(), nil })
}

// RepeatStep calls runStep at once and then after each interval, until it reports completion or
// fails, or ctx ends.
func RepeatStep(ctx context.Context, interval time.Duration, runStep func() (isDone bool, err error)) error {
	for {
		if isDone, err := runStep(); isDone || err != nil {
			return err
		}
		if err := Sleep(ctx, interval); err != nil {
			return err
		}
	}
}

// GetTimeToNextTick returns the time until the clock reads a multiple of interval. Periodic tasks that
// wait for it share one wakeup of the process.
func GetTimeToNextTick(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano())%interval
}
