package admission

import "github.com/proofrelay/proofrelay/internal/fileio/openfiles"

// FitOpenFileLimit lowers MaxConnections so that reservedCount of the process's descriptors remain, but not below a
// quarter of them.
func (l *Limits) FitOpenFileLimit(reservedCount int) {
	fileCount := openfiles.GetLimit()
	l.MaxConnections = min(l.MaxConnections, max(fileCount-reservedCount, fileCount/4))
}
