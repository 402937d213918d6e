package follow

import (
	"context"
	"errors"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// explainSettlements stores the batches of settlements from before protocol version 4 whose saving blocks are lost or
// expired. Such a settlement names no account or amount. Its batch is pending until it is stored, or until every upstream
// has answered that it lacks the batch. A failed request changes neither.
func (f *Follower) explainSettlements(ctx context.Context, archives *upstream.Archives, anchor *archive.Anchor) error {
	lost := make(map[*protocol.BatchSettled]bool)
	for _, settled := range f.Index.ListUnexplainedSettlements() {
		sent, err := f.Index.FindDeliveredBatch(&settled.Batch)
		if err != nil {
			return err
		}
		if sent == nil {
			sent, err = f.downloadSentBatch(ctx, archives, anchor, settled.Batch)
		}
		if err != nil {
			f.logDownloadFailure(settled.Batch.SourceHeight, err)
		}
		if sent == nil {
			lost[settled] = f.isBatchLost(settled) || (err == nil && archives.HasEveryUpstream && !archives.Converting.Contains(settled.Batch.SourceHeight))
		} else if err := f.Index.AddCopiedBatch(sent); err != nil {
			return err
		}
	}
	f.lostSettlements.Store(&lost)
	return nil
}

func (f *Follower) isBatchLost(settled *protocol.BatchSettled) bool {
	lost := f.lostSettlements.Load()
	return lost != nil && (*lost)[settled]
}

// ListPendingBatchHeights returns the heights that sent the unexplained settlements' batches, except those of lost batches.
func (f *Follower) ListPendingBatchHeights() (heights eventlog.Ranges) {
	for _, settled := range f.Index.ListUnexplainedSettlements() {
		if height := settled.Batch.SourceHeight; !f.isBatchLost(settled) {
			heights = heights.Union(eventlog.HeightRange{First: height, Last: height})
		}
	}
	return heights
}

// downloadSentBatch returns neither a batch nor an error if every source has answered that it lacks batch.
func (f *Follower) downloadSentBatch(
	ctx context.Context, archives *upstream.Archives, anchor *archive.Anchor, batch protocol.BatchHeader,
) (*protocol.BatchSent, error) {
	sent, errArchives := readArchivedBatch(ctx, archives, anchor, batch)
	// Without a retention, copyOldBlocks has just asked the upstreams for the block.
	if sent != nil || f.Retention == 0 {
		return sent, errArchives
	}
	blocks, err := f.Source.DownloadBlocks(ctx, batch.SourceHeight, 1)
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
