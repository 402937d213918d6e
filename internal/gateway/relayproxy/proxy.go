// Package relayproxy is a gateway's RelayService. What it costs validators does not depend on the number
// of relayers:
//
//   - A listing is fetched at most once per refreshInterval, and a message once per height (queries.go).
//   - An offer is answered from what the gateway has forwarded. No relayer's claim reaches a validator,
//     so none can make the gateway's connection look unresponsive (offers.go).
//   - An upload is verified here and forwarded once, so no relayer can get the gateway penalized.
//   - Every other upstream request takes its turn among the relayers, at a fixed total rate.
//
// Listings and validators' answers to uploads carry no proof. Each is therefore believed for
// refreshInterval only, and then asked of the next validator, so a false one costs a relayer one round.
// A false list of roots would cause or hide a fork alarm, so several validators must agree on that one.
package relayproxy

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi/senders"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
)

const (
	// maxRefreshInterval is below a relayer's shortest round with the default block intervals.
	maxRefreshInterval = 500 * time.Millisecond
	// The upstream requests that relayers can choose freely cost one token, and one more per keysPerToken keys.
	tokensPerSecond = 256
	maxTokens       = 1024
	keysPerToken    = 32
	maxListedKeys   = 1 << 15
	// Above maxWaitingQueries of its address, only a connection's first exemptWaitingQueries may wait for tokens.
	maxWaitingQueries    = 256
	exemptWaitingQueries = 8
)

// Options holds the parameters of New.
type Options struct {
	// Ledger's endpoints are the gateway's upstreams. The gateway must follow both ledgers through its
	// client, from which the proxy learns the validator sets.
	Ledger *chain.Ledger
	// LedgerService and CounterpartyService are the gateway's own, of Ledger and of the other ledger.
	LedgerService, CounterpartyService proofrelayv1connect.LedgerServiceHandler
	// GetHeight returns the gateway's latest verified height.
	GetHeight func() uint64
	// Logger and Registerer are optional.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Proxy serves RelayService for one ledger.
type Proxy struct {
	http.Handler
	proofrelayv1connect.UnimplementedRelayServiceHandler
	// lifetime is the context of upstream requests, which serve more relayers than the one that caused them.
	lifetime            context.Context
	getHeight           func() uint64
	counterpartyService proofrelayv1connect.LedgerServiceHandler
	refreshInterval     time.Duration

	pool            *upstream.Pool
	targets         *sharedRotation
	queryLatency    endpoints.Latency
	downloadLatency endpoints.Latency
	uploadLatency   endpoints.Latency

	tokens         *rate.Limiter
	tokenQueue     *senders.Queue
	waitingQueries *senders.WaitLimit
	verifications  *senders.Queue
	answers        *answerCache
	// listedKeys has the messages that a listing showed to exist. They cost no token.
	listedKeys *lru.Cache[answerKey, struct{}]
	forwarded  *forwardedTable

	ingressBytes     prometheus.Counter
	refusals         *prometheus.CounterVec
	upstreamRequests prometheus.Counter
}

// New returns a proxy whose upstream requests end with ctx. The caller must call Run.
func New(ctx context.Context, options Options) *Proxy {
	ledger := options.Ledger
	logger := cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	pool := upstream.NewPool(ledger, func(endpoint *upstream.Endpoint, reason error) {
		logger.Warn("relay upstream suspended", "ledger", ledger.ID(), "endpoint", endpoint.URL, "reason", fmt.Sprintf("%.400s", reason))
	})
	factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"ledger": ledger.ID()}, options.Registerer))
	proxy := &Proxy{
		lifetime:            ctx,
		getHeight:           options.GetHeight,
		counterpartyService: options.CounterpartyService,
		refreshInterval:     min(maxRefreshInterval, ledger.Schedule().BlockInterval/4, ledger.Counterparty().Schedule().BlockInterval/4),
		pool:                pool,
		targets:             &sharedRotation{pool: pool, rotations: make(map[string]*upstream.Rotation)},
		tokens:              rate.NewLimiter(tokensPerSecond, maxTokens),
		tokenQueue:          senders.NewQueue(2),
		waitingQueries:      senders.NewWaitLimit(maxWaitingQueries, exemptWaitingQueries),
		verifications:       senders.NewQueue(senders.CountVerificationSlots()),
		answers:             newAnswerCache(),
		forwarded:           newForwardedTable(ledger.Schedule().BlockInterval),
		ingressBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "proofrelay_gateway_relay_ingress_bytes_total", Help: "Bytes of uploads received from relayers.",
		}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "proofrelay_gateway_relay_rejections_total", Help: "Relay messages, or whole uploads, that were not accepted.",
		}, []string{"reason"}),
		upstreamRequests: factory.NewCounter(prometheus.CounterOpts{
			Name: "proofrelay_gateway_relay_upstream_requests_total", Help: "Queries and uploads sent upstream for relayers.",
		}),
	}
	proxy.listedKeys, _ = lru.New[answerKey, struct{}](maxListedKeys) // The size is positive.
	_, proxy.Handler = relayapi.NewHandler(proxy, options.LedgerService, proxy)
	return proxy
}

// Run probes suspended upstreams until ctx ends. It always returns nil.
func (p *Proxy) Run(ctx context.Context) error {
	p.pool.Run(ctx)
	return nil
}

// RecordIngress implements relayapi.Recorder.
func (p *Proxy) RecordIngress(byteCount int) { p.ingressBytes.Add(float64(byteCount)) }

// RecordRefusal implements relayapi.Recorder.
func (p *Proxy) RecordRefusal(reason string) { p.refusals.WithLabelValues(reason).Inc() }

// waitForQueryTokens is waitForTokens for a request other than an upload. It returns an API error.
func (p *Proxy) waitForQueryTokens(ctx context.Context, keyCount int) error {
	sender := relayapi.GetSender(ctx)
	// Many connections, or large requests, pass waitingQueries. A connection that has delivered is not refused for them.
	if !sender.IsEstablished() && p.tokens.Tokens() < maxTokens/2 {
		if err := admission.CheckQueueShare(ctx); err != nil {
			return err
		}
	}
	if !p.waitingQueries.TryAcquire(sender) {
		cause := fmt.Errorf("%d uncached relay queries from this address are waiting", maxWaitingQueries)
		return admission.NewRetryError(cause, relayapi.FullPoolRetryDelay)
	}
	defer p.waitingQueries.Release(sender)
	return newUnavailableError(p.waitForTokens(ctx, senders.PriorityNew, keyCount))
}

// waitForTokens returns once the connection of ctx may cause an upstream request for keyCount keys. Each token takes
// its own turn, so a large request delays the others no more than a small one.
func (p *Proxy) waitForTokens(ctx context.Context, priority senders.Priority, keyCount int) error {
	// A canceled request keeps its turn until its token exists. The limiter would otherwise accumulate a debt.
	waitForToken := func() { _ = p.tokens.Wait(p.lifetime) }
	for range 1 + keyCount/keysPerToken {
		if err := cmp.Or(p.tokenQueue.RunTask(ctx, relayapi.GetSender(ctx), priority, waitForToken), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// callUpstream performs request for all relayers.
func callUpstream[T any](p *Proxy, request upstream.Request[T]) (T, error) {
	p.upstreamRequests.Inc()
	value, _, err := upstream.Call(p.lifetime, p.pool, request)
	return value, err
}

// sharedRotation has one rotation per kind of request, so that consecutive requests of a kind never go
// to the same validator, however the kinds interleave.
type sharedRotation struct {
	pool      *upstream.Pool
	mutex     sync.Mutex
	rotations map[string]*upstream.Rotation
}

func (r *sharedRotation) selectNext(kind string) *upstream.Endpoint {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.rotations[kind] == nil {
		r.rotations[kind] = r.pool.NewRotation()
	}
	return r.rotations[kind].SelectNext()
}
