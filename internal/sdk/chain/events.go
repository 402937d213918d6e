package chain

import (
	"context"
	"errors"
	"iter"
	"math"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// A page of at least largePageBlocks blocks or LargePageSize bytes is half of what a validator may send.
const (
	largePageBlocks = 128
	LargePageSize   = 4 << 20
)

// Block is a verified header with some of its block's events, in order. A header from an archive has no votes.
type Block struct {
	Header *lightclient.Header
	Events []protocol.Event
}

// Height returns the block's height.
func (b *Block) Height() uint64 { return b.Header.Height() }

// FollowEvents yields every finalized block from firstHeight on, each verified to hold all its
// events of the given kinds. It waits through stalls and outages, also while no archive serves the next block. It
// ends only with an error: that of ctx, ErrHistoryPruned at a gap from before protocol version 4, or
// lightclient.ErrUntrustedValidators, lightclient.ErrWrongNetwork or ErrNetworkFileOutdated if the network file
// does not lead to that block.
func (l *Ledger) FollowEvents(
	ctx context.Context, firstHeight uint64, kinds ...protocol.EventKind,
) iter.Seq2[*Block, error] {
	return l.StreamEvents(ctx, firstHeight, StreamEnd{LastHeight: math.MaxUint64}, kinds)
}

// ReadEvents is FollowEvents for the finalized blocks up to lastHeight. An outage ends it with ErrUnavailable, and
// a block that nobody serves with ErrArchiveUnavailable.
func (l *Ledger) ReadEvents(
	ctx context.Context, firstHeight, lastHeight uint64, kinds ...protocol.EventKind,
) iter.Seq2[*Block, error] {
	return l.StreamEvents(ctx, firstHeight, StreamEnd{LastHeight: lastHeight, EndsOnOutage: true}, kinds)
}

// ScanEvents is ReadEvents up to a height that is known to be finalized.
func (l *Ledger) ScanEvents(ctx context.Context, firstHeight, lastHeight uint64, kinds ...protocol.EventKind) iter.Seq2[*Block, error] {
	return l.StreamEvents(ctx, firstHeight, StreamEnd{LastHeight: lastHeight, EndsOnOutage: true, isFinalized: true}, kinds)
}

// StreamEnd says what ends a stream of blocks, apart from an error that no retry resolves.
type StreamEnd struct {
	LastHeight   uint64
	EndsOnOutage bool
	// OnRetry, if set, gets the cause of each outage that does not end the stream.
	OnRetry func(cause error)
	// isFinalized means that the caller has verified a header at LastHeight or above, so no request waits for a block.
	isFinalized bool
}

// StreamEvents yields the blocks from firstHeight on, with their events of kinds, until end or an error ends the stream.
func (l *Ledger) StreamEvents(
	ctx context.Context, firstHeight uint64, end StreamEnd, kinds []protocol.EventKind,
) iter.Seq2[*Block, error] {
	return func(yield func(*Block, error) bool) {
		for nextHeight := max(firstHeight, 1); nextHeight <= end.LastHeight; {
			maxBlocks := int(min(end.LastHeight-nextHeight+1, apilimits.MaxBlocksPerPage))
			page, err := l.downloadEventPage(ctx, PageQuery{FirstHeight: nextHeight, MaxBlocks: maxBlocks, Kinds: kinds, isFollowing: !end.isFinalized})
			if errors.Is(err, sdkerr.ErrUnavailable) && !end.EndsOnOutage && end.OnRetry != nil {
				end.OnRetry(err)
			}
			if errors.Is(err, sdkerr.ErrArchiveUnavailable) && !end.EndsOnOutage {
				err = remote.SleepFor(ctx, endpoints.MaxOutageBackoff)
			} else if errors.Is(err, sdkerr.ErrUnavailable) && !end.EndsOnOutage {
				err = remote.SleepFor(ctx, endpoints.MinBackoff)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if len(page.blocks) < maxBlocks && l.isThrottled(page) {
				l.RotateEndpoint()
			}
			for _, block := range page.blocks {
				if !yield(block, nil) {
					return
				}
				nextHeight++
			}
		}
	}
}

// eventPage is one verified GetBlockEvents response, completed with the bodies that it omitted.
type eventPage struct {
	blocks []*Block
	// bodySize is the total size of the bodies that were asked for.
	bodySize int
}

// isThrottled reports whether page is small although later blocks should exist. A validator that
// serves such pages just within the hedge delay would hold a follower ever further behind.
func (l *Ledger) isThrottled(page eventPage) bool {
	if len(page.blocks) == 0 || len(page.blocks) >= largePageBlocks || page.bodySize >= LargePageSize {
		return false
	}
	return time.Since(page.blocks[len(page.blocks)-1].Header.CommitTime()) > l.Schedule().BlockInterval+2*remote.HedgeDelay
}

// downloadEventPage is DownloadEncodedBlocks with decoded events.
func (l *Ledger) downloadEventPage(ctx context.Context, query PageQuery) (eventPage, error) {
	encodedBlocks, err := l.DownloadEncodedBlocks(ctx, query)
	if err != nil {
		return eventPage{}, err
	}
	var page eventPage
	for _, encoded := range encodedBlocks {
		block, err := DecodeBlock(encoded)
		if err != nil {
			return eventPage{}, err
		}
		page.blocks = append(page.blocks, block)
		for index := range encoded.Events {
			page.bodySize += len(encoded.Events[index].Body)
		}
	}
	return page, nil
}

// SelectEvents returns the events of block that have type E.
func SelectEvents[E protocol.Event](block *Block) (selected []E) {
	for _, event := range block.Events {
		if typed, ok := event.(E); ok {
			selected = append(selected, typed)
		}
	}
	return selected
}
