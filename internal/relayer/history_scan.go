package relayer

import (
	"context"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

// This file finds a forged header that left nothing in the host's state, because newer roots displaced it. Nothing
// indicates such a header, so every relayer reads the whole retained history, at a rate that does not delay relaying.

const (
	historyBlockDelay = 200 * time.Millisecond
	// A scan ends after maxHistoryFailureCount failures at one height, which is then taken as pruned.
	historyRetryDelay      = time.Minute
	maxHistoryFailureCount = 10
	// historyScanInterval separates scans. An outage can end one early, and a faulty endpoint can hide a header from it.
	historyScanInterval = 24 * time.Hour
)

// runHistoryScans sends each conflicting header of the host's retained blocks to f.historyConflicts, until ctx ends.
func (f *forkDetector) runHistoryScans(ctx context.Context) {
	for delay := historyBlockDelay; poll.Sleep(ctx, delay) == nil; {
		// The first check of the state precedes the scan, and covers the newest blocks.
		if view, ok := f.host.GetView(); ok && f.conflict.Load() != nil {
			f.scanHistory(ctx, view.Host.Height)
			delay = historyScanInterval
		}
	}
}

// scanHistory reads the host's blocks backward from height.
func (f *forkDetector) scanHistory(ctx context.Context, height uint64) {
	failureCount := 0
	for delay := historyBlockDelay; height > 0 && failureCount < maxHistoryFailureCount && poll.Sleep(ctx, delay) == nil; {
		if f.scanHistoryBlock(ctx, height) != nil {
			failureCount++
			delay = historyRetryDelay
			continue
		}
		height--
		failureCount = 0
		delay = historyBlockDelay
	}
}

func (f *forkDetector) scanHistoryBlock(ctx context.Context, height uint64) error {
	headers, err := f.readBlockHeaders(ctx, height)
	view, _ := f.host.GetView()
	for _, header := range headers {
		if header.Height() <= view.Host.LightClient.GetRecoveryHeight() || header.Height() > view.Counterparty.Height {
			continue
		}
		conflicting, err := f.findConflict(ctx, header.Header)
		if err != nil {
			return err
		}
		if conflicting != nil {
			f.sender.logger.Error(forkMessage, "height", header.Height(), "accepting_block_height", height)
			select {
			case f.historyConflicts <- header:
			case <-ctx.Done():
			}
		}
	}
	return err
}
