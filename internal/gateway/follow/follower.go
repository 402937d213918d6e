// Package follow keeps an index up to date with a ledger.
//
// A few pollers wait for the next block at different endpoints, and the first that hears of it downloads
// it, so a paused endpoint delays nothing. A follower that is far behind jumps to the tip, and the
// backfill copies the skipped blocks afterwards, newest first.
package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxCatchUpBlocks is the largest lag that is downloaded in order rather than left to the backfill.
const maxCatchUpBlocks = 16

// Observer receives every indexed block. Its functions must not block. The backfill calls them
// concurrently and out of order, and may repeat a block.
type Observer struct {
	// OnOutcomes is called once the block's credits and settlements can be proven.
	OnOutcomes func(block *index.VerifiedBlock)
	// OnIndexed is called once every query sees the block.
	OnIndexed func(block *index.VerifiedBlock)
}

// Options configures a Follower.
type Options struct {
	Source   *upstream.Source
	Index    *index.Index
	Observer Observer
	// Retention is the age at which blocks may be removed. Zero keeps them forever.
	Retention  time.Duration
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Tip is the latest followed block. It is immutable. Before the first block, only Replaced is set.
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
}

// Follower is safe for concurrent use.
type Follower struct {
	Options
	pool       *endpoints.Pool[*client.Endpoint]
	reports    *reportTable
	metrics    metrics
	logLimiter rate.Sometimes
	// initialHeight is the index's latest height at the start.
	initialHeight uint64

	// tipMutex serializes the writers of tip.
	tipMutex sync.Mutex
	tip      atomic.Pointer[Tip]
	// isIndexing is set while a verified block above the tip is being written.
	isIndexing    atomic.Bool
	downloadCount atomic.Int32
	// unavailableUpstream holds the heights that the backfill has given up for now.
	unavailableUpstream atomic.Pointer[eventlog.Ranges]
	// hasUnlistedRanges is set while an endpoint that does not answer may have some of those.
	hasUnlistedRanges atomic.Bool
	// batchCopyHeight is the height up to which the unsettled batches of missing blocks are copied.
	batchCopyHeight atomic.Uint64
	// batchFailures holds the last failed download of each unexplained settlement's batch.
	batchFailures atomic.Pointer[batchFailureMap]
}

// New returns a Follower whose tip has height 0 until Run hears from the ledger.
func New(options Options) *Follower {
	all := options.Source.Endpoints()
	f := &Follower{
		Options:       options,
		pool:          endpoints.NewPool(all, endpoints.Options[*client.Endpoint]{StableOrder: true}),
		reports:       newReportTable(len(all)),
		initialHeight: options.Index.GetLatestRange().Last,
		logLimiter:    rate.Sometimes{Interval: 10 * time.Second},
	}
	f.tip.Store(&Tip{Replaced: make(chan struct{})})
	f.unavailableUpstream.Store(new(eventlog.Ranges))
	f.batchFailures.Store(new(batchFailureMap))
	f.metrics = newMetrics(f)
	return f
}

// GetTip returns the latest followed block.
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
	group.Go(func() error {
		f.copyUnsettledBatches(ctx)
		return nil
	})
	group.Go(func() error { return f.copySettledBatches(ctx) })
	group.Go(func() error { return f.maintainHistory(ctx) })
	return group.Wait()
}

// advanceTip downloads blocks toward announcedHeight, which only endpoint vouches for. A failed download is
// not an error, because the pollers start another.
func (f *Follower) advanceTip(ctx context.Context, endpoint *client.Endpoint, announcedHeight uint64) error {
	tip := f.GetTip()
	if announcedHeight <= tip.Height {
		return nil
	}
	firstHeight := tip.Height + 1
	if tip.Height == 0 || announcedHeight-tip.Height > maxCatchUpBlocks {
		firstHeight = announcedHeight
	}
	setChanges := tip.SetChanges
	blocks, err := f.Source.DownloadBlocks(ctx, endpoint, firstHeight, int(announcedHeight-firstHeight)+1)
	if err == nil && firstHeight > tip.Height+1 {
		setChanges, err = f.Source.DownloadSetChanges(ctx, blocks[0].Header)
	}
	if err != nil {
		f.logDownloadFailure(firstHeight, err)
		f.pool.Suspend(endpoint, err)
		return nil
	}
	for _, block := range blocks {
		isListed := len(setChanges) > 0 && setChanges[len(setChanges)-1].Height() == block.Height()
		if block.Header.ChangesValidators() && !isListed {
			setChanges = append(slices.Clip(setChanges), &upstream.Header{Header: block.Header, Encoded: block.EncodedHeader})
		}
		if err := f.publishBlock(block, setChanges); err != nil {
			return err
		}
	}
	return nil
}

func (f *Follower) logDownloadFailure(height uint64, err error) {
	if !errors.Is(err, context.Canceled) {
		f.logLimiter.Do(func() { f.Logger.Warn("block download failed", "height", height, "error", err.Error()) })
	}
}

// publishBlock indexes block and makes it the tip, unless another poller was faster.
func (f *Follower) publishBlock(block *index.VerifiedBlock, setChanges []*upstream.Header) error {
	f.tipMutex.Lock()
	defer f.tipMutex.Unlock()
	previous := f.GetTip()
	if block.Height() <= previous.Height {
		return nil
	}
	f.isIndexing.Store(true)
	defer f.isIndexing.Store(false)
	f.Source.RecordTip(block)
	if err := f.indexBlocks([]*index.VerifiedBlock{block}); err != nil {
		return err
	}
	tip := &Tip{
		Height:     block.Height(),
		Header:     &upstream.Header{Header: block.Header, Encoded: block.EncodedHeader},
		SetChanges: setChanges,
		Replaced:   make(chan struct{}),
		commitTime: block.Header.CommitTime(),
	}
	for _, event := range block.Events {
		if summary, ok := event.(*protocol.BlockSummary); ok {
			tip.Summary = summary
		}
	}
	f.tip.Store(tip)
	f.reports.recordTip(tip.Height)
	close(previous.Replaced)
	f.metrics.blockDelay.Observe(time.Since(tip.commitTime).Seconds())
	return nil
}

func (f *Follower) indexBlocks(blocks []*index.VerifiedBlock) error {
	err := f.Index.AddBlocks(blocks, func() {
		for _, block := range blocks {
			f.Observer.OnOutcomes(block)
		}
	})
	if err != nil {
		return fmt.Errorf("index height %d of ledger %s: %w", blocks[0].Height(), f.Source.ID(), err)
	}
	for _, block := range blocks {
		f.Observer.OnIndexed(block)
	}
	return nil
}
