// Package violation collects broken promises from all of the harness's checkers, in bounded memory.
package violation

import (
	"fmt"
	"sync"
)

// maxRecorded is the number of violations whose evidence is kept. One fault can break a promise for
// millions of transfers.
const maxRecorded = 100

// Violation is one broken promise.
type Violation struct {
	// Promise is "P1" to "P5".
	Promise  string `json:"promise"`
	Evidence string `json:"evidence"`
}

// Log is a list of violations that is safe for concurrent use. The zero value is empty.
type Log struct {
	mutex      sync.Mutex
	recorded   []Violation
	totalCount uint64
}

// Addf records a violation of promise.
func (l *Log) Addf(promise, format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.totalCount++; l.totalCount <= maxRecorded {
		l.recorded = append(l.recorded, Violation{Promise: promise, Evidence: fmt.Sprintf(format, arguments...)})
	}
}

// List returns the earliest violations, never as nil, and the number of all of them.
func (l *Log) List() (recorded []Violation, totalCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return append([]Violation{}, l.recorded...), l.totalCount
}
