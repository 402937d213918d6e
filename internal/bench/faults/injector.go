// Package faults applies a scenario's faults to the processes of one machine, on schedule.
//
// Faults may overlap on one process. It is then stopped while any kill, wipe or rollback is active,
// and otherwise paused while any pause is active. The delays of its slow disks add up.
package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/bench/slowdisk"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/poll"
)

// backupAge is how long before a rollback its copy is taken: 30 s and a margin for the copy.
const backupAge = 31 * time.Second

// Injector applies faults to a set of processes.
type Injector struct {
	// BeforeKill, if set, is called just before a running process is killed.
	BeforeKill func(process *devnet.Process)
	// Upgrade replaces the command of a stopped process. It must be set if a fault has scenario.ActionUpgrade.
	Upgrade func(process *devnet.Process) error

	faults    []scenario.Fault
	processes []*controlledProcess
}

// NewInjector returns an injector of faults into processes, and precedes their start. It only logs partitions and cuts,
// which package link applies.
func NewInjector(faults []scenario.Fault, processes []*devnet.Process) (*Injector, error) {
	injector := &Injector{faults: faults}
	for _, process := range processes {
		injector.processes = append(injector.processes, &controlledProcess{Process: process})
		if (&scenario.Scenario{Faults: faults}).IsTargeted(process, scenario.ActionSlowDisk) {
			if err := slowdisk.Prepare(process); err != nil {
				return nil, err
			}
		}
	}
	return injector, nil
}

// GetLeadTime returns how long before the start of the load Run must be called, which is positive
// only for an early rollback.
func (i *Injector) GetLeadTime() (leadTime time.Duration) {
	for _, fault := range i.faults {
		if fault.Action == scenario.ActionRollback {
			leadTime = max(leadTime, backupAge-fault.At.Duration())
		}
	}
	return leadTime
}

// Run applies every fault, with offsets from start, and returns once the last has ended.
func (i *Injector) Run(ctx context.Context, start time.Time) error {
	group, ctx := errgroup.WithContext(ctx)
	for faultIndex, fault := range i.faults {
		group.Go(func() error {
			return runSteps(ctx, start, step{fault.At.Duration(), func() error {
				slog.Info("fault", "at_s", fault.At, "duration_s", fault.Duration, "action", fault.Action, "target", fault.Target)
				return nil
			}})
		})
		for _, process := range i.processes {
			if fault.Action.AffectsLinks() || !fault.Target.Matches(process.Process) {
				continue
			}
			group.Go(func() error {
				if err := runSteps(ctx, start, i.planFault(faultIndex, process)...); err != nil {
					return fmt.Errorf("faults[%d] (%s of %s): %w", faultIndex, fault.Action, process.Name, err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// step is an operation that is due at an offset from the start of the load.
type step struct {
	offset time.Duration
	apply  func() error
}

func runSteps(ctx context.Context, start time.Time, steps ...step) error {
	for _, current := range steps {
		if err := poll.Sleep(ctx, time.Until(start.Add(current.offset))); err != nil {
			return err
		}
		if err := current.apply(); err != nil {
			return err
		}
	}
	return nil
}

func (i *Injector) planFault(faultIndex int, process *controlledProcess) []step {
	fault := i.faults[faultIndex]
	begin := fault.At.Duration()
	end := (fault.At + fault.Duration).Duration()
	kill := step{begin, func() error { return process.beginOutage(i.BeforeKill, process.Kill) }}
	restart := step{end, process.endOutage}
	switch {
	case fault.Permanent:
		return []step{kill}
	case fault.Action == scenario.ActionPause:
		return []step{{begin, func() error { return process.addPauses(1) }}, {end, func() error { return process.addPauses(-1) }}}
	case fault.Action == scenario.ActionSlowDisk:
		delay := time.Duration(fault.SyncDelay * float64(time.Millisecond))
		return []step{{begin, func() error { return process.addSyncDelay(delay) }}, {end, func() error { return process.addSyncDelay(-delay) }}}
	case fault.Action == scenario.ActionWipe:
		return []step{kill, {begin, process.wipeData}, restart}
	case fault.Action == scenario.ActionUpgrade:
		return []step{
			{begin, func() error { return process.beginOutage(i.BeforeKill, process.Stop) }},
			{begin, func() error { return i.Upgrade(process.Process) }}, restart,
		}
	case fault.Action == scenario.ActionRollback:
		backupDirectory := process.DataDirectory() + ".backup" + strconv.Itoa(faultIndex)
		return []step{
			{begin - backupAge, func() error { return process.backUpData(backupDirectory) }},
			kill, {begin, func() error { return process.restoreData(backupDirectory) }}, restart,
		}
	default:
		return []step{kill, restart}
	}
}

// CheckProcesses returns an error for each process that has exited without a fault.
func (i *Injector) CheckProcesses() error {
	var failures []error
	for _, process := range i.processes {
		failures = append(failures, process.getUnexpectedExit())
	}
	return errors.Join(failures...)
}
