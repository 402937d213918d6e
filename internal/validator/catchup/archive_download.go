package catchup

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/archive"
)

// A turn of the archives ends after a timeout, so that a slow archive cannot exclude the peers. The timeout doubles within
// these bounds while it ends turns that have no result, so that it does not limit the size of a block.
const (
	minArchiveTurn = time.Minute
	maxArchiveTurn = 16 * time.Minute
)

// archiveDownload fills gaps from the archives in turns. Its reader keeps the parent hashes of earlier turns.
type archiveDownload struct {
	archives    Archives
	options     Options
	reader      *archive.Reader
	turnTimeout time.Duration
	// linkedCount is the number of segments through which the reader has followed parent hashes.
	linkedCount atomic.Uint64
}

func newArchiveDownload(options Options, archives Archives) *archiveDownload {
	d := &archiveDownload{archives: archives, options: options, turnTimeout: minArchiveTurn}
	readerOptions := archives.buildReaderOptions(options, archives.Sources...)
	readerOptions.OnSegmentLinked, readerOptions.SuspendsSilentSources = func() { d.linkedCount.Add(1) }, true
	d.reader = archive.NewReader(readerOptions)
	return d
}

// fillGaps copies missing blocks for one turn. A block without its commit, or a parent hash, counts as progress too. It
// returns only errors of the store.
func (d *archiveDownload) fillGaps(ctx context.Context) (hasProgressed bool, err error) {
	storage := d.options.Store
	gaps := storage.ListHistoryGaps()
	if len(d.archives.Sources) == 0 || len(gaps) == 0 {
		return false, nil
	}
	measureProgress := func() uint64 { return gaps.Overlap(storage.GetArchive().GetRanges()).Count() + d.linkedCount.Load() }
	initialProgress := measureProgress()
	ctx, cancel := context.WithTimeout(ctx, d.turnTimeout)
	defer cancel()
	anchor, err := d.archives.buildAnchor()
	if err == nil {
		err = storage.FillFromArchives(ctx, d.reader, anchor)
	}
	if err != nil {
		d.options.Logger.Debug("fetching history from archives failed", "error", err)
	}
	filled := gaps.Overlap(storage.GetHistoryRanges())
	if len(filled) > 0 {
		d.options.Logger.Info("fetched missing history from archives", "heights", filled.String())
	}
	hasProgressed = len(filled) > 0 || measureProgress() > initialProgress
	if ctx.Err() == nil {
		d.turnTimeout = minArchiveTurn
	} else if !hasProgressed {
		d.turnTimeout = min(2*d.turnTimeout, maxArchiveTurn)
	}
	return hasProgressed, storage.Err()
}
