package replica

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// A checkpoint is due when the log since the last one holds as many operations (transactions,
// credits and settlements) as the state has entries, within these bounds. The bytes written per
// operation are then constant, and the time of a replay is proportional to that of a load.
const (
	minCheckpointOperations = 200_000
	maxCheckpointOperations = 10_000_000
	// blockOperations is the fixed cost of replaying a block.
	blockOperations = 200
)

// checkpointer decides when to write a checkpoint, and passes that state to a background writer.
type checkpointer struct {
	store *store.Store
	// maxBlockCount keeps retention moving, which never passes the newest checkpoint.
	maxBlockCount uint64
	requests      chan *ledger.State
	writeMutex    sync.Mutex

	blockCount     uint64
	operationCount int
	// dueFraction is random, so that validators do not write at the same time.
	dueFraction float64
}

func newCheckpointer(options Options) *checkpointer {
	c := &checkpointer{store: options.Store, maxBlockCount: math.MaxUint64, requests: make(chan *ledger.State)}
	if options.Retention > 0 {
		c.maxBlockCount = options.Genesis.Schedule.CountBlocks(options.Retention / 2)
	}
	c.resetCounts()
	return c
}

func (c *checkpointer) resetCounts() {
	c.blockCount = 0
	c.operationCount = 0
	c.dueFraction = 0.5 + rand.Float64()/2
}

// recordBlock requests a checkpoint of result.State if one is due and the writer is idle.
func (c *checkpointer) recordBlock(result *ledger.Result) {
	counts := result.Counts
	state := result.State
	c.blockCount++
	c.operationCount += blockOperations + counts.Transactions + len(result.Skipped) + counts.CreditedPackets +
		counts.AcknowledgedPackets + counts.RefundedPackets
	maxOperationCount := min(max(countEntries(state), minCheckpointOperations), maxCheckpointOperations)
	if float64(c.operationCount) < c.dueFraction*float64(maxOperationCount) &&
		float64(c.blockCount) < c.dueFraction*float64(c.maxBlockCount) {
		return
	}
	select {
	case c.requests <- state:
		c.resetCounts()
	default:
	}
}

func countEntries(state *ledger.State) int {
	return state.AccountCount() + state.ReplayIDCount() + state.Channels().LiveCounts().Packets
}

// computeCheckpointDelay moves the start of a large checkpoint to the second quarter of a slot of the slower ledger.
// The slowest credits depend on the blocks around that slot's start, whose syncs would wait behind its writes.
func computeCheckpointDelay(slower protocol.Schedule, entryCount int, now time.Time) time.Duration {
	quarter := slower.BlockInterval / 4
	delay := slower.GetNextSlotTime(now.Add(-quarter)).Add(quarter).Sub(now)
	if entryCount < minCheckpointOperations || delay > 3*quarter {
		return 0
	}
	return delay
}

// replaceCheckpoints calls importSnapshot while no checkpoint is being written.
func (c *checkpointer) replaceCheckpoints(importSnapshot func() error) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.resetCounts()
	return importSnapshot()
}

func (c *checkpointer) writeCheckpoint(ctx context.Context, state *ledger.State) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if state.Height() < c.store.EarliestHeight() {
		return nil // A snapshot has replaced this state.
	}
	return c.store.WriteCheckpoint(state.Height(), func(output io.Writer) error {
		return state.WriteSnapshot(cancelableWriter{ctx, output})
	})
}

// WriteCheckpoint writes a checkpoint of the latest state now.
func (r *Replica) WriteCheckpoint(ctx context.Context) error {
	return r.checkpoints.writeCheckpoint(ctx, r.state)
}

// writeCheckpoints writes checkpoints as they become due, until ctx ends.
func (r *Replica) writeCheckpoints(ctx context.Context) error {
	slower := r.options.Genesis.Schedule
	slower.BlockInterval = max(slower.BlockInterval, r.options.Genesis.Counterparty.BlockInterval.Duration)
	for {
		select {
		case state := <-r.checkpoints.requests:
			_ = poll.Sleep(ctx, computeCheckpointDelay(slower, countEntries(state), r.options.Now()))
			if ctx.Err() != nil {
				continue
			}
			if err := r.checkpoints.writeCheckpoint(ctx, state); err != nil {
				return err
			}
			r.options.Logger.Info("wrote checkpoint", "height", state.Height())
		case <-ctx.Done():
			return nil
		}
	}
}

// cancelableWriter fails once ctx has ended, so that a shutdown does not wait for a checkpoint.
type cancelableWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w cancelableWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}
