// Package follow keeps an index up to date with a ledger.
//
// A few pollers wait for the next block at different endpoints, and the first that hears of it downloads
// it, so a paused endpoint delays nothing. A follower that is far behind jumps to the tip, and
// the skipped blocks are copied afterwards, newest first.
//
// A large block first arrives as an outline, which proves its credits and settlements. It then becomes the head, and
// the pollers turn to the next block. Its bodies follow concurrently with those of other blocks, the executions
// before the rest. It becomes the tip once it and all earlier blocks are complete in memory.
package follow

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/migrate/oldgaps"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxCatchUpBlocks is the largest lag that is downloaded in order rather than skipped.
const maxCatchUpBlocks = 16

// Observer receives every indexed block. Its functions must not block. Copying history calls them
// concurrently and out of order, and may repeat a block.
type Observer struct {
	// OnOutcomes is called once the block's credits and settlements can be proven.
	OnOutcomes func(block *index.VerifiedBlock)
	// OnExecutions is called once the block's transactions can be found and proven.
	OnExecutions func(block *index.VerifiedBlock)
}

// Options configures a Follower.
type Options struct {
	Source   *upstream.Source
	Index    *index.Index
	Observer Observer
	// Archives are those of other gateways, which are asked for history before the upstream endpoints.
	Archives []archive.Source
	// ImportHistory, if set, adds the blocks that an earlier release has stored. It runs while the tip is followed.
	ImportHistory func(context.Context, *archivestore.Store) error
	// Retention is the age at which blocks may be removed. Zero keeps them forever.
	Retention  time.Duration
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Tip is the latest block that has reached some stage. It is immutable. Before the first block, only Replaced is set.
type Tip struct {
	Height  uint64
	Header  *upstream.Header
	Summary *protocol.BlockSummary
	// SetChanges holds every header up to Height that changes the validator set, in order.
	SetChanges []*upstream.Header
	// Replaced is closed when there is a higher tip.
	Replaced chan struct{}
	// commitTime caches Header.CommitTime, which sorts the votes.
	commitTime time.Time
	// completed is closed when the block has become the tip or is abandoned.
	completed chan struct{}
}

// Follower is safe for concurrent use.
type Follower struct {
	Options
	pool       *endpoints.Pool[*remote.Endpoint]
	reports    *reportTable
	halt       haltDetector
	metrics    metrics
	logLimiter rate.Sometimes
	// initialHeight is the index's latest height at the start.
	initialHeight uint64

	// headMutex serializes the writers of head. Those of tip wait for each other's Tip.completed.
	headMutex     sync.Mutex
	head, tip     atomic.Pointer[Tip]
	downloadCount atomic.Int32

	// firstHeight is the height below which blocks have expired, or 0.
	firstHeight atomic.Uint64
	// firstCopiedHeight, if it is above firstHeight, excludes the heights that no unsettled transfer is known to need from copying.
	firstCopiedHeight atomic.Uint64
	// neededHeight is the last result of index.Index.FindNeededSplitHeight.
	neededHeight atomic.Uint64
	sweeps       sweepSchedule
	// isIndexingStoredBlocks is set until the index has the blocks that were on disk at the start. None expires before that.
	isIndexingStoredBlocks atomic.Bool
	// unservedHeights holds the heights that were still missing after the last pass.
	unservedHeights atomic.Pointer[eventlog.Ranges]
	oldHistory      oldgaps.Recovery
	// recentSlot is held while recent blocks are copied, or blocks are removed.
	recentSlot *semaphore.Weighted
	// isAccumulatorUnknown is set until the archive has the accumulator's first height, or an upstream has proven that there is none.
	isAccumulatorUnknown atomic.Bool
	// accumulatorDeadline ends waitForAccumulator. recentSlot guards it.
	accumulatorDeadline time.Time
}

// New returns a Follower whose tip has height 0 until Run hears from the ledger.
func New(options Options) *Follower {
	all := options.Source.Endpoints()
	f := &Follower{
		Options:       options,
		pool:          endpoints.NewPool(all, endpoints.Options[*remote.Endpoint]{StableOrder: true}),
		reports:       newReportTable(len(all)),
		initialHeight: options.Index.GetLatestRange().Last,
		logLimiter:    rate.Sometimes{Interval: 10 * time.Second},
	}
	f.tip.Store(&Tip{Replaced: make(chan struct{})})
	f.head.Store(&Tip{Replaced: make(chan struct{}), completed: make(chan struct{})})
	close(f.GetHead().completed)
	f.oldHistory.Options = oldgaps.Options{
		Source: options.Source, Index: options.Index, HasRetention: options.Retention > 0, CopyBackward: f.copyBackward, LogFailure: f.logDownloadFailure,
	}
	f.recentSlot = semaphore.NewWeighted(1)
	f.unservedHeights.Store(new(eventlog.Ranges))
	f.isAccumulatorUnknown.Store(!f.hasAccumulator())
	if options.Retention > 0 {
		options.Index.Archive.DeclareRetention()
		unindexed := options.Index.ListUnindexedHeights(eventlog.HeightRange{First: 1, Last: maxHeight})
		f.isIndexingStoredBlocks.Store(options.ImportHistory != nil || len(unindexed) > 0)
	}
	f.metrics = newMetrics(f)
	return f
}

// GetHead returns the latest block whose credits and settlements can be proven. It is never below the tip.
func (f *Follower) GetHead() *Tip { return f.head.Load() }

// GetTip returns the latest block that every query sees.
func (f *Follower) GetTip() *Tip { return f.tip.Load() }

// GetIndexedHeight returns the height of the tip or, until there is one, the latest that an earlier process indexed.
func (f *Follower) GetIndexedHeight() uint64 { return cmp.Or(f.GetTip().Height, f.initialHeight) }

// Run follows the ledger until ctx ends. It returns an error only if the index fails.
func (f *Follower) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for range min(pollerCount, len(f.Source.Endpoints())) {
		group.Go(func() error {
			f.runPoller(ctx, group)
			return nil
		})
	}
	scrubArchive := func(ctx context.Context) error { return f.Index.Archive.RunScrub(ctx, f.reportDamage) }
	for _, run := range []func(context.Context) error{f.Index.RunWriter, f.followRecentBlocks, f.maintainHistory, f.syncFiles, f.storeSeals, f.copyBalances, scrubArchive} {
		group.Go(func() error {
			if err := run(ctx); !errors.Is(err, context.Canceled) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

// advanceHead downloads blocks toward announcedHeight, which only endpoint vouches for. After a failed download, the
// pollers start another.
func (f *Follower) advanceHead(ctx context.Context, group *errgroup.Group, endpoint *remote.Endpoint, announcedHeight uint64) {
	head := f.GetHead()
	if announcedHeight <= head.Height {
		return
	}
	firstHeight := head.Height + 1
	if head.Height == 0 || announcedHeight-head.Height > maxCatchUpBlocks {
		firstHeight = announcedHeight
	}
	downloadCtx, cancel := context.WithTimeout(ctx, downloadTimeout)
	defer cancel()
	setChanges := head.SetChanges
	blocks, err := f.Source.DownloadFreshBlocks(downloadCtx, endpoint, firstHeight, int(announcedHeight-firstHeight)+1)
	if err == nil && firstHeight > head.Height+1 {
		setChanges, err = f.Source.DownloadSetChanges(downloadCtx, blocks[0].Header, setChanges)
	}
	if err != nil {
		f.logDownloadFailure(firstHeight, err)
		f.pool.Suspend(endpoint, err)
		return
	}
	for _, block := range blocks {
		isListed := len(setChanges) > 0 && setChanges[len(setChanges)-1].Height() == block.Height()
		if block.Header.ChangesValidators() && !isListed {
			setChanges = append(slices.Clip(setChanges), &upstream.Header{Header: block.Header, Encoded: block.EncodedHeader})
		}
		f.publishBlock(ctx, group, block, setChanges)
	}
}

func (f *Follower) logDownloadFailure(height uint64, err error) {
	if !errors.Is(err, context.Canceled) {
		f.logLimiter.Do(func() { f.Logger.Warn("block download failed", "height", height, "error", err.Error()) })
	}
}

// publishBlock makes fresh the head and starts its completion, unless another poller was faster.
func (f *Follower) publishBlock(ctx context.Context, group *errgroup.Group, fresh *upstream.FreshBlock, setChanges []*upstream.Header) {
	f.headMutex.Lock()
	defer f.headMutex.Unlock()
	block, previous := fresh.VerifiedBlock, f.GetHead()
	if block.Height() <= previous.Height {
		return
	}
	head := &Tip{
		Height:     block.Height(),
		Header:     &upstream.Header{Header: block.Header, Encoded: block.EncodedHeader},
		Summary:    block.GetSummary(),
		SetChanges: setChanges,
		Replaced:   make(chan struct{}),
		commitTime: block.Header.CommitTime(),
		completed:  make(chan struct{}),
	}
	f.Source.RecordTip(block)
	f.Index.PublishBlock(block)
	f.head.Store(head)
	f.reports.recordTip(head.Height)
	close(previous.Replaced)
	f.Observer.OnOutcomes(block)
	if block.HasExecutions() {
		f.Observer.OnExecutions(block)
	}
	f.metrics.blockDelay.Observe(time.Since(head.commitTime).Seconds())
	previousCompletion := previous.completed
	group.Go(func() error {
		defer close(head.completed)
		return f.completeBlock(ctx, fresh, head, previousCompletion)
	})
}
