package payments

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"unsafe"
)

const (
	// A filter has minFilterBytes times a power of filterGrowthFactor. The largest one and its predecessor, which
	// coexist briefly, take 252 MB. Past 100 million records the rate of false positives grows instead.
	minFilterBytes     = 3 << 20
	maxFilterBytes     = 192 << 20
	filterGrowthFactor = 4
	// filterBytesPerRecord gives 0.5% of false positives.
	filterBytesPerRecord = 2
)

// filter is a Bloom filter that sets four bits of one word per fingerprint, so a query costs one cache miss. Its
// memory is outside the Go heap, where it would raise the collector's headroom.
type filter struct {
	memory []byte
	words  []atomic.Uint64
}

func computeFilterBytes(recordCount uint64) int {
	byteCount := minFilterBytes
	for byteCount < maxFilterBytes && uint64(byteCount) < filterBytesPerRecord*recordCount {
		byteCount *= filterGrowthFactor
	}
	return byteCount
}

func newFilter(byteCount int) (*filter, error) {
	memory, err := syscall.Mmap(-1, 0, byteCount, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("allocate %d bytes for the payment index: %w", byteCount, err)
	}
	return &filter{memory: memory, words: unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&memory[0])), byteCount/8)}, nil
}

// locateBits selects the word by the upper 32 bits of fingerprint, so that a sorted run fills the filter
// sequentially, and the bits by the lower 24.
func (f *filter) locateBits(fingerprint uint64) (word *atomic.Uint64, mask uint64) {
	for shift := 0; shift < 24; shift += 6 {
		mask |= 1 << (fingerprint >> shift % 64)
	}
	return &f.words[uint64(getPrefix(fingerprint))*uint64(len(f.words))>>32], mask
}

func (f *filter) addEntries(entries []entry) {
	for _, e := range entries {
		word, mask := f.locateBits(e.fingerprint)
		word.Or(mask)
	}
}

func (f *filter) mayContain(fingerprint uint64) bool {
	word, mask := f.locateBits(fingerprint)
	return word.Load()&mask == mask
}

// countBytes accepts a nil filter, as releaseMemory does.
func (f *filter) countBytes() int {
	if f == nil {
		return 0
	}
	return len(f.memory)
}

func (f *filter) releaseMemory() {
	if f != nil {
		_ = syscall.Munmap(f.memory) // It fails only for a range that is not mapped.
	}
}
