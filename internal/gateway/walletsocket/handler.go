// Package walletsocket serves the WebSocket that wallet.proto describes.
//
// An idle socket has no goroutine and no buffer of its own: it is parked in the event loop (package eventloop), and a
// worker reads when input arrives. A waiting watch has no goroutine either. A push costs one system call, and a slow
// client delays no other. A socket outside the loop, as on other platforms than Linux, keeps one goroutine, which reads.
package walletsocket

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"net/url"

	"github.com/gobwas/ws"
	"golang.org/x/sync/semaphore"

	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/apiserver/membudget"
	"github.com/proofrelay/proofrelay/internal/gateway/capacity"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/service"
)

// Path and Pattern are the route of a Handler.
const (
	Path    = "/v1/wallet"
	Pattern = "GET " + Path
)

const (
	// maxBackgroundRequests bounds the requests of all sockets that wait for a validator on goroutines of their own.
	maxBackgroundRequests = 8192
	// maxSocketRequests is one socket's share of them.
	maxSocketRequests = 256
	// messageBudgetBytes bounds the messages above maxUnchargedBytes that all sockets are reading.
	messageBudgetBytes = 16 << 20
)

// AnswerBudgetBytes bounds the unwritten responses of all sockets, except those of watches.
const AnswerBudgetBytes = 64 << 20

// Options configures a Handler.
type Options struct {
	Ledgers  mirror.Pair
	Service  *service.Gateway
	Server   *apiserver.Server
	Capacity *capacity.Limiter
	// IsOriginAllowed judges a request from a web page, since browsers do not apply CORS to a WebSocket.
	IsOriginAllowed func(*http.Request) bool
}

// Handler needs the context of a request that package admission admitted.
type Handler struct {
	Options
	lifetime           context.Context
	backgroundRequests *semaphore.Weighted
	messageBudget      *membudget.Budget
	answerBudget       *membudget.Budget
	connections        connectionSet
}

// NewHandler returns a Handler whose sockets are closed when lifetime ends.
func NewHandler(lifetime context.Context, options Options) *Handler {
	h := &Handler{
		Options:            options,
		lifetime:           lifetime,
		backgroundRequests: semaphore.NewWeighted(maxBackgroundRequests),
		messageBudget:      options.Server.Admission.NewBudget(admission.Class{MemoryBytes: messageBudgetBytes}),
		answerBudget:       options.Server.Admission.NewBudget(admission.Class{MemoryBytes: AnswerBudgetBytes}),
		connections:        connectionSet{open: map[*connection]struct{}{}},
	}
	go h.connections.runSweeps(lifetime)
	return h
}

// ServeHTTP returns once the socket is open.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	switch err := checkQuery(query); {
	case request.ProtoMajor != 1 || request.Header.Get("Upgrade") == "":
		http.Error(writer, "expected a WebSocket upgrade over HTTP/1.1; a proxy must forward the Upgrade header", http.StatusUpgradeRequired)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusBadRequest)
	case request.Header.Get("Origin") != "" && !h.IsOriginAllowed(request):
		http.Error(writer, "the Origin header is not among this gateway's --cors-origin values", http.StatusForbidden)
	default:
		if err := h.admitWallet(request); err != nil {
			writer.Header().Set("Retry-After", "1")
			writer.Header().Set("Connection", "close")
			http.Error(writer, err.Error(), http.StatusTooManyRequests)
			return
		}
		h.openSocket(writer, request, query)
	}
}

func (h *Handler) admitWallet(request *http.Request) error {
	address := caller.FromContext(request.Context()).Address
	if !h.Capacity.AdmitWallet(address) {
		return capacity.NewFullError()
	}
	return h.Capacity.CheckSaturation(address)
}

func (h *Handler) openSocket(writer http.ResponseWriter, request *http.Request, query url.Values) {
	stream, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	ctx := admission.DetachContext(request.Context(), h.lifetime)
	closeConnection := func() { h.Server.Admission.CloseHijacked(ctx) }
	s := newSocket(ctx, h, newOutbox(stream, closeConnection), query)

	// The response to the upgrade and the first tips share one write.
	buffers.Writer.Reset(s.outbox)
	_, _, _, err = ws.UpgradeHTTP(request, hijackedWriter{ResponseWriter: writer, connection: stream, buffers: buffers})
	if err == nil {
		s.answerQuery(query)
	}
	s.outbox.writeQueued()
	s.outbox.setBudget(h.answerBudget, caller.FromContext(ctx).Address)
	c := &connection{socket: s}
	switch {
	// RFC 6455 forbids a client to send before it has that response.
	case err != nil || buffers.Reader.Buffered() > 0 || !h.connections.addConnection(c):
		closeConnection()
	case s.outbox.polled != nil:
		s.outbox.polled.StartTask(c.serveInput)
	default:
		// A waiting wallet then keeps neither the stack of its TLS handshake nor the buffers of net/http.
		go c.serveInput()
	}
}

// hijackedWriter gives the WebSocket library a connection that is already hijacked.
type hijackedWriter struct {
	http.ResponseWriter
	connection net.Conn
	buffers    *bufio.ReadWriter
}

func (w hijackedWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return w.connection, w.buffers, nil
}
