// Package peer connects the validators of one ledger in a mutually authenticated mesh that carries
// one-way messages and requests. It is independent of the consensus engine.
//
// Invariants:
//   - Every connection is TLS 1.3, and both ends prove possession of their Ed25519 key. The remote
//     key is a configured peer or a member of the current validator set.
//   - The handshake binds the ledger and the network.
//   - All connections to one key lead to one process.
//   - A connection carries traffic in both directions, whichever end dialed it.
//   - Send and Broadcast never block. Each connection has a bounded queue, and a message that does
//     not fit is dropped, so a paused peer delays no other.
//   - One-way messages of one type arrive in order within a connection, at most once. Messages
//     queued on a connection that fails are lost; OnConnect lets a user repair that.
package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/protocol"
)

// ID is a peer's Ed25519 public key.
type ID [ed25519.PublicKeySize]byte

// String returns the key in hexadecimal.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Endpoint is a configured peer: the key that it must prove and the host:port to dial.
type Endpoint struct {
	ID      ID
	Address string
}

// Config holds the parameters of New.
type Config struct {
	// LedgerID and NetworkID must be equal at both ends of a connection.
	LedgerID   string
	NetworkID  protocol.Hash
	PrivateKey ed25519.PrivateKey
	// Listener accepts inbound TCP connections. Run closes it.
	Listener net.Listener
	// Peers are dialed and accepted. An entry with the local key is ignored.
	Peers []Endpoint
	// Dial opens an outbound TCP connection. It is optional, and lets the caller count bytes.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Logger and Registerer are optional.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// MessageHandler receives a one-way message and owns payload. It runs on the connection's read
// loop, so it delays the later messages of its traffic class and must not call Request.
type MessageHandler func(from ID, payload []byte)

// RequestHandler answers a request on its own goroutine. ctx ends with the connection. The text of
// a returned error reaches the requester as a *RemoteError.
type RequestHandler func(ctx context.Context, from ID, payload []byte) ([]byte, error)

// Errors of Send and Request.
var (
	ErrNotConnected = errors.New("peer is not connected")
	ErrQueueFull    = errors.New("send queue is full")
	ErrTooLarge     = errors.New("payload exceeds the size limit")
	ErrUnsupported  = errors.New("peer's release does not know the message type")
)

// RemoteError is the error that a peer returned for a request. Message is untrusted text.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return fmt.Sprintf("peer returned error %q", e.Message) }

// Mesh is the local end of the mesh. All methods are safe for concurrent use, before and during Run.
type Mesh struct {
	config      Config
	localID     ID
	certificate tls.Certificate
	metrics     *metrics
	process     processID

	duplicateLogLimiter rate.Sometimes

	mutex           sync.RWMutex
	refusalTimes    map[ID]time.Time
	authorized      map[ID]bool
	links           map[ID]*link
	messageHandlers map[MessageType]MessageHandler
	requestHandlers map[MessageType]RequestHandler
	connectHandlers []func(ID)
}

// New returns a mesh that connects once Run is called.
func New(config Config) (*Mesh, error) {
	certificate, err := newCertificate(config.PrivateKey)
	if err != nil {
		return nil, err
	}
	if config.Dial == nil {
		config.Dial = new(net.Dialer).DialContext
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	mesh := &Mesh{
		config:          config,
		localID:         ID(config.PrivateKey[ed25519.SeedSize:]),
		certificate:     certificate,
		links:           make(map[ID]*link),
		messageHandlers: make(map[MessageType]MessageHandler),
		requestHandlers: make(map[MessageType]RequestHandler),
		refusalTimes:    make(map[ID]time.Time),
	}
	mesh.duplicateLogLimiter.Interval = 10 * time.Second
	_, _ = rand.Read(mesh.process[:]) // It never fails.
	mesh.metrics = newMetrics(config.Registerer, mesh)
	mesh.SetValidators(nil)
	return mesh, nil
}

// Run accepts and dials connections until ctx ends. It returns after all its goroutines have stopped.
func (m *Mesh) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, endpoint := range m.config.Peers {
		if endpoint.ID == m.localID {
			continue
		}
		for class := range classCount {
			group.Go(func() { m.maintainConnection(ctx, endpoint, class) })
		}
	}
	return m.acceptConnections(ctx, &group)
}

// LocalID returns the local public key.
func (m *Mesh) LocalID() ID { return m.localID }

// HandleMessage sets the handler of a one-way type. Without a handler, such messages are discarded.
func (m *Mesh) HandleMessage(messageType MessageType, handler MessageHandler) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.messageHandlers[messageType] = handler
}

// HandleRequest sets the handler of a request type. Without a handler, such requests get an error.
func (m *Mesh) HandleRequest(messageType MessageType, handler RequestHandler) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.requestHandlers[messageType] = handler
}

// OnConnect adds a function that is called whenever a peer connects or reconnects. It must return
// quickly.
func (m *Mesh) OnConnect(handler func(ID)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.connectHandlers = append(m.connectHandlers, handler)
}

// Send queues a one-way message without blocking. The caller must not modify payload afterwards.
func (m *Mesh) Send(to ID, messageType MessageType, payload []byte) error {
	message := frame{kind: kindMessage, messageType: messageType, payload: payload}
	connection, err := m.routeFrame(to, message)
	if err == nil {
		err = connection.queue.tryPush(message)
	}
	if err != nil {
		m.metrics.droppedMessages.WithLabelValues(messageType.String()).Inc()
	}
	return err
}

// Broadcast calls Send for every connected peer. Dropped messages are only counted in a metric.
func (m *Mesh) Broadcast(messageType MessageType, payload []byte) {
	for _, id := range m.ConnectedPeers() {
		_ = m.Send(id, messageType, payload)
	}
}

// Request sends payload and waits for the response, the end of ctx or the loss of the connection.
// The caller must not modify payload afterwards.
func (m *Mesh) Request(ctx context.Context, to ID, messageType MessageType, payload []byte) ([]byte, error) {
	request := frame{kind: kindRequest, messageType: messageType, payload: payload}
	connection, err := m.routeFrame(to, request)
	if err != nil {
		return nil, err
	}
	return connection.sendRequest(ctx, request)
}

// GetResponseByteCount returns the bytes of responses, also incomplete ones, that have arrived on the connection
// that carries messageType to the peer from.
func (m *Mesh) GetResponseByteCount(from ID, messageType MessageType) uint64 {
	if connection := m.findConnection(from, typeSpecs[messageType].class); connection != nil {
		return connection.responseByteCount.Load()
	}
	return 0
}

// routeFrame validates outgoing and returns the connection that carries it to the peer.
func (m *Mesh) routeFrame(to ID, outgoing frame) (*connection, error) {
	if err := outgoing.checkSize(len(outgoing.payload)); err != nil {
		return nil, err
	}
	connection := m.findConnection(to, typeSpecs[outgoing.messageType].class)
	if connection == nil {
		return nil, fmt.Errorf("%w: %s", ErrNotConnected, to)
	}
	if connection.version < outgoing.messageType.getMinVersion() {
		return nil, fmt.Errorf("%w: %s", ErrUnsupported, outgoing.messageType)
	}
	return connection, nil
}

func (m *Mesh) dispatchMessage(from ID, message frame) {
	m.mutex.RLock()
	handler := m.messageHandlers[message.messageType]
	m.mutex.RUnlock()
	if handler != nil {
		handler(from, message.payload)
	}
}

func (m *Mesh) dispatchRequest(ctx context.Context, from ID, request frame) ([]byte, error) {
	m.mutex.RLock()
	handler := m.requestHandlers[request.messageType]
	m.mutex.RUnlock()
	if handler == nil {
		return nil, fmt.Errorf("no handler for request type %s", request.messageType)
	}
	return handler(ctx, from, request.payload)
}
