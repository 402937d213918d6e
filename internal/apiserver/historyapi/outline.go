package historyapi

import (
	"cmp"
	"context"
	"slices"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// The outline of a block is what proves its credits and settlements without its large bodies: the leaf of each event
// under entries_root, and the entry of each BatchReceived. It takes about 300 bytes per batch of up to 1,024 packets.

// outlineThresholdBytes is the total of large bodies above which a second round trip costs less than waiting for them.
const outlineThresholdBytes = 2 << 20

// isOutlined reports whether an outline replaces the body of the event at eventIndex.
func (b *sharedBlock) isOutlined(eventIndex int) bool {
	info := &b.infos[eventIndex]
	return info.BodySize > apilimits.LargeBodyBytes && info.Kind != protocol.EventBlockSummary
}

// buildOutline returns the block with the small bodies among selected, or nil if the large ones are not worth omitting.
func (s *Service) buildOutline(ctx context.Context, block *sharedBlock, selected []int) (*proofrelayv1.BlockEvents, error) {
	small := slices.DeleteFunc(slices.Clone(selected), block.isOutlined)
	if block.sumBodyBytes(selected)-block.sumBodyBytes(small) <= outlineThresholdBytes {
		return nil, nil
	}
	outline, err := s.outlines.GetOrLoad(block.height, func() ([]*proofrelayv1.Event, int, error) {
		events, err := s.describeEntries(ctx, block)
		return events, len(events), err
	})
	if err != nil {
		return nil, err
	}
	if err := admission.ReserveResponseBytes(ctx, int64(len(outline))*(protocol.HashSize+protocol.MaxEntrySize/2)); err != nil {
		return nil, err
	}
	response, err := s.buildBlockEvents(ctx, block, small)
	if err != nil {
		return nil, err
	}
	for index, event := range response.GetEvents() {
		if event.GetBody() == nil {
			response.Events[index] = outline[index]
		}
	}
	return response, nil
}

// describeEntries returns every event of block with its entries_hash and entry instead of its body.
func (s *Service) describeEntries(ctx context.Context, block *sharedBlock) ([]*proofrelayv1.Event, error) {
	for index := range block.infos {
		admission.ChargeReadBytes(ctx, int64(block.infos[index].BodySize))
	}
	events := make([]*proofrelayv1.Event, len(block.infos))
	failures := make([]error, (len(events)+apilimits.MaxEventIndexes-1)/apilimits.MaxEventIndexes)
	parallel.ForEach(len(failures), func(task int) {
		var eventIndexes []int
		for index := task * apilimits.MaxEventIndexes; index < min(len(events), (task+1)*apilimits.MaxEventIndexes); index++ {
			eventIndexes = append(eventIndexes, index)
		}
		bodies, err := s.source.ReadEventBodies(block.height, eventIndexes)
		for position := 0; position < len(bodies) && err == nil; position++ {
			index := eventIndexes[position]
			events[index], err = describeEntry(block.hashedEvents[index], bodies[position])
		}
		failures[task] = err
	})
	return events, cmp.Or(failures...)
}

func describeEntry(hashed *proofrelayv1.Event, body []byte) (*proofrelayv1.Event, error) {
	event, err := protocol.DecodeEvent(protocol.EventKind(hashed.GetKind()), body)
	if err != nil {
		return nil, err
	}
	entriesHash := protocol.HashEventEntries(event)
	described := &proofrelayv1.Event{Kind: hashed.GetKind(), BodyHash: hashed.GetBodyHash(), EntriesHash: entriesHash[:]}
	if event.Kind() == protocol.EventBatchReceived {
		described.Entry = protocol.BuildEntryTree(event).ProveLeaf(0).Leaf
	}
	return described, nil
}
