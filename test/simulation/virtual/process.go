// Package virtual provides hosts, processes and TCP connections inside one testing/synctest bubble.
//
// A process is a goroutine and all its descendants. Their calls of net.Dial and net.Listen reach the Network of
// the process's host. That needs the standard library overlay of ../build.
package virtual

import (
	"io"
	"sync/atomic"
	"time"
)

// IsAvailable reports whether the binary was built with the overlay.
const IsAvailable = false

// killedDuration is a pause that outlasts any simulation.
const killedDuration = 100_000 * time.Hour

var setCurrentProcess = func(*Process) { panic("package virtual requires a binary from test/simulation/build") }

// Process is a group of goroutines on one host, and their sockets.
type Process struct {
	host  *Host
	pause atomic.Pointer[pause]
	// sockets is guarded by Network.mutex.
	sockets []io.Closer
}

// pause excludes both its bounds.
type pause struct{ startTime, endTime time.Time }

// NewProcess returns a process without goroutines.
func (h *Host) NewProcess() *Process { return &Process{host: h} }

// Run moves the calling goroutine to p for the rest of its life, and calls function.
func (p *Process) Run(function func()) {
	setCurrentProcess(p)
	p.WaitWhilePaused()
	function()
}

// Pause stops every goroutine of p for duration, as SIGSTOP does. The host still accepts connections and data.
//
// The pause begins when the clock next advances. All goroutines are blocked by then, so none stops while it
// holds a lock that processes share, such as one of the standard library.
func (p *Process) Pause(duration time.Duration) {
	p.pause.Store(&pause{startTime: time.Now(), endTime: time.Now().Add(duration)})
	time.Sleep(time.Microsecond)
}

// Kill ends p as SIGKILL does: no goroutine runs again, and the host closes the sockets. Files stay open and
// locked, so a successor needs a copy of them.
func (p *Process) Kill() {
	p.Pause(killedDuration)
	p.host.network.mutex.Lock()
	sockets := p.sockets
	p.host.network.mutex.Unlock()
	for _, socket := range sockets {
		_ = socket.Close()
	}
}

// WaitWhilePaused is called by the runtime whenever a goroutine of p wakes up, also from this sleep. It must not allocate.
func (p *Process) WaitWhilePaused() {
	if current := p.pause.Load(); current != nil && time.Now().After(current.startTime) {
		time.Sleep(time.Until(current.endTime))
	}
}
