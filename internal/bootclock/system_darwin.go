package bootclock

import "golang.org/x/sys/unix"

// clockID names mach_continuous_time, which advances while the system sleeps.
const clockID = unix.CLOCK_MONOTONIC_RAW

func getClockTime(reading *unix.Timespec) error { return unix.ClockGettime(clockID, reading) }
