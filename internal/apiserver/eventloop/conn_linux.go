package eventloop

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes exceeds MaxWriteBytes with its TLS records. It stops a client that makes TLS itself write, as with
// key updates, and does not read.
const maxUnsentBytes = 2 * MaxWriteBytes

var errTooManyUnsentBytes = fmt.Errorf("the peer has left more than %d bytes unread", maxUnsentBytes)

// conn implements Conn. Each system call is made under the mutex, so none can reach a descriptor that was reused.
type conn struct {
	loop *loop
	// localAddress is that of the listener.
	localAddress, remoteAddress net.Addr
	// delegate is set by Detach, under the mutex.
	delegate atomic.Pointer[net.Conn]

	mutex sync.Mutex
	// changed is broadcast after each event, change of a deadline and close.
	changed sync.Cond
	// descriptor is -1 once the connection is closed or detached.
	descriptor int
	// events is 0 until the connection first has to wait.
	events uint32
	// isReadable is false only if the loop will report further input. hasEnded keeps it true, since the end of the
	// input has no event of its own if it arrives with data.
	isReadable, hasEnded        bool
	isNonblocking               bool
	readDeadline, writeDeadline time.Time
	unsent                      []byte
	writeErr                    error
	// resume is set while the connection is parked.
	resume func()
}

func newConn(events *loop, descriptor int, localAddress, remoteAddress net.Addr) *conn {
	c := &conn{loop: events, descriptor: descriptor, localAddress: localAddress, remoteAddress: remoteAddress, isReadable: true}
	c.changed.L = &c.mutex
	return c
}

func (c *conn) LocalAddr() net.Addr   { return c.localAddress }
func (c *conn) RemoteAddr() net.Addr  { return c.remoteAddress }
func (c *conn) StartTask(task func()) { c.loop.workers.startTask(task) }

// NetConn returns nil until Detach.
func (c *conn) NetConn() net.Conn {
	if delegate := c.delegate.Load(); delegate != nil {
		return *delegate
	}
	return nil
}

// handleEvents returns the task that the caller must run, if the events end the parking.
func (c *conn) handleEvents(events uint32) (resume func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.descriptor < 0 {
		return nil
	}
	c.hasEnded = c.hasEnded || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	if len(c.unsent) > 0 {
		if c.unsent = c.sendBytes(c.unsent); len(c.unsent) == 0 {
			c.unsent = nil
		}
	}
	if c.hasEnded || events&unix.EPOLLIN != 0 {
		c.isReadable = true
		resume, c.resume = c.resume, nil
	}
	c.changed.Broadcast()
	return resume
}

func (c *conn) resumeReader() {
	if c.resume != nil {
		c.StartTask(c.resume)
		c.resume = nil
	}
}

func (c *conn) requestEvents(events uint32) error {
	if c.events&events == events {
		return nil
	}
	return c.loop.setEvents(c, c.events|events)
}

// waitUntil needs the mutex, which also guards deadline.
func (c *conn) waitUntil(isReady func() bool, deadline *time.Time) error {
	for {
		switch {
		case c.descriptor < 0:
			return net.ErrClosed
		case !deadline.IsZero() && !time.Now().Before(*deadline):
			return os.ErrDeadlineExceeded
		case isReady():
			return nil
		}
		if err := c.requestEvents(readEvents); err != nil {
			return err
		}
		if deadline.IsZero() {
			c.changed.Wait()
			continue
		}
		timer := time.AfterFunc(time.Until(*deadline), func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.changed.Broadcast()
		})
		c.changed.Wait()
		timer.Stop()
	}
}

func (c *conn) waitForInput(deadline *time.Time) error {
	return c.waitUntil(func() bool { return c.isReadable }, deadline)
}

func (c *conn) Read(buffer []byte) (int, error) {
	if delegate := c.NetConn(); delegate != nil {
		return delegate.Read(buffer)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(buffer) > 0 {
		if c.isNonblocking && !c.isReadable && c.descriptor >= 0 {
			return 0, ErrWouldBlock
		}
		if err := c.waitForInput(&c.readDeadline); err != nil {
			return 0, err
		}
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(c.descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
		switch {
		case errno == unix.EAGAIN:
			c.isReadable, c.hasEnded = false, false
		case errno == unix.EINTR:
		case errno != 0:
			return 0, &net.OpError{Op: "read", Net: "tcp", Addr: c.remoteAddress, Err: errno}
		case count == 0:
			return 0, io.EOF
		default:
			// A short read has emptied the socket, which saves the read that would fail with EAGAIN.
			c.isReadable = c.hasEnded || int(count) == len(buffer)
			return int(count), nil
		}
	}
	return 0, nil
}

func (c *conn) SetNonblocking(isNonblocking bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isNonblocking = isNonblocking
}

func (c *conn) Park(resume func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.resume = resume
	if c.isReadable || c.descriptor < 0 {
		c.resumeReader()
	} else if c.requestEvents(readEvents) != nil {
		c.releaseDescriptor()
	}
}

func (c *conn) Write(data []byte) (int, error) {
	if delegate := c.NetConn(); delegate != nil {
		return delegate.Write(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.descriptor < 0:
		return 0, net.ErrClosed
	case c.writeErr != nil:
	case len(c.unsent) > maxUnsentBytes:
		c.writeErr = errTooManyUnsentBytes
	case len(c.unsent) > 0:
		c.unsent = append(c.unsent, data...)
	default:
		if rest := c.sendBytes(data); len(rest) > 0 {
			c.unsent = append(c.unsent, rest...)
			c.writeErr = c.requestEvents(readEvents | unix.EPOLLOUT)
		}
	}
	if c.writeErr != nil {
		return 0, c.writeErr
	}
	return len(data), nil
}

// sendBytes returns the part of data that the kernel has no space for. On a failure it sets writeErr and returns nil.
func (c *conn) sendBytes(data []byte) (rest []byte) {
	for len(data) > 0 {
		count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(c.descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)),
			unix.MSG_NOSIGNAL, 0, 0)
		switch errno {
		case 0:
			data = data[count:]
		case unix.EAGAIN:
			return data
		case unix.EINTR:
		default:
			c.writeErr = &net.OpError{Op: "write", Net: "tcp", Addr: c.remoteAddress, Err: errno}
			return nil
		}
	}
	return nil
}

func (c *conn) IsFlushed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.unsent) == 0
}

func (c *conn) Flush() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.waitUntilFlushed()
}

func (c *conn) waitUntilFlushed() error {
	if err := c.waitUntil(func() bool { return len(c.unsent) == 0 || c.writeErr != nil }, &c.writeDeadline); err != nil {
		return err
	}
	return c.writeErr
}

func (c *conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	return c.setDeadline(&c.readDeadline, deadline, net.Conn.SetReadDeadline)
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	return c.setDeadline(&c.writeDeadline, deadline, net.Conn.SetWriteDeadline)
}

func (c *conn) setDeadline(field *time.Time, deadline time.Time, setOnDelegate func(net.Conn, time.Time) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if delegate := c.NetConn(); delegate != nil {
		return setOnDelegate(delegate, deadline)
	}
	*field = deadline
	c.changed.Broadcast()
	return nil
}

func (c *conn) Control(use func(descriptor uintptr)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.descriptor < 0 {
		return net.ErrClosed
	}
	use(uintptr(c.descriptor))
	return nil
}

// Detach clears the deadlines.
func (c *conn) Detach() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.waitUntilFlushed(); err != nil {
		return err
	}
	c.loop.removeConnection(c, true)
	file := os.NewFile(uintptr(c.descriptor), "tcp")
	defer file.Close()
	c.descriptor = -1
	delegate, err := net.FileConn(file)
	if err == nil {
		c.delegate.Store(&delegate)
	}
	return err
}

func (c *conn) Close() error {
	c.closeUnlessDetached()
	if delegate := c.NetConn(); delegate != nil {
		return delegate.Close()
	}
	return nil
}

func (c *conn) closeUnlessDetached() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.descriptor >= 0 {
		c.releaseDescriptor()
	}
}

func (c *conn) releaseDescriptor() {
	c.loop.removeConnection(c, false)
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(c.descriptor), 0, 0) // Linux frees the descriptor even if it fails.
	c.descriptor = -1
	c.unsent = nil
	c.resumeReader()
	c.changed.Broadcast()
}
