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
	for !condition() {
		if err := Sleep(ctx, interval); err != nil {
			return err
		}
	}
	return nil
}
