package index

import (
	"errors"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// VerifiedBlock is a verified block with all its events, or with the outline of those whose bodies are still to be
// downloaded. It is immutable.
type VerifiedBlock struct {
	Header        *lightclient.Header
	EncodedHeader []byte
	// Events has nil for a missing body, except that a BatchReceived then only lacks its packets.
	Events []protocol.Event

	encodedEvents []protocol.EncodedEvent
	// entryHashes holds the leaves of Trailer.EntriesRoot. They are zero in a version 1 block.
	entryHashes []protocol.Hash
}

// NewBlock decodes events, which the caller has verified to be all those of header, with their bodies.
func NewBlock(header *lightclient.Header, events []protocol.EncodedEvent) (*VerifiedBlock, error) {
	return newEmptyBlock(header, len(events)).AddBodies(events)
}

func newEmptyBlock(header *lightclient.Header, eventCount int) *VerifiedBlock {
	return &VerifiedBlock{
		Header:        header,
		EncodedHeader: header.Encode(),
		Events:        make([]protocol.Event, eventCount),
		encodedEvents: make([]protocol.EncodedEvent, eventCount),
		entryHashes:   make([]protocol.Hash, eventCount),
	}
}

// NewOutlinedBlock is NewBlock for events of which some lack their bodies. It verifies outline, which has an element
// for each event, and fails unless the result proves every credit and settlement of the block.
func NewOutlinedBlock(header *lightclient.Header, events []protocol.EncodedEvent, outline []eventlog.EventOutline) (*VerifiedBlock, error) {
	block, err := NewBlock(header, events)
	if err != nil || block.IsComplete() {
		return block, err
	}
	for index := range events {
		if events[index].Body == nil {
			block.entryHashes[index] = outline[index].EntriesHash
		}
	}
	tree := protocol.NewMerkleTree(block.entryHashes)
	if tree.Root() != header.Trailer.EntriesRoot {
		return nil, fmt.Errorf("the outline of height %d does not match entries_root", header.Height())
	}
	for index, event := range events {
		switch {
		case event.Body != nil:
		case event.Kind == protocol.EventBatchReceived:
			entry := protocol.LeafProof{Leaf: outline[index].Entry, Path: protocol.MerklePath{LeafCount: 1}}
			proof := protocol.EntryProof{Kind: event.Kind, Entry: entry, EventPath: tree.BuildPath(index)}
			if block.Events[index], err = proof.Verify(tree.Root()); err != nil {
				return nil, err
			}
		case event.Kind == protocol.EventBatchSettled || event.Kind == protocol.EventBlockSummary:
			return nil, fmt.Errorf("the outline of height %d lacks the body of event %d", header.Height(), index)
		}
	}
	return block, nil
}

// AddBodies returns a copy of b that has the bodies of events, which are all the verified events of b.
func (b *VerifiedBlock) AddBodies(events []protocol.EncodedEvent) (*VerifiedBlock, error) {
	next := *b
	next.Events = slices.Clone(b.Events)
	next.entryHashes = slices.Clone(b.entryHashes)
	next.encodedEvents = slices.Clone(events)
	err := runInParallel(len(events), func(index int) (err error) {
		if events[index].Body == nil || b.encodedEvents[index].Body != nil {
			return nil
		}
		next.Events[index], err = protocol.DecodeEvent(events[index].Kind, events[index].Body)
		if err == nil && b.Header.Trailer.Version() > protocol.Version1 && next.entryHashes[index].IsZero() {
			next.entryHashes[index] = protocol.HashEventEntries(next.Events[index])
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("decode the events of height %d: %w", b.Height(), err)
	}
	return &next, nil
}

// Height returns the block's height.
func (b *VerifiedBlock) Height() uint64 { return b.Header.Height() }

// IsExecutionKind reports whether finding or proving the block's own transactions needs the bodies of kind. Only
// statements and other readers of whole blocks need the other large bodies.
func IsExecutionKind(kind protocol.EventKind) bool {
	return kind != protocol.EventBatchReceived && kind != protocol.EventSettlementsPaid
}

// HasExecutions reports whether b has every body of an execution kind.
func (b *VerifiedBlock) HasExecutions() bool {
	return !slices.ContainsFunc(b.encodedEvents, func(event protocol.EncodedEvent) bool {
		return event.Body == nil && IsExecutionKind(event.Kind)
	})
}

// IsComplete reports whether b has every body.
func (b *VerifiedBlock) IsComplete() bool {
	return !slices.ContainsFunc(b.encodedEvents, func(event protocol.EncodedEvent) bool { return event.Body == nil })
}

// GetSummary returns the block's last event, or nil if that is no summary.
func (b *VerifiedBlock) GetSummary() (summary *protocol.BlockSummary) {
	if len(b.Events) > 0 {
		summary, _ = b.Events[len(b.Events)-1].(*protocol.BlockSummary)
	}
	return summary
}

func (b *VerifiedBlock) countBodyBytes() (byteCount int) {
	for index := range b.encodedEvents {
		byteCount += len(b.encodedEvents[index].Body)
	}
	return byteCount
}

// errBodyMissing is the error of a read that needs a body of a block above the latest complete one.
var errBodyMissing = errors.New("the gateway is still downloading the block")

// RestoreDeliveries sets those missing bodies in events, the events of block, whose packets the other ledger's tail has.
// A delivery repeats the packets that were sent, which are two fifths of the bytes of both ledgers.
func (x *Index) RestoreDeliveries(block *VerifiedBlock, events []protocol.EncodedEvent) {
	sources := x.counterparty.tail.Load()
	_ = runInParallel(len(events), func(index int) error {
		received, isDelivery := block.Events[index].(*protocol.BatchReceived)
		if !isDelivery || events[index].Body != nil {
			return nil
		}
		if sent := sources.findSentBatch(&received.Batch); sent != nil {
			restored := *received
			restored.Packets = sent.Packets
			if encoded := protocol.EncodeEvent(&restored); encoded.BodyHash == events[index].BodyHash {
				events[index] = encoded
			}
		}
		return nil
	})
}
