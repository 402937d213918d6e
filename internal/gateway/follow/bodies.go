package follow

import (
	"context"

	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// completeBlock downloads the bodies that fresh lacks, and makes head the tip once previous, the completion of the block
// before it, is closed. It returns an error only if the index fails.
func (f *Follower) completeBlock(ctx context.Context, fresh *upstream.FreshBlock, head *Tip, previous <-chan struct{}) error {
	isDownloaded := true
	if !fresh.HasExecutions() {
		if isDownloaded = f.downloadBodies(ctx, fresh, index.IsExecutionKind); isDownloaded {
			f.Index.PublishBlock(fresh.VerifiedBlock)
			f.Observer.OnExecutions(fresh.VerifiedBlock)
		}
	}
	if isDownloaded && !fresh.IsComplete() {
		f.Index.RestoreDeliveries(fresh.VerifiedBlock, fresh.Encoded.Events)
		isDownloaded = f.downloadBodies(ctx, fresh, func(protocol.EventKind) bool { return true })
	}
	<-previous
	if !isDownloaded {
		f.Index.AbandonBlock(head.Height)
		return nil
	}
	if err := f.Index.CompleteBlock(fresh.VerifiedBlock); err != nil {
		return err
	}
	tip := *head
	tip.Replaced = make(chan struct{})
	close(f.tip.Swap(&tip).Replaced)
	return nil
}

// downloadBodies reports whether it got the bodies whose kinds isSelected accepts. It gives up once the head is far
// above the block, which then is history like any other that the follower skipped.
func (f *Follower) downloadBodies(ctx context.Context, fresh *upstream.FreshBlock, isSelected func(protocol.EventKind) bool) bool {
	for {
		downloadCtx, cancel := context.WithTimeout(ctx, downloadTimeout)
		err := f.Source.DownloadBodies(downloadCtx, fresh, isSelected)
		cancel()
		if err == nil {
			return true
		}
		f.logDownloadFailure(fresh.Height(), err)
		if f.GetHead().Height > fresh.Height()+maxCatchUpBlocks || poll.Sleep(ctx, downloadHedgeDelay) != nil {
			return false
		}
	}
}
