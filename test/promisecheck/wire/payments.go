package wire

import (
	"encoding/binary"
	"slices"
)

// PaymentID is zero in a transaction that has none.
type PaymentID [16]byte

// DerivePaymentID hashes a client's identifier.
func DerivePaymentID(identifier string) PaymentID {
	hash := ComputeHash([]byte("PRI4" + identifier))
	return PaymentID(hash[:len(PaymentID{})])
}

// PaymentKey is what at most one executed transaction of a ledger may have.
type PaymentKey struct {
	Sender    Address
	PaymentID PaymentID
}

// RecordedPayment is an entry of a payments_recorded event.
type RecordedPayment struct {
	PaymentKey
	TransactionID Hash
	Kind          uint8
	// Denom and Fee are set only for KindCancelPayment.
	Denom string
	Fee   Amount
}

func (r *reader) readRecordedPayment() RecordedPayment {
	key := PaymentKey{Sender: r.readAddress(), PaymentID: PaymentID(r.readFixed(len(PaymentID{})))}
	payment := RecordedPayment{PaymentKey: key, TransactionID: r.readHash(), Kind: r.readUint8()}
	if payment.Kind == KindCancelPayment {
		payment.Denom = r.readString()
		payment.Fee = r.readAmount()
	}
	return payment
}

// PaymentUse is a validator's claim about one payment ID. No signature covers Height.
type PaymentUse struct {
	PaymentID PaymentID `json:"-"`
	Used      bool
	Height    uint64 `json:",string"`
}

// EncodePaymentAttestation returns the bytes that a validator signs to state which IDs the blocks up to height have used.
func (l Ledger) EncodePaymentAttestation(sender Address, height uint64, uses []PaymentUse) []byte {
	var encodedUses []byte
	for _, use := range uses {
		encodedUses = append(append(encodedUses, use.PaymentID[:]...), encodeBool(use.Used))
	}
	usesHash := ComputeHash(encodedUses)
	return slices.Concat(appendString([]byte("PRU4"), l.ID), l.NetworkID[:], sender[:], binary.AppendUvarint(nil, height), usesHash[:])
}
