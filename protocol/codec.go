package protocol

import (
	"encoding/binary"
	"fmt"
)

// AppendUvarint appends value as a minimal unsigned LEB128 integer.
func AppendUvarint(buffer []byte, value uint64) []byte {
	return binary.AppendUvarint(buffer, value)
}

// AppendBytes appends the length of value, then value.
func AppendBytes[T ~[]byte | ~string](buffer []byte, value T) []byte {
	return append(AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendBool appends 1 for true and 0 for false.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// Reader decodes canonical values from a byte slice. The first failure is sticky: later reads
// return zero values, and Err and Finish report that failure as a *Rejection naming the field.
type Reader struct {
	remaining []byte
	err       error
	// packetDenom is the denom of the latest packet. The next one shares the string if it has the same denom.
	packetDenom string
}

// NewReader returns a Reader over encoded.
func NewReader(encoded []byte) *Reader {
	return &Reader{remaining: encoded}
}

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.remaining) }

// Err returns the first failure, if any.
func (r *Reader) Err() error { return r.err }

// Finish returns the first failure, or an error if unread bytes remain.
func (r *Reader) Finish() error {
	if len(r.remaining) > 0 {
		r.Failf("encoding", "%d trailing bytes", len(r.remaining))
	}
	return r.err
}

// Failf records a decoding failure of field, unless one is already recorded.
func (r *Reader) Failf(field, format string, arguments ...any) {
	if r.err == nil {
		r.err = &Rejection{Code: CodeMalformed, Field: field, Reason: fmt.Sprintf(format, arguments...)}
	}
	r.remaining = nil
}

// ReadFixed returns the next length bytes, or nil on failure.
func (r *Reader) ReadFixed(field string, length int) []byte {
	if length > len(r.remaining) {
		r.Failf(field, "needs %d bytes, but %d remain", length, len(r.remaining))
		return nil
	}
	value := r.remaining[:length:length]
	r.remaining = r.remaining[length:]
	return value
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8(field string) uint8 {
	if value := r.ReadFixed(field, 1); value != nil {
		return value[0]
	}
	return 0
}

// ReadBool reads one byte that must be 0 or 1.
func (r *Reader) ReadBool(field string) bool {
	value := r.ReadUint8(field)
	if value > 1 {
		r.Failf(field, "boolean byte is %d, expected 0 or 1", value)
	}
	return value == 1
}

// ReadUvarint reads a minimal unsigned LEB128 integer.
func (r *Reader) ReadUvarint(field string) uint64 {
	value, length := binary.Uvarint(r.remaining)
	if length <= 0 || (length > 1 && r.remaining[length-1] == 0) {
		r.Failf(field, "integer is truncated, overflows 64 bits or is not minimally encoded")
		return 0
	}
	r.remaining = r.remaining[length:]
	return value
}

// ReadCount reads an element count. It fails above maxCount or above the number of unread bytes,
// so the result is safe to allocate.
func (r *Reader) ReadCount(field string, maxCount int) int {
	count := r.ReadUvarint(field)
	switch {
	case count > uint64(maxCount):
		r.Failf(field, "length %d exceeds the limit of %d", count, maxCount)
	case count > uint64(len(r.remaining)):
		r.Failf(field, "length %d exceeds the %d remaining bytes", count, len(r.remaining))
	default:
		return int(count)
	}
	return 0
}

// ReadListCount is ReadCount for elements of at least minElementSize encoded bytes. A slice of the
// result's length thus occupies memory in proportion to the input.
func (r *Reader) ReadListCount(field string, maxCount, minElementSize int) int {
	count := r.ReadCount(field, maxCount)
	if count*minElementSize > len(r.remaining) {
		r.Failf(field, "%d elements exceed the %d remaining bytes", count, len(r.remaining))
		return 0
	}
	return count
}

// ReadBytes reads a length-prefixed byte string of at most maxLength bytes. An empty one is nil.
func (r *Reader) ReadBytes(field string, maxLength int) []byte {
	length := r.ReadCount(field, maxLength)
	if length == 0 {
		return nil
	}
	return r.ReadFixed(field, length)
}

// ReadString reads a length-prefixed string of at most maxLength bytes.
func (r *Reader) ReadString(field string, maxLength int) string {
	return string(r.ReadBytes(field, maxLength))
}

// updateString is ReadString into *value. It does not allocate if *value already has the same content.
func (r *Reader) updateString(value *string, field string, maxLength int) {
	if encoded := r.ReadBytes(field, maxLength); string(encoded) != *value {
		*value = string(encoded)
	}
}

// ReadHash reads a 32-byte hash.
func (r *Reader) ReadHash(field string) (hash Hash) {
	copy(hash[:], r.ReadFixed(field, HashSize))
	return hash
}

// ReadAddress reads a 20-byte address.
func (r *Reader) ReadAddress(field string) (address Address) {
	copy(address[:], r.ReadFixed(field, AddressSize))
	return address
}

// ReadPublicKey reads a 32-byte Ed25519 public key.
func (r *Reader) ReadPublicKey(field string) (publicKey PublicKey) {
	copy(publicKey[:], r.ReadFixed(field, PublicKeySize))
	return publicKey
}

// ReadSignature reads a 64-byte Ed25519 signature.
func (r *Reader) ReadSignature(field string) (signature Signature) {
	copy(signature[:], r.ReadFixed(field, SignatureSize))
	return signature
}
