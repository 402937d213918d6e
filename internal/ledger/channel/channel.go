package channel

import "github.com/proofrelay/proofrelay/protocol"

// Settings are the properties of an outgoing channel that never change.
type Settings struct {
	Ordered bool
	// Shared lets accounts other than Opener send on an ordered channel.
	Shared bool
	// Opener is zero for channel 0.
	Opener protocol.Address
}

// Encode implements statetree.Value.
func (s Settings) Encode() []byte {
	return append(protocol.AppendBool(protocol.AppendBool(nil, s.Ordered), s.Shared), s.Opener[:]...)
}

func decodeSettings(_, encoded []byte) (Settings, error) {
	reader := protocol.NewReader(encoded)
	settings := Settings{Ordered: reader.ReadBool("ordered"), Shared: reader.ReadBool("shared"), Opener: reader.ReadAddress("opener")}
	return settings, reader.Finish()
}

// Channel is the source's end of a channel.
type Channel struct {
	ID uint64
	Settings
	SendState protocol.SendState
}

// IsClosed reports whether a refund has closed the channel.
func (c *Channel) IsClosed() bool { return c.SendState.ClosedAt != protocol.NeverClosed }

// CheckSender returns a *protocol.Rejection unless sender may append a packet.
func (c *Channel) CheckSender(sender protocol.Address) error {
	if c.IsClosed() {
		return protocol.Rejectf(protocol.CodeChannelClosed, "channel_id", c.ID,
			"the ordered channel closed when sequence %d was refunded; open a new channel", c.SendState.ClosedAt)
	}
	if c.Ordered && !c.Shared && sender != c.Opener {
		return protocol.Rejectf(protocol.CodeUnauthorized, "channel_id", c.ID, "only its opener may send on an ordered channel that is not shared")
	}
	return nil
}

// GetChannel returns an outgoing channel.
func (v View) GetChannel(channelID uint64) (channel Channel, found bool) {
	key := protocol.BuildSendStateKey(channelID)
	settings, found := v.settingsEntries.Get(key)
	if !found {
		return Channel{}, false
	}
	encoded, _ := v.provableEntries.Get(key)
	sendState, _ := protocol.DecodeSendState(encoded) // Only storeSendState writes this key.
	return Channel{ID: channelID, Settings: settings, SendState: sendState}, true
}

// OpenChannel creates an outgoing channel and returns its ID. IDs are consecutive from 0.
func (e *Editor) OpenChannel(settings Settings) uint64 {
	channelID := uint64(e.settings.Len())
	e.settings.Set(protocol.BuildSendStateKey(channelID), settings)
	e.storeSendState(&Channel{ID: channelID, SendState: protocol.SendState{ClosedAt: protocol.NeverClosed}})
	return channelID
}

func (e *Editor) storeSendState(channel *Channel) {
	e.provable.Set(protocol.BuildSendStateKey(channel.ID), channel.SendState.Encode())
}
