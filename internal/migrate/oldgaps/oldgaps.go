// Package oldgaps completes a gateway's history from before protocol version 4, and decides which of it is lost.
//
// Nodes of that time had no archive, and could delete the last copy of a block. Their settlements name no account, so the
// refund of a lost block's batch also needs a copy of that batch. A block or a batch counts as lost once every upstream has
// answered that it lacks it, and later passes still ask for it. On a network that began at version 4, a pass sends no request.
package oldgaps

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/protocol"
)

// Options has the parts of a gateway for one ledger.
type Options struct {
	Source *upstream.Source
	Index  *index.Index
	// HasRetention means that the gateway copies no expired block.
	HasRetention bool
	// CopyBackward stores the blocks of gap from the upstreams' LedgerService, newest first, until the download of rest.Last
	// fails with downloadErr. err is a failure of the disk.
	CopyBackward func(ctx context.Context, gap eventlog.HeightRange) (rest eventlog.HeightRange, downloadErr, err error)
	LogFailure   func(height uint64, err error)
}

// Recovery is safe for concurrent use, except that only one RunPass may run at a time.
type Recovery struct {
	Options
	// lostSettlements is true for each settlement whose batch no upstream has. It is immutable once it is stored.
	lostSettlements atomic.Pointer[map[*protocol.BatchSettled]bool]
}

// RunPass copies those of the missing blocks that precede the accumulator, and the batches that the index needs. It returns
// the blocks that are lost, and an error only if the disk fails.
func (r *Recovery) RunPass(
	ctx context.Context, archives *upstream.Archives, anchor *archive.Anchor, missing eventlog.Ranges,
) (lost eventlog.Ranges, err error) {
	if lost, err = r.copyBlocks(ctx, archives, anchor, missing); err != nil {
		return nil, err
	}
	return lost, r.explainSettlements(ctx, archives, anchor)
}

func (r *Recovery) copyBlocks(
	ctx context.Context, archives *upstream.Archives, anchor *archive.Anchor, missing eventlog.Ranges,
) (lost eventlog.Ranges, _ error) {
	if len(missing) == 0 {
		return nil, nil
	}
	bounds := eventlog.HeightRange{First: 1, Last: missing[len(missing)-1].Last}
	if !anchor.IsBeforeAccumulator(bounds.Last) {
		bounds.Last = anchor.Accumulator.FirstHeight - 1
	}
	missing = missing.Intersect(bounds)
	// The refusal of a gap's last height says nothing about the blocks that a node is converting, so they are requested apart.
	for _, gap := range slices.Backward(slices.Concat(missing.Overlap(archives.Converting), missing.Overlap(archives.Converting.Complement(bounds)))) {
		rest, downloadErr, err := r.CopyBackward(ctx, gap)
		if err != nil {
			return nil, err
		}
		if errors.Is(downloadErr, sdkerr.ErrHistoryPruned) && archives.HasEveryUpstream {
			lost = lost.Merge(archives.Claimed.Merge(archives.Converting).Complement(rest))
		}
	}
	return lost, nil
}
