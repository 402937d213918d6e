// Package proofbuilder assembles transfer proofs, for gateways from their index and for the SDK from whole blocks.
package proofbuilder

import (
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// EventTrees proves the entries of one event. It is immutable.
type EventTrees struct {
	Entries *protocol.LeafTree
	// Packets is set for a BatchSent.
	Packets *protocol.LeafTree

	kind          protocol.EventKind
	eventPath     protocol.MerklePath
	encodedHeader []byte
}

// BuildEventTrees returns the trees of event, from which eventPath leads to the entries root of encodedHeader.
func BuildEventTrees(event protocol.Event, eventPath protocol.MerklePath, encodedHeader []byte) (_ *EventTrees, err error) {
	trees := &EventTrees{
		Entries:       protocol.BuildEntryTree(event),
		kind:          event.Kind(),
		eventPath:     eventPath,
		encodedHeader: encodedHeader,
	}
	if sent, ok := event.(*protocol.BatchSent); ok {
		trees.Packets, err = sent.Batch.BuildPacketTree(sent.Packets)
	}
	return trees, err
}

// ProveEntry returns the proof of the entry at entryIndex.
func (t *EventTrees) ProveEntry(entryIndex int) *protocol.EntryProof {
	return &protocol.EntryProof{Kind: t.kind, Entry: t.Entries.ProveLeaf(entryIndex), EventPath: t.eventPath}
}

// Leaf is a transaction's position in an event.
type Leaf struct {
	Trees *EventTrees
	// Index is that of the packet in a BatchSent, and otherwise that of the entry.
	Index int
}

// BuildTransferProof returns the proof of one transaction. payment.Trees is nil unless that is a send or a transfer,
// and outcome is nil unless its packet is credited or settled.
func BuildTransferProof(inclusion, payment Leaf, outcome *EventTrees) *lightclient.TransferProof {
	proof := &lightclient.TransferProof{
		Header:    inclusion.Trees.encodedHeader,
		Inclusion: *inclusion.Trees.ProveEntry(inclusion.Index),
	}
	switch {
	case payment.Trees == nil:
	case payment.Trees.kind == protocol.EventBatchSent:
		proof.Payment = payment.Trees.ProveEntry(0)
		proof.Packet = payment.Trees.Packets.ProveLeaf(payment.Index)
	default:
		proof.Payment = payment.Trees.ProveEntry(payment.Index)
	}
	if outcome != nil {
		proof.Outcome = outcome.ProveEntry(0)
		proof.OutcomeHeader = outcome.encodedHeader
	}
	return proof
}

// BuildDeclineProof returns the proof, without a history, for the packets that the BatchReceived of delivery declined.
func BuildDeclineProof(delivery *EventTrees) *lightclient.DeclineProof {
	return &lightclient.DeclineProof{Header: delivery.encodedHeader, Delivery: *delivery.ProveEntry(0)}
}
