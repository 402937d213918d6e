package overview

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

var (
	testRoute      = protocol.Route{SourceID: "kestrel", DestinationID: "osprey"}
	testValidators = protocol.ValidatorSet{{PublicKey: protocol.PublicKey{1}, Power: 3}, {PublicKey: protocol.PublicKey{2}, Power: 1}}
)

// fakeLedger is a BlockSource of unsigned blocks, with its tracker.
type fakeLedger struct {
	t       *testing.T
	tracker *Tracker
	ranges  eventlog.Ranges
	times   map[uint64]time.Time
	events  map[uint64][]protocol.Event
}

func newFakeLedgers(t *testing.T) (kestrel, osprey *fakeLedger) {
	newLedger := func(route protocol.Route, blockInterval time.Duration) *fakeLedger {
		l := &fakeLedger{t: t, times: map[uint64]time.Time{}, events: map[uint64][]protocol.Event{}}
		l.tracker = NewTracker(l, route, blockInterval)
		return l
	}
	return newLedger(testRoute, 2*time.Second), newLedger(testRoute.Reverse(), 12*time.Second)
}

func (l *fakeLedger) GetRanges() eventlog.Ranges { return l.ranges }

func (l *fakeLedger) ListEvents(uint64) ([]eventlog.EventInfo, error) { return nil, nil }

func (l *fakeLedger) ReadEvents(height uint64, _ ...protocol.EventKind) (*lightclient.Header, []protocol.Event, error) {
	return &lightclient.Header{Consensus: lightclient.ConsensusHeader{Height: height, Time: l.times[height]}}, l.events[height], nil
}

func (l *fakeLedger) ReadSentBatch(height uint64, _ protocol.BatchID) (*protocol.BatchSent, error) {
	if !l.ranges.Contains(height) {
		return nil, eventlog.ErrPruned
	}
	return l.events[height][0].(*protocol.BatchSent), nil
}

func (l *fakeLedger) storeBlock(height uint64, unixSeconds int64, events ...protocol.Event) {
	l.ranges = l.ranges.Union(eventlog.HeightRange{First: height, Last: height})
	l.times[height] = time.Unix(unixSeconds, 0)
	l.events[height] = events
}

func (l *fakeLedger) countBlocks(pendingHeights ...eventlog.HeightRange) {
	for hasMore := true; hasMore; {
		var err error
		hasMore, err = l.tracker.CountBlocks(pendingHeights)
		require.NoError(l.t, err)
	}
}

func (l *fakeLedger) addBlock(height uint64, unixSeconds int64, events ...protocol.Event) {
	l.storeBlock(height, unixSeconds, events...)
	l.countBlocks()
}

func buildTestReport(kestrel, osprey *fakeLedger) Report {
	return BuildReport([2]*Tracker{kestrel.tracker, osprey.tracker}, [2]protocol.ValidatorSet{testValidators, testValidators}, time.Unix(300, 0))
}

func newPacket() protocol.Packet {
	payment := protocol.Payment{Denom: "uusd", Amount: protocol.NewAmount(100), Fee: protocol.NewAmount(5)}
	return protocol.Packet{Payment: payment, InSharedStream: true, TimeoutHeight: 1000}
}

// newBatch returns the one batch of the block at sourceHeight.
func newBatch(sourceHeight uint64, packetCount int) *protocol.BatchSent {
	id := protocol.BatchID{StreamID: protocol.BuildStreamID(0, false), BatchIndex: sourceHeight - 1}
	sent := &protocol.BatchSent{Batch: protocol.BatchHeader{BatchID: id, SourceHeight: sourceHeight, PacketCount: packetCount}}
	for range packetCount {
		sent.Packets = protocol.AppendPacket(sent.Packets, new(newPacket()))
	}
	return sent
}

// newBitmap sets the bits from start up to, but not including, end.
func newBitmap(start, end int) protocol.Bitmap {
	bitmap := protocol.NewBitmap(end)
	for index := start; index < end; index++ {
		bitmap.Set(index)
	}
	return bitmap
}

func newDelivery(sent *protocol.BatchSent, creditedCount int) *protocol.BatchReceived {
	return &protocol.BatchReceived{Batch: sent.Batch, Packets: sent.Packets, Credited: newBitmap(0, creditedCount)}
}

func newAcknowledgement(sent *protocol.BatchSent) *protocol.BatchSettled {
	packetCount := sent.Batch.PacketCount
	return &protocol.BatchSettled{Batch: sent.Batch, Acknowledged: newBitmap(0, packetCount), Refunded: protocol.NewBitmap(packetCount)}
}
