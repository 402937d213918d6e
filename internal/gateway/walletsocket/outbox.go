package walletsocket

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/eventloop"
	"github.com/proofrelay/proofrelay/internal/apiserver/membudget"
	"github.com/proofrelay/proofrelay/internal/gateway/capacity"
)

const (
	// A write may take writeTimeout, and as much again for each writeTimeoutBytes.
	writeTimeout      = 10 * time.Second
	writeTimeoutBytes = 256 << 10
	// maxPooledBytes keeps the buffer of one large burst from staying in use for small messages.
	maxPooledBytes = 64 << 10
	// A sender makes at most maxInlineWrites for one socket within burstInterval. A goroutine then takes over, which
	// joins the frames of a client with many watches.
	maxInlineWrites = 4
	burstInterval   = time.Millisecond
	// bufferGrowthFactor is the most that a bytes.Buffer allocates for each of its bytes.
	bufferGrowthFactor = 2
)

var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// outbox is a socket's output. Sending never blocks: on a connection of an event loop the sender itself writes, and a
// writer goroutine exists only while the client is slow, or in a burst.
//
// The messages of a watch are charged to that watch, which keeps its lease until the last one is written. All other
// frames that wait for the writer goroutine are charged to budget, and an eviction from that closes the connection.
type outbox struct {
	connection net.Conn
	// polled is below connection, or nil if that is not in an event loop.
	polled          eventloop.Conn
	closeConnection func()
	// budget is nil until setBudget.
	budget  *membudget.Budget
	address netip.Addr

	mutex sync.Mutex
	// written is signaled after each write.
	written sync.Cond
	// queued is nil if it would be empty. leases are released once it is written.
	queued *bytes.Buffer
	leases []*capacity.Lease
	// unwrittenBytes includes the write in progress.
	unwrittenBytes int
	// answerBytes is the part of unwrittenBytes that belongs to no watch.
	answerBytes int
	// memory is nil while answerBytes is at most maxUnchargedBytes. It holds chargedBytes.
	memory       *membudget.Lease
	chargedBytes int64
	burstStart   time.Time
	burstLength  int
	hasWriter    bool
	// isClosed is set once budget has refused a frame, or a Close frame is queued. RFC 6455 allows no message after it.
	isClosed bool
}

// newOutbox returns an outbox that only queues until the caller runs writeQueued.
func newOutbox(connection net.Conn, closeConnection func()) *outbox {
	o := &outbox{connection: connection, polled: eventloop.FindConn(connection), closeConnection: closeConnection, hasWriter: true}
	o.written.L = &o.mutex
	return o
}

// setBudget must precede any concurrent use.
func (o *outbox) setBudget(budget *membudget.Budget, address netip.Addr) {
	o.budget, o.address = budget, address
}

// Write queues bytes that are not a frame.
func (o *outbox) Write(data []byte) (int, error) {
	o.appendOutput(watchCharge{}, func(queued *bytes.Buffer) { queued.Write(data) })
	return len(data), nil
}

// watchCharge names the watch that pays for a frame. Its zero value is for all other frames.
type watchCharge struct {
	lease *capacity.Lease
	// isLast releases lease once the frame is written.
	isLast bool
}

// sendFrame sends a frame that belongs to no watch.
func (o *outbox) sendFrame(opCode ws.OpCode, parts ...[]byte) {
	o.sendChargedFrame(opCode, watchCharge{}, parts...)
}

// sendChargedFrame sends the concatenation of parts as one frame, or drops it after a Close frame. It never blocks, and
// retains no part.
func (o *outbox) sendChargedFrame(opCode ws.OpCode, charge watchCharge, parts ...[]byte) {
	header := ws.Header{Fin: true, OpCode: opCode}
	for _, part := range parts {
		header.Length += int64(len(part))
	}
	o.appendOutput(charge, func(queued *bytes.Buffer) {
		if charge.isLast {
			o.leases = append(o.leases, charge.lease)
		}
		if o.isClosed {
			return
		}
		o.isClosed = opCode == ws.OpClose
		_ = ws.WriteHeader(queued, header) // A bytes.Buffer does not fail.
		for _, part := range parts {
			queued.Write(part)
		}
	})
}

func (o *outbox) appendOutput(charge watchCharge, write func(queued *bytes.Buffer)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.queued == nil {
		o.queued = bufferPool.Get().(*bytes.Buffer)
	}
	previousLength := o.queued.Len()
	write(o.queued)
	o.unwrittenBytes += o.queued.Len() - previousLength
	if charge.lease == nil {
		o.answerBytes += o.queued.Len() - previousLength
	}
	defer o.updateCharge() // A frame that the sender itself writes is never charged.
	if o.hasWriter {
		return
	}
	o.hasWriter = true
	if o.polled == nil || o.queued.Len() > eventloop.MaxWriteBytes || o.recordBurstWrite() > maxInlineWrites {
		go o.writeQueued()
		return
	}
	// The connection is flushed whenever there is no writer, so this write is within eventloop.MaxWriteBytes.
	if _, err := o.connection.Write(o.queued.Bytes()); err != nil || !o.polled.IsFlushed() {
		o.queued.Reset() // The writer only waits for the flush, or finds the failure.
		go o.writeQueued()
		return
	}
	o.hasWriter = false
	o.finishWrite(o.takeQueued())
}

// updateCharge needs the mutex, and must follow each change of answerBytes.
func (o *outbox) updateCharge() {
	if o.answerBytes <= maxUnchargedBytes || o.budget == nil {
		if o.memory != nil {
			o.memory.Release()
			o.memory, o.chargedBytes = nil, 0
		}
		return
	}
	if o.memory == nil {
		o.memory = o.budget.NewLease(o.address, 0, o.closeConnection)
		o.memory.SetEvictable(true)
	}
	addedBytes := admission.RequestOverheadBytes + bufferGrowthFactor*int64(o.answerBytes) - o.chargedBytes
	o.chargedBytes += addedBytes
	if addedBytes < 0 {
		o.memory.ReleaseBytes(-addedBytes)
	} else if addedBytes > 0 && !o.memory.ReserveBytes(addedBytes) {
		o.memory.Release()
		o.isClosed = true
		o.closeConnection()
	}
}

func (o *outbox) recordBurstWrite() (burstLength int) {
	if now := time.Now(); now.Sub(o.burstStart) > burstInterval {
		o.burstStart = now
		o.burstLength = 0
	}
	o.burstLength++
	return o.burstLength
}

// pendingWrite is the output that one write takes from the queue.
type pendingWrite struct {
	buffer    *bytes.Buffer
	leases    []*capacity.Lease
	byteCount int
	// answerBytes is the part of byteCount that belongs to no watch.
	answerBytes int
}

// takeQueued needs the mutex, and no other pendingWrite may exist.
func (o *outbox) takeQueued() pendingWrite {
	taken := pendingWrite{buffer: o.queued, leases: o.leases, byteCount: o.unwrittenBytes, answerBytes: o.answerBytes}
	o.queued = nil
	o.leases = nil
	return taken
}

// finishWrite needs the mutex.
func (o *outbox) finishWrite(finished pendingWrite) {
	recycleBuffer(finished.buffer)
	for _, lease := range finished.leases {
		lease.Release()
	}
	o.unwrittenBytes -= finished.byteCount
	o.answerBytes -= finished.answerBytes
	o.updateCharge()
	o.written.Signal()
}

// writeQueued writes until nothing is queued. After a failure, which closes the connection, each write fails at once.
func (o *outbox) writeQueued() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.queued != nil {
		taken := o.takeQueued()
		o.mutex.Unlock()
		if o.writeAndFlush(taken.buffer.Bytes()) != nil {
			o.closeConnection()
		}
		o.mutex.Lock()
		o.finishWrite(taken)
	}
	o.hasWriter = false
}

func (o *outbox) writeAndFlush(data []byte) error {
	_ = o.connection.SetWriteDeadline(time.Now().Add(writeTimeout * time.Duration(1+len(data)/writeTimeoutBytes)))
	if o.polled == nil {
		_, err := o.connection.Write(data)
		return err
	}
	for chunk := range slices.Chunk(data, eventloop.MaxWriteBytes) {
		if err := o.polled.Flush(); err != nil {
			return err
		}
		if _, err := o.connection.Write(chunk); err != nil {
			return err
		}
	}
	return o.polled.Flush()
}

func recycleBuffer(buffer *bytes.Buffer) {
	if buffer.Cap() <= maxPooledBytes {
		buffer.Reset()
		bufferPool.Put(buffer)
	}
}

// countUnwrittenBytes returns the bytes that the kernel has not accepted yet.
func (o *outbox) countUnwrittenBytes() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.unwrittenBytes
}

// waitForQueue returns once at most maxBytes are unwritten. Only one goroutine may call it.
func (o *outbox) waitForQueue(maxBytes int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.unwrittenBytes > maxBytes {
		o.written.Wait()
	}
}
