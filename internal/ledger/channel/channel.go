package channel

import (
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// Settings are the properties of an outgoing channel that never change.
type Settings struct {
	Ordered bool
	// Shared lets accounts other than Opener send on an ordered channel.
	Shared bool
	// Opener is zero for channel 0.
	Opener protocol.Address
	// Deposit returns to Opener when the channel is deleted. A channel from version 1 has none.
	Deposit protocol.Coin
}

// record is the part of a channel that the counterparty never reads.
type record struct {
	Settings
	// UnsettledCount is the number of the channel's packets in flight. Version 1 does not store it.
	UnsettledCount uint64

	isVersion2 bool
	// hasVersion1Packets marks an ordered channel whose packets in flight are in its version 1 stream. The
	// destination cannot order two streams, so the channel sends nothing until those are settled.
	hasVersion1Packets bool
	// hasDeferredMarker marks an ordered channel of an earlier epoch. Its marker goes into the current stream
	// when the channel is deleted, because a marker sent earlier could overtake the channel's packets.
	hasDeferredMarker bool
}

func (r *record) encode() []byte {
	buffer := protocol.AppendBool(protocol.AppendBool(make([]byte, 0, 48), r.Ordered), r.Shared)
	buffer = append(buffer, r.Opener[:]...)
	if !r.isVersion2 {
		return buffer
	}
	buffer = protocol.AppendAmount(protocol.AppendBytes(buffer, r.Deposit.Denom), r.Deposit.Amount)
	buffer = protocol.AppendUvarint(buffer, r.UnsettledCount)
	return protocol.AppendBool(protocol.AppendBool(buffer, r.hasVersion1Packets), r.hasDeferredMarker)
}

func decodeRecord(encoded []byte) (record, error) {
	reader := protocol.NewReader(encoded)
	var decoded record
	decoded.Ordered = reader.ReadBool("ordered")
	decoded.Shared = reader.ReadBool("shared")
	decoded.Opener = reader.ReadAddress("opener")
	if decoded.isVersion2 = reader.Len() > 0; decoded.isVersion2 {
		decoded.Deposit.Denom = reader.ReadString("deposit_denom", protocol.MaxDenomLength)
		decoded.Deposit.Amount = reader.ReadAmount("deposit")
		decoded.UnsettledCount = reader.ReadUvarint("unsettled_count")
		decoded.hasVersion1Packets = reader.ReadBool("has_version1_packets")
		decoded.hasDeferredMarker = reader.ReadBool("has_deferred_marker")
	}
	return decoded, reader.Finish()
}

// buildRecordKey returns the key of a channel's record, which version 1 shares with its send state.
func buildRecordKey(channelID uint64) []byte { return protocol.BuildSendStateKey(channelID) }

// Channel is the source's end of a channel.
type Channel struct {
	ID uint64
	record
	NextSequence uint64
	// ClosedAt is the lowest sequence that can no longer be credited, or protocol.NeverClosed.
	ClosedAt uint64
}

// IsClosed reports whether the channel refuses new transfers for good.
func (c *Channel) IsClosed() bool { return c.ClosedAt != protocol.NeverClosed }

// CheckSender returns a *protocol.Rejection unless sender may append a packet.
func (c *Channel) CheckSender(sender protocol.Address) error {
	switch {
	case c.IsClosed():
		return c.rejectAsClosed()
	case c.Ordered && !c.Shared && sender != c.Opener:
		return protocol.Rejectf(protocol.CodeUnauthorized, "channel_id", c.ID,
			"only its opener may send on an ordered channel that is not shared")
	case c.hasVersion1Packets:
		return protocol.Rejectf(protocol.CodeUpgradePending, "channel_id", c.ID,
			"the ordered channel has %d packets of protocol version 1 in flight; retry once they are settled", c.UnsettledCount)
	default:
		return nil
	}
}

// CheckCloser returns a *protocol.Rejection unless sender may close the channel.
func (c *Channel) CheckCloser(sender protocol.Address) error {
	if c.IsClosed() {
		return c.rejectAsClosed()
	}
	if sender != c.Opener {
		return protocol.Rejectf(protocol.CodeUnauthorized, "channel_id", c.ID, "only its opener may close a channel")
	}
	return nil
}

func (c *Channel) rejectAsClosed() error {
	if c.ClosedAt >= c.NextSequence {
		return RejectAsClosed(c.ID)
	}
	return protocol.Rejectf(protocol.CodeChannelClosed, "channel_id", c.ID,
		"the ordered channel closed when sequence %d was refunded; open a new channel", c.ClosedAt)
}

// RejectAsClosed returns the *protocol.Rejection for the use of a closed or deleted channel.
func RejectAsClosed(channelID uint64) error {
	return protocol.Rejectf(protocol.CodeChannelClosed, "channel_id", channelID,
		"the channel was closed by its opener, a refund or a light client recovery; open a new channel")
}

// GetChannel returns an outgoing channel that is not deleted.
func (v View) GetChannel(channelID uint64) (channel Channel, found bool) {
	if changed := v.changedChannels[channelID]; changed != nil {
		return *changed, true
	}
	key := buildRecordKey(channelID)
	encoded, found := v.recordEntries.Get(key)
	if !found {
		return Channel{}, false
	}
	stored, _ := decodeRecord(encoded) // Every record was encoded here or passed validateRecord.
	if !stored.isVersion2 {
		return v.loadVersion1Channel(channelID, stored), true
	}
	key[0] = protocol.KeyPrefixChannel // Admission calls this for every transfer, so it reuses the key.
	encoded, _ = v.provableEntries.Get(key)
	state, _ := protocol.DecodeChannelState(encoded) // Only storeChannel writes this key.
	return Channel{ID: channelID, record: stored, NextSequence: state.NextSequence, ClosedAt: state.ClosedAt}, true
}

// editChannel returns the copy of an existing channel that FinishChannels stores. A block thus writes each
// channel to the trees once, however many of its packets it sends or settles.
func (e *Editor) editChannel(channelID uint64) *Channel {
	changed := e.changedChannels[channelID]
	if changed == nil {
		changed = new(Channel)
		*changed, _ = e.GetChannel(channelID)
		e.changedChannels[channelID] = changed
	}
	return changed
}

func (e *Editor) storeChannel(channel *Channel) {
	e.records.Set(buildRecordKey(channel.ID), channel.encode())
	if channel.IsClosed() {
		e.closed.Set(protocol.BuildChannelKey(channel.ID), closedValue)
	}
	e.storeChannelState(channel)
}

// HashChannels writes and hashes ahead of Commit the sequences of the channels changed so far. It changes no
// result. It leaves out the records, because the block's settlements change most of their pages again.
func (e *Editor) HashChannels() {
	if !e.counters.isVersion2 {
		return
	}
	for _, channelID := range slices.Sorted(maps.Keys(e.changedChannels)) {
		e.storeChannelState(e.changedChannels[channelID])
	}
	e.provable.Commit()
}

func (e *Editor) storeChannelState(channel *Channel) {
	state := protocol.ChannelState{NextSequence: channel.NextSequence, ClosedAt: channel.ClosedAt}
	e.provable.Set(protocol.BuildChannelKey(channel.ID), state.Encode())
}
