package statusreport

import (
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// StateReader returns the proven value of key on the destination at minHeight or later, or nil if it has none.
type StateReader func(key []byte, minHeight uint64) []byte

// ResolveDeclineCause returns status, or a copy with the cause of a decline on an ordered channel that its proof leaves
// unknown. That proof cannot tell an inflow limit from an uncredited predecessor. The destination's end of the channel can,
// because it stays at the first uncredited sequence until the channel has closed.
func ResolveDeclineCause(status *txstatus.Status, readState StateReader) *txstatus.Status {
	if status.Decline == nil || status.Decline.Cause != protocol.DeclineUnknown || !status.Ordered {
		return status
	}
	decline := *status.Decline
	end, err := protocol.DecodeChannelEnd(readState(protocol.BuildChannelEndKey(status.ChannelID), decline.Height))
	if err != nil || end.StreamID != status.StreamID {
		return status
	}
	if end.NextSequence < status.Sequence {
		decline.Cause = protocol.DeclineOutOfOrder
	} else if history, err := protocol.DecodeInboundHistory(readState(protocol.BuildInboundHistoryKey(), decline.Height)); err == nil {
		decline.Cause = history.FindDeclineCause(&status.Packet, false, decline.Height) // Its order was not the cause.
	}
	resolved := *status
	resolved.Decline = &decline
	return &resolved
}
