package subprocess

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"syscall"
	"time"
)

// autogroupInterval is how often Linux lets an unprivileged user change the priority of any session.
const autogroupInterval = 100 * time.Millisecond

// LowerPriority gives the child the positive niceness, both among threads and, where Linux divides CPU time among
// sessions first, among those. It can take autogroupInterval for each other child whose priority changes.
func (c *Child[S, R]) LowerPriority(niceness int) error {
	// The child leads its own session and process group.
	processID := c.command.Process.Pid
	if err := syscall.Setpriority(syscall.PRIO_PGRP, processID, niceness); err != nil {
		return fmt.Errorf("set niceness %d for process %d: %w", niceness, processID, err)
	}
	for {
		err := os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", processID), []byte(strconv.Itoa(niceness)), 0)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if !errors.Is(err, syscall.EAGAIN) {
			return err
		}
		time.Sleep(autogroupInterval)
	}
}
