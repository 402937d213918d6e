// Package cpuload measures how much of the CPU time available to this process is in use.
package cpuload

import (
	"fmt"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
)

// Counters holds cumulative CPU times in seconds.
type Counters struct {
	readTime time.Time
	// busy and idle are sums over the cores of the process's affinity mask, for all processes.
	busy, idle float64
	process    float64
	groups     map[string]groupCounters
}

// ReadCounters reads the proc file system at mountPoint. Only Linux has one.
func ReadCounters(mountPoint string, now time.Time) (Counters, error) {
	counters := Counters{readTime: now}
	if err := counters.readFiles(mountPoint); err != nil {
		return Counters{}, fmt.Errorf("reading CPU times from %s: %w", mountPoint, err)
	}
	return counters, nil
}

func (c *Counters) readFiles(mountPoint string) error {
	fileSystem, err := procfs.NewFS(mountPoint)
	if err != nil {
		return err
	}
	machine, err := fileSystem.Stat()
	if err != nil {
		return err
	}
	process, err := fileSystem.Self()
	if err != nil {
		return err
	}
	status, err := process.NewStatus()
	if err != nil {
		return err
	}
	for _, index := range status.CpusAllowedList {
		core := machine.CPU[int64(index)]
		c.busy += core.User + core.System + core.IRQ + core.SoftIRQ + core.Steal
		c.idle += core.Idle + core.Iowait + core.Nice // The scheduler preempts low-priority processes.
	}
	c.groups = readGroups(process)
	times, err := process.Stat()
	c.process = times.CPUTime()
	return err
}

// ComputeUtilization returns the fraction, from 0 to 1, of the available CPU time that was in use
// between earlier and c. It is the largest of the cores' utilization, the process's use of
// GOMAXPROCS, and each enclosing control group's use of its quota.
func (c Counters) ComputeUtilization(earlier Counters) float64 {
	busy := c.busy - earlier.busy
	idle := c.idle - earlier.idle
	seconds := c.readTime.Sub(earlier.readTime).Seconds()
	utilization := max(computeFraction(busy, busy+idle), computeFraction(c.process-earlier.process, seconds*float64(runtime.GOMAXPROCS(0))))
	for directory, group := range c.groups {
		if previous, found := earlier.groups[directory]; found {
			utilization = max(utilization, computeFraction(group.usage-previous.usage, seconds*group.coreCount))
		}
	}
	return utilization
}

// computeFraction returns 0 for a counter that decreased, as after a change of the affinity mask.
func computeFraction(part, total float64) float64 {
	if part <= 0 || total <= 0 {
		return 0
	}
	return min(1, part/total)
}
