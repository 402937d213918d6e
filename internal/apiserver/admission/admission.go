// Package admission bounds the connections, request rate and memory of an HTTP API.
//
// Honest and hostile clients can share an address, so no limit is first come, first served:
//
//   - At the connection limit, a new connection evicts the least recently useful one.
//   - An address's connections are classed by age and request rate, and no class can use up the rate of another.
//   - Memory is charged for bytes that have arrived, never for an announced length, and a full
//     budget aborts the slowest requests before it refuses a new one.
//   - Reads of stored data queue per address, and each address pays for its own bytes in waiting time.
package admission

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"net/http"
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/apiserver/membudget"
)

// retryDelay is the delay that a refusal suggests.
const retryDelay = 100 * time.Millisecond

// maxQueueLength bounds the requests that wait for the locks of admission, where no budget counts them yet. The
// garbage collector of Go 1.26 takes quadratic time in the number of goroutines that wait for one mutex.
const maxQueueLength = 4096

var errQueueFull = fmt.Errorf("the server is saturated: %d requests are waiting for admission", maxQueueLength)

// Limits are the limits of a Controller. Each request rate allows a burst of two seconds' worth.
type Limits struct {
	MaxConnections int
	// ConnectionRequestRate is the number of requests per second that a connection may make, within that of its rateClass.
	ConnectionRequestRate int
	// AddressRequestRate is an additional rate that the connections of one address share.
	AddressRequestRate int
	// AddressIntakeRate, unless 0, paces the reading of one address's requests, refused ones included.
	AddressIntakeRate int
	// AddressConnectRate, unless 0, paces the new connections of one address, before their TLS handshakes.
	AddressConnectRate int
	// ProgressTimeout is the time allowed for each 64 KiB of a request or response body.
	ProgressTimeout time.Duration
	// MinEvictionAge is how long a request is safe from eviction by others of the same address.
	MinEvictionAge time.Duration
	// MaxConcurrentReads bounds the cores that reads of stored data take. One address gets half of it.
	MaxConcurrentReads int
	// AddressReadBytesPerSecond paces those reads, after a burst of four seconds' worth.
	AddressReadBytesPerSecond int
	// MaxConcurrentStreams limits the requests on one HTTP/2 connection.
	MaxConcurrentStreams int
	// TrustedProxies are the peers whose X-Forwarded-For header names the client's address.
	TrustedProxies []netip.Prefix
}

// DefaultLimits are the limits that docs/api.md states.
var DefaultLimits = Limits{
	MaxConnections:            4096,
	ConnectionRequestRate:     500,
	AddressRequestRate:        10_000,
	AddressConnectRate:        connectRatePerCore * runtime.GOMAXPROCS(0),
	ProgressTimeout:           5 * time.Second,
	MinEvictionAge:            time.Second,
	MaxConcurrentReads:        4,
	AddressReadBytesPerSecond: 64 << 20,
	MaxConcurrentStreams:      256,
}

// Controller enforces Limits on one http.Server.
type Controller struct {
	limits      Limits
	connections connectionTable
	congestion  *congestionFilter
	load        loadMeter
	quotas      [quotaShardCount]*lru.Cache[netip.Addr, *addressQuota]
	quotaSeed   maphash.Seed
	readSlots   *semaphore.Weighted
	errorWriter *connect.ErrorWriter
	refusals    *prometheus.CounterVec

	queueLength   atomic.Int64
	queueRefusals prometheus.Counter
	// unleasedCount is the number of undelivered responses that no budget pays for.
	unleasedCount atomic.Int64
}

// NewController returns a Controller. registerer may be nil.
func NewController(limits Limits, registerer prometheus.Registerer) *Controller {
	c := &Controller{limits: limits, connections: newConnectionTable(), congestion: newCongestionFilter(), errorWriter: connect.NewErrorWriter()}
	c.quotaSeed = maphash.MakeSeed()
	c.load.seed = c.quotaSeed
	for index := range c.quotas {
		// New fails only for a size that is not positive.
		c.quotas[index], _ = lru.New[netip.Addr, *addressQuota](maxAddressQuotas / quotaShardCount)
	}
	c.readSlots = semaphore.NewWeighted(int64(limits.MaxConcurrentReads))
	c.refusals = promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "proofrelay_api_limit_hits_total",
		Help: "Connections and requests that an API limit refused or aborted.",
	}, []string{"limit"})
	c.queueRefusals = c.refusals.WithLabelValues("admission_queue")
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "proofrelay_api_connections",
		Help: "Open API connections.",
	}, func() float64 { return float64(c.connections.countConnections()) })
	return c
}

// NewServer returns a server for HTTP/1.1 and HTTP/2, with and without TLS, whose connections c
// tracks. Every route of handler must come from WrapHandler.
func (c *Controller) NewServer(handler http.Handler) *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Handler:        c.TrackDeliveries(handler),
		Protocols:      &protocols,
		ConnContext:    c.RegisterConnection,
		ConnState:      c.connections.handleStateChange,
		MaxHeaderBytes: 8 << 10,
		// net/http would answer "OPTIONS *" without Handler.
		DisableGeneralOptionsHandler: true,
		// The two timeouts apply until a handler starts to read or write; ProgressTimeout then replaces them.
		ReadTimeout:  2 * c.limits.ProgressTimeout,
		WriteTimeout: time.Minute,
		IdleTimeout:  2 * time.Minute,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          c.limits.MaxConcurrentStreams,
			MaxReadFrameSize:              progressBytes,
			MaxReceiveBufferPerConnection: 1 << 20,
			MaxReceiveBufferPerStream:     1 << 20,
			WriteByteTimeout:              2 * c.limits.ProgressTimeout,
		},
	}
}

// Class is a group of routes that share a memory budget, which other classes cannot use up.
type Class struct {
	MemoryBytes int64
	// Pool, if set, also limits the sum of all budgets of this class.
	Pool *membudget.Pool
	// MaxRequestBytes is the size at which a request body is refused, without reading further.
	MaxRequestBytes int64
	// HandlerLimitsUploads exempts request bodies from the budget, for a handler that has its own.
	HandlerLimitsUploads bool
	// IsStream is for long-lived responses of small, flushed messages. They have no deadline between
	// messages, are charged only their overhead, and are never evicted for their age.
	IsStream bool
}

// WrapHandler applies the rate limits, the progress timeout and a new memory budget to next.
func (c *Controller) WrapHandler(class Class, next http.Handler) http.Handler {
	budget := c.NewBudget(class)
	buildSlots := semaphore.NewWeighted(maxConcurrentBuilds)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		response := request.Context().Value(deliveryKey{}).(*delivery)
		response.isRouted = true
		if getConnection(request.Context()).isRefused.CompareAndSwap(true, false) {
			writer.Header().Set("Retry-After", "1")
			writer.Header().Set("Connection", "close")
			c.writeRefusal(writer, request, NewRetryError(errConnectionShed, time.Second))
			return
		}
		ctx, cancel := context.WithCancelCause(request.Context())
		defer cancel(nil)
		identity, isForwarded := c.receiveRequest(request)
		if isForwarded {
			ctx = caller.NewContext(ctx, identity)
		}
		// An HTTP/1.1 connection has one request at a time, so MaxConnections already bounds those.
		if c.queueLength.Add(1) > maxQueueLength && request.ProtoMajor > 1 {
			c.queueLength.Add(-1)
			c.queueRefusals.Inc()
			// The address's quota is behind those locks, but this refusal must not let its client send faster.
			c.pauseIntake(getConnection(request.Context()), retryDelay)
			// The header distinguishes an overload from a lag or an outage, during which clients retry every second.
			writer.Header().Set("Retry-After", "1")
			c.writeRefusal(writer, request, connect.NewError(connect.CodeUnavailable, errQueueFull))
			return
		}
		state := newRequestState(writer, request, c, class)
		state.isForwarded = isForwarded
		state.quota = c.getQuota(identity.Address)
		state.buildSlots = buildSlots
		state.lease = budget.NewLease(identity.Address, 0, func() {
			if !state.isWaiting.Load() {
				response.enforceEviction()
				state.abortStream()
			}
			response.isLeased.Store(false)
			cancel(NewRetryError(errMemoryExhausted, retryDelay))
		})
		response.lease = state.lease
		// The lease outlives the handler, after which writer must not be used.
		defer state.lease.Detach(response.enforceEviction)
		defer state.endRead()
		err := state.checkRequestRate()
		if err == nil {
			err = state.checkPinnedBytes()
		}
		if err == nil {
			err = state.reserveBytes(RequestOverheadBytes)
		}
		c.queueLength.Add(-1)
		if err != nil {
			c.writeRefusal(writer, request, err)
			return
		}
		response.isLeased.Store(true)
		request = request.WithContext(context.WithValue(ctx, requestStateKey{}, state))
		request.Body = state
		next.ServeHTTP(state, request)
		state.recordUse()
	})
}

// receiveRequest returns the client of request. It returns only once the intake rate allows a forwarded request.
func (c *Controller) receiveRequest(request *http.Request) (identity caller.Identity, isForwarded bool) {
	ctx := request.Context()
	address, isForwarded := caller.FindForwardedAddress(request, c.limits.TrustedProxies)
	if !isForwarded {
		return caller.FromContext(ctx), false
	}
	// An HTTP/2 connection carries several clients at once.
	if request.ProtoMajor == 1 {
		c.connections.reassignConnection(getConnection(ctx), address)
		c.delayForwardedRequest(ctx, address)
	}
	// A proxy may carry each request on another connection, and a relayer's upload must match its offer.
	return caller.Identity{Address: address}, true
}

// chargeUnroutedRequest charges the rates for a request that was answered without WrapHandler, as by a router's redirect
// or a CORS policy. Its answer costs no more than a refusal, so the only effect is that its client waits.
func (c *Controller) chargeUnroutedRequest(request *http.Request) {
	identity, isForwarded := c.receiveRequest(request)
	state := requestState{controller: c, connection: getConnection(request.Context()), quota: c.getQuota(identity.Address), isForwarded: isForwarded}
	_ = state.checkRequestRate()
}

// writeRefusal gives a browser's EventSource an empty stream, because it reconnects only after status 200.
func (c *Controller) writeRefusal(writer http.ResponseWriter, request *http.Request, err error) {
	const eventStreamType = "text/event-stream"
	if request.Header.Get("Accept") == eventStreamType {
		writer.Header().Set("Content-Type", eventStreamType)
		writer.Header().Set("Cache-Control", "no-store")
		return
	}
	_ = c.errorWriter.Write(writer, request, err)
}

// DetachContext returns a child of lifetime for the request's hijacked connection. It has the client's identity and
// quota, and retains none of the request's buffers. Such a connection carries only that client, even through a proxy.
func DetachContext(ctx, lifetime context.Context) context.Context {
	r := getRequestState(ctx)
	recordRequest(r.connection.socket)
	detached := &requestState{controller: r.controller, connection: r.connection, quota: r.quota}
	lifetime = context.WithValue(caller.NewContext(lifetime, caller.FromContext(ctx)), connectionContextKey{}, r.connection)
	return context.WithValue(lifetime, requestStateKey{}, detached)
}

// AdmitMessage applies the request rate limits to one message, which is on a hijacked connection or part of a request.
func AdmitMessage(ctx context.Context) error {
	state := getRequestState(ctx)
	// One read can yield a thousand messages, so pausing only the reads would not bound their rate.
	if paced := findLayer[pacedConnection](state.connection.socket); paced != nil && state.lease == nil {
		paced.waitForResume()
	}
	state.recordUse()
	return state.checkRequestRate()
}

var (
	errMemoryExhausted = errors.New("the memory for concurrent requests is exhausted")
	errConnectionShed  = errors.New("the server is too busy for a new connection")
)

// NewRetryError returns a resource_exhausted error with a RetryDelay detail.
func NewRetryError(cause error, delay time.Duration) *connect.Error {
	refusal := connect.NewError(connect.CodeResourceExhausted, cause)
	if detail, err := connect.NewErrorDetail(&proofrelayv1.RetryDelay{DelayMs: uint32(delay.Milliseconds())}); err == nil {
		refusal.AddDetail(detail)
	}
	return refusal
}
