package apiserver

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/eventloop"
)

// upgradeBufferBytes fits a browser's upgrade request. A longer one is left to net/http.
const upgradeBufferBytes = 4 << 10

var upgradeBuffers = sync.Pool{New: func() any {
	return bufio.NewReadWriter(bufio.NewReaderSize(nil, upgradeBufferBytes), bufio.NewWriterSize(nil, upgradeBufferBytes))
}}

// upgradeListener keeps WebSockets in their event loop, and gives every other connection to net/http.
//
// A worker of the loop makes the TLS handshake and reads once. If that yields exactly one upgrade request for
// Options.UpgradePath, the worker calls the server's handler itself, so the same routes and limits apply. Otherwise the
// connection is detached from the loop and returned by Accept, with the bytes that were read. net/http would start two
// goroutines for each WebSocket, and grow a new stack for each handshake.
type upgradeListener struct {
	net.Listener
	server *Server
	// ctx is the parent of the requests' contexts.
	ctx       context.Context
	closed    chan struct{}
	closeOnce sync.Once
	accepted  chan acceptResult
}

type acceptResult struct {
	socket net.Conn
	err    error
}

func newUpgradeListener(ctx context.Context, server *Server, listener net.Listener) net.Listener {
	l := &upgradeListener{Listener: listener, server: server, accepted: make(chan acceptResult), closed: make(chan struct{})}
	// The handler returns at once, and a parent that can be canceled would cost each request a shared lock.
	l.ctx = context.WithoutCancel(ctx)
	go l.dispatchConnections()
	return l
}

func (l *upgradeListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.accepted:
		return result.socket, result.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *upgradeListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

func (l *upgradeListener) dispatchConnections() {
	for {
		socket, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			l.passToServer(nil, err)
			return
		}
		if polled := eventloop.FindConn(socket); polled != nil {
			// The limit of connections applies before the handshake.
			ctx := l.server.Admission.RegisterConnection(l.ctx, socket)
			polled.StartTask(func() { l.serveConnection(ctx, socket, polled) })
		} else {
			l.passToServer(socket, err)
		}
	}
}

func (l *upgradeListener) passToServer(socket net.Conn, err error) {
	select {
	case l.accepted <- acceptResult{socket: socket, err: err}:
	case <-l.closed:
		if err == nil {
			_ = socket.Close()
		}
	}
}

func (l *upgradeListener) serveConnection(ctx context.Context, socket net.Conn, polled eventloop.Conn) {
	_ = polled.SetDeadline(time.Now().Add(l.server.httpServer.ReadTimeout))
	if encrypted, isTLS := socket.(*tls.Conn); isTLS {
		err := encrypted.Handshake()
		// net/http gets the same error, and explains it to a client that sent plain HTTP.
		if _, isRecordError := errors.AsType[tls.RecordHeaderError](err); isRecordError || (err == nil && isHTTP2(encrypted)) {
			l.detachConnection(ctx, socket, polled)
			return
		} else if err != nil {
			l.server.logger.Debug("TLS handshake failed", "address", socket.RemoteAddr(), "error", err)
			l.server.Admission.CloseHijacked(ctx)
			return
		}
	}
	buffers := upgradeBuffers.Get().(*bufio.ReadWriter)
	defer upgradeBuffers.Put(buffers)
	defer buffers.Reader.Reset(nil)
	buffers.Reader.Reset(socket)
	if _, err := buffers.Peek(1); err != nil {
		l.server.Admission.CloseHijacked(ctx)
		return
	}
	input, _ := buffers.Peek(buffers.Reader.Buffered()) // These bytes are buffered.
	if request := l.parseUpgrade(input, buffers.Reader); request != nil {
		l.serveUpgrade(request.WithContext(ctx), &upgradeWriter{socket: socket, buffers: buffers, header: http.Header{}}, polled)
	} else {
		l.detachConnection(ctx, &replayedConnection{Conn: socket, unread: bytes.Clone(input)}, polled)
	}
}

func isHTTP2(encrypted *tls.Conn) bool {
	return encrypted.ConnectionState().NegotiatedProtocol == "h2"
}

// parseUpgrade returns nil unless input, which reader has buffered, is exactly one upgrade request. It leaves input intact.
func (l *upgradeListener) parseUpgrade(input []byte, reader *bufio.Reader) *http.Request {
	if !bytes.HasPrefix(input, []byte("GET "+l.server.upgradePath)) || !bytes.HasSuffix(input, []byte("\r\n\r\n")) {
		return nil
	}
	// The parser stops at the final empty line at the latest, so reader does not read again.
	request, err := http.ReadRequest(reader)
	if err != nil || reader.Buffered() > 0 || request.ContentLength != 0 || request.Header.Get("Upgrade") == "" {
		return nil
	}
	return request
}

func (l *upgradeListener) detachConnection(ctx context.Context, socket net.Conn, polled eventloop.Conn) {
	if polled.Detach() != nil {
		l.server.Admission.CloseHijacked(ctx)
		return
	}
	l.server.Admission.UnregisterConnection(ctx) // net/http registers it again.
	l.passToServer(socket, nil)
}

// serveUpgrade closes the connection after any response but an upgrade.
func (l *upgradeListener) serveUpgrade(request *http.Request, writer *upgradeWriter, polled eventloop.Conn) {
	defer func() {
		value := recover()
		if value != nil {
			l.server.LogPanic(request.URL.Path, value)
		}
		if value != nil || !writer.isHijacked {
			l.server.Admission.CloseHijacked(request.Context())
		}
	}()
	request.RemoteAddr = writer.socket.RemoteAddr().String()
	l.server.httpServer.Handler.ServeHTTP(writer, request)
	if !writer.isHijacked {
		writer.sendResponse()
		_ = polled.Flush()
	}
}

// upgradeWriter is the http.ResponseWriter of an upgrade request. The buffers that Hijack returns are valid only until
// the handler returns.
type upgradeWriter struct {
	socket     net.Conn
	buffers    *bufio.ReadWriter
	isHijacked bool
	header     http.Header
	statusCode int
	body       bytes.Buffer
}

func (w *upgradeWriter) Header() http.Header            { return w.header }
func (w *upgradeWriter) WriteHeader(statusCode int)     { w.statusCode = cmp.Or(w.statusCode, statusCode) }
func (w *upgradeWriter) Write(data []byte) (int, error) { return w.body.Write(data) }

func (w *upgradeWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	w.isHijacked = true
	w.buffers.Writer.Reset(w.socket)
	return w.socket, w.buffers, w.socket.SetDeadline(time.Time{})
}

func (w *upgradeWriter) sendResponse() {
	response := http.Response{
		StatusCode: cmp.Or(w.statusCode, http.StatusOK), ProtoMajor: 1, ProtoMinor: 1, Header: w.header,
		ContentLength: int64(w.body.Len()), Body: io.NopCloser(&w.body), Close: true,
	}
	w.buffers.Writer.Reset(w.socket)
	// The connection is closed next, whether or not these fail.
	_ = response.Write(w.buffers)
	_ = w.buffers.Flush()
}

// replayedConnection returns unread before the input of Conn.
type replayedConnection struct {
	net.Conn
	unread []byte
}

func (c *replayedConnection) NetConn() net.Conn { return c.Conn }

func (c *replayedConnection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}
