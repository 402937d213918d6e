// Package openfiles divides the process's file descriptors among its listeners.
package openfiles

import (
	"math"
	"syscall"
)

// GetLimit returns how many file descriptors the process may have open.
func GetLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// FitConnectionCount lowers the connection limit of a listener other than the API to an eighth of GetLimit.
func FitConnectionCount(connectionCount int) int { return min(connectionCount, GetLimit()/8) }
