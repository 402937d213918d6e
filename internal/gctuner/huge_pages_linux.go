package gctuner

import (
	"bytes"
	"context"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	hugePageBytes    = 2 << 20
	collapseInterval = time.Second
	// minResidentPercent of a block must be resident before it is collapsed, which makes the rest resident too.
	minResidentPercent = 75
)

// heapAnchor is any object on the heap.
var heapAnchor = make([]byte, os.Getpagesize())

// UseHugePages keeps the dense parts of the heap in transparent huge pages, until ctx ends.
//
// Each message of a wallet touches dozens of small objects that no cache holds, and in a virtual machine the address
// translation of each is about as slow as its load. Many systems give huge pages only on request, and Go makes none.
// MADV_HUGEPAGE would not do: the runtime's next mapping lacks it, a page fault could then wait for the compaction of
// memory, and the kernel would refill what ReleaseWhenQuiet has returned. MADV_COLLAPSE has no lasting effect, and
// fails harmlessly before Linux 6.1. See journal/huge-pages-for-wallets.md.
func UseHugePages(ctx context.Context) {
	// With "always" the kernel needs no request, and "never" is the administrator's choice.
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if !bytes.Contains(mode, []byte("[madvise]")) {
		return
	}
	for poll.Sleep(ctx, collapseInterval) == nil {
		forEachDenseBlock(uintptr(unsafe.Pointer(&heapAnchor[0])), func(address uintptr) {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_COLLAPSE) // The next pass repeats a failure.
		})
	}
}

// forEachDenseBlock calls visit for each aligned block of hugePageBytes that has minResidentPercent, among the adjacent
// mappings around anchor.
func forEachDenseBlock(anchor uintptr, visit func(address uintptr)) {
	residency := make([]byte, hugePageBytes/os.Getpagesize())
	visitIfDense := func(address uintptr) (isMapped bool) {
		_, _, errno := unix.RawSyscall(unix.SYS_MINCORE, address, hugePageBytes, uintptr(unsafe.Pointer(&residency[0])))
		if errno == 0 && 100*bytes.Count(residency, []byte{1}) >= minResidentPercent*len(residency) {
			visit(address)
		}
		return errno == 0
	}
	first := anchor &^ (hugePageBytes - 1)
	for address := first; visitIfDense(address); {
		address += hugePageBytes
	}
	for address := first - hugePageBytes; visitIfDense(address); {
		address -= hugePageBytes
	}
}
