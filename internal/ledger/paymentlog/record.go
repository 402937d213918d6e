package paymentlog

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// KeySize leaves 124 bits of work to match the key of any of 2^28 payments of other senders.
	KeySize = 19
	// RecordSize is a key and a height of 5 bytes.
	RecordSize = 24
)

// Key identifies a sender and a payment ID. A sender can choose some of its bits by trial.
type Key [KeySize]byte

// ComputeKey returns the key of the payment id of sender.
func ComputeKey(sender protocol.Address, id protocol.PaymentID) Key {
	preimage := make([]byte, 0, 4+protocol.AddressSize+protocol.PaymentIDSize)
	digest := sha256.Sum256(append(append(append(preimage, "PRK4"...), sender[:]...), id[:]...))
	return Key(digest[:])
}

// Record is one used payment ID, in the encoding that the log hashes: its key, then the big-endian height of the block
// that used it.
type Record [RecordSize]byte

// NewRecord returns the record of key. height must be below 2^40, and is 0 in a genesis.
func NewRecord(key Key, height uint64) (record Record) {
	binary.BigEndian.PutUint64(record[RecordSize-8:], height)
	copy(record[:], key[:])
	return record
}

// Key returns the key of r.
func (r *Record) Key() Key { return Key(r[:]) }

// Height returns the height of the block that appended r.
func (r *Record) Height() uint64 { return binary.BigEndian.Uint64(r[RecordSize-8:]) & (1<<40 - 1) }

// Head commits to the first Count records of a log. The zero value is that of the empty log.
type Head struct {
	Count uint64
	Hash  protocol.Hash
}

// Extend returns the head after records.
func (h Head) Extend(records []Record) Head {
	var preimage [protocol.HashSize + RecordSize]byte
	for index := range records {
		copy(preimage[:], h.Hash[:])
		copy(preimage[protocol.HashSize:], records[index][:])
		h.Hash = sha256.Sum256(preimage[:])
	}
	h.Count += uint64(len(records))
	return h
}

// Encode returns the value of protocol.BuildPaymentLogKey.
func (h Head) Encode() []byte { return append(protocol.AppendUvarint(nil, h.Count), h.Hash[:]...) }

// DecodeHead parses the result of Head.Encode. An absent value gives the head of the empty log.
func DecodeHead(encoded []byte) (Head, error) {
	if len(encoded) == 0 {
		return Head{}, nil
	}
	reader := protocol.NewReader(encoded)
	head := Head{Count: reader.ReadUvarint("count"), Hash: reader.ReadHash("hash")}
	return head, reader.Finish()
}
