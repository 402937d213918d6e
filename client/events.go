package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// A page of at least largePageBlocks blocks or largePageSize bytes is half of what a validator may send.
const (
	largePageBlocks = 128
	largePageSize   = 4 << 20
)

// Block is a verified header with some of its block's events, in order.
type Block struct {
	Header *lightclient.Header
	Events []protocol.Event
}

// Height returns the block's height.
func (b *Block) Height() uint64 { return b.Header.Height() }

// FollowEvents yields every finalized block from firstHeight on, each verified to hold all its
// events of the given kinds. It waits through stalls and outages. It ends only with an error: that
// of ctx, ErrHistoryPruned if the validators no longer have the next block, or
// lightclient.ErrUntrustedValidators if the network file does not lead to that block.
func (l *Ledger) FollowEvents(ctx context.Context, firstHeight uint64, kinds ...protocol.EventKind) iter.Seq2[*Block, error] {
	return func(yield func(*Block, error) bool) {
		for nextHeight := max(firstHeight, 1); ; {
			page, err := l.downloadEventPage(ctx, l.getLongPollTiming(), nextHeight, kinds)
			if err = l.detectPruning(err, nextHeight); errors.Is(err, ErrUnavailable) {
				err = sleepFor(ctx, retryInterval)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if l.isThrottled(page) {
				l.rotateEndpoint()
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
	if len(page.blocks) == 0 || len(page.blocks) >= largePageBlocks || page.bodySize >= largePageSize {
		return false
	}
	return time.Since(page.blocks[len(page.blocks)-1].Header.CommitTime()) > l.schedule.BlockInterval+2*hedgeDelay
}

// downloadEventPage returns one or more blocks from firstHeight on, with all their events of the given kinds.
func (l *Ledger) downloadEventPage(ctx context.Context, timing failoverTiming, firstHeight uint64, kinds []protocol.EventKind) (eventPage, error) {
	encodedBlocks, err := queryAny(ctx, l, timing, l.newEventsRequest(firstHeight, kinds))
	if err != nil {
		return eventPage{}, err
	}
	var page eventPage
	for _, encoded := range encodedBlocks {
		if err := l.downloadMissingBodies(ctx, encoded); err != nil {
			return eventPage{}, err
		}
		block, err := encoded.decode()
		if err != nil {
			return eventPage{}, err
		}
		page.blocks = append(page.blocks, block)
		for index := range encoded.events {
			page.bodySize += len(encoded.events[index].Body)
		}
	}
	return page, nil
}

func (l *Ledger) newEventsRequest(firstHeight uint64, kinds []protocol.EventKind) request[[]*encodedBlock] {
	query := &proofrelayv1.GetBlockEventsRequest{FirstHeight: firstHeight, WaitMs: uint32(longPollDuration.Milliseconds()), OmitLargeBodies: true}
	for _, kind := range kinds {
		query.Kinds = append(query.Kinds, uint32(kind))
	}
	return func(ctx context.Context, endpoint *Endpoint) ([]*encodedBlock, error) {
		answer, err := endpoint.BlockService.GetBlockEvents(ctx, connect.NewRequest(query))
		if err != nil {
			return nil, err
		}
		return l.verifyPage(ctx, endpoint, answer.Msg.GetBlocks(), firstHeight, kinds)
	}
}

// verifyPage verifies that messages are consecutive blocks from firstHeight on, and keeps exactly
// their events of the given kinds. Only the last block may lack a body.
func (l *Ledger) verifyPage(ctx context.Context, endpoint *Endpoint, messages []*proofrelayv1.BlockEvents, firstHeight uint64, kinds []protocol.EventKind) ([]*encodedBlock, error) {
	if len(messages) == 0 {
		return nil, fmt.Errorf("height %d is not finalized", firstHeight)
	}
	blocks := make([]*encodedBlock, len(messages))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := 0; index < len(messages) && groupCtx.Err() == nil; index++ {
		group.Go(func() error {
			block, err := l.verifyEncodedBlock(groupCtx, endpoint, messages[index])
			if err != nil {
				return err
			}
			if expected := firstHeight + uint64(index); block.header.Height() != expected {
				return fmt.Errorf("block has height %d, expected %d", block.header.Height(), expected)
			}
			if block.selectKinds(kinds); len(block.missingIndexes) > 0 && index < len(messages)-1 {
				return fmt.Errorf("event %d of height %d has no body", block.missingIndexes[0], block.header.Height())
			}
			blocks[index] = block
			return nil
		})
	}
	return blocks, errors.Join(group.Wait(), ctx.Err())
}

// selectEvents returns the events of block that have type E.
func selectEvents[E protocol.Event](block *Block) (selected []E) {
	for _, event := range block.Events {
		if typed, ok := event.(E); ok {
			selected = append(selected, typed)
		}
	}
	return selected
}
