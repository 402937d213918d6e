package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"runtime"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Block is a verified header with some of its block's events, in order.
type Block struct {
	Header *lightclient.Header
	Events []protocol.Event
}

// Height returns the block's height.
func (b *Block) Height() uint64 { return b.Header.Height() }

// FollowEvents yields every finalized block from firstHeight on, each verified to hold all its
// events of the given kinds. It waits through stalls and outages. It ends with an error only when
// ctx ends, or with ErrHistoryPruned if the validators no longer have the next block.
func (l *Ledger) FollowEvents(ctx context.Context, firstHeight uint64, kinds ...protocol.EventKind) iter.Seq2[*Block, error] {
	return func(yield func(*Block, error) bool) {
		for nextHeight := max(firstHeight, 1); ; {
			blocks, err := queryAny(ctx, l, l.getLongPollTiming(), l.newEventsRequest(nextHeight, kinds))
			if err = l.detectPruning(err, nextHeight); errors.Is(err, ErrUnavailable) {
				err = sleepFor(ctx, retryInterval)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for _, block := range blocks {
				if !yield(block, nil) {
					return
				}
				nextHeight++
			}
		}
	}
}

// detectPruning turns err into ErrHistoryPruned if no validator served height and most said that
// they have pruned it.
func (l *Ledger) detectPruning(err error, height uint64) error {
	if unavailable, ok := errors.AsType[*unavailableError](err); ok && 2*unavailable.countCode(connect.CodeOutOfRange) > len(l.endpoints) {
		return fmt.Errorf("%w: no validator of ledger %s serves height %d", ErrHistoryPruned, l.ID(), height)
	}
	return err
}

func (l *Ledger) newEventsRequest(firstHeight uint64, kinds []protocol.EventKind) request[[]*Block] {
	query := &proofrelayv1.GetBlockEventsRequest{FirstHeight: firstHeight, WaitMs: uint32(longPollDuration.Milliseconds())}
	for _, kind := range kinds {
		query.Kinds = append(query.Kinds, uint32(kind))
	}
	return func(ctx context.Context, endpoint *Endpoint) ([]*Block, error) {
		answer, err := endpoint.blockService.GetBlockEvents(ctx, connect.NewRequest(query))
		if err != nil {
			return nil, err
		}
		messages := answer.Msg.GetBlocks()
		if len(messages) == 0 {
			return nil, fmt.Errorf("height %d is not finalized", firstHeight)
		}
		blocks := make([]*Block, len(messages))
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(runtime.GOMAXPROCS(0))
		for index := 0; index < len(messages) && groupCtx.Err() == nil; index++ {
			group.Go(func() (err error) {
				blocks[index], err = l.verifyBlock(groupCtx, endpoint, messages[index], kinds...)
				if expected := firstHeight + uint64(index); err == nil && blocks[index].Height() != expected {
					err = fmt.Errorf("block has height %d, expected %d", blocks[index].Height(), expected)
				}
				return err
			})
		}
		return blocks, errors.Join(group.Wait(), ctx.Err())
	}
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

// findEvent returns the first event of block that has type E and satisfies matches.
func findEvent[E protocol.Event](block *Block, matches func(event E) bool) (found E, ok bool) {
	for _, event := range block.Events {
		if typed, ok := event.(E); ok && matches(typed) {
			return typed, true
		}
	}
	return found, false
}
