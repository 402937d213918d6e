package catchup

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// A batch ends at the first of these limits, and is then stored.
	maxBatchBlocks = 1024
	maxBatchBytes  = 32 << 20
	// While no peer supplies a gap, the pause between attempts doubles within these bounds.
	minBackfillPause = time.Second
	maxBackfillPause = 30 * time.Second
	// maxBackfillTurn ends the turn of a peer that sends one block's bodies slowly.
	maxBackfillTurn = 15 * time.Second
	// archiveRetryFactor limits failed attempts with the archives to about a tenth of the time.
	archiveRetryFactor = 10
)

// BackfillHistory fetches the events that a snapshot skipped or that a damaged file lost, from archives or else
// from peers, until ctx ends. It needs only Genesis, Mesh, Store and Logger of options.
func BackfillHistory(ctx context.Context, options Options, archives Archives) error {
	pause := minBackfillPause
	download := newArchiveDownload(options, archives)
	// An archive that does not answer costs a timeout, so after a failure peers get the turns while they supply blocks.
	var nextArchiveTurn time.Time
	for poll.Sleep(ctx, pause) == nil {
		gaps := options.Store.ListHistoryGaps()
		startedAt := time.Now()
		var hasProgressed bool
		var err error
		if len(gaps) > 0 && startedAt.After(nextArchiveTurn) {
			hasProgressed, err = download.fillGaps(ctx)
			nextArchiveTurn = time.Now()
			if !hasProgressed {
				nextArchiveTurn = nextArchiveTurn.Add(archiveRetryFactor * time.Since(startedAt))
			}
		}
		if err == nil && !hasProgressed {
			hasProgressed, err = fillNewestGap(ctx, options, options.Store.ListHistoryGaps())
		}
		if err != nil {
			return err
		}
		if hasProgressed || len(gaps) == 0 {
			// Pausing for as long as the batch took leaves half of the disk and the network to consensus.
			pause = min(max(minBackfillPause, time.Since(startedAt)), maxBackfillPause/2)
			continue
		}
		if pause < maxBackfillPause && 2*pause >= maxBackfillPause {
			options.Logger.Warn("no peer or archive supplies the missing history; retrying in the background", "heights", gaps.String())
		}
		pause, nextArchiveTurn = min(2*pause, maxBackfillPause), time.Time{}
	}
	return nil
}

// fillNewestGap stores one batch, from the end of the newest gap that a peer supplies or else from within a gap.
func fillNewestGap(ctx context.Context, options Options, gaps eventlog.Ranges) (hasProgressed bool, err error) {
	if len(gaps) == 0 {
		return false, nil
	}
	download, err := newGapDownload(options)
	if err == nil {
		err = download.fetchEndOfGap(ctx, gaps)
	}
	if err != nil {
		return false, err
	}
	for _, source := range listSourcesInRandomOrder(options) {
		if len(download.blocks) == 0 {
			download.logFailure(source, download.fetchWithinGap(ctx, source, gaps))
		}
	}
	blocks := download.blocks
	if len(blocks) == 0 {
		return false, nil
	}
	slices.Reverse(blocks)
	if err := options.Store.FillHistoryGap(blocks); err != nil {
		return false, err
	}
	options.Logger.Info("fetched missing history", "first_height", blocks[0].Height, "last_height", blocks[len(blocks)-1].Height)
	return true, nil
}

func listSourcesInRandomOrder(options Options) (sources []peersync.Source) {
	peers := options.Mesh.ConnectedPeers()
	for _, index := range rand.Perm(len(peers)) {
		sources = append(sources, peersync.Source{Mesh: options.Mesh, Peer: peers[index]})
	}
	return sources
}

// fetchEndOfGap returns only errors of the store.
func (d *gapDownload) fetchEndOfGap(ctx context.Context, gaps eventlog.Ranges) error {
	for _, gap := range slices.Backward(gaps) {
		if err := d.anchorAtStoredHeader(gap); errors.Is(err, store.ErrPruned) {
			continue // The retention has passed the gap.
		} else if err != nil {
			return err
		}
		for _, source := range listSourcesInRandomOrder(d.Options) {
			d.logFailure(source, d.fetchBlocks(ctx, source))
		}
		if len(d.blocks) > 0 {
			break
		}
	}
	return nil
}

// fetchWithinGap fetches a batch from one of the missing ranges that source claims to have. False claims cost
// one turn. The order is random, so that ranges without an anchor cannot use up every turn.
func (d *gapDownload) fetchWithinGap(ctx context.Context, source peersync.Source, gaps eventlog.Ranges) error {
	ctx, cancel := context.WithTimeout(ctx, maxBackfillTurn)
	defer cancel()
	claimed, err := source.FetchHistoryRanges(ctx)
	var candidates []eventlog.HeightRange
	for _, gap := range gaps {
		candidates = append(candidates, claimed.Intersect(gap)...)
	}
	for _, index := range rand.Perm(len(candidates)) {
		if err = d.anchorWithinGap(ctx, source, candidates[index]); err == nil {
			err = d.fetchBlocks(ctx, source)
		}
		if len(d.blocks) > 0 || ctx.Err() != nil {
			break
		}
	}
	return err
}

func (d *gapDownload) logFailure(source peersync.Source, err error) {
	if err != nil {
		d.Logger.Debug("fetching history failed", "peer", protocol.PublicKey(source.Peer), "error", err)
	}
}
