package replayset

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// bucketHeader precedes a bucket's IDs in a snapshot.
type bucketHeader struct {
	ValidUntilHeight uint64
	IDCount          uint64
}

// WriteSnapshot writes the bucket count, then for each bucket in height order
// its valid_until_height, its ID count and its ID prefixes in insertion order.
// Integers are big-endian uint64. The enclosing file carries the format version.
func (s Set) WriteSnapshot(writer io.Writer) error {
	if err := binary.Write(writer, binary.BigEndian, uint64(len(s.buckets))); err != nil {
		return fmt.Errorf("write replay bucket count: %w", err)
	}
	for _, height := range s.listHeights() {
		if err := writeBucket(writer, height, s.buckets[height]); err != nil {
			return fmt.Errorf("write replay bucket of valid_until_height %d: %w", height, err)
		}
	}
	return nil
}

func writeBucket(writer io.Writer, height uint64, bucket *bucket) error {
	header := bucketHeader{ValidUntilHeight: height, IDCount: uint64(bucket.idCount)}
	if err := binary.Write(writer, binary.BigEndian, header); err != nil {
		return err
	}
	for _, run := range bucket.runs {
		if err := writeIDs(writer, run.Keys()); err != nil {
			return err
		}
	}
	return nil
}

// ReadSnapshot consumes exactly the bytes that WriteSnapshot wrote. The caller
// authenticates the result by comparing its digest with a trusted one. maxBucketCount
// bounds the memory until then: a bucket of one ID is far larger than its encoding.
func ReadSnapshot(reader io.Reader, maxBucketCount uint64) (Set, error) {
	var bucketCount, previousHeight uint64
	if err := binary.Read(reader, binary.BigEndian, &bucketCount); err != nil {
		return Set{}, fmt.Errorf("read replay bucket count: %w", err)
	}
	if bucketCount > maxBucketCount {
		return Set{}, fmt.Errorf("replay bucket count %d exceeds the limit of %d", bucketCount, maxBucketCount)
	}
	buckets := map[uint64]*bucket{}
	for index := range bucketCount {
		var header bucketHeader
		if err := binary.Read(reader, binary.BigEndian, &header); err != nil {
			return Set{}, fmt.Errorf("read replay bucket %d: %w", index, err)
		}
		height := header.ValidUntilHeight
		if height <= previousHeight || header.IDCount == 0 {
			return Set{}, fmt.Errorf("replay bucket of valid_until_height %d with %d IDs is empty or out of order", height, header.IDCount)
		}
		ids, err := readIDs(reader, header.IDCount)
		if err != nil {
			return Set{}, fmt.Errorf("read replay bucket of valid_until_height %d: %w", height, err)
		}
		buckets[height] = buckets[height].appendIDs(ids)
		previousHeight = height
	}
	return Set{buckets: buckets}, nil
}

// readIDs allocates in proportion to the bytes it has read, never to idCount.
func readIDs(reader io.Reader, idCount uint64) ([]idPrefix, error) {
	var ids []idPrefix
	buffer := make([]byte, min(idCount, idsPerWrite)*prefixSize)
	for remaining := idCount; remaining > 0; remaining -= min(remaining, idsPerWrite) {
		chunk := buffer[:min(remaining, idsPerWrite)*prefixSize]
		if _, err := io.ReadFull(reader, chunk); err != nil {
			return nil, err
		}
		for id := range slices.Chunk(chunk, prefixSize) {
			ids = append(ids, idPrefix(id))
		}
	}
	return ids, nil
}
