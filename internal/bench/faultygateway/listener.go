package faultygateway

import (
	"net"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"
)

// limitedListener closes the connections that exceed its permits.
type limitedListener struct {
	net.Listener
	permits *semaphore.Weighted
}

type limitedConnection struct {
	net.Conn
	releasePermit func()
}

// LimitConnections lets the connections of listener use the given fraction of this process's file descriptors.
// The gateway behind the proxy needs the others, and its own limits never see these connections.
func LimitConnections(listener net.Listener, fraction float64) (net.Listener, error) {
	var openFiles syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &openFiles)
	return &limitedListener{Listener: listener, permits: semaphore.NewWeighted(int64(fraction * float64(openFiles.Cur)))}, err
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.permits.TryAcquire(1) {
			return &limitedConnection{Conn: connection, releasePermit: sync.OnceFunc(func() { l.permits.Release(1) })}, nil
		}
		_ = connection.Close()
	}
}

func (c *limitedConnection) Close() error {
	c.releasePermit()
	return c.Conn.Close()
}
