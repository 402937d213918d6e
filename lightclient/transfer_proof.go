package lightclient

import (
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// transferProofFormat starts an encoded TransferProof and versions it.
const transferProofFormat = "PRP1"

// MaxTransferProofSize bounds an encoded TransferProof. With 21 validators and headers from
// Header.TrimSignatures, one has less than 10 kB.
const MaxTransferProofSize = 2*protocol.MaxHeaderSize + 16<<10 + maxDeclineProofSize

// TransferProof shows that a version 2 block executed a transaction and, for a transfer, what became of
// its packet. Its size grows with the logarithm of the blocks' sizes.
//
//	transaction ID ─ Inclusion ─▶ batch ID, packet index ─ Payment ─▶ batch header ─ Packet ─▶ packet
//	                                                      └ Outcome ─▶ the same batch header, and the packet's bit
type TransferProof struct {
	// Header is the encoded header of the block that executed the transaction.
	Header []byte
	// Inclusion is the transaction's entry of a TransactionsIncluded event of that block.
	Inclusion protocol.EntryProof
	// Payment is the BatchSent entry of a transfer, or the SendsExecuted entry of a send, in the same block.
	// It is nil for other operations.
	Payment *protocol.EntryProof
	// Packet is set if Payment is a BatchSent entry.
	Packet protocol.LeafProof

	// Outcome is nil, the BatchReceived entry that credited the packet, or the BatchSettled entry that
	// acknowledged or refunded it. OutcomeHeader is the encoded header of its block.
	Outcome       *protocol.EntryProof
	OutcomeHeader []byte
	// Decline may be set for a transfer that is not credited, before and after its refund.
	Decline *DeclineProof
}

// Encode returns the canonical encoding of p.
func (p *TransferProof) Encode() []byte {
	buffer := append(make([]byte, 0, len(p.Header)+len(p.OutcomeHeader)+2048), transferProofFormat...)
	buffer = protocol.AppendEntryProof(protocol.AppendBytes(buffer, p.Header), p.Inclusion)
	if buffer = protocol.AppendBool(buffer, p.Payment != nil); p.Payment != nil {
		buffer = protocol.AppendEntryProof(buffer, *p.Payment)
		if p.Payment.Kind == protocol.EventBatchSent {
			buffer = protocol.AppendLeafProof(buffer, p.Packet)
		}
	}
	if buffer = protocol.AppendBool(buffer, p.Outcome != nil); p.Outcome != nil {
		buffer = protocol.AppendEntryProof(protocol.AppendBytes(buffer, p.OutcomeHeader), *p.Outcome)
	}
	if p.Decline != nil {
		buffer = append(buffer, p.Decline.Encode()...)
	}
	return buffer
}

// DecodeTransferProof parses the encoding of TransferProof.Encode, which the result aliases. It verifies
// nothing.
func DecodeTransferProof(encoded []byte) (*TransferProof, error) {
	reader := protocol.NewReader(encoded)
	if format := reader.ReadFixed("format", len(transferProofFormat)); string(format) != transferProofFormat {
		reader.Failf("format", "proof starts with %q, expected %q", format, transferProofFormat)
	}
	proof := &TransferProof{Header: reader.ReadBytes("header", protocol.MaxHeaderSize), Inclusion: reader.ReadEntryProof("inclusion")}
	if reader.ReadBool("has_payment") {
		proof.Payment = new(reader.ReadEntryProof("payment"))
		if proof.Payment.Kind == protocol.EventBatchSent {
			proof.Packet = reader.ReadLeafProof("packet")
		}
	}
	if reader.ReadBool("has_outcome") {
		proof.OutcomeHeader = reader.ReadBytes("outcome_header", protocol.MaxHeaderSize)
		proof.Outcome = new(reader.ReadEntryProof("outcome"))
	}
	if reader.Len() > 0 {
		proof.Decline = readDeclineProof(reader)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return proof, nil
}
