package transport

import (
	"context"
	"net"
	"sync"
)

// DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// connectionSet tracks open connections. http.Transport alone cannot close them all: one whose request was just
// canceled is not yet idle, and would stay open forever.
type connectionSet struct {
	dial DialFunc

	mutex sync.Mutex
	open  map[net.Conn]struct{}
	// closeCount lets a dial notice that closeAll ran meanwhile.
	closeCount int
}

func (s *connectionSet) openConnection(ctx context.Context, network, address string) (net.Conn, error) {
	s.mutex.Lock()
	closeCount := s.closeCount
	s.mutex.Unlock()
	connection, err := s.dial(ctx, network, address)
	if err != nil {
		return nil, &dialError{err}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closeCount != closeCount {
		_ = connection.Close()
		return nil, net.ErrClosed
	}
	if s.open == nil {
		s.open = make(map[net.Conn]struct{})
	}
	s.open[connection] = struct{}{}
	return &trackedConnection{Conn: connection, set: s}, nil
}

func (s *connectionSet) closeAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeCount++
	for connection := range s.open {
		_ = connection.Close()
	}
	clear(s.open)
}

type trackedConnection struct {
	net.Conn
	set *connectionSet
}

func (c *trackedConnection) Close() error {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	if _, isOpen := c.set.open[c.Conn]; !isOpen {
		return nil
	}
	delete(c.set.open, c.Conn)
	return c.Conn.Close()
}
