package channel

import "github.com/proofrelay/proofrelay/protocol"

// Relayer listings and timeouts need the ClosedAt of every packet in flight, and nearly all their channels are
// open. So the closed channels that are not deleted have a small index. It is derived, and outside every root.

// GetClosedAt returns the ClosedAt of a channel that is not deleted, such as one with an unsettled packet.
func (v View) GetClosedAt(channelID uint64) uint64 {
	if v.counters.isVersion2 && v.changedChannels[channelID] == nil {
		if _, isClosed := v.closedEntries.Get(protocol.BuildChannelKey(channelID)); !isClosed {
			return protocol.NeverClosed
		}
	}
	channel, _ := v.GetChannel(channelID)
	return channel.ClosedAt
}

// closedValue is the value of every key in the index.
var closedValue = []byte{1}

func (s *State) rebuildClosedIndex() {
	editor := s.closed.Edit()
	for key, encoded := range s.provable.Prefix([]byte{protocol.KeyPrefixChannel}) {
		if state, _ := protocol.DecodeChannelState(encoded); state.ClosedAt != protocol.NeverClosed {
			editor.Set(key, closedValue)
		}
	}
	s.closed = editor.Commit()
}
