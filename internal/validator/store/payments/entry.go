package payments

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
)

// An entry is stored as a fingerprint of 56 bits and a position of 40 bits, both big-endian.
const (
	entrySize       = 12
	fingerprintBits = 56
)

// entry says that the key of the record at position has fingerprint. Different keys may share a fingerprint.
type entry struct{ fingerprint, position uint64 }

func appendEntry(buffer []byte, e entry) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, e.fingerprint<<8|e.position>>32), uint32(e.position))
}

func decodeEntry(encoded []byte) entry {
	upper := binary.BigEndian.Uint64(encoded)
	return entry{fingerprint: upper >> 8, position: upper&0xff<<32 | uint64(binary.BigEndian.Uint32(encoded[8:]))}
}

func getPrefix(fingerprint uint64) uint32 { return uint32(fingerprint >> (fingerprintBits - 32)) }

// salt is a validator's random AES key for fingerprints. A customer can search for payment keys with any property,
// but cannot know their fingerprints, so those are uniform. The filter, the sort and the merge rely on that.
type salt struct {
	key    [16]byte
	cipher cipher.Block
}

func newSalt(key [16]byte) *salt {
	block, _ := aes.NewCipher(key[:]) // It fails only for a wrong key size.
	return &salt{key: key, cipher: block}
}

// computeFingerprint encrypts a prefix of key, which is itself a hash, and overwrites scratch.
func (s *salt) computeFingerprint(key paymentlog.Key, scratch *[aes.BlockSize]byte) uint64 {
	copy(scratch[:], key[:])
	s.cipher.Encrypt(scratch[:], scratch[:])
	return binary.BigEndian.Uint64(scratch[:]) >> (64 - fingerprintBits)
}

// appendEntries appends the entries of chunk, whose first record is at firstPosition.
func (s *salt) appendEntries(entries []entry, chunk paymentlog.Chunk, firstPosition uint64) []entry {
	var scratch [aes.BlockSize]byte
	for index := range chunk.CountRecords() {
		entries = append(entries, entry{s.computeFingerprint(chunk.GetRecord(index).Key(), &scratch), firstPosition + index})
	}
	return entries
}

// entrySorter sorts entries by fingerprint, and reuses its buffers.
type entrySorter struct {
	offsets []uint32
	sorted  []entry
}

// sortEntries requires fingerprints that are uniform below their first commonBits bits. A counting sort then leaves
// about one entry per bucket, and an insertion sort takes linear time. The result is valid until the next call.
func (s *entrySorter) sortEntries(entries []entry, commonBits int) []entry {
	bucketCount := uint64(1) << bits.Len(uint(len(entries)/2))
	shift := fingerprintBits - commonBits - bits.TrailingZeros64(bucketCount)
	s.offsets = append(s.offsets[:0], make([]uint32, bucketCount+1)...)
	s.sorted = slices.Grow(s.sorted[:0], len(entries))[:len(entries)]
	offsets, sorted := s.offsets, s.sorted
	for _, e := range entries {
		offsets[e.fingerprint>>shift&(bucketCount-1)+1]++
	}
	for bucket := range bucketCount {
		offsets[bucket+1] += offsets[bucket]
	}
	for _, e := range entries {
		offset := &offsets[e.fingerprint>>shift&(bucketCount-1)]
		sorted[*offset] = e
		*offset++
	}
	for end := range sorted {
		for index := end; index > 0 && sorted[index].fingerprint < sorted[index-1].fingerprint; index-- {
			sorted[index], sorted[index-1] = sorted[index-1], sorted[index]
		}
	}
	return sorted
}
