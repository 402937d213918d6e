package admission

import (
	"math"
	"syscall"
)

// FitOpenFileLimit lowers MaxConnections so that reservedCount of the process's descriptors remain, but not below a
// quarter of them.
func (l *Limits) FitOpenFileLimit(reservedCount int) {
	var openFiles syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &openFiles) == nil {
		fileCount := int(min(openFiles.Cur, math.MaxInt32))
		l.MaxConnections = min(l.MaxConnections, max(fileCount-reservedCount, fileCount/4))
	}
}
