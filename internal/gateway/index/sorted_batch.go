package index

import (
	"cmp"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/internal/parallel"
)

// Inserting random keys into Pebble's skip list misses the cache at every level, and was half of a gateway's cost of
// following. Pebble keeps a batch of over half a memtable as an array instead, and sorts that in linear time if it
// is already in order. So the keys of a group of blocks are collected, sorted by an inline prefix, and committed together.

// keyWriter is a disk.Batch or a keyBuffer.
type keyWriter interface{ Set(key, value []byte) }

// keyBuffer holds the keys and values of one task.
type keyBuffer struct {
	data    []byte
	entries []keyEntry
}

// keyEntry has no pointer, so that the garbage collector skips an array of them.
type keyEntry struct {
	// prefix is the first 8 bytes of the key.
	prefix                                      uint64
	bufferIndex, offset, keyLength, valueLength uint32
}

// Set adds key, which has at least 8 bytes.
func (b *keyBuffer) Set(key, value []byte) {
	b.entries = append(b.entries, keyEntry{
		prefix: binary.BigEndian.Uint64(key), offset: uint32(len(b.data)), keyLength: uint32(len(key)), valueLength: uint32(len(value)),
	})
	b.data = append(append(b.data, key...), value...)
}

var keyBufferPool = sync.Pool{New: func() any { return new(keyBuffer) }}

// writeSorted runs tasks on workerCount goroutines, and commits their keys, which must be distinct, as one batch.
func (x *Index) writeSorted(tasks []func(keyWriter) error, workerCount int) error {
	buffers := make([]keyBuffer, len(tasks))
	err := runOnWorkers(workerCount, len(tasks), func(index int) error {
		scratch := keyBufferPool.Get().(*keyBuffer)
		defer keyBufferPool.Put(scratch)
		scratch.data, scratch.entries = scratch.data[:0], scratch.entries[:0]
		err := tasks[index](scratch)
		buffers[index] = keyBuffer{data: slices.Clone(scratch.data), entries: slices.Clone(scratch.entries)}
		return err
	})
	if err != nil {
		return err
	}
	entries := sortEntries(buffers, workerCount)
	const recordOverhead = 7
	byteCount := recordOverhead * len(entries)
	for index := range buffers {
		byteCount += len(buffers[index].data)
	}
	batch := x.disk.NewBatchWithSize(byteCount)
	for _, entry := range entries {
		record := buffers[entry.bufferIndex].data[entry.offset:]
		batch.Set(record[:entry.keyLength], record[entry.keyLength:][:entry.valueLength])
	}
	return x.disk.CommitUnsynced(batch)
}

// sortEntries distributes the entries by their table and the next byte of their key, and sorts each bucket.
func sortEntries(buffers []keyBuffer, workerCount int) []keyEntry {
	const (
		// The tables are lowercase letters, which differ in their lowest five bits.
		bucketCount = 1 << 13
		bucketShift = 48
	)
	getBucket := func(entry *keyEntry) uint64 { return entry.prefix >> bucketShift % bucketCount }
	ends := make([]int, bucketCount+1)
	for index := range buffers {
		for position := range buffers[index].entries {
			ends[getBucket(&buffers[index].entries[position])+1]++
		}
	}
	for bucket := range bucketCount {
		ends[bucket+1] += ends[bucket]
	}
	sorted := make([]keyEntry, ends[bucketCount])
	starts := slices.Clone(ends)
	for index := range buffers {
		for _, entry := range buffers[index].entries {
			entry.bufferIndex = uint32(index)
			bucket := getBucket(&entry)
			sorted[ends[bucket]] = entry
			ends[bucket]++
		}
	}
	// The keys of one address share their prefix, and were added in ascending order. Pebble corrects any other tie.
	_ = runOnWorkers(workerCount, bucketCount, func(bucket int) error {
		slices.SortFunc(sorted[starts[bucket]:ends[bucket]], func(left, right keyEntry) int {
			if left.prefix != right.prefix {
				return cmp.Compare(left.prefix, right.prefix)
			}
			return cmp.Compare(uint64(left.bufferIndex)<<32|uint64(left.offset), uint64(right.bufferIndex)<<32|uint64(right.offset))
		})
		return nil
	})
	return sorted
}

func getAllWorkers() int { return runtime.GOMAXPROCS(0) }

func runInParallel(count int, work func(index int) error) error {
	return runOnWorkers(getAllWorkers(), count, work)
}

// runOnWorkers calls work for each index below count. A worker stops at its first error.
func runOnWorkers(workerCount, count int, work func(index int) error) error {
	failures := make([]error, min(workerCount, count))
	var claimedCount atomic.Int64
	parallel.ForEach(len(failures), func(worker int) {
		for index := int(claimedCount.Add(1)) - 1; index < count && failures[worker] == nil; index = int(claimedCount.Add(1)) - 1 {
			failures[worker] = work(index)
		}
	})
	return errors.Join(failures...)
}
