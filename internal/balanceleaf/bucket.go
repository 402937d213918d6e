// Package balanceleaf defines the bytes and hashes of the balance trie, which the
// ledger writes and light clients verify.
//
// A bucket is a concatenation of account records in ascending address order:
//
//	record  = address | uint16 length of the balances | balance...
//	balance = uint8 denom index | uint8 amount length | big-endian amount
//
// The encoding is canonical: a record has at least one balance, denom indexes
// ascend, and an amount is nonzero and has no leading zero byte. Except for
// Validate, the functions here require canonical input.
package balanceleaf

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/proofrelay/proofrelay/internal/batchhash"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// MaxAccounts is the most accounts in a leaf. A subtree with more is an inner node.
	MaxAccounts = 16
	// MaxDepth is the number of address bits, which bounds the depth of a leaf.
	MaxDepth = protocol.AddressSize * 8
	// MaxSize bounds the encoded size of a leaf's bucket.
	MaxSize = MaxAccounts * (recordHeaderSize + 256*(1+protocol.MaxAmountSize))

	leafDomain  = "proofrelay/balance-leaf/v1"
	innerDomain = "proofrelay/balance-node/v1"
)

// Bucket is a sorted sequence of encoded account records.
type Bucket []byte

// Hash returns the hash of the leaf that holds b. An empty subtree is the leaf of an empty bucket.
func (b Bucket) Hash() (hash protocol.Hash) {
	hasher := sha256.New()
	hasher.Write([]byte(leafDomain))
	hasher.Write(b)
	hasher.Sum(hash[:0])
	return hash
}

// HashChildren returns the hash of an inner node.
func HashChildren(left, right *protocol.Hash) protocol.Hash {
	preimage := append(make([]byte, 0, 128), innerDomain...)
	return sha256.Sum256(append(append(preimage, left[:]...), right[:]...))
}

// QueueHash makes batch write b.Hash() to hash.
func (b Bucket) QueueHash(batch *batchhash.Batch, hash *protocol.Hash) {
	batch.AddMessage(hash[:], []byte(leafDomain), b)
}

// QueueChildrenHash makes batch write HashChildren(left, right) to hash.
func QueueChildrenHash(batch *batchhash.Batch, hash, left, right *protocol.Hash) {
	prefix := append(make([]byte, 0, len(innerDomain)+protocol.HashSize), innerDomain...)
	batch.AddMessage(hash[:], append(prefix, left[:]...), right[:])
}

// SelectSide returns the child, 0 or 1, that holds address below a node at depth.
func SelectSide(address *protocol.Address, depth int) int {
	return int(address[depth/8] >> (7 - depth%8) & 1)
}

// CutRecord splits a non-empty bucket after its first record.
func (b Bucket) CutRecord() (Record, Bucket) {
	size := b.GetFirstRecordSize()
	return Record(b[:size]), b[size:]
}

// GetFirstRecordSize returns the size of the first record of a non-empty bucket.
func (b Bucket) GetFirstRecordSize() int {
	return recordHeaderSize + int(binary.BigEndian.Uint16(b[protocol.AddressSize:]))
}

// Records iterates over the records in address order.
func (b Bucket) Records() iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for rest := b; len(rest) > 0; {
			var record Record
			if record, rest = rest.CutRecord(); !yield(record) {
				return
			}
		}
	}
}

// SplitAt returns the records below address, its own record or nil, and the records above it.
func (b Bucket) SplitAt(address *protocol.Address) (below Bucket, own Record, above Bucket) {
	for above = b; len(above) > 0; {
		record, rest := above.CutRecord()
		order := record.Address().Compare(*address)
		if order == 0 {
			return b[:len(b)-len(above)], record, rest
		}
		if order > 0 {
			break
		}
		above = rest
	}
	return b[:len(b)-len(above)], nil, above
}

// StartsWithRecord reports whether b is long enough for CutRecord.
func (b Bucket) StartsWithRecord() bool {
	return len(b) >= recordHeaderSize && len(b) >= b.GetFirstRecordSize()
}

// Validate returns an error unless b is canonical.
func (b Bucket) Validate() error {
	var previous, record Record
	for len(b) > 0 {
		if !b.StartsWithRecord() {
			return fmt.Errorf("account record is truncated at %d bytes", len(b))
		}
		record, b = b.CutRecord()
		if previous != nil && bytes.Compare(previous.Address()[:], record.Address()[:]) >= 0 {
			return fmt.Errorf("address %x is out of order", record.Address()[:])
		}
		if !record.hasCanonicalBalances() {
			return fmt.Errorf("balances of address %x are not canonical", record.Address()[:])
		}
		previous = record
	}
	return nil
}
