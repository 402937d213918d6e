package replayset

import (
	"crypto/sha256"
	"hash"
	"io"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/internal/hashindex"
)

// idsPerWrite is the number of IDs passed to a hasher or a file in one call.
const idsPerWrite = 256

// run holds consecutively inserted IDs. It is immutable once it is in a bucket.
type run = hashindex.Index[idPrefix]

// bucket holds the IDs that share a valid_until_height. A nil bucket is empty.
type bucket struct {
	// runs is in insertion order, and each run is more than twice as long as the
	// next, so a lookup probes a logarithmic number of tables.
	runs    []*run
	idCount int
	hasher  hash.Cloner // has absorbed every ID; only cloned, never written again
	digest  [32]byte
}

func (b *bucket) containsID(id idPrefix) bool {
	if b == nil {
		return false
	}
	for _, run := range b.runs {
		if _, found := run.Find(id); found {
			return true
		}
	}
	return false
}

// appendIDs returns a bucket with the IDs of b followed by a copy of added.
func (b *bucket) appendIDs(added []idPrefix) *bucket {
	if b == nil {
		b = &bucket{hasher: sha256.New().(hash.Cloner)}
	}
	next := &bucket{idCount: b.idCount + len(added)}
	var indexing sync.WaitGroup
	indexing.Go(func() { next.runs = mergeRuns(b.runs, added) })
	next.hasher = extendHasher(b.hasher, added)
	next.digest = [32]byte(next.hasher.Sum(nil))
	indexing.Wait()
	return next
}

// extendHasher returns a clone of base that has also absorbed ids.
func extendHasher(base hash.Cloner, ids []idPrefix) hash.Cloner {
	hasher, err := base.Clone()
	if err == nil {
		err = writeIDs(hasher, ids)
	}
	if err != nil {
		panic("replayset: SHA-256 failed: " + err.Error())
	}
	return hasher
}

// mergeRuns appends added to a copy of runs, merging the tail to restore the length invariant.
func mergeRuns(runs []*run, added []idPrefix) []*run {
	keptCount := len(runs)
	mergedLength := len(added)
	for keptCount > 0 && runs[keptCount-1].Len() <= 2*mergedLength {
		keptCount--
		mergedLength += runs[keptCount].Len()
	}
	ids := make([]idPrefix, 0, mergedLength)
	for _, run := range runs[keptCount:] {
		ids = append(ids, run.Keys()...)
	}
	merged := hashindex.Build(append(ids, added...))
	return append(slices.Clone(runs[:keptCount]), &merged)
}

func writeIDs(writer io.Writer, ids []idPrefix) error {
	buffer := make([]byte, 0, min(len(ids), idsPerWrite)*prefixSize)
	for chunk := range slices.Chunk(ids, idsPerWrite) {
		buffer = buffer[:0]
		for index := range chunk {
			buffer = append(buffer, chunk[index][:]...)
		}
		if _, err := writer.Write(buffer); err != nil {
			return err
		}
	}
	return nil
}
