package virtual

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

// segment is the data of one write. A segment without data ends the stream.
type segment struct {
	data        []byte
	arrivalTime time.Time
}

// connection is one end of a TCP connection. Its send buffer is unlimited, so a write never blocks.
type connection struct {
	host    *Host
	address netip.AddrPort
	peer    *connection
	// readMutex admits one reader, which wakeup notifies of any change.
	readMutex sync.Mutex
	wakeup    chan struct{}

	// Network.mutex guards the remaining fields.
	inbound              []segment
	lastTransmissionTime time.Time
	readDeadline         time.Time
	writeDeadline        time.Time
	// peerCloseTime is when this end learns that the peer has closed.
	peerCloseTime time.Time
	isClosed      bool
}

// newConnection requires Network.mutex.
func (p *Process) newConnection(port uint16) *connection {
	created := &connection{host: p.host, address: netip.AddrPortFrom(p.host.Address, port), wakeup: make(chan struct{}, 1)}
	p.sockets = append(p.sockets, created)
	return created
}

// hasPassed is false for the zero instant.
func hasPassed(instant time.Time) bool { return !instant.IsZero() && !time.Now().Before(instant) }

func (c *connection) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	for {
		byteCount, retryTime, err := c.readArrivedData(buffer)
		if byteCount > 0 || err != nil || len(buffer) == 0 {
			return byteCount, err
		}
		var retry <-chan time.Time
		if !retryTime.IsZero() {
			retry = time.After(time.Until(retryTime))
		}
		select {
		case <-c.wakeup:
		case <-retry:
		}
	}
}

// readArrivedData does not block. retryTime is the next arrival or the deadline, or zero if there is neither.
func (c *connection) readArrivedData(buffer []byte) (byteCount int, retryTime time.Time, err error) {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	switch {
	case c.isClosed:
		return 0, retryTime, newSocketError("read", net.ErrClosed)
	case hasPassed(c.readDeadline):
		return 0, retryTime, newSocketError("read", os.ErrDeadlineExceeded)
	case len(c.inbound) == 1 && hasPassed(c.peerCloseTime):
		return 0, retryTime, io.EOF
	}
	for byteCount < len(buffer) && len(c.inbound) > 0 && c.inbound[0].data != nil && hasPassed(c.inbound[0].arrivalTime) {
		first := &c.inbound[0]
		copiedCount := copy(buffer[byteCount:], first.data)
		byteCount += copiedCount
		if first.data = first.data[copiedCount:]; len(first.data) == 0 {
			c.inbound = c.inbound[1:]
		}
	}
	if len(c.inbound) > 0 && (c.readDeadline.IsZero() || c.inbound[0].arrivalTime.Before(c.readDeadline)) {
		return byteCount, c.inbound[0].arrivalTime, nil
	}
	return byteCount, c.readDeadline, nil
}

func (c *connection) Write(data []byte) (int, error) {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	switch {
	case c.isClosed:
		return 0, newSocketError("write", net.ErrClosed)
	case hasPassed(c.writeDeadline):
		return 0, newSocketError("write", os.ErrDeadlineExceeded)
	case hasPassed(c.peerCloseTime):
		return 0, newSocketError("write", syscall.EPIPE)
	case len(data) > 0:
		c.sendSegment(bytes.Clone(data))
	}
	return len(data), nil
}

// sendSegment requires Network.mutex.
func (c *connection) sendSegment(data []byte) (arrivalTime time.Time) {
	// A segment behind a lost one is sent with that one's retransmission.
	if !time.Now().Before(c.lastTransmissionTime) {
		c.lastTransmissionTime = c.host.computeTransmissionTime(c.peer.host, time.Now())
	}
	arrivalTime = c.lastTransmissionTime.Add(c.host.drawDelay(c.peer.host))
	c.peer.inbound = append(c.peer.inbound, segment{data, arrivalTime})
	if len(c.peer.inbound) == 1 {
		c.peer.wakeReader()
	}
	return arrivalTime
}

func (c *connection) wakeReader() {
	select {
	case c.wakeup <- struct{}{}:
	default:
	}
}

func (c *connection) Close() error {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	if c.isClosed {
		return newSocketError("close", net.ErrClosed)
	}
	c.isClosed = true
	c.peer.peerCloseTime = c.sendSegment(nil)
	c.wakeReader()
	return nil
}

func (c *connection) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.address) }
func (c *connection) RemoteAddr() net.Addr { return c.peer.LocalAddr() }

func (c *connection) SetDeadline(deadline time.Time) error {
	_ = c.SetWriteDeadline(deadline)
	return c.SetReadDeadline(deadline)
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	c.readDeadline = deadline
	c.wakeReader()
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	c.writeDeadline = deadline
	return nil
}
