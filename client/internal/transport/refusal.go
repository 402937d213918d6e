package transport

import (
	"cmp"
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

const (
	// minQueueDelay is the excess round trip from which a gateway may refuse a connection.
	minQueueDelay   = 30 * time.Millisecond
	maxResetTimeout = 200 * time.Millisecond
	// refusalMemory is the slower ledger's block interval.
	refusalMemory = 12 * time.Second
)

var errEarlyData = errors.New("the server sent data before the TLS ClientHello")

// refusalPredictor decides whether a new connection waits for a reset before it starts TLS.
//
// A gateway on a congested link resets a connection one round trip after the client has seen it open. A ClientHello
// sent meanwhile is nine tenths of that refusal's bytes, and those alone can fill the link. So a client waits for that
// round trip if it was refused recently, or if the TCP handshake was slower than its fastest. Its first connection never
// waits, and a wrong prediction costs at most maxResetTimeout. See journal/path-congestion.md.
type refusalPredictor struct {
	mutex           sync.Mutex
	refusalTime     time.Time
	minDialDuration time.Duration
}

func (p *refusalPredictor) recordRefusal() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.refusalTime = time.Now()
}

// computeResetTimeout records a dial that took dialDuration, and returns how long its connection waits, or 0.
func (p *refusalPredictor) computeResetTimeout(dialDuration time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.minDialDuration = min(cmp.Or(p.minDialDuration, dialDuration), dialDuration)
	if dialDuration <= p.minDialDuration+minQueueDelay && time.Since(p.refusalTime) > refusalMemory {
		return 0
	}
	return min(dialDuration*3/2, maxResetTimeout)
}

// waitForReset returns nil if the server has neither closed connection nor sent anything within timeout.
func waitForReset(connection net.Conn, timeout time.Duration) error {
	if timeout == 0 || connection.SetReadDeadline(time.Now().Add(timeout)) != nil {
		return nil
	}
	if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		return cmp.Or(err, errEarlyData)
	}
	return connection.SetReadDeadline(time.Time{})
}
