package wallet

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// steppedPriority has waiters behind one result, and rounds that end only in endRound.
type steppedPriority struct {
	resultPriority
	roundEnds     chan struct{}
	releasedCount atomic.Int64
}

func startSteppedPriority(waiterCount int) *steppedPriority {
	p := &steppedPriority{roundEnds: make(chan struct{})}
	p.runRound = func() { <-p.roundEnds }
	p.recordResult()
	for range waiterCount {
		go func() {
			p.yieldToResults()
			p.releasedCount.Add(1)
		}()
	}
	synctest.Wait()
	return p
}

// endRound returns the number of waiters that have been released so far.
func (p *steppedPriority) endRound(resultCount int) int {
	for range resultCount {
		p.recordResult()
	}
	p.roundEnds <- struct{}{}
	synctest.Wait()
	return int(p.releasedCount.Load())
}

func TestPollerRoundReturnsRepeatedlyAndAfterClose(t *testing.T) {
	runRound, closePipe, err := newPollerRound()
	require.NoError(t, err)
	for range 100 {
		runRound()
	}
	require.NoError(t, closePipe())
	runRound()
}

func TestOtherWorkStartsOnlyInRoundsWithoutABacklogOfResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startSteppedPriority(waitersPerRound + 1)
		require.Zero(t, p.endRound(minBacklogResults))
		require.Equal(t, waitersPerRound, p.endRound(minBacklogResults-1))
		require.Equal(t, waitersPerRound, p.endRound(minBacklogResults))
		require.Equal(t, waitersPerRound+1, p.endRound(0))
		p.yieldToResults() // It would deadlock the bubble if rounds were still running.
	})
}

func TestLastingBacklogOfResultsStarvesNoWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startSteppedPriority(2 * waitersPerRound)
		time.Sleep(maxYieldDuration)
		require.Equal(t, 2*waitersPerRound, p.endRound(minBacklogResults))
		p.endRound(0)
	})
}
