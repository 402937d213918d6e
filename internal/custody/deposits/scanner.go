package deposits

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/events"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/accounting"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/lightclient"
)

const (
	// maxCatchUpBlocks is the longest backlog that FollowTip reads in order. It leaves a longer one to ScanEarlierBlocks.
	maxCatchUpBlocks = 8
	// A scan of earlier blocks commits after commitInterval, or once it has commitDepositCount deposits to any address.
	commitInterval     = time.Second
	commitDepositCount = 5000
	// rangeTimeSlice is how long one range is scanned before the others get their turn.
	rangeTimeSlice      = 10 * time.Second
	pendingPollInterval = 200 * time.Millisecond
	// gapRetryInterval is how long blocks from before protocol version 4 that nobody has are not asked for again.
	gapRetryInterval = 10 * time.Minute
)

// Scanner reads the blocks of one ledger. FollowTip and ScanEarlierBlocks must both run, and be restarted after an error.
type Scanner struct {
	service *Service
	ledger  *client.Ledger
	logger  *slog.Logger
	// mutex keeps the two loops from invalidating each other's compare-and-swap.
	mutex sync.Mutex
	// gaps stay pending in the database. Only ScanEarlierBlocks uses these two fields.
	gaps          eventlog.Ranges
	gapsRetryTime time.Time

	blockTime, pendingBlockCount prometheus.Gauge
}

// NewScanner returns the scanner of ledger. registerer may be nil.
func (s *Service) NewScanner(ledger *client.Ledger, logger *slog.Logger, registerer prometheus.Registerer) *Scanner {
	newGauge := func(name, help string) prometheus.Gauge {
		return promauto.With(registerer).NewGauge(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"ledger": ledger.ID()}})
	}
	return &Scanner{
		service: s, ledger: ledger, logger: logger,
		blockTime:         newGauge("proofrelay_custody_scanned_block_timestamp_seconds", "Time of the highest block that was scanned for deposits."),
		pendingBlockCount: newGauge("proofrelay_custody_pending_blocks", "Earlier blocks that remain to be scanned for deposits."),
	}
}

// FollowTip scans each new block. It returns at an outage.
func (s *Scanner) FollowTip(ctx context.Context) error {
	tip, err := s.ledger.GetTip(ctx)
	if err != nil {
		return err
	}
	state, err := s.loadState(ctx)
	if err != nil {
		return err
	}
	if state.nextHeight == 0 {
		if err := s.requestColdSweeps(ctx); err != nil {
			return err
		}
	}
	firstHeight := tip.Height()
	if state.nextHeight > 0 && state.nextHeight <= firstHeight && firstHeight-state.nextHeight <= maxCatchUpBlocks {
		firstHeight = state.nextHeight
	}
	for page, err := range accounting.ReadAllCredits(ctx, chain.Unwrap(s.ledger), s.ledger.NewCursor(firstHeight), maxHeight) {
		if err == nil {
			_, err = s.commitPages(ctx, []accounting.CreditPage{page})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// requestColdSweeps has a new database scan all blocks if the hot wallet may have swept before, which no registration would reveal.
// Each such sweep uses the wallet's account sequence.
func (s *Scanner) requestColdSweeps(ctx context.Context) error {
	sequence, err := s.ledger.GetAccountSequence(ctx, s.service.HotAddress)
	if err != nil || sequence == 0 {
		return err
	}
	var batch database.Batch
	requestScan(&batch, s.ledger.ID(), 1)
	return s.service.DB.Write(ctx, &batch)
}

// ScanEarlierBlocks scans the pending blocks that FollowTip has passed, the latest range first. The failure of one range does
// not delay the others.
func (s *Scanner) ScanEarlierBlocks(ctx context.Context) error {
	for {
		state, err := s.loadState(ctx)
		if err != nil {
			return err
		}
		if time.Now().After(s.gapsRetryTime) {
			s.gaps, s.gapsRetryTime = nil, time.Now().Add(gapRetryInterval)
		}
		ranges := state.listEarlierRanges()
		for _, gap := range s.gaps {
			ranges = ranges.Subtract(gap)
		}
		for _, heights := range slices.Backward(ranges) {
			err = errors.Join(err, s.scanRange(ctx, heights))
		}
		if err == nil && len(ranges) == 0 {
			err = poll.Sleep(ctx, pendingPollInterval)
		}
		if err != nil {
			return err
		}
	}
}

// scanRange ends early after rangeTimeSlice, and once another replica is ahead.
func (s *Scanner) scanRange(ctx context.Context, heights eventlog.HeightRange) error {
	var pages []accounting.CreditPage
	depositCount, nextHeight := 0, heights.First
	startTime, commitTime := time.Now(), time.Now()
	for page, err := range accounting.ReadAllCredits(ctx, chain.Unwrap(s.ledger), s.ledger.NewCursor(heights.First), heights.Last) {
		if err != nil {
			_, commitErr := s.commitPages(ctx, pages)
			return cmp.Or(commitErr, s.recordGap(ctx, nextHeight, err))
		}
		pages, depositCount, nextHeight = append(pages, page), depositCount+len(page.Deposits), page.Height+1
		if page.Height < heights.Last && depositCount < commitDepositCount && time.Since(commitTime) < commitInterval {
			continue
		}
		pending, err := s.commitPages(ctx, pages)
		if err != nil || !pending.Contains(nextHeight) || time.Since(startTime) > rangeTimeSlice {
			return err
		}
		pages, depositCount, commitTime = nil, 0, time.Now()
	}
	return nil
}

// recordGap returns nil if readErr, the failure to read height, is due to a gap from before protocol version 4.
func (s *Scanner) recordGap(ctx context.Context, height uint64, readErr error) error {
	if errors.Is(readErr, client.ErrHistoryPruned) || errors.Is(readErr, lightclient.ErrUntrustedValidators) {
		if gap, err := s.ledger.FindGap(ctx, height); err == nil && gap.NextHeight > height {
			s.gaps = s.gaps.Union(eventlog.HeightRange{First: height, Last: gap.NextHeight - 1})
			s.logger.Warn("no endpoint or archive proves these blocks, so their deposits stay unreported", "ledger", s.ledger.ID(),
				"first_height", height, "last_height", gap.NextHeight-1, "needs_earlier_network_file", gap.HasUnverifiableBlocks)
			return nil
		}
	}
	return fmt.Errorf("scan height %d of ledger %s: %w", height, s.ledger.ID(), readErr)
}

func (s *Scanner) loadState(ctx context.Context) (*scanState, error) {
	var batch database.Batch
	state := s.service.queryScanState(&batch, s.ledger.ID())
	if err := s.service.DB.Read(ctx, &batch); err != nil {
		return nil, err
	}
	s.pendingBlockCount.Set(float64(state.listEarlierRanges().Count()))
	s.blockTime.Set(float64(state.blockTimeMs) / 1000)
	return state, nil
}

// commitPages appends the events of consecutive pages, and returns the heights that remain pending.
func (s *Scanner) commitPages(ctx context.Context, pages []accounting.CreditPage) (eventlog.Ranges, error) {
	if len(pages) == 0 {
		return nil, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	firstHeight, lastPage := pages[0].Height, &pages[len(pages)-1].DepositPage
	for {
		state, err := s.loadState(ctx)
		if err != nil {
			return nil, err
		}
		if state.nextHeight > 0 && len(state.pending.Intersect(eventlog.HeightRange{First: firstHeight, Last: lastPage.Height})) == 0 {
			return state.pending, nil
		}
		// This lookup follows the read of state on the same database, so it sees the address of every request that markScanned deletes.
		reported, err := s.buildEvents(ctx, state.identity, pages)
		batch := database.Batch{Identity: state.identity}
		var isStored bool
		if err := cmp.Or(err, state.markScanned(&batch, firstHeight, lastPage, &isStored)); err != nil {
			return nil, err
		}
		events.Append(&batch, reported...)
		if err := s.service.DB.Write(ctx, &batch); err != nil || isStored {
			return state.pending, err
		}
	}
}
