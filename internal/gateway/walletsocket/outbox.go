package walletsocket

import (
	"bytes"
	"net"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/proofrelay/proofrelay/internal/gateway/capacity"
)

const (
	// A write may take writeTimeout, and as much again for each writeTimeoutBytes.
	writeTimeout      = 10 * time.Second
	writeTimeoutBytes = 256 << 10
	// maxPooledBytes keeps the buffer of one large burst from staying in use for small messages.
	maxPooledBytes = 64 << 10
)

var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// outbox queues a socket's output, so that sending never blocks. Its memory is bounded by its users: the reader
// calls waitForQueue before each request, and a watch keeps its lease until its last message is written.
type outbox struct {
	connection      net.Conn
	closeConnection func()

	mutex sync.Mutex
	// written is signaled after each write.
	written sync.Cond
	// queued is nil if it would be empty. leases are released once it is written.
	queued *bytes.Buffer
	leases []*capacity.Lease
	// unwrittenBytes includes the write in progress.
	unwrittenBytes int
	hasWriter      bool
	// isClosed is set once a Close frame is queued. RFC 6455 allows no message after it.
	isClosed bool
}

// newOutbox returns an outbox that only queues until the caller runs writeQueued.
func newOutbox(connection net.Conn, closeConnection func()) *outbox {
	o := &outbox{connection: connection, closeConnection: closeConnection, hasWriter: true}
	o.written.L = &o.mutex
	return o
}

// Write queues bytes that are not a frame.
func (o *outbox) Write(data []byte) (int, error) {
	o.appendOutput(func(queued *bytes.Buffer) { queued.Write(data) })
	return len(data), nil
}

// sendFrame sends the concatenation of parts as one frame, or drops it after a Close frame. It never blocks, and retains
// no part. It releases lease, which may be nil, once the frame is written.
func (o *outbox) sendFrame(opCode ws.OpCode, lease *capacity.Lease, parts ...[]byte) {
	o.appendOutput(func(queued *bytes.Buffer) {
		if !o.isClosed {
			_ = ws.WriteFrame(queued, ws.NewFrame(opCode, true, bytes.Join(parts, nil))) // A bytes.Buffer does not fail.
			o.isClosed = opCode == ws.OpClose
		}
		if lease != nil {
			o.leases = append(o.leases, lease)
		}
	})
}

func (o *outbox) appendOutput(write func(queued *bytes.Buffer)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.queued == nil {
		o.queued = bufferPool.Get().(*bytes.Buffer)
	}
	previousLength := o.queued.Len()
	write(o.queued)
	o.unwrittenBytes += o.queued.Len() - previousLength
	if !o.hasWriter {
		o.hasWriter = true
		go o.writeQueued()
	}
}

// writeQueued writes until nothing is queued. After a failure, which closes the connection, each write fails at once.
func (o *outbox) writeQueued() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.queued != nil {
		buffer := o.queued
		leases := o.leases
		byteCount := buffer.Len()
		o.queued = nil
		o.leases = nil
		o.mutex.Unlock()
		o.writeBuffer(buffer)
		for _, lease := range leases {
			lease.Release()
		}
		o.mutex.Lock()
		o.unwrittenBytes -= byteCount
		o.written.Signal()
	}
	o.hasWriter = false
}

func (o *outbox) writeBuffer(buffer *bytes.Buffer) {
	_ = o.connection.SetWriteDeadline(time.Now().Add(writeTimeout * time.Duration(1+buffer.Len()/writeTimeoutBytes)))
	if _, err := o.connection.Write(buffer.Bytes()); err != nil {
		o.closeConnection()
	}
	recycleBuffer(buffer)
}

func recycleBuffer(buffer *bytes.Buffer) {
	if buffer.Cap() <= maxPooledBytes {
		buffer.Reset()
		bufferPool.Put(buffer)
	}
}

// waitForQueue returns once at most maxBytes are unwritten. Only one goroutine may call it.
func (o *outbox) waitForQueue(maxBytes int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.unwrittenBytes > maxBytes {
		o.written.Wait()
	}
}

func (o *outbox) countUnwrittenBytes() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.unwrittenBytes
}
