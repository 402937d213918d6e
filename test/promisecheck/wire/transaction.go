package wire

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"slices"
)

// The kinds of transactions that the checker signs.
const (
	KindTransfer      = 1
	KindSend          = 2
	KindOpenChannel   = 3
	KindGovernance    = 4
	KindCloseChannel  = 5
	KindCancelPayment = 6
)

// Payment is the common part of a transfer, a send and a packet.
type Payment struct {
	Receiver    Address
	Denom       string
	Amount, Fee Amount
	Memo        string
}

func (r *reader) readPayment() Payment {
	return Payment{Receiver: r.readAddress(), Denom: r.readString(), Amount: r.readAmount(), Fee: r.readAmount(), Memo: r.readString()}
}

// Transaction has the fields of all kinds. Of Payment, OpenChannel, CloseChannel and CancelPayment use only Denom and Fee.
type Transaction struct {
	NetworkID        Hash
	LedgerID         string
	ValidUntilHeight uint64
	// Sequence and ValidFromHeight are encoded only with HasSequence.
	HasSequence               bool
	Sequence, ValidFromHeight uint64
	PaymentID                 PaymentID
	Kind                      uint8
	Payment
	ChannelID, TimeoutHeight uint64
	Ordered, Shared          bool
	// ApprovedProposal is the result of Ledger.ApproveProposal.
	ApprovedProposal []byte
}

// HasPaymentID reports whether the transaction has the form "PRT4".
func (t Transaction) HasPaymentID() bool { return t.PaymentID != PaymentID{} }

// Sign draws a nonce and returns the transaction's ID and encoding.
func (t Transaction) Sign(key Key) (Hash, []byte) {
	var nonce [16]byte
	_, _ = rand.Read(nonce[:]) // crypto/rand never fails.
	tag := "PRT2"
	var sequence []byte
	if t.HasSequence {
		tag = "PRT3"
		sequence = binary.AppendUvarint(binary.AppendUvarint(nil, t.Sequence), t.ValidFromHeight)
	}
	signed := slices.Concat(appendString([]byte(tag), t.LedgerID), key.Public, t.NetworkID[:], sequence, nonce[:])
	if t.HasPaymentID() {
		signed = slices.Concat(appendString([]byte("PRT4"), t.LedgerID), []byte{0}, key.Public, t.NetworkID[:],
			[]byte{encodeBool(t.HasSequence)}, sequence, t.PaymentID[:], nonce[:])
	}
	signed = t.appendOperation(binary.AppendUvarint(signed, t.ValidUntilHeight))
	return ComputeHash(signed), append(signed, ed25519.Sign(key.Private, signed)...)
}

// appendOperation encodes amounts as strings: for a length of at most 32, u8 and uint are the same byte.
func (t Transaction) appendOperation(buffer []byte) []byte {
	buffer = append(buffer, t.Kind)
	if t.Kind == KindGovernance {
		return append(buffer, t.ApprovedProposal...)
	}
	if t.Kind == KindOpenChannel {
		buffer = append(buffer, encodeBool(t.Ordered), encodeBool(t.Shared))
	}
	if t.Kind == KindCloseChannel {
		buffer = binary.AppendUvarint(buffer, t.ChannelID)
	}
	if t.Kind != KindTransfer && t.Kind != KindSend {
		return appendString(appendString(buffer, t.Denom), string(t.Fee))
	}
	buffer = append(buffer, t.Receiver[:]...)
	for _, field := range []string{t.Denom, string(t.Amount), string(t.Fee), t.Memo} {
		buffer = appendString(buffer, field)
	}
	if t.Kind == KindTransfer {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, t.ChannelID), t.TimeoutHeight)
	}
	return buffer
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}

// EncodeNonInclusion returns the bytes that a validator signs to state that a range of blocks did not execute id.
func (l Ledger) EncodeNonInclusion(id Hash, firstHeight, lastHeight uint64) []byte {
	statement := slices.Concat(appendString([]byte("PRN2"), l.ID), l.NetworkID[:], id[:])
	return binary.AppendUvarint(binary.AppendUvarint(statement, firstHeight), lastHeight)
}
