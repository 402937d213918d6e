//go:build linux || darwin

package bootclock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

func readSystemClock() time.Duration {
	var reading unix.Timespec
	if err := getClockTime(&reading); err != nil {
		// Every kernel that Go supports has this clock.
		panic(fmt.Sprintf("clock_gettime(%d) failed: %v", clockID, err))
	}
	return time.Duration(reading.Nano())
}
