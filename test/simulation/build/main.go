// Command build compiles the simulation into a self-contained test binary:
//
//	go run ./test/simulation/build OUTPUT [FILE ORIGINAL REPLACEMENT]
//
// It compiles the product and its dependencies unmodified, against a temporary overlay of the standard library that
// gives package virtual its hooks. journal/simulation.md has the alternatives. The optional arguments add one defect to FILE.
package main

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/proofrelay/proofrelay/test/promisecheck/overlay"
)

const simulationPackage = "github.com/proofrelay/proofrelay/test/simulation"

func main() {
	var defects []overlay.Edit
	if len(os.Args) == 5 {
		defects = []overlay.Edit{{Path: os.Args[2], Original: os.Args[3], Replacement: os.Args[4]}}
	} else if len(os.Args) != 2 {
		log.Fatal("usage: go run ./test/simulation/build OUTPUT [FILE ORIGINAL REPLACEMENT]")
	}
	if err := buildBinary(os.Args[1], defects); err != nil {
		log.Fatal(err)
	}
}

func buildBinary(outputPath string, defects []overlay.Edit) error {
	listing, err := exec.Command("go", "list", "-f", "{{.Dir}}", "runtime", simulationPackage).Output()
	if err != nil {
		return fmt.Errorf("locate source directories: %w", err)
	}
	runtimeDirectory, simulationDirectory, _ := strings.Cut(strings.TrimSpace(string(listing)), "\n")
	overlayDirectory, err := os.MkdirTemp("", "simulation-overlay")
	if err != nil {
		return err
	}
	defer os.RemoveAll(overlayDirectory)
	overlayPath, err := overlay.Write(overlayDirectory, append(listEdits(filepath.Dir(runtimeDirectory), simulationDirectory), defects...)...)
	if err != nil {
		return err
	}
	command := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", outputPath, simulationPackage)
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	return command.Run()
}

// listEdits returns the overlay. A Go release that lacks one of the anchors fails the build, and names it.
func listEdits(libraryDirectory, simulationDirectory string) []overlay.Edit {
	insertAfter := func(path, anchor, statement string) overlay.Edit {
		return overlay.Edit{Path: filepath.Join(libraryDirectory, path), Original: anchor, Replacement: anchor + "; " + statement}
	}
	prependToFunction := func(path, signature, statement string) overlay.Edit {
		return insertAfter(path, "\nfunc "+signature+" {", statement)
	}
	processField := insertAfter("runtime/runtime2.go", "\tbubble  *synctestBubble", "virtualProcess VirtualProcess")
	processField.AddedFile = filepath.Join(simulationDirectory, "build/testdata/runtime_hooks.go")
	timerCallback := prependToFunction("time/sleep.go", "AfterFunc(d Duration, f func()) *Timer", "f = bindVirtualProcess(f)")
	timerCallback.AddedFile = filepath.Join(simulationDirectory, "build/testdata/time_hooks.go")
	dial := prependToFunction("net/dial.go", "(d *Dialer) DialContext(ctx context.Context, network, address string) (Conn, error)",
		"return VirtualDial(ctx, d.deadline(ctx, time.Now()), address)")
	dial.AddedFile = filepath.Join(simulationDirectory, "build/testdata/net_hooks.go")
	return []overlay.Edit{
		// A goroutine or a timer's callback belongs to the process that created it, and does not run while that is paused.
		processField,
		insertAfter("runtime/proc.go", "newg.bubble = callergp.bubble", "newg.virtualProcess = callergp.virtualProcess"),
		insertAfter("runtime/proc.go", "\tgp.bubble = nil", "gp.virtualProcess = nil"),
		timerCallback,
		// The condition is inline, because a call is a preemption point, and a garbage collector's worker must have none here.
		insertAfter("runtime/proc.go", "\tmcall(park_m)",
			"if gp.virtualProcess != nil && isIdleInSynctest[reason] { waitForVirtualProcess(gp) }"),
		// Every timer advances the clock, as it does in real time. A loop around a zero timeout would otherwise never end.
		prependToFunction("time/sleep.go", "when(d Duration) int64", "d = max(d, Microsecond)"),
		// The binary opens no real TCP socket.
		dial,
		prependToFunction("net/dial.go", "(lc *ListenConfig) Listen(ctx context.Context, network, address string) (Listener, error)",
			"return VirtualListen(address)"),
		// CometBFT registers for SIGHUP, which involves a goroutine outside the synctest bubble.
		prependToFunction("os/signal/signal.go", "Notify(c chan<- os.Signal, sig ...os.Signal)", "return"),
		// A killed process loses no write to the page cache, so syncs would only cost real time, and Pebble's preallocation disk space.
		prependToFunction("syscall/syscall_linux.go", "Syscall(trap, a1, a2, a3 uintptr) (r1, r2 uintptr, err Errno)",
			"if trap == SYS_FSYNC || trap == SYS_FDATASYNC { return 0, 0, 0 }"),
		prependToFunction("syscall/syscall_linux.go", "Syscall6(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, err Errno)",
			"if trap == SYS_FALLOCATE { return 0, 0, 0 }"),
		{
			Path: filepath.Join(simulationDirectory, "virtual/process.go"), Original: "IsAvailable = false", Replacement: "IsAvailable = true",
			AddedFile: filepath.Join(simulationDirectory, "build/testdata/virtual_hooks.go"),
		},
	}
}
