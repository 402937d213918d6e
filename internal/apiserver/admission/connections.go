package admission

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
)

// usefulConnectionBonus is added to the eviction deadline by a completed request. It exceeds the
// longest poll, so a flood of new connections evicts its own kind before any active client.
const usefulConnectionBonus = time.Minute

type connection struct {
	socket  net.Conn
	group   *addressGroup
	limiter *rate.Limiter
	// evictionDeadline, in Unix nanoseconds, only orders connections: the lowest is evicted first.
	evictionDeadline atomic.Int64
}

func (c *connection) recordUse() {
	c.evictionDeadline.Store(time.Now().Add(usefulConnectionBonus).UnixNano())
}

// addressGroup holds the open connections of one address, and exists only while there is one.
type addressGroup struct {
	address     netip.Addr
	connections map[*connection]struct{}
}

type connectionTable struct {
	mutex       sync.Mutex
	lastID      uint64
	connections map[net.Conn]*connection
	groups      map[netip.Addr]*addressGroup
}

func newConnectionTable() connectionTable {
	return connectionTable{connections: map[net.Conn]*connection{}, groups: map[netip.Addr]*addressGroup{}}
}

type connectionContextKey struct{}

func getConnection(ctx context.Context) *connection {
	return ctx.Value(connectionContextKey{}).(*connection)
}

func newRateLimiter(requestsPerSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(requestsPerSecond), 2*requestsPerSecond)
}

// registerConnection implements http.Server.ConnContext.
func (c *Controller) registerConnection(ctx context.Context, socket net.Conn) context.Context {
	table := &c.connections
	address := caller.ParseAddress(socket.RemoteAddr().String())
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(table.connections) >= c.limits.MaxConnections {
		c.refusals.WithLabelValues("connections").Inc()
		table.evictConnection()
	}
	group := table.groups[address]
	if group == nil {
		group = &addressGroup{address: address, connections: map[*connection]struct{}{}}
		table.groups[address] = group
	}
	added := &connection{socket: socket, group: group, limiter: newRateLimiter(c.limits.ConnectionRequestRate)}
	added.evictionDeadline.Store(time.Now().UnixNano())
	table.connections[socket] = added
	group.connections[added] = struct{}{}
	table.lastID++
	ctx = caller.NewContext(ctx, caller.Identity{Address: address, ConnectionID: table.lastID})
	return context.WithValue(ctx, connectionContextKey{}, added)
}

// evictionSampleSize bounds the work of an eviction, which delays every other new connection. An address with
// a large share of the connections is almost surely in the sample.
const evictionSampleSize = 32

// evictConnection closes, from a random sample, the least recently useful connection of the address that has
// the most. Small shares count as equal, so that a host of a few relayers does not pay for a crowd of wallets.
func (t *connectionTable) evictConnection() {
	computeShare := func(c *connection) int { return len(c.group.connections) * evictionSampleSize / len(t.connections) }
	sample := make([]*connection, 0, evictionSampleSize)
	for _, candidate := range t.connections { // The iteration starts at a random entry.
		if sample = append(sample, candidate); len(sample) == evictionSampleSize {
			break
		}
	}
	victim := slices.MinFunc(sample, func(left, right *connection) int {
		return cmp.Or(computeShare(right)-computeShare(left), cmp.Compare(left.evictionDeadline.Load(), right.evictionDeadline.Load()))
	})
	t.removeConnection(victim)
	go victim.socket.Close() // Closing a TLS connection can block.
}

func (t *connectionTable) removeConnection(removed *connection) {
	delete(t.connections, removed.socket)
	delete(removed.group.connections, removed)
	if len(removed.group.connections) == 0 {
		delete(t.groups, removed.group.address)
	}
}

// handleStateChange implements http.Server.ConnState.
func (t *connectionTable) handleStateChange(socket net.Conn, state http.ConnState) {
	if state != http.StateClosed && state != http.StateHijacked {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if closed := t.connections[socket]; closed != nil {
		t.removeConnection(closed)
	}
}

func (t *connectionTable) countConnections() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.connections)
}
