package wallet

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minBacklogResults within one round show that further results are waiting for the process.
	minBacklogResults = 4
	// waitersPerRound keeps the work that one block has delayed from getting ahead of the next block's results.
	waitersPerRound = 32
	// maxYieldDuration bounds the delay of other work, so that a lasting overload starves none of it.
	maxYieldDuration = 4 * time.Second
)

// resultPriority lets the wallets of one process verify the results that have reached their sockets before any of them
// starts a transfer or a balance read.
//
// Real wallets have a processor each. Here thousands share a few threads, and a block's results reach all of them at once.
// Without priorities, each would also wait for the balance reads of all that came before it, and that wait would count as
// the system's latency. A transfer that starts late still counts from its scheduled time.
//
// The Go scheduler has no priorities, but its poller reports descriptors in the order in which they became ready. A byte
// through a pipe therefore returns after all input that arrived before it, which is one round. Other work waits only
// while rounds verify results or start earlier work, so the process is never idle meanwhile. See journal/results-first-in-the-harness.md.
type resultPriority struct {
	// runRound returns once the process has handled the input that arrived before the call.
	runRound    func()
	resultCount atomic.Int64

	mutex sync.Mutex
	// isRunning is set while a goroutine runs rounds. waiters is empty otherwise.
	isRunning bool
	waiters   []waiter
}

type waiter struct {
	startTime time.Time
	released  chan struct{}
}

// newPollerRound returns a runRound that needs the poller, and the function that frees it.
func newPollerRound() (runRound func(), closePipe func() error, err error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	raw, _ := reader.SyscallConn() // It fails only for a nil file.
	runRound = func() {
		// The byte is written only once the reader is about to wait, or it would be read without the poller. Both calls
		// fail only after closePipe.
		var buffer [1]byte
		isWritten := false
		_ = raw.Read(func(uintptr) (isDone bool) {
			if isDone, isWritten = isWritten, true; !isDone {
				_, _ = writer.Write(buffer[:])
			}
			return isDone
		})
		_, _ = reader.Read(buffer[:])
	}
	return runRound, func() error { return errors.Join(reader.Close(), writer.Close()) }, nil
}

// recordResult must follow the verification of each result.
func (p *resultPriority) recordResult() {
	p.resultCount.Add(1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isRunning {
		p.isRunning = true
		go p.runRounds()
	}
}

func (p *resultPriority) runRounds() {
	for isRunning := true; isRunning; {
		previousCount := p.resultCount.Load()
		p.runRound()
		isRunning = p.releaseWaiters(p.resultCount.Load()-previousCount >= minBacklogResults)
	}
}

// releaseWaiters ends a round, and reports whether another must follow.
func (p *resultPriority) releaseWaiters(hasBacklog bool) (isRunning bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for releasedCount := 0; len(p.waiters) > 0; releasedCount++ {
		if (hasBacklog || releasedCount >= waitersPerRound) && time.Since(p.waiters[0].startTime) < maxYieldDuration {
			break
		}
		close(p.waiters[0].released)
		p.waiters = p.waiters[1:]
	}
	p.isRunning = hasBacklog || len(p.waiters) > 0
	return p.isRunning
}

// yieldToResults returns after a round without a backlog of results, in the order of the calls, or after maxYieldDuration.
func (p *resultPriority) yieldToResults() {
	p.mutex.Lock()
	if !p.isRunning {
		p.mutex.Unlock()
		return
	}
	added := waiter{startTime: time.Now(), released: make(chan struct{})}
	p.waiters = append(p.waiters, added)
	p.mutex.Unlock()
	<-added.released
}
