package apiserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// net/http sends an HTTP/1.1 response of 7 kB in three writes, and the end of a stream in two more. Each is a
// system call and a packet that wakes the client. Corking, as TCP_CORK does in the kernel, makes them one.

const (
	maxCorkedBytes = 32 << 10
	// uncorkTimeout bounds a write that happens after net/http has cleared its own deadline.
	uncorkTimeout = 5 * time.Second
)

var corkBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

type corkingListener struct{ net.Listener }

func (l corkingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &corkingConnection{Conn: socket}, nil
}

type corkingConnection struct {
	net.Conn
	// isMultiplexed disables corking, which would delay the other requests of an HTTP/2 connection.
	isMultiplexed atomic.Bool
	mutex         sync.Mutex
	// buffer is nil unless the connection is corked.
	buffer *bytes.Buffer
}

func (c *corkingConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buffer != nil && c.buffer.Len()+len(data) <= maxCorkedBytes {
		return c.buffer.Write(data)
	}
	if err := c.flushBuffer(); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

// flushBuffer uncorks the connection. The caller holds c.mutex.
func (c *corkingConnection) flushBuffer() error {
	if c.buffer == nil {
		return nil
	}
	_, err := c.buffer.WriteTo(c.Conn)
	c.buffer.Reset()
	corkBuffers.Put(c.buffer)
	c.buffer = nil
	if err != nil {
		_ = c.Conn.Close() // net/http believes that these bytes were sent, and would append the next response.
	}
	return err
}

// flushWithTimeout is flushBuffer outside of a write of net/http.
func (c *corkingConnection) flushWithTimeout() error {
	if c.buffer == nil {
		return nil
	}
	_ = c.SetWriteDeadline(time.Now().Add(uncorkTimeout))
	defer func() { _ = c.SetWriteDeadline(time.Time{}) }()
	return c.flushBuffer()
}

func (c *corkingConnection) uncorkWrites() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.flushWithTimeout()
}

// Close does not wait for the mutex, because it must interrupt a blocked write.
func (c *corkingConnection) Close() error {
	if c.mutex.TryLock() {
		_ = c.flushWithTimeout()
		c.mutex.Unlock()
	}
	return c.Conn.Close()
}

type corkContextKey struct{}

// CorkResponse collects what the handler writes next, until UncorkResponse or the end of the response. The
// handler must have read its request.
func CorkResponse(ctx context.Context) {
	if c, ok := ctx.Value(corkContextKey{}).(*corkingConnection); ok && !c.isMultiplexed.Load() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.buffer == nil {
			c.buffer = corkBuffers.Get().(*bytes.Buffer)
		}
	}
}

// UncorkResponse sends what CorkResponse has collected.
func UncorkResponse(ctx context.Context) error {
	if c, ok := ctx.Value(corkContextKey{}).(*corkingConnection); ok && !c.isMultiplexed.Load() {
		return c.uncorkWrites()
	}
	return nil
}

func getCorkingConnection(socket net.Conn) *corkingConnection {
	if encrypted, ok := socket.(*tls.Conn); ok {
		socket = encrypted.NetConn()
	}
	return socket.(*corkingConnection)
}

// enableCorking extends the handler and the hooks of server, which must then serve a corkingListener.
func enableCorking(server *http.Server) {
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor > 1 {
			request.Context().Value(corkContextKey{}).(*corkingConnection).isMultiplexed.Store(true)
		}
		handler.ServeHTTP(writer, request)
	})
	buildContext := server.ConnContext
	server.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		return context.WithValue(buildContext(ctx, socket), corkContextKey{}, getCorkingConnection(socket))
	}
	handleState := server.ConnState
	server.ConnState = func(socket net.Conn, state http.ConnState) {
		if c := getCorkingConnection(socket); state == http.StateIdle && !c.isMultiplexed.Load() {
			_ = c.uncorkWrites()
		}
		handleState(socket, state)
	}
}
