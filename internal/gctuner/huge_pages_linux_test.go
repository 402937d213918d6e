package gctuner

import (
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyDenseBlocksAroundTheAnchorAreVisited(t *testing.T) {
	residentPercents := []int{100, 0, minResidentPercent, minResidentPercent - 1, 100}
	mapping, err := unix.Mmap(-1, 0, (len(residentPercents)+1)*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	_ = unix.Madvise(mapping, unix.MADV_NOHUGEPAGE) // It fails on a kernel without huge pages.
	aligned := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePageBytes:]
	for blockIndex, percent := range residentPercents {
		for pageIndex := range hugePageBytes / os.Getpagesize() * percent / 100 {
			aligned[blockIndex*hugePageBytes+pageIndex*os.Getpagesize()] = 1
		}
	}
	start := uintptr(unsafe.Pointer(&aligned[0]))
	var visitedIndexes []int
	forEachDenseBlock(start+2*hugePageBytes+1, func(address uintptr) {
		// Adjacent mappings belong to the runtime.
		if blockIndex := (address - start) / hugePageBytes; blockIndex < uintptr(len(residentPercents)) {
			visitedIndexes = append(visitedIndexes, int(blockIndex))
		}
	})
	require.ElementsMatch(t, []int{0, 2, 4}, visitedIndexes)
}
