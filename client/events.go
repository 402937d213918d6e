package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"runtime"
	"slices"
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
			page, err := queryAny(ctx, l, l.getLongPollTiming(), l.newEventsRequest(nextHeight, kinds))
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

// eventPage is one verified GetBlockEvents response.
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

func (l *Ledger) newEventsRequest(firstHeight uint64, kinds []protocol.EventKind) request[eventPage] {
	query := &proofrelayv1.GetBlockEventsRequest{FirstHeight: firstHeight, WaitMs: uint32(longPollDuration.Milliseconds())}
	for _, kind := range kinds {
		query.Kinds = append(query.Kinds, uint32(kind))
	}
	return func(ctx context.Context, endpoint *Endpoint) (page eventPage, err error) {
		answer, err := endpoint.blockService.GetBlockEvents(ctx, connect.NewRequest(query))
		if err != nil {
			return page, err
		}
		for _, message := range answer.Msg.GetBlocks() {
			for _, event := range message.GetEvents() {
				if slices.Contains(query.GetKinds(), event.GetKind()) {
					page.bodySize += len(event.GetBody())
				}
			}
		}
		page.blocks, err = l.verifyBlocks(ctx, endpoint, answer.Msg.GetBlocks(), firstHeight, kinds)
		return page, err
	}
}

// verifyBlocks verifies that messages are consecutive blocks from firstHeight on, and returns them
// with exactly their events of the given kinds.
func (l *Ledger) verifyBlocks(ctx context.Context, endpoint *Endpoint, messages []*proofrelayv1.BlockEvents, firstHeight uint64, kinds []protocol.EventKind) ([]*Block, error) {
	if len(messages) == 0 {
		return nil, fmt.Errorf("height %d is not finalized", firstHeight)
	}
	blocks := make([]*Block, len(messages))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := 0; index < len(messages) && groupCtx.Err() == nil; index++ {
		group.Go(func() error {
			block, err := l.verifyBlock(groupCtx, endpoint, messages[index], kinds...)
			if err != nil {
				return err
			}
			if expected := firstHeight + uint64(index); block.Height() != expected {
				return fmt.Errorf("block has height %d, expected %d", block.Height(), expected)
			}
			block.Events = slices.DeleteFunc(block.Events, func(event protocol.Event) bool { return !slices.Contains(kinds, event.Kind()) })
			blocks[index] = block
			return nil
		})
	}
	return blocks, errors.Join(group.Wait(), ctx.Err())
}

// verifyBlock verifies message and decodes the events that have a body. Every event of a kind in
// completeKinds must have one.
func (l *Ledger) verifyBlock(ctx context.Context, endpoint *Endpoint, message *proofrelayv1.BlockEvents, completeKinds ...protocol.EventKind) (*Block, error) {
	header, err := l.VerifyHeader(ctx, endpoint, message.GetHeader())
	if err != nil {
		return nil, err
	}
	encodedEvents := make([]protocol.EncodedEvent, len(message.GetEvents()))
	for index, event := range message.GetEvents() {
		encoded := &encodedEvents[index]
		encoded.Kind = protocol.EventKind(min(event.GetKind(), math.MaxUint8))
		copy(encoded.BodyHash[:], event.GetBodyHash())
		if len(event.GetBody()) > 0 {
			encoded.Body = event.GetBody()
		} else if slices.Contains(completeKinds, encoded.Kind) {
			return nil, fmt.Errorf("%s event %d of height %d has no body", encoded.Kind, index, header.Height())
		}
	}
	if err := header.VerifyEvents(encodedEvents); err != nil {
		return nil, err
	}
	block := &Block{Header: header}
	for _, encoded := range encodedEvents {
		if encoded.Body == nil {
			continue
		}
		event, err := protocol.DecodeEvent(encoded.Kind, encoded.Body)
		if err != nil {
			return nil, err
		}
		block.Events = append(block.Events, event)
	}
	return block, nil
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
