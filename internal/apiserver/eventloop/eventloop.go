// Package eventloop serves many TCP connections that are mostly idle, and whose messages are small.
//
// Go's network poller needs a goroutine for each connection, and wakes threads for each packet, which costs more than
// a wallet's message does. Here one goroutine collects the events of a listener's connections in batches. A connection
// that waits for input is parked, and has no goroutine. Its input is then read by a pooled worker, whose stack has
// already grown. Workers are ordinary goroutines, so they may block.
//
// The loop exists only on Linux. Elsewhere AdoptListener returns its argument and FindConn returns nil, so callers keep
// a goroutine per connection. See journal/wallet-event-loop.md.
package eventloop

import "net"

// ErrWouldBlock is the result of a nonblocking Read without input. It is a temporary net.Error, after which a tls.Conn
// stays usable.
var ErrWouldBlock error = wouldBlockError{}

type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "the connection has no input" }
func (wouldBlockError) Timeout() bool   { return false }
func (wouldBlockError) Temporary() bool { return true }

// MaxWriteBytes is the most that a caller may write between two calls of Conn.Flush.
const MaxWriteBytes = 32 << 10

// Conn is a connection of an event loop. Its Write never blocks: the loop sends later what the kernel does not accept.
type Conn interface {
	net.Conn
	// StartTask runs task on a worker.
	StartTask(task func())
	// SetNonblocking selects whether a Read without input returns ErrWouldBlock.
	SetNonblocking(isNonblocking bool)
	// Park runs resume on a worker, once, as soon as a Read may have input or fail. No Read may run until then.
	Park(resume func())
	// IsFlushed reports whether the kernel has accepted all written bytes.
	IsFlushed() bool
	// Flush waits until IsFlushed, or fails at the write deadline.
	Flush() error
	// Detach moves the connection to Go's network poller, which suits bulk transfers. Afterwards it is only a net.Conn,
	// and its Write blocks.
	Detach() error
	// Control calls use with the socket's descriptor, unless the connection is closed or detached.
	Control(use func(descriptor uintptr)) error
}

// Unwrap returns the connection below all wrappers that have a NetConn method, as tls.Conn does.
func Unwrap(connection net.Conn) net.Conn {
	for {
		wrapper, isWrapper := connection.(interface{ NetConn() net.Conn })
		if !isWrapper || wrapper.NetConn() == nil {
			return connection
		}
		connection = wrapper.NetConn()
	}
}

// FindConn returns the Conn below connection, or nil if there is none or it is detached.
func FindConn(connection net.Conn) Conn {
	found, _ := Unwrap(connection).(Conn)
	return found
}
