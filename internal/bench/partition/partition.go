// Package partition splits a network on one machine, without privileges, by routing every link
// through a TCP proxy in this process.
//
// A blocked link behaves like a route that drops packets: established connections stall without
// being closed and resume with no byte lost, and new connections get no answer.
package partition

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// connectTimeout is how long a new connection waits for a blocked link, and then for its target.
	connectTimeout = 5 * time.Second
	copyBufferSize = 64 << 10
)

// Member places the process called Name on Side.
type Member struct {
	Name string
	Side int64
}

// Network is a set of proxied links.
type Network struct {
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mutex   sync.RWMutex
	members []Member
	// changed is closed and replaced whenever members changes.
	changed chan struct{}
}

type link struct {
	from, to, targetAddress string
}

// NewNetwork returns a network without links or sides.
func NewNetwork() *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{ctx: ctx, cancel: cancel, changed: make(chan struct{})}
}

// Close closes every listener and connection.
func (n *Network) Close() {
	n.cancel()
	n.workers.Wait()
}

// AddLink returns the loopback address that the process called from must dial to reach
// targetAddress, a listener of the process called to.
func (n *Network) AddLink(from, to, targetAddress string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.workers.Go(func() {
		for n.ctx.Err() == nil {
			if inbound, err := listener.Accept(); err == nil {
				n.workers.Go(func() { n.serveConnection(link{from, to, targetAddress}, inbound) })
			} else {
				time.Sleep(10 * time.Millisecond) // The process may be out of file descriptors.
			}
		}
	})
	return listener.Addr().String(), nil
}

// Isolate blocks the links between member and every process outside its side, until heal is called.
func (n *Network) Isolate(member Member) (heal func()) {
	n.editMembers(func() { n.members = append(n.members, member) })
	return func() {
		n.editMembers(func() {
			index := slices.Index(n.members, member)
			n.members = slices.Delete(n.members, index, index+1)
		})
	}
}

func (n *Network) editMembers(edit func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	edit()
	close(n.changed)
	n.changed = make(chan struct{})
}

// getState reports whether a side holds exactly one end of route.
func (n *Network) getState(route link) (isBlocked bool, changed <-chan struct{}) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return slices.ContainsFunc(n.members, func(member Member) bool {
		return slices.Contains(n.members, Member{route.from, member.Side}) != slices.Contains(n.members, Member{route.to, member.Side})
	}), n.changed
}

// waitUntilOpen returns false if ctx ends while route is blocked.
func (n *Network) waitUntilOpen(ctx context.Context, route link) bool {
	for {
		isBlocked, changed := n.getState(route)
		if !isBlocked {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-changed:
		}
	}
}

func (n *Network) dialTarget(route link) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(n.ctx, connectTimeout)
	defer cancel()
	if !n.waitUntilOpen(ctx, route) {
		return nil, ctx.Err()
	}
	return new(net.Dialer).DialContext(ctx, "tcp", route.targetAddress)
}

// serveConnection forwards both directions, and closes both connections when either direction ends.
func (n *Network) serveConnection(route link, inbound net.Conn) {
	defer inbound.Close()
	outbound, err := n.dialTarget(route)
	if err != nil {
		return
	}
	defer outbound.Close()
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	for _, pair := range [][2]net.Conn{{inbound, outbound}, {outbound, inbound}} {
		n.workers.Go(func() {
			defer cancel()
			n.forwardBytes(ctx, route, pair[0], pair[1])
		})
	}
	<-ctx.Done()
}

func (n *Network) forwardBytes(ctx context.Context, route link, source, destination net.Conn) {
	buffer := make([]byte, copyBufferSize)
	for {
		count, readErr := source.Read(buffer)
		// A blocked link delays the end of the stream too.
		if !n.waitUntilOpen(ctx, route) {
			return
		}
		if _, err := destination.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}
