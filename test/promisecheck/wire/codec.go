// Package wire is the checker's own implementation of docs/encoding.md. It deliberately repeats what the
// product's packages do, so that an encoding or verification bug there cannot hide itself.
package wire

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/big"
	"math/bits"
)

// Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// ComputeHash hashes the concatenation of parts.
func ComputeHash(parts ...[]byte) Hash { return sha256.Sum256(bytes.Join(parts, nil)) }

// computeMerkleRoot implements RFC 6962.
func computeMerkleRoot(leaves [][]byte) Hash {
	switch len(leaves) {
	case 0:
		return ComputeHash()
	case 1:
		return ComputeHash([]byte{0}, leaves[0])
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	left := computeMerkleRoot(leaves[:split])
	right := computeMerkleRoot(leaves[split:])
	return ComputeHash([]byte{1}, left[:], right[:])
}

// Amount holds big-endian bytes without leading zeros, which makes equal amounts comparable with ==.
type Amount string

// NewAmount converts a non-negative integer.
func NewAmount(value *big.Int) Amount { return Amount(value.Bytes()) }

// Int returns the amount as a new integer.
func (a Amount) Int() *big.Int { return new(big.Int).SetBytes([]byte(a)) }

func (a Amount) String() string { return a.Int().String() }

func appendString(buffer []byte, value string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// reader decodes primitive types. After the first error it returns zero values.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) setError(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, arguments...)
	}
	r.rest = nil
}

// readFixed always returns size bytes, so size must not come from the input unchecked.
func (r *reader) readFixed(size int) []byte {
	if size > len(r.rest) {
		r.setError("expected %d bytes, found %d", size, len(r.rest))
		return make([]byte, size)
	}
	value := r.rest[:size]
	r.rest = r.rest[size:]
	return value
}

func (r *reader) readUint() uint64 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.setError("truncated or overflowing uint")
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

func (r *reader) readLength() int {
	length := r.readUint()
	if length > uint64(len(r.rest)) {
		r.setError("length %d exceeds the remaining %d bytes", length, len(r.rest))
		return 0
	}
	return int(length)
}

func (r *reader) readUint8() uint8     { return r.readFixed(1)[0] }
func (r *reader) readBool() bool       { return r.readUint8() == 1 }
func (r *reader) readBytes() []byte    { return r.readFixed(r.readLength()) }
func (r *reader) readString() string   { return string(r.readBytes()) }
func (r *reader) readAmount() Amount   { return Amount(r.readFixed(int(r.readUint8()))) }
func (r *reader) readHash() Hash       { return Hash(r.readFixed(len(Hash{}))) }
func (r *reader) readAddress() Address { return Address(r.readFixed(len(Address{}))) }

func (r *reader) readConstant(expected string) {
	if actual := string(r.readFixed(len(expected))); actual != expected {
		r.setError("found %q, expected %q", actual, expected)
	}
}

// checkEnd returns the first error, or an error if input remains.
func (r *reader) checkEnd() error {
	if len(r.rest) > 0 {
		r.setError("%d trailing bytes", len(r.rest))
	}
	return r.err
}
