// Package diskreserve keeps filling disks from halting a ledger.
//
// Every validator stores every block, so their disks fill together, and a validator exits when its disk is full. It gains
// nothing by leaving payments out of its own proposals: the voters would reject those as incomplete, and the next
// proposer's block would take the same space. The whole ledger must stop accepting payments instead.
//
// Each validator therefore compares its free space with a reserve once per sampleInterval, and tells its peers whether
// it is below. The ledger has a shortage while the validators below their reserves hold a third of the voting power or
// more, because the ledger could not continue without them. Less power, which may be Byzantine, causes none.
//
// Invariants:
//   - A validator refuses submitted payments while it is below its own reserve, and during a shortage.
//   - It ignores its peers' payments only after a shortage has lasted for gracePeriod. Honest peers have stopped
//     accepting payments by then, so no honest proposer omits one that an honest voter expects.
//   - A peer's report stands until its next one. A validator that has exited with a full disk therefore still counts.
//   - From then on it also prevotes nil, in the first rounds of a height, for a proposal with payments that it has not pooled.
//   - Nothing here affects relay messages, governance or the validity of a block.
package diskreserve

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	sampleInterval = time.Second
	gracePeriod    = 5 * sampleInterval
	// A validator that is below its reserve resumes once it has another 1/resumeMarginDivisor of it. The files that it
	// replaces while it runs then do not switch it back and forth.
	resumeMarginDivisor = 8
)

// Options holds the parameters of NewGuard.
type Options struct {
	Mesh *peer.Mesh
	// ReadAvailableBytes returns the free space of the data directory's file system.
	ReadAvailableBytes func() (uint64, error)
	GetReserveBytes    func() uint64
	// SetMergeFloor, unless nil, receives the free space that a deferrable write must leave, so that it causes no refusal.
	SetMergeFloor func(byteCount uint64)
	// GetValidators returns the current validator set, or nil before the validator has a state.
	GetValidators func() protocol.ValidatorSet
	Logger        *slog.Logger
	// Registerer is optional.
	Registerer prometheus.Registerer
}

// Guard decides whether a validator accepts payments. Only Run must not be called concurrently.
type Guard struct {
	options Options

	mutex sync.Mutex
	// isBelowReserve has the latest report of each peer, and the local one.
	isBelowReserve map[peer.ID]bool

	// shortageStart is zero while the ledger has no shortage.
	shortageStart                      time.Time
	refusesSubmissions, refusesBundles atomic.Bool
	reserveGauge, refusalGauge         prometheus.Gauge
}

// NewGuard returns a guard that refuses nothing until it runs, and registers its handler on options.Mesh.
func NewGuard(options Options) *Guard {
	factory := promauto.With(options.Registerer)
	guard := &Guard{
		options: options, isBelowReserve: make(map[peer.ID]bool),
		reserveGauge: factory.NewGauge(prometheus.GaugeOpts{
			Name: "proofrelay_disk_reserve_bytes", Help: "Free space below which the validator refuses payments.",
		}),
		refusalGauge: factory.NewGauge(prometheus.GaugeOpts{
			Name: "proofrelay_disk_refuses_payments", Help: "1 while the validator or its ledger lacks the disk space for payments.",
		}),
	}
	options.Mesh.HandleMessage(peer.TypeDiskSpace, guard.receiveReport)
	return guard
}

// RefusesSubmissions reports whether the validator must refuse clients' payments.
func (g *Guard) RefusesSubmissions() bool { return g.refusesSubmissions.Load() }

// RefusesBundles reports whether the validator must keep its peers' payments out of its pool.
func (g *Guard) RefusesBundles() bool { return g.refusesBundles.Load() }

// Run samples the free space until ctx ends.
func (g *Guard) Run(ctx context.Context) error {
	for {
		g.updateDecision(time.Now())
		if err := poll.Sleep(ctx, sampleInterval); err != nil {
			return err
		}
	}
}

// RunAboveReserve runs a task that fills the disk and can wait. While the validator is below its own reserve, it cancels the
// task, which must keep its progress, and afterwards it starts it again.
func (g *Guard) RunAboveReserve(ctx context.Context, runTask func(context.Context) error) error {
	for g.waitForLocalState(ctx, false) == nil {
		taskCtx, cancel := context.WithCancel(ctx)
		go func() {
			_ = g.waitForLocalState(taskCtx, true) // An error means that the task has ended.
			cancel()
		}()
		err := runTask(taskCtx)
		isPaused := taskCtx.Err() != nil && ctx.Err() == nil
		cancel()
		if !isPaused {
			return err
		}
	}
	return ctx.Err()
}

func (g *Guard) waitForLocalState(ctx context.Context, expectedIsBelow bool) error {
	for {
		g.mutex.Lock()
		isBelow := g.isBelowReserve[g.options.Mesh.LocalID()]
		g.mutex.Unlock()
		if isBelow == expectedIsBelow {
			return nil
		}
		if err := poll.Sleep(ctx, poll.GetTimeToNextTick(sampleInterval)); err != nil {
			return err
		}
	}
}

func (g *Guard) receiveReport(from peer.ID, payload []byte) {
	reader := protocol.NewReader(payload)
	if isBelow := reader.ReadBool("is_below_reserve"); reader.Finish() == nil {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.isBelowReserve[from] = isBelow
	}
}

func (g *Guard) updateDecision(now time.Time) {
	reserveBytes := g.options.GetReserveBytes()
	g.reserveGauge.Set(float64(reserveBytes))
	if g.options.SetMergeFloor != nil {
		g.options.SetMergeFloor(reserveBytes + reserveBytes/resumeMarginDivisor)
	}
	availableBytes, err := g.options.ReadAvailableBytes()
	validators := g.options.GetValidators()
	localID := g.options.Mesh.LocalID()

	g.mutex.Lock()
	isBelow := g.isBelowReserve[localID]
	if err == nil { // A file system that does not report its free space must not stop payments.
		isBelow = availableBytes < reserveBytes || (isBelow && availableBytes-reserveBytes < reserveBytes/resumeMarginDivisor)
	}
	g.isBelowReserve[localID] = isBelow
	var affectedPower uint64
	for _, validator := range validators {
		if g.isBelowReserve[peer.ID(validator.PublicKey)] {
			affectedPower += validator.Power
		}
	}
	g.mutex.Unlock()
	g.options.Mesh.Broadcast(peer.TypeDiskSpace, protocol.AppendBool(nil, isBelow))

	hasShortage := affectedPower > 0 && !validators.ExceedsTwoThirds(validators.TotalPower()-affectedPower)
	if !hasShortage {
		g.shortageStart = time.Time{}
	} else if g.shortageStart.IsZero() {
		g.shortageStart = now
	}
	g.refusesBundles.Store(hasShortage && now.Sub(g.shortageStart) >= gracePeriod)
	isRefusing := isBelow || hasShortage
	if g.refusesSubmissions.Swap(isRefusing) == isRefusing {
		return
	}
	logger := g.options.Logger.With("available_bytes", availableBytes, "reserve_bytes", reserveBytes,
		"voting_power_below_reserve", affectedPower, "total_voting_power", validators.TotalPower())
	if isRefusing {
		g.refusalGauge.Set(1)
		logger.Error("refusing new payments until the disks that are below their reserves are enlarged")
	} else {
		g.refusalGauge.Set(0)
		logger.Info("accepting new payments again")
	}
}
