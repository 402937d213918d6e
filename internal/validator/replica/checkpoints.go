package replica

import (
	"context"
	"encoding/binary"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// The checkpoint interval is as many operations (transactions, credits and settlements) as the state has entries, within
// these bounds. The bytes written per operation are then constant, and the time of a replay is proportional to that of a load.
const (
	minCheckpointOperations = 200_000
	maxCheckpointOperations = 10_000_000
	// blockOperations is the fixed cost of replaying a block.
	blockOperations = 200
	// selectionsPerInterval is the rate at which heights are selected in the second half of an interval. Selections are
	// then three quarters of an interval apart on average.
	selectionsPerInterval = 3
	// A selected state waits for its write during at most maxHoldTime. It shares no memory with later states wherever
	// those have changed, so a state of over maxCheckpointOperations entries also waits for at most maxHoldOperations.
	maxHoldTime       = 2 * time.Minute
	maxHoldOperations = 1_000_000
)

// checkpointer decides when to write a checkpoint, and passes that state to a background writer.
//
// All validators select the same heights, so that a snapshot download can continue at any of them. The selection resembles
// content-defined chunking. In the second half of an interval, each height is selected by a pseudorandom number that depends
// only on that height, and the end of the interval is always selected. Validators whose last checkpoints differ therefore
// soon select a common height, and agree from then on.
//
// They write a large state at different times, because the write slows down the syncs of consensus. Each holds the selected
// state for a random share of the longest hold.
type checkpointer struct {
	store *store.Store
	// maxBlockCount keeps retention moving, which never passes the newest checkpoint.
	maxBlockCount uint64
	blockInterval time.Duration
	requests      chan *ledger.State
	writeMutex    sync.Mutex

	// blockCount and operationCount are totals since the latest selected height.
	blockCount     uint64
	operationCount int
	// held is the selected state until the writer takes it, which it may once holdShare has fallen to 0.
	held      *ledger.State
	holdShare float64
}

func newCheckpointer(options Options) *checkpointer {
	schedule := options.Genesis.Schedule
	c := &checkpointer{
		store: options.Store, maxBlockCount: math.MaxUint64, blockInterval: schedule.BlockInterval,
		requests: make(chan *ledger.State),
	}
	if options.Retention > 0 {
		c.maxBlockCount = max(schedule.CountBlocks(options.Retention/2), 1)
	}
	return c
}

// recordBlock requests a checkpoint of result.State or an earlier state, if one is due and the writer is idle.
func (c *checkpointer) recordBlock(result *ledger.Result) {
	counts := result.Counts
	operationCount := blockOperations + counts.Transactions + len(result.Skipped) + counts.CreditedPackets +
		counts.AcknowledgedPackets + counts.RefundedPackets
	c.recordState(result.State, result.State.Height(), operationCount, countEntries(result.State))
	if c.held == nil || c.holdShare > 0 {
		return
	}
	select {
	case c.requests <- c.held:
		c.held = nil
	default:
	}
}

// recordState updates the held state after a block of operationCount operations.
func (c *checkpointer) recordState(state *ledger.State, height uint64, operationCount, entryCount int) {
	intervalOperations := min(max(entryCount, minCheckpointOperations), maxCheckpointOperations)
	computeShare := func(operationCount int, blockCount uint64) float64 {
		return max(float64(operationCount)/float64(intervalOperations), float64(blockCount)/float64(c.maxBlockCount))
	}
	c.blockCount++
	c.operationCount += operationCount
	// The current state sets the interval, also for the earlier blocks, because its size is the cost of the write.
	blockShare, intervalShare := computeShare(operationCount, 1), computeShare(c.operationCount, c.blockCount)
	// A hold ends within half of an interval, and so by the next selection.
	holdStep := max(2*blockShare, c.blockInterval.Seconds()/maxHoldTime.Seconds())
	if entryCount > maxCheckpointOperations {
		holdStep = max(holdStep, float64(operationCount)/maxHoldOperations)
	}
	c.holdShare -= holdStep
	// Only the part of a block that lies in the second half counts. A large block would otherwise always end the first half.
	if intervalShare < 1 && hashHeight(height) >= selectionsPerInterval*min(blockShare, intervalShare-0.5) {
		return
	}
	c.resetCounts()
	c.holdShare = 0
	// The selected block counts, so that a hold of few large blocks can also be empty. A state that replaces an
	// unwritten one is overdue.
	if entryCount >= minCheckpointOperations && c.held == nil {
		c.holdShare = rand.Float64() - holdStep
	}
	c.held = state
}

func (c *checkpointer) resetCounts() { c.blockCount, c.operationCount = 0, 0 }

// hashHeight returns a number in [0, 1) that is the same on all validators.
func hashHeight(height uint64) float64 {
	hash := protocol.HashBytes(protocol.AppendUvarint(nil, height))
	return float64(binary.BigEndian.Uint32(hash[:])) / (1 << 32)
}

func countEntries(state *ledger.State) int {
	return state.AccountCount() + state.ReplayIDCount() + state.Channels().LiveCounts().Packets
}

// computeCheckpointDelay moves the start of a large checkpoint to the middle sixth of a slot of the slower ledger. The slowest
// credits depend on that ledger's block, on the faster ledger's block before it, and on the two after it that deliver
// its transfers. Their syncs would wait behind the checkpoint's writes.
func computeCheckpointDelay(slower protocol.Schedule, entryCount int, now time.Time) time.Duration {
	window := slower.BlockInterval / 6
	offset := (slower.BlockInterval - window) / 2
	delay := slower.GetNextSlotTime(now.Add(-offset)).Add(offset).Sub(now)
	if entryCount < minCheckpointOperations || delay > slower.BlockInterval-window {
		return 0
	}
	return delay
}

// replaceCheckpoints calls importSnapshot while no checkpoint is being written.
func (c *checkpointer) replaceCheckpoints(importSnapshot func() error) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.resetCounts()
	c.held = nil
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

// archiveBalances makes state the archive's balance snapshot of its period, unless that has one.
func (c *checkpointer) archiveBalances(ctx context.Context, schedule protocol.Schedule, state *ledger.State) error {
	if !c.store.GetArchive().NeedsBalances(schedule, state.Height()) {
		return nil
	}
	return c.store.PutBalances(state.Height(), func(output io.Writer) ([]byte, error) {
		return layout.WriteBalances(cancelableWriter{ctx, output}, state.IndexedAccounts())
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
			// Without the snapshot, statements only download more. The next checkpoint tries again.
			if err := r.checkpoints.archiveBalances(ctx, r.options.Genesis.Schedule, state); err != nil && ctx.Err() == nil {
				r.options.Logger.Warn("the balance snapshot is not written", "height", state.Height(), "error", err.Error())
			}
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
