package deployment

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/proofrelay/proofrelay/internal/devnet"
)

// ReserveCores gives each gateway among processes coreCount cores of its own. It confines this process, and so
// every other process that it starts, to the remaining cores.
func ReserveCores(processes []*devnet.Process, coreCount int) error {
	if coreCount == 0 {
		return nil
	}
	var remaining unix.CPUSet
	if err := unix.SchedGetaffinity(0, &remaining); err != nil {
		return err
	}
	availableCount := remaining.Count()
	shortage := fmt.Errorf("gateway_cores is %d, but this machine has only %d cores for all processes", coreCount, availableCount)
	hasOtherProcess := false
	for _, process := range processes {
		if process.Role != devnet.RoleGateway {
			hasOtherProcess = true
			continue
		}
		if remaining.Count() < coreCount {
			return shortage
		}
		process.Cores = takeCores(&remaining, coreCount)
	}
	switch {
	case remaining.Count() > 0:
		defer runtime.SetDefaultGOMAXPROCS()
		return confineThreads(&remaining)
	case hasOtherProcess:
		return shortage
	default:
		return nil // On a host with only gateways, this process is idle.
	}
}

func takeCores(available *unix.CPUSet, count int) (cores []int) {
	for core := 0; len(cores) < count; core++ {
		if available.IsSet(core) {
			available.Clear(core)
			cores = append(cores, core)
		}
	}
	return cores
}

// confineThreads repeats until no thread needs a change, because one that is not confined yet may create another.
func confineThreads(cores *unix.CPUSet) error {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name()) // Every entry is a number.
			var current unix.CPUSet
			if unix.SchedGetaffinity(threadID, &current) != nil || current == *cores {
				continue
			}
			hasChanged = true
			if err := unix.SchedSetaffinity(threadID, cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}
