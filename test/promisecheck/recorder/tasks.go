package recorder

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const pollInterval = 100 * time.Millisecond

// taskGroup is a set of goroutines that stop together.
type taskGroup struct {
	sync.WaitGroup
	ctx    context.Context
	cancel context.CancelFunc
}

func newTaskGroup(ctx context.Context) *taskGroup {
	ctx, cancel := context.WithCancel(ctx)
	return &taskGroup{ctx: ctx, cancel: cancel}
}

// repeatTask calls task once per interval. Calls do not overlap.
func (g *taskGroup) repeatTask(interval time.Duration, task func(context.Context)) {
	g.Go(func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-g.ctx.Done():
				return
			case <-ticks:
				task(g.ctx)
			}
		}
	})
}

func (g *taskGroup) stopTasks() {
	g.cancel()
	g.Wait()
}

// sleepFor returns false if ctx ends before duration has passed.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func pickElement[T any](elements []T) T { return elements[rand.IntN(len(elements))] }

// pickRecentElement picks one of the last count elements.
func pickRecentElement[T any](elements []T, count int) T {
	return pickElement(elements[max(0, len(elements)-count):])
}
