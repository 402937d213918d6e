package mirror

import (
	"context"

	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Decline is a declined transfer's description with its encoded lightclient.DeclineProof.
type Decline struct {
	*protocol.Decline
	Proof []byte
}

// ProveDecline adds the cause to declined, a packet of l. Without an answer from the counterparty's validators, the
// cause is protocol.DeclineUnknown.
func (l *Ledger) ProveDecline(ctx context.Context, declined *index.DeclinedPacket) *Decline {
	destination := l.Counterparty
	height := declined.Header.Height()
	minHeight := max(height, destination.Source.GetTipHeight())
	proven := lightclient.ProvenDecline{Header: declined.Header, Cause: protocol.DeclineUnknown}
	if state, err := destination.proveSharedState(ctx, protocol.BuildInboundHistoryKey(), minHeight); err == nil && state.Value != nil {
		history, _ := protocol.DecodeInboundHistory(state.Value) // The ledger encoded this proven value.
		proven.Cause = history.FindDeclineCause(&declined.Packet, declined.IsOrdered, height)
		declined.Proof.HistoryHeader = state.Header.Encoded
		declined.Proof.History = state.Value
		declined.Proof.HistoryProof = state.Proof
	}
	decline := proven.Describe(declined.Packet.TimeoutHeight, destination.Source.Schedule().BlockInterval)
	return &Decline{Decline: decline, Proof: declined.Proof.Encode()}
}
