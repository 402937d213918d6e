package index

import (
	"github.com/proofrelay/proofrelay/internal/proofbuilder"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// DeclinedPacket is a packet whose batch the destination took before the timeout, without crediting the packet.
type DeclinedPacket struct {
	Packet    protocol.Packet
	IsOrdered bool
	// Header is that of the destination's block. Proof has no history.
	Header *lightclient.Header
	Proof  *lightclient.DeclineProof
}

// FindDecline returns nil unless the destination's index has a block that declined the transaction. It must
// follow RefreshOutcome, and reads nothing for a transfer that proceeds normally.
func (t *Transaction) FindDecline() (*DeclinedPacket, error) {
	if t.Outcome != lightclient.OutcomeRefunded && (t.Outcome != lightclient.OutcomeIncluded || !t.isDelivered) {
		return nil, nil
	}
	packetIndex := t.location.payment.entryIndex
	event, err := t.findBatchEvent(t.index.counterparty, protocol.EventBatchReceived, func(event *provableEvent) bool {
		return event.block.hasEntryTree && !event.credited.IsSet(packetIndex)
	})
	if event == nil {
		return nil, err
	}
	packet, err := event.batch.VerifyPacket(packetIndex, t.payment.trees.Packets.ProveLeaf(packetIndex))
	if err != nil || event.position.Height >= packet.TimeoutHeight {
		return nil, err
	}
	proof := proofbuilder.BuildDeclineProof(event.trees)
	header, err := lightclient.DecodeHeader(proof.Header)
	if err != nil {
		return nil, err
	}
	return &DeclinedPacket{Packet: packet, IsOrdered: event.batch.Ordered, Header: header, Proof: proof}, nil
}
