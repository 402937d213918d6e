package channel

import (
	"encoding/binary"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

var countersKey = protocol.BuildStateKey(protocol.KeyPrefixChannelCounters)

// counters is the source's state that belongs to no channel or stream.
type counters struct {
	// isVersion2 means that the protocol tree has countersKey.
	isVersion2    bool
	nextChannelID uint64
	// epoch selects the two streams of new packets.
	epoch uint64
}

func (c counters) encode() []byte {
	return protocol.AppendUvarint(protocol.AppendUvarint(nil, c.nextChannelID), c.epoch)
}

func (s *State) loadCounters() error {
	encoded, found := s.provable.Get(countersKey)
	if !found {
		// Version 1 deletes no channel.
		s.counters = &counters{nextChannelID: uint64(s.records.Len())}
		return nil
	}
	reader := protocol.NewReader(encoded)
	s.counters = &counters{
		isVersion2:    true,
		nextChannelID: reader.ReadUvarint("next_channel_id"),
		epoch:         reader.ReadUvarint("epoch"),
	}
	return reader.Finish()
}

// NextChannelID returns the ID of the next channel. A missing channel with a lower ID is deleted.
func (v View) NextChannelID() uint64 { return v.counters.nextChannelID }

// GetStreamID returns the stream that carries the next packet of channel.
func (v View) GetStreamID(channel *Channel) uint64 {
	if !channel.isVersion2 {
		return channel.ID
	}
	return protocol.BuildStreamID(v.counters.epoch, channel.Ordered)
}

// NeedsReceipt reports whether a settled batch of streamID stays until its receipt is proven. That holds
// for the current ordered stream, where a batch deleted before its delivery would stop all later ones. It
// cannot hold for an earlier epoch, where a faulty quorum may have made a receipt impossible.
func (v View) NeedsReceipt(streamID uint64) bool {
	return streamID == protocol.BuildStreamID(v.counters.epoch, true)
}

// startEpoch moves new packets to the streams of epoch. It closes every ordered channel, because the
// destination cannot order a channel's packets across two streams.
func (e *Editor) startEpoch(epoch uint64) {
	retiredStreamID := protocol.BuildStreamID(e.counters.epoch, true)
	e.counters.epoch = epoch
	for key, encoded := range e.records.All() {
		if stored, _ := decodeRecord(encoded); stored.Ordered {
			channel := e.editChannel(binary.BigEndian.Uint64(key[1:]))
			channel.hasDeferredMarker = true
			e.closeChannelAt(channel, channel.NextSequence, Cause{})
		}
	}
	// A batch of only markers would be settled from the start, and no message could delete it. Such batches come
	// last in a block, and their channels now have deferred markers.
	e.unsealed[retiredStreamID] = slices.DeleteFunc(e.unsealed[retiredStreamID], func(batch *unsealedBatch) bool {
		return batch.packets[0].transfer == nil
	})
	var retired []*Batch
	for _, batch := range e.batches.Prefix(protocol.BuildStateKey(protocol.KeyPrefixCommitment, retiredStreamID)) {
		retired = append(retired, batch)
	}
	for _, batch := range retired {
		e.repeatMarkers(batch)
		if batch.Settled.Count() == batch.PacketCount {
			e.deleteBatch(batch)
		}
	}
}

// repeatMarkers appends again the markers of deleted channels in batch, which may now never be delivered.
func (e *Editor) repeatMarkers(batch *Batch) {
	for _, run := range batch.Runs {
		if !run.IsMarker {
			continue
		}
		if _, found := e.GetChannel(run.ChannelID); !found {
			e.appendMarker(run.ChannelID, run.FirstSequence)
		}
	}
}
