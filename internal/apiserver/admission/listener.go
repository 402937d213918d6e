package admission

import (
	"errors"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
)

const (
	// MaxQueuedConnections is the number of descriptors that a shedding listener needs beyond Limits.MaxConnections.
	MaxQueuedConnections = 512
	// maxBorrowedConnections more may wait while Limits.MaxConnections leaves their descriptors unused. The queue then
	// holds the arrivals of maxBurstDelay at 1,000 per second. A refused wallet would only connect elsewhere.
	maxBorrowedConnections = 4096 - MaxQueuedConnections
	// A connection may wait for maxBurstDelay, which is below the SDKs' timeout, during the burst of work that a block
	// causes. In an overload, waiting only makes the served wallets late, so maxQueueDelay applies. That is once the queue
	// has not been empty for maxBurstDuration, and for overloadMemory after any connection was shed.
	overloadMemory          = 15 * time.Second
	maxBurstDelay           = 4 * time.Second
	maxBurstDuration        = 6 * time.Second
	maxQueueDelay           = 500 * time.Millisecond
	maxPreferredConnections = 4
	// maxRefusedConnections fits the descriptors that a gateway reserves.
	maxRefusedConnections = 128
)

// sheddingListener gives new connections only the CPU time that open ones leave, and closes the rest before their
// TLS handshake.
//
// It measures no CPU load. Between connections, Accept yields to every runnable goroutine, so an idle process
// accepts at once, and a saturated one at the rate at which its run queue drains. Meanwhile connections wait here and
// not in the kernel, which would neither refuse them nor tell their age. The newest is served first, so that a
// lasting overload does not delay the connections that are served.
//
// A proxy reports a closed connection as it does a stopped server, with status 502. So the connections of
// Limits.TrustedProxies are not closed, but passed on, and their first request gets status 429.
type sheddingListener struct {
	net.Listener
	isAllowed                         func(netip.Addr) bool
	controller                        *Controller
	queueRefusals, congestionRefusals prometheus.Counter
	// arrivals has a value if a queue may have grown.
	arrivals  chan struct{}
	failures  chan error
	closed    chan struct{}
	closeOnce sync.Once

	acceptsPerYield   int
	acceptsSinceYield int

	mutex sync.Mutex
	// Each queue is in the order of arrival. The second has the connections beyond an address's
	// maxPreferredConnections, which are served last and closed first.
	queues        [2][]queuedConnection
	addressCounts map[netip.Addr]int
	// backlogStart is when the queues were last empty, and shedTime when the latest connection was shed.
	backlogStart, shedTime time.Time
	// refused has the shed connections of proxies, which are served first.
	refused []net.Conn
}

// refusedConnection marks a connection whose first request is refused.
type refusedConnection struct{ net.Conn }

// NetConn serves eventloop.Unwrap.
func (c *refusedConnection) NetConn() net.Conn { return c.Conn }

type queuedConnection struct {
	socket      net.Conn
	address     netip.Addr
	arrivalTime time.Time
}

// NewSheddingListener returns a listener that closes the connections for which CPU time or the network is short, and
// those whose client address isAllowed refuses.
func (c *Controller) NewSheddingListener(listener net.Listener, isAllowed func(netip.Addr) bool) net.Listener {
	l := &sheddingListener{
		Listener:           listener,
		isAllowed:          isAllowed,
		controller:         c,
		queueRefusals:      c.refusals.WithLabelValues("accept_queue"),
		congestionRefusals: c.refusals.WithLabelValues("congestion"),
		arrivals:           make(chan struct{}, 1),
		failures:           make(chan error),
		closed:             make(chan struct{}),

		acceptsPerYield: 2 * runtime.GOMAXPROCS(0),
		addressCounts:   map[netip.Addr]int{},
	}
	go l.fillQueue()
	return l
}

func (l *sheddingListener) fillQueue() {
	defer l.closeQueued()
	for {
		socket, err := l.Listener.Accept()
		if err == nil {
			l.enqueueConnection(socket)
			continue
		}
		// The caller of Accept decides whether and when to continue.
		select {
		case l.failures <- err:
		case <-l.closed:
			return
		}
		if errors.Is(err, net.ErrClosed) {
			return
		}
	}
}

func (l *sheddingListener) enqueueConnection(socket net.Conn) {
	address := caller.ParseAddress(socket.RemoteAddr().String())
	roundTrip, hasRoundTrip := readRoundTrip(socket)
	isCongested := hasRoundTrip && !l.controller.congestion.admitHandshake(address, roundTrip)
	if isCongested {
		l.congestionRefusals.Inc()
	}
	isShed := isCongested || !l.isAllowed(address)
	if !isShed {
		l.trimQueue(l.computeQueueCapacity() - 1)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isShed {
		l.shedConnection(socket)
		return
	}
	now := time.Now()
	if len(l.addressCounts) == 0 {
		l.backlogStart = now
	}
	queue := &l.queues[0]
	if l.addressCounts[address]++; l.addressCounts[address] > maxPreferredConnections {
		queue = &l.queues[1]
	}
	*queue = append(*queue, queuedConnection{socket: socket, address: address, arrivalTime: now})
	l.signalArrival()
}

func (l *sheddingListener) computeQueueCapacity() int {
	return MaxQueuedConnections + min(l.controller.countFreeConnections(), maxBorrowedConnections)
}

func (l *sheddingListener) signalArrival() {
	select {
	case l.arrivals <- struct{}{}:
	default:
	}
}

// shedConnection needs the mutex.
func (l *sheddingListener) shedConnection(socket net.Conn) {
	l.shedTime = time.Now()
	if len(l.refused) == maxRefusedConnections || !caller.IsTrustedProxy(socket.RemoteAddr().String(), l.controller.limits.TrustedProxies) {
		resetConnection(socket)
		return
	}
	l.refused = append(l.refused, &refusedConnection{socket})
	l.signalArrival()
}

func (l *sheddingListener) closeQueued() {
	l.trimQueue(0)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, socket := range l.refused {
		resetConnection(socket)
	}
	l.refused = nil
}

// resetConnection closes socket with one packet, and leaves no state in the kernel.
func resetConnection(socket net.Conn) {
	discardOnClose(socket)
	_ = socket.Close()
}

// trimQueue closes the expired connections, and the oldest ones above maxLength.
func (l *sheddingListener) trimQueue(maxLength int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	maxDelay := maxBurstDelay
	if now.Sub(l.backlogStart) > maxBurstDuration || now.Sub(l.shedTime) < overloadMemory {
		maxDelay = maxQueueDelay
	}
	for _, queue := range []*[]queuedConnection{&l.queues[1], &l.queues[0]} {
		for len(*queue) > 0 && (len(l.queues[0])+len(l.queues[1]) > maxLength || now.Sub((*queue)[0].arrivalTime) > maxDelay) {
			l.shedConnection(l.removeConnection(queue, 0))
			l.queueRefusals.Inc()
		}
	}
}

func (l *sheddingListener) removeConnection(queue *[]queuedConnection, index int) net.Conn {
	removed := (*queue)[index]
	*queue = slices.Delete(*queue, index, index+1)
	if l.addressCounts[removed.address]--; l.addressCounts[removed.address] == 0 {
		delete(l.addressCounts, removed.address)
	}
	return removed.socket
}

// Accept implements net.Listener, for one caller at a time.
func (l *sheddingListener) Accept() (net.Conn, error) {
	// Each processor gets a few connections per pass of the run queue, so a busy gateway starves nobody entirely.
	if l.acceptsSinceYield++; l.acceptsSinceYield >= l.acceptsPerYield {
		l.acceptsSinceYield = 0
		runtime.Gosched()
	}
	for {
		if socket := l.popNewest(); socket != nil {
			return socket, nil
		}
		select {
		case <-l.arrivals:
			l.acceptsSinceYield = 0
		case err := <-l.failures:
			return nil, err
		case <-l.closed:
			return nil, net.ErrClosed
		}
	}
}

// popNewest returns nil if no connection waits.
func (l *sheddingListener) popNewest() net.Conn {
	l.trimQueue(l.computeQueueCapacity())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.refused) > 0 {
		socket := l.refused[0]
		l.refused = slices.Delete(l.refused, 0, 1)
		l.acceptsSinceYield = 0 // A refusal is cheap, and must not wait for the CPU time that the process lacks.
		return socket
	}
	for index, queue := range l.queues {
		if len(queue) > 0 {
			return l.removeConnection(&l.queues[index], len(queue)-1)
		}
	}
	return nil
}

// Close implements net.Listener.
func (l *sheddingListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Listener.Close()
}
