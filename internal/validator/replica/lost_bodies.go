package replica

import (
	"context"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	// bodyCheckPauseFactor leaves most of the disk's time to consensus.
	bodyCheckPauseFactor = 9
	// maxBodyCheckPause applies after a fetch that waited for peers.
	maxBodyCheckPause = time.Second
	// bodyCheckRetryDelay separates two passes over the blocks whose bodies no peer has supplied.
	bodyCheckRetryDelay = 30 * time.Second
)

// refetchLostBodies repairs the blocks that peers may download by block sync, but that RecoverState has not replayed.
// It returns once all of those are whole or pruned, or ctx ends.
func (r *Replica) refetchLostBodies(ctx context.Context) error {
	var unreplayed eventlog.HeightRange
	select {
	case unreplayed = <-r.unreplayedHeights:
	case <-ctx.Done():
		return nil
	}
	var heights []uint64
	for height := unreplayed.Last; height >= unreplayed.First; height-- {
		heights = append(heights, height)
	}
	for {
		var failedHeights []uint64
		var lastErr error
		for _, height := range heights {
			startTime := time.Now()
			if err := r.refetchBlockBodies(ctx, height); err != nil {
				failedHeights = append(failedHeights, height)
				lastErr = err
			}
			if poll.Sleep(ctx, min(bodyCheckPauseFactor*time.Since(startTime), maxBodyCheckPause)) != nil {
				return nil
			}
		}
		if heights = failedHeights; len(heights) == 0 {
			return nil
		}
		r.options.Logger.Warn("stored bodies are lost; retrying in the background", "block_count", len(heights), "error", lastErr)
		if poll.Sleep(ctx, bodyCheckRetryDelay) != nil {
			return nil
		}
	}
}

// refetchBlockBodies skips a height that block sync no longer serves. The store reports its own failures.
func (r *Replica) refetchBlockBodies(ctx context.Context, height uint64) error {
	if height < r.computeRetainHeight(r.options.Store.LatestHeight()) {
		return nil
	}
	logged, err := r.options.Store.GetBlock(height)
	if err != nil || len(logged.Items) == 0 {
		return err
	}
	items, err := ledger.DecodeItems(logged.Items)
	if err != nil {
		return err
	}
	return r.options.Bodies.RefetchLostBodies(ctx, items)
}
