package chain

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// bodiesPerRequest is the limit of GetEventBodies. It is about 1 MiB of full batches.
	bodiesPerRequest = 16
	// bodyDownloadCount is the number of concurrent GetEventBodies requests for one block.
	bodyDownloadCount = 16
	// eventsPerTask is the least decoding work that is worth a goroutine.
	eventsPerTask = 32
)

// EncodedBlock is a verified header with all the events of its block, each with a body or only its hash.
type EncodedBlock struct {
	Header *lightclient.Header
	Events []protocol.EncodedEvent
	// Outline has an element for each event. The caller of GetOutlinedBlocks must verify it.
	Outline []eventlog.EventOutline
	// missingIndexes lists the events that selectKinds selected and that had no body.
	missingIndexes []uint32
}

// VerifyBlock verifies message and decodes the events that have a body.
func (l *Ledger) VerifyBlock(
	ctx context.Context, endpoint *remote.Endpoint, message *proofrelayv1.BlockEvents,
) (*Block, error) {
	header, err := l.VerifyPastHeader(ctx, endpoint, message.GetHeader())
	if err != nil {
		return nil, err
	}
	block, err := newEncodedBlock(header, message)
	if err != nil {
		return nil, err
	}
	return DecodeBlock(block)
}

// newEncodedBlock verifies the events of message against header.
func newEncodedBlock(header *lightclient.Header, message *proofrelayv1.BlockEvents) (*EncodedBlock, error) {
	block := &EncodedBlock{Header: header, Events: make([]protocol.EncodedEvent, len(message.GetEvents()))}
	for index, event := range message.GetEvents() {
		encoded := &block.Events[index]
		encoded.Kind = protocol.EventKind(min(event.GetKind(), math.MaxUint8))
		copy(encoded.BodyHash[:], event.GetBodyHash())
		if len(event.GetBody()) > 0 {
			encoded.Body = event.GetBody()
		}
	}
	if err := header.VerifyEvents(block.Events); err != nil {
		return nil, err
	}
	return block, nil
}

// readOutline sets b.Outline from message, the source of b.
func (b *EncodedBlock) readOutline(message *proofrelayv1.BlockEvents) {
	b.Outline = make([]eventlog.EventOutline, len(b.Events))
	for index, event := range message.GetEvents() {
		copy(b.Outline[index].EntriesHash[:], event.GetEntriesHash())
		b.Outline[index].Entry = event.GetEntry()
	}
}

// DownloadEventBodies sets the missing bodies of block whose kinds isSelected accepts. After a failure it keeps those
// that it got.
func (l *Ledger) DownloadEventBodies(ctx context.Context, block *EncodedBlock, isSelected func(protocol.EventKind) bool) error {
	block.missingIndexes = nil
	for index, event := range block.Events {
		if event.Body == nil && isSelected(event.Kind) {
			block.missingIndexes = append(block.missingIndexes, uint32(index))
		}
	}
	return l.downloadMissingBodies(ctx, block)
}

// selectKinds drops the bodies of other kinds and sets missingIndexes.
func (b *EncodedBlock) selectKinds(kinds []protocol.EventKind) {
	for index := range b.Events {
		if event := &b.Events[index]; !slices.Contains(kinds, event.Kind) {
			event.Body = nil
		} else if event.Body == nil {
			b.missingIndexes = append(b.missingIndexes, uint32(index))
		}
	}
}

// DecodeBlock returns the block with the events that have a body.
func DecodeBlock(b *EncodedBlock) (*Block, error) {
	present := slices.DeleteFunc(slices.Clone(b.Events), func(event protocol.EncodedEvent) bool {
		return event.Body == nil
	})
	block := &Block{Header: b.Header}
	if len(present) == 0 {
		return block, nil
	}
	block.Events = make([]protocol.Event, len(present))
	failures := make([]error, len(present))
	parallel.ForEach((len(present)+eventsPerTask-1)/eventsPerTask, func(task int) {
		for index := task * eventsPerTask; index < min(len(present), (task+1)*eventsPerTask); index++ {
			block.Events[index], failures[index] = protocol.DecodeEvent(present[index].Kind, present[index].Body)
		}
	})
	if err := cmp.Or(failures...); err != nil {
		return nil, err
	}
	return block, nil
}

// downloadMissingBodies sets the bodies of block.missingIndexes. Workers that prefer different
// validators share one queue of requests, so a faster validator serves more of them.
func (l *Ledger) downloadMissingBodies(ctx context.Context, block *EncodedBlock) error {
	queue := make(chan []uint32, len(block.missingIndexes)/bodiesPerRequest+1)
	for eventIndexes := range slices.Chunk(block.missingIndexes, bodiesPerRequest) {
		queue <- eventIndexes
	}
	close(queue)
	group, ctx := errgroup.WithContext(ctx)
	order := l.Pool.ListInOrder(nil)[:len(l.ListPrimaryEndpoints())]
	for workerIndex := range min(bodyDownloadCount, len(queue)) {
		group.Go(func() error {
			for eventIndexes := range queue {
				answer := remote.DownloadInTurn(ctx, l.Group, endpoints.Request[*remote.Endpoint, [][]byte]{
					Timing:    remote.DefaultTiming,
					Preferred: order[workerIndex%len(order)],
					Send:      block.newBodiesRequest(eventIndexes),
				})
				if answer.Err != nil {
					return answer.Err
				}
				for index, body := range answer.Value {
					block.Events[eventIndexes[index]].Body = body
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// newBodiesRequest returns a request for bodies that match the verified hashes of the given events.
func (b *EncodedBlock) newBodiesRequest(eventIndexes []uint32) remote.Request[[][]byte] {
	query := &proofrelayv1.GetEventBodiesRequest{Height: b.Header.Height(), EventIndexes: eventIndexes}
	return func(ctx context.Context, endpoint *remote.Endpoint) ([][]byte, error) {
		answer, err := remote.GetEventBodiesMethod.CallAt(ctx, endpoint, query)
		if err != nil {
			return nil, err
		}
		matchesHash := func(body []byte, eventIndex uint32) bool {
			return protocol.HashBytes(body) == b.Events[eventIndex].BodyHash
		}
		if !slices.EqualFunc(answer.GetBodies(), eventIndexes, matchesHash) {
			return nil, fmt.Errorf("%w: bodies do not match events %v of height %d",
				lightclient.ErrInvalidProof, eventIndexes, query.GetHeight())
		}
		return answer.GetBodies(), nil
	}
}
