package lightclient

import (
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// declineProofFormat starts an encoded DeclineProof and versions it.
const declineProofFormat = "PRD1"

const maxDeclineProofSize = 2*protocol.MaxHeaderSize + protocol.MaxStateValueSize + protocol.MaxStateProofSize + 8<<10

// DeclineProof shows that the destination declined the packet of a TransferProof, and why. Its encoding is an
// optional suffix of that proof's. A gateway sends it in a separate field.
type DeclineProof struct {
	// Delivery is the BatchReceived entry that lacks the packet's bit, in the block of the encoded Header.
	Header   []byte
	Delivery protocol.EntryProof
	// History is the encoded protocol.InboundHistory, and HistoryProof its proof under the encoded HistoryHeader,
	// which is not below Header. All three are empty before version 3.
	HistoryHeader []byte
	History       []byte
	HistoryProof  []byte
}

// Encode returns the canonical encoding of p.
func (p *DeclineProof) Encode() []byte {
	buffer := protocol.AppendEntryProof(protocol.AppendBytes([]byte(declineProofFormat), p.Header), p.Delivery)
	if buffer = protocol.AppendBytes(buffer, p.History); len(p.History) > 0 {
		buffer = protocol.AppendBytes(protocol.AppendBytes(buffer, p.HistoryHeader), p.HistoryProof)
	}
	return buffer
}

func readDeclineProof(reader *protocol.Reader) *DeclineProof {
	if format := reader.ReadFixed("format", len(declineProofFormat)); string(format) != declineProofFormat {
		reader.Failf("format", "the trailing bytes start with %q, expected %q", format, declineProofFormat)
	}
	proof := &DeclineProof{
		Header:   reader.ReadBytes("decline_header", protocol.MaxHeaderSize),
		Delivery: reader.ReadEntryProof("delivery"),
		History:  reader.ReadBytes("history", protocol.MaxStateValueSize),
	}
	if len(proof.History) > 0 {
		proof.HistoryHeader = reader.ReadBytes("history_header", protocol.MaxHeaderSize)
		proof.HistoryProof = reader.ReadBytes("history_proof", protocol.MaxStateProofSize)
	}
	return proof
}

// ProvenDecline is the content of a verified DeclineProof.
type ProvenDecline struct {
	// Header is that of the destination's block that declined the packet.
	Header *Header
	Cause  protocol.DeclineCause
}

// Describe adds the refund time of a packet with timeoutHeight, on a destination with blockInterval.
func (d *ProvenDecline) Describe(timeoutHeight uint64, blockInterval time.Duration) *protocol.Decline {
	decline := &protocol.Decline{Cause: d.Cause, Height: d.Header.Height()}
	if blockCount := timeoutHeight - decline.Height; blockCount <= uint64(protocol.MaxTimeout/blockInterval) {
		decline.RefundTime = d.Header.CommitTime().Add(time.Duration(blockCount) * blockInterval).UTC()
	}
	return decline
}

func (p *DeclineProof) verify(verifyHeader HeaderVerifier, transfer *ProvenTransfer) (*ProvenDecline, error) {
	header, err := verifyHeader(p.Header)
	if err != nil {
		return nil, err
	}
	received, err := verifyEventEntry[*protocol.BatchReceived](header, &p.Delivery)
	if err != nil {
		return nil, err
	}
	packetIndex := transfer.Transaction.PacketIndex
	if received.Batch != transfer.Batch || received.Credited.IsSet(packetIndex) || header.Height() >= transfer.Packet.TimeoutHeight {
		return nil, fmt.Errorf("%w: block %d did not decline packet %d of batch %v",
			ErrInvalidProof, header.Height(), packetIndex, transfer.Batch.BatchID)
	}
	proven := &ProvenDecline{Header: header, Cause: protocol.DeclineUnknown}
	if len(p.History) == 0 {
		return proven, nil
	}
	history, err := p.verifyHistory(verifyHeader, header.Height())
	if err != nil {
		return nil, err
	}
	proven.Cause = history.FindDeclineCause(&transfer.Packet, transfer.Batch.Ordered, header.Height())
	return proven, nil
}

func (p *DeclineProof) verifyHistory(verifyHeader HeaderVerifier, minHeight uint64) (protocol.InboundHistory, error) {
	header, err := verifyHeader(p.HistoryHeader)
	if err != nil {
		return nil, err
	}
	if header.Height() < minHeight {
		return nil, fmt.Errorf("%w: the inbound history is of height %d, expected at least %d", ErrInvalidProof, header.Height(), minHeight)
	}
	entry := Entry{Key: protocol.BuildInboundHistoryKey(), Value: p.History}
	if err := VerifyEntry(header.Trailer.ProtocolRoot, entry, p.HistoryProof); err != nil {
		return nil, err
	}
	return protocol.DecodeInboundHistory(p.History)
}
