package ledger

import (
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/protocol"
)

// ErrBodyMismatch means that the packets of a RelayReceiveBatch are not those of its batch header.
var ErrBodyMismatch = errors.New("packets do not match the batch header")

// minPacketSize is the size of a packet whose variable-length fields are all empty.
const minPacketSize = 2*protocol.AddressSize + 5

// BatchBody is the prepared body of an incoming batch. It is equal for all relayers and must not be
// modified.
type BatchBody struct {
	Encoded   []byte
	Reference protocol.BodyReference

	packetsRoot    protocol.Hash
	timeoutHeights []uint64 // by packet index
	payouts        []payout // by packet index
	// hasUnknownDenom means that a packet has a denom that an honest counterparty cannot send.
	hasUnknownDenom bool
}

// PrepareBatchBody parses and hashes the packets of an incoming batch. The result aliases encoded.
func (p *Parameters) PrepareBatchBody(encoded []byte) (*BatchBody, error) {
	capacity := min(len(encoded)/minPacketSize, protocol.MaxBatchPackets)
	body := &BatchBody{Encoded: encoded, timeoutHeights: make([]uint64, 0, capacity), payouts: make([]payout, 0, capacity)}
	leafHashes := make([]protocol.Hash, 0, capacity)
	reader := protocol.NewReader(encoded)
	for reader.Len() > 0 && len(leafHashes) < protocol.MaxBatchPackets {
		start := len(encoded) - reader.Len()
		packet := reader.ReadPacket()
		leafHashes = append(leafHashes, protocol.HashLeaf(encoded[start:len(encoded)-reader.Len()]))

		denom, found := p.inboundDenomIndexes[packet.Denom]
		body.hasUnknownDenom = body.hasUnknownDenom || !found
		body.timeoutHeights = append(body.timeoutHeights, packet.TimeoutHeight)
		body.payouts = append(body.payouts, payout{key: bank.Key{Address: packet.Receiver, Denom: denom}, amount: packet.Amount, fee: packet.Fee})
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("batch body: %w", err)
	}
	body.Reference, body.packetsRoot = protocol.NewBodyReference(encoded), protocol.ComputeMerkleRoot(leafHashes)
	return body, nil
}

func (b *BatchBody) checkHeader(header *protocol.BatchHeader) error {
	if len(b.payouts) != header.PacketCount || b.packetsRoot != header.PacketsRoot {
		return fmt.Errorf("%w: %d packets have root %s, but packet_count is %d and packets_root is %s",
			ErrBodyMismatch, len(b.payouts), b.packetsRoot, header.PacketCount, header.PacketsRoot)
	}
	return nil
}

// selectPayouts returns the payouts of the credited packets, which the caller must not modify.
func (b *BatchBody) selectPayouts(credited protocol.Bitmap) []payout {
	if credited.Count() == len(b.payouts) {
		return b.payouts
	}
	selected := make([]payout, 0, credited.Count())
	for index := range b.payouts {
		if credited.IsSet(index) {
			selected = append(selected, b.payouts[index])
		}
	}
	return selected
}
