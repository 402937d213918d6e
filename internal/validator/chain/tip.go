// Package chain publishes a validator's finalized heights to the rest of the process.
//
// The validator is the only writer, and publishes a height only after its synced write to the block
// log. Published heights increase and published values are immutable, so readers need no lock.
package chain

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/ledger"
)

// RecentBlockCount is the number of published blocks that a Tip retains. It is small because each
// one keeps its version of the state in memory.
const RecentBlockCount = 3

// PublishedBlock is a finalized, durable height and the state after it.
type PublishedBlock struct {
	Height uint64
	Time   time.Time
	// SignedHeader is the encoded light client header. It is empty for the genesis state (height 0).
	SignedHeader []byte
	State        *ledger.State
}

type healthResult struct {
	failure error
	expiry  bootclock.Time
}

// Tip holds the most recently published blocks. It is safe for concurrent use.
type Tip struct {
	ready atomic.Bool
	// health is nil until the first SetHealth.
	health atomic.Pointer[healthResult]

	mutex   sync.RWMutex
	recent  [RecentBlockCount]*PublishedBlock // newest first
	changed chan struct{}
}

// NewTip returns a Tip that has no block and is not ready.
func NewTip() *Tip {
	return &Tip{changed: make(chan struct{})}
}

// Publish makes block the latest one and wakes all waiters. It ignores a block whose height is not
// above the latest.
func (t *Tip) Publish(block *PublishedBlock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if latest := t.recent[0]; latest != nil && block.Height <= latest.Height {
		return
	}
	copy(t.recent[1:], t.recent[:])
	t.recent[0] = block
	close(t.changed)
	t.changed = make(chan struct{})
}

// Latest returns the latest block, or nil before the first Publish.
func (t *Tip) Latest() *PublishedBlock {
	block, _ := t.WatchLatest()
	return block
}

// WatchLatest returns the latest block (nil before the first Publish) and a channel that the next
// Publish closes.
func (t *Tip) WatchLatest() (*PublishedBlock, <-chan struct{}) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.recent[0], t.changed
}

// FindBlock returns the block at height, or nil if it is not among the recent ones.
func (t *Tip) FindBlock(height uint64) *PublishedBlock {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, block := range t.recent {
		if block != nil && block.Height == height {
			return block
		}
	}
	return nil
}

// WaitForHeight blocks until a height of at least height is published, and returns the latest block.
func (t *Tip) WaitForHeight(ctx context.Context, height uint64) (*PublishedBlock, error) {
	for {
		block, changed := t.WatchLatest()
		if block != nil && block.Height >= height {
			return block, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// SetReady records whether the validator has caught up with its ledger and may answer queries.
func (t *Tip) SetReady(ready bool) {
	t.ready.Store(ready)
}

// IsReady reports whether the validator may answer queries. If so, Latest is not nil.
func (t *Tip) IsReady() bool {
	return t.ready.Load() && t.Latest() != nil
}

// SetHealth records why the latest block is not known to be current. A nil failure holds only until expiry, because the
// caller may hang or be paused.
func (t *Tip) SetHealth(failure error, expiry bootclock.Time) {
	t.health.Store(&healthResult{failure: failure, expiry: expiry})
}

// CheckHealth returns nil if the validator is ready and its ledger is known to advance. A validator
// of a halted ledger is ready but not healthy: its proofs are valid, but a transaction would wait.
func (t *Tip) CheckHealth() error {
	health := t.health.Load()
	if health != nil && health.failure != nil {
		return health.failure
	}
	if !t.IsReady() {
		return errors.New("validator is catching up: a quorum has not confirmed its height as the tip")
	}
	if health != nil && bootclock.Now().After(health.expiry) {
		return errors.New("the next block is overdue, and the health check has not run since: the process was paused, or its disk hangs")
	}
	return nil
}
