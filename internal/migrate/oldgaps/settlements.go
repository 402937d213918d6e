package oldgaps

import (
	"context"
	"errors"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// explainSettlements stores the batches of settlements from before protocol version 4 whose saving blocks are lost or
// expired. Such a settlement names no account or amount. Its batch is pending until it is stored, or until every upstream
// has answered that it lacks the batch. A failed request changes neither.
func (r *Recovery) explainSettlements(ctx context.Context, archives *upstream.Archives, anchor *archive.Anchor) error {
	lost := make(map[*protocol.BatchSettled]bool)
	for _, settled := range r.Index.ListUnexplainedSettlements() {
		sent, err := r.findDeliveredBatch(&settled.Batch)
		if err != nil {
			return err
		}
		if sent == nil {
			sent, err = r.downloadSentBatch(ctx, archives, anchor, settled.Batch)
		}
		if err != nil {
			r.LogFailure(settled.Batch.SourceHeight, err)
		}
		if sent == nil {
			lost[settled] = r.isBatchLost(settled) || (err == nil && archives.HasEveryUpstream && !archives.Converting.Contains(settled.Batch.SourceHeight))
		} else if err := r.Index.AddCopiedBatch(sent); err != nil {
			return err
		}
	}
	r.lostSettlements.Store(&lost)
	return nil
}

func (r *Recovery) isBatchLost(settled *protocol.BatchSettled) bool {
	lost := r.lostSettlements.Load()
	return lost != nil && (*lost)[settled]
}

// ListPendingBatchHeights returns the heights that sent the unexplained settlements' batches, except those of lost batches.
func (r *Recovery) ListPendingBatchHeights() (heights eventlog.Ranges) {
	for _, settled := range r.Index.ListUnexplainedSettlements() {
		if height := settled.Batch.SourceHeight; !r.isBatchLost(settled) {
			heights = heights.Union(eventlog.HeightRange{First: height, Last: height})
		}
	}
	return heights
}

// downloadSentBatch returns neither a batch nor an error if every source has answered that it lacks batch.
func (r *Recovery) downloadSentBatch(
	ctx context.Context, archives *upstream.Archives, anchor *archive.Anchor, batch protocol.BatchHeader,
) (*protocol.BatchSent, error) {
	sent, errArchives := readArchivedBatch(ctx, archives, anchor, batch)
	// Without a retention, copyBlocks has just asked the upstreams for the block.
	if sent != nil || !r.HasRetention {
		return sent, errArchives
	}
	blocks, err := r.Source.DownloadBlocks(ctx, batch.SourceHeight, 1)
	if errors.Is(err, sdkerr.ErrHistoryPruned) || errors.Is(err, lightclient.ErrUntrustedValidators) {
		return nil, errArchives
	}
	if err != nil {
		return nil, err
	}
	for _, event := range blocks[0].Events {
		if sent, isSent := event.(*protocol.BatchSent); isSent && sent.Batch == batch {
			return sent, nil
		}
	}
	return nil, nil
}

// readArchivedBatch is downloadSentBatch for the archives alone.
func readArchivedBatch(ctx context.Context, archives *upstream.Archives, anchor *archive.Anchor, batch protocol.BatchHeader) (*protocol.BatchSent, error) {
	if !archives.Claimed.Contains(batch.SourceHeight) {
		sent, err := archives.ReadCopiedBatch(ctx, batch)
		if archive.HasEverySourceAnswered(err) {
			return nil, nil
		}
		return sent, err
	}
	block, err := archives.ReadBlock(ctx, anchor, batch.SourceHeight, []protocol.EventKind{protocol.EventBatchSent})
	if err != nil {
		return nil, err
	}
	for _, encoded := range block.Events {
		if id, _ := encoded.GetBatchID(); encoded.Body != nil && id == batch.BatchID {
			event, _ := protocol.DecodeEvent(encoded.Kind, encoded.Body)
			sent, _ := event.(*protocol.BatchSent)
			return sent, nil
		}
	}
	return nil, nil
}

// findDeliveredBatch returns batch with the packets of the counterparty's BatchReceived, or nil if none is stored.
func (r *Recovery) findDeliveredBatch(batch *protocol.BatchHeader) (*protocol.BatchSent, error) {
	received, err := r.Index.Counterparty().FindDelivery(batch)
	if errors.Is(err, eventlog.ErrPruned) || errors.Is(err, index.ErrDamaged) {
		return nil, nil
	}
	if err != nil || received == nil {
		return nil, err
	}
	// The counterparty's validators do not decide the balance changes of this ledger.
	if root, err := batch.ComputePacketsRoot(received.Packets); err == nil && root == batch.PacketsRoot {
		return &protocol.BatchSent{Batch: *batch, Packets: received.Packets}, nil
	}
	return nil, nil
}
