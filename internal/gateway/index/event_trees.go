package index

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/proofbuilder"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// provableEvent is a stored event with the trees that prove its entries. It is immutable, and has no
// decoded list, because thousands of them are cached.
type provableEvent struct {
	block    *directory
	position eventlog.EventPosition
	trees    *proofbuilder.EventTrees
	// batch is set for the three batch events, and the bitmaps for those that have them.
	batch                            protocol.BatchHeader
	credited, acknowledged, refunded protocol.Bitmap
	feeReceiver                      protocol.Address
}

// loadEvent builds an event's trees once, however many wallets wait for it.
func (x *Index) loadEvent(position eventlog.EventPosition) (*provableEvent, error) {
	// Peek takes only a read lock, which thousands of wallets need at the same moment.
	load, isCached := x.events.Peek(position)
	if !isCached {
		load = x.addEventLoader(position)
	}
	event, err := load()
	if err != nil {
		x.events.Remove(position)
	}
	return event, err
}

func (x *Index) addEventLoader(position eventlog.EventPosition) func() (*provableEvent, error) {
	load := sync.OnceValues(func() (*provableEvent, error) { return x.buildEvent(position) })
	if previous, isCached, _ := x.events.PeekOrAdd(position, load); isCached {
		return previous
	}
	return load
}

func (x *Index) buildEvent(position eventlog.EventPosition) (*provableEvent, error) {
	block, err := x.loadDirectory(position.Height)
	if err != nil {
		return nil, err
	}
	if position.EventIndex >= len(block.events) {
		return nil, fmt.Errorf("%w: height %d has no event %d", disk.ErrCorrupt, position.Height, position.EventIndex)
	}
	event, err := x.readEvent(position, block.events[position.EventIndex].Kind)
	if err != nil {
		return nil, err
	}
	var eventPath protocol.MerklePath
	if block.hasEntryTree {
		eventPath = block.entryTree.BuildPath(position.EventIndex)
	}
	built := &provableEvent{block: block, position: position}
	built.trees, err = proofbuilder.BuildEventTrees(event, eventPath, block.header)
	switch event := event.(type) {
	case *protocol.BatchSent:
		built.batch = event.Batch
	case *protocol.BatchReceived:
		built.batch = event.Batch
		built.feeReceiver = event.FeeReceiver
		built.credited = bytes.Clone(event.Credited) // An alias would retain the packets.
	case *protocol.BatchSettled:
		built.batch = event.Batch
		built.feeReceiver = event.FeeReceiver
		built.acknowledged = event.Acknowledged
		built.refunded = event.Refunded
	}
	return built, err
}

// getTrees returns nil if e is nil.
func (e *provableEvent) getTrees() *proofbuilder.EventTrees {
	if e == nil {
		return nil
	}
	return e.trees
}

// getOutcome returns what the event did with a packet of its batch, or OutcomeIncluded for nothing.
func (e *provableEvent) getOutcome(packetIndex int) lightclient.Outcome {
	switch {
	case e.credited.IsSet(packetIndex):
		return lightclient.OutcomeCredited
	case e.acknowledged.IsSet(packetIndex):
		return lightclient.OutcomeAcknowledged
	case e.refunded.IsSet(packetIndex):
		return lightclient.OutcomeRefunded
	default:
		return lightclient.OutcomeIncluded
	}
}
