// Package batchhash computes SHA-256 or SHA-512 digests of many short messages. With AVX-512, each lane of
// a vector hashes one message, which is several times as fast as hashing them in turn (journal/validator-cpu.md).
//
// The standard library hashes long messages and small remainders. It hashes everything on other processors,
// after a failed self-test, and with GODEBUG=cpu.avx512f=off.
package batchhash

//go:generate go run ./generate -out compress_amd64.s -pkg batchhash

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"sync"
)

const (
	vectorSize   = 64
	maxLaneCount = 16
	// laneSize is the longest padded message that a lane holds. It suffices for a typical leaf of the balance trie.
	laneSize = 896
	// A state has 8 words and a block 16, and the padding ends with a length of 2 words.
	stateWordCount  = 8
	blockWordCount  = 16
	lengthWordCount = 2
)

type (
	// laneMessages holds one padded message per lane.
	laneMessages [maxLaneCount][laneSize]byte
	// laneDigests is the concatenated digests of all lanes.
	laneDigests [stateWordCount * vectorSize]byte
	// kernel hashes the first blockCount blocks of each lane.
	kernel func(digests *laneDigests, messages *laneMessages, blockCount int)
)

// Algorithm is a function of the SHA-2 family.
type Algorithm struct {
	wordSize   int
	sumMessage func(digest, message []byte)
	// getKernel returns nil if the standard library must hash everything.
	getKernel func() kernel
}

// The supported algorithms.
var (
	SHA256 = newAlgorithm(4, func(digest, message []byte) { *(*[sha256.Size]byte)(digest) = sha256.Sum256(message) })
	SHA512 = newAlgorithm(8, func(digest, message []byte) { *(*[sha512.Size]byte)(digest) = sha512.Sum512(message) })
)

func newAlgorithm(wordSize int, sumMessage func(digest, message []byte)) *Algorithm {
	a := &Algorithm{wordSize: wordSize, sumMessage: sumMessage}
	a.getKernel = sync.OnceValue(func() kernel {
		if candidate := newKernel(wordSize); candidate != nil && a.passesSelfTest(candidate) {
			return candidate
		}
		return nil
	})
	return a
}

// passesSelfTest compares candidate with the standard library for every length that a lane holds.
func (a *Algorithm) passesSelfTest(candidate kernel) bool {
	sumAllLengths := func(hashLanes kernel) []byte {
		batch := &Batch{algorithm: a, hashLanes: hashLanes}
		digests := make([]byte, laneSize*sha512.Size)
		for length := range laneSize {
			batch.AddMessage(digests[length*sha512.Size:], nil, bytes.Repeat([]byte{byte(length), 1, 0xfe}, length)[:length])
		}
		batch.Flush()
		return digests
	}
	return bytes.Equal(sumAllLengths(candidate), sumAllLengths(nil))
}

// Batch collects messages until they fill a vector. It is not safe for concurrent use.
type Batch struct {
	// groups[i] holds the messages of i+1 blocks.
	groups    [laneSize / sha256.BlockSize]group
	digests   laneDigests
	algorithm *Algorithm
	hashLanes kernel
	buffer    []byte
}

type group struct {
	messages     *laneMessages // allocated at its first use
	lengths      [maxLaneCount]int
	destinations [maxLaneCount][]byte
	messageCount int
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// StartBatch returns an empty batch, which the caller ends with Finish.
func (a *Algorithm) StartBatch() *Batch {
	batch := batches.Get().(*Batch)
	batch.algorithm = a
	batch.hashLanes = a.getKernel()
	return batch
}

// AddMessage copies prefix followed by suffix. It or a later call writes their digest to the start of destination.
func (b *Batch) AddMessage(destination, prefix, suffix []byte) {
	wordSize := b.algorithm.wordSize
	length := len(prefix) + len(suffix)
	lastBlockIndex := (length + lengthWordCount*wordSize) / (blockWordCount * wordSize)
	paddedLength := (lastBlockIndex + 1) * blockWordCount * wordSize
	if b.hashLanes == nil || paddedLength > laneSize {
		b.buffer = append(append(b.buffer[:0], prefix...), suffix...)
		b.algorithm.sumMessage(destination, b.buffer)
		return
	}
	pending := &b.groups[lastBlockIndex]
	if pending.messages == nil {
		pending.messages = new(laneMessages)
	}
	lane := pending.messages[pending.messageCount][:paddedLength]
	copy(lane[copy(lane, prefix):], suffix)
	clear(lane[length:])
	lane[length] = 0x80
	binary.BigEndian.PutUint64(lane[paddedLength-8:], uint64(8*length))
	pending.lengths[pending.messageCount] = length
	pending.destinations[pending.messageCount] = destination
	if pending.messageCount++; pending.messageCount*wordSize == vectorSize {
		b.hashGroup(lastBlockIndex)
	}
}

// Flush writes the digests of all added messages.
func (b *Batch) Flush() {
	for index := range b.groups {
		b.hashGroup(index)
	}
}

// Finish calls Flush, and ends the use of b.
func (b *Batch) Finish() {
	b.Flush()
	batches.Put(b)
}

func (b *Batch) hashGroup(groupIndex int) {
	const minVectorMessageCount = 4 // Fewer take less time in turn.
	pending := &b.groups[groupIndex]
	destinations := pending.destinations[:pending.messageCount]
	if len(destinations) < minVectorMessageCount {
		for lane, destination := range destinations {
			b.algorithm.sumMessage(destination, pending.messages[lane][:pending.lengths[lane]])
		}
	} else {
		b.hashLanes(&b.digests, pending.messages, groupIndex+1)
		digestSize := stateWordCount * b.algorithm.wordSize
		for lane, destination := range destinations {
			copy(destination[:digestSize], b.digests[lane*digestSize:])
		}
	}
	clear(destinations)
	pending.messageCount = 0
}
