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
	socket net.Conn
	// group changes, under the table's mutex, only between the requests of an HTTP/1.1 connection.
	group   *addressGroup
	limiter *rate.Limiter
	meter   requestMeter
	// evictionDeadline, in Unix nanoseconds, only orders connections: the lowest is evicted first.
	evictionDeadline atomic.Int64
	// isRefused is set until the first request of a refusedConnection is answered.
	isRefused atomic.Bool
	// pinCount is guarded by the table's mutex.
	pinCount int
}

func (c *connection) recordUse() {
	c.evictionDeadline.Store(time.Now().Add(usefulConnectionBonus).UnixNano())
}

// addressGroup counts the open connections of one address, and exists only while there is one.
type addressGroup struct {
	address         netip.Addr
	connectionCount int
	// unleasedCount is the address's share of Controller.unleasedCount.
	unleasedCount atomic.Int64
}

// lastConnectionID is shared by all servers, since the listeners of one process share handlers.
var lastConnectionID atomic.Uint64

type connectionTable struct {
	mutex       sync.Mutex
	connections map[net.Conn]*connection
	// evictable holds the connections that are not pinned.
	evictable map[*connection]struct{}
	groups    map[netip.Addr]*addressGroup
}

func newConnectionTable() connectionTable {
	return connectionTable{
		connections: map[net.Conn]*connection{},
		evictable:   map[*connection]struct{}{},
		groups:      map[netip.Addr]*addressGroup{},
	}
}

type connectionContextKey struct{}

func getConnection(ctx context.Context) *connection {
	return ctx.Value(connectionContextKey{}).(*connection)
}

func newRateLimiter(requestsPerSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(requestsPerSecond), 2*requestsPerSecond)
}

// RegisterConnection counts socket toward Limits.MaxConnections, and returns the context of its requests. It is the
// ConnContext of NewServer.
func (c *Controller) RegisterConnection(ctx context.Context, socket net.Conn) context.Context {
	table := &c.connections
	address := caller.ParseAddress(socket.RemoteAddr().String())
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(table.connections) >= c.limits.MaxConnections {
		c.refusals.WithLabelValues("connections").Inc()
		table.evictConnection()
	}
	added := &connection{socket: socket, limiter: newRateLimiter(c.limits.ConnectionRequestRate)}
	added.isRefused.Store(findLayer[refusedConnection](socket) != nil)
	added.meter.openTime = time.Now()
	added.evictionDeadline.Store(time.Now().UnixNano())
	table.connections[socket] = added
	table.evictable[added] = struct{}{}
	table.joinGroup(added, address)
	ctx = caller.NewContext(ctx, caller.Identity{Address: address, ConnectionID: lastConnectionID.Add(1)})
	return context.WithValue(ctx, connectionContextKey{}, added)
}

func (t *connectionTable) joinGroup(member *connection, address netip.Addr) {
	if member.group = t.groups[address]; member.group == nil {
		member.group = &addressGroup{address: address}
		t.groups[address] = member.group
	}
	member.group.connectionCount++
}

func (t *connectionTable) leaveGroup(member *connection) {
	if member.group.connectionCount--; member.group.connectionCount == 0 {
		delete(t.groups, member.group.address)
	}
}

// reassignConnection charges a proxy's connection to the client address whose request it carries.
func (t *connectionTable) reassignConnection(reassigned *connection, address netip.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.connections[reassigned.socket] == reassigned && reassigned.group.address != address {
		t.leaveGroup(reassigned)
		t.joinGroup(reassigned, address)
	}
}

func (c *Controller) countFreeConnections() int {
	c.connections.mutex.Lock()
	defer c.connections.mutex.Unlock()
	return max(c.limits.MaxConnections-len(c.connections.connections), 0)
}

// evictionSampleSize bounds the work of an eviction, which delays every other new connection. An address with
// a large share of the connections is almost surely in the sample.
const evictionSampleSize = 32

// evictConnection closes, from a random sample, the least recently useful connection of the address that has
// the most. Small shares count as equal, so that a host of a few relayers does not pay for a crowd of wallets.
func (t *connectionTable) evictConnection() {
	computeShare := func(c *connection) int { return c.group.connectionCount * evictionSampleSize / len(t.connections) }
	sample := make([]*connection, 0, evictionSampleSize)
	for candidate := range t.evictable { // The iteration starts at a random entry.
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
	delete(t.evictable, removed)
	t.leaveGroup(removed)
}

// handleStateChange implements http.Server.ConnState.
func (t *connectionTable) handleStateChange(socket net.Conn, state http.ConnState) {
	if state == http.StateActive {
		recordRequest(socket)
	}
	if state != http.StateClosed {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if closed := t.connections[socket]; closed != nil {
		t.removeConnection(closed)
	}
}

// CloseHijacked closes the request's hijacked connection, which counts toward Limits.MaxConnections until then.
func (c *Controller) CloseHijacked(ctx context.Context) {
	c.UnregisterConnection(ctx)
	closeWithoutAlert(getConnection(ctx).socket)
}

// UnregisterConnection undoes the RegisterConnection that returned ctx.
func (c *Controller) UnregisterConnection(ctx context.Context) {
	c.connections.handleStateChange(getConnection(ctx).socket, http.StateClosed)
}

// PinConnection protects the request's connection from eviction until UnpinConnection. It reports false if that
// would leave no more than 1/64 of Limits.MaxConnections to new connections, so an eviction always has a victim.
func (c *Controller) PinConnection(ctx context.Context) bool {
	pinned := getConnection(ctx)
	table := &c.connections
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if pinned.pinCount == 0 && c.countUnpinnedSlots() <= c.limits.MaxConnections/64+1 {
		return false
	}
	pinned.pinCount++
	delete(table.evictable, pinned)
	return true
}

// UnpinConnection undoes one PinConnection.
func (c *Controller) UnpinConnection(ctx context.Context) {
	pinned := getConnection(ctx)
	pinned.recordUse()
	table := &c.connections
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if pinned.pinCount--; pinned.pinCount == 0 && table.connections[pinned.socket] != nil {
		table.evictable[pinned] = struct{}{}
	}
}

// CanPinNewConnection is stricter than PinConnection, so that the connections that are open by then can still be pinned.
func (c *Controller) CanPinNewConnection() bool {
	c.connections.mutex.Lock()
	defer c.connections.mutex.Unlock()
	return c.countUnpinnedSlots() > c.limits.MaxConnections/32+1
}

// countUnpinnedSlots needs the table's mutex.
func (c *Controller) countUnpinnedSlots() int {
	return c.limits.MaxConnections - len(c.connections.connections) + len(c.connections.evictable)
}

func (t *connectionTable) countConnections() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.connections)
}
