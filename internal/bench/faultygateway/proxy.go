// Package faultygateway implements the misbehaving gateways of benchmark scenarios. Each is a reverse proxy in
// front of an unmodified gateway, so it looks healthy in everything that its behavior does not alter. That
// gateway has a valid operator key. The package is linked into proofrelay-bench only.
package faultygateway

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/bench/misbehavior"
)

// Behaviors.
const (
	// behaviorLie reports false states and rejections, and corrupts half of all other responses.
	behaviorLie = "lie"
	// behaviorDrop accepts every transaction, forwards none, and keeps sending heartbeats.
	behaviorDrop = "drop_submissions"
	// behaviorStale forwards transactions, but repeats its first response to each request and shows no progress.
	behaviorStale = "old_state"
	// behaviorWithhold is honest until a watch has its result. It keeps that, and repeats the latest evidence.
	behaviorWithhold = "withhold_results"
)

const (
	// maxAlteredSize bounds the responses that the proxy buffers. It passes larger ones on unchanged.
	maxAlteredSize     = 64 << 10
	maxCachedResponses = 10_000
	// maxUpstreamConnections is needed because net/http dials once per request that finds all connections busy.
	maxUpstreamConnections = 32
)

// ListBehaviors returns the names that NewProxy accepts, sorted.
func ListBehaviors() []string {
	return []string{behaviorDrop, behaviorLie, behaviorStale, behaviorWithhold}
}

type proxy struct {
	behavior     string
	countAttempt func()
	upstream     *url.URL
	transport    http.RoundTripper
	gateway      proofrelayv1connect.GatewayServiceClient

	// latestProof is a valid proof of some earlier transaction.
	latestProof atomic.Pointer[[]byte]
	// latestEvidence is valid evidence of some earlier wait.
	latestEvidence atomic.Pointer[proofrelayv1.WaitEvidence]
	// firstEvidence maps a ledger ID to the *proofrelayv1.WaitEvidence that behaviorStale repeats.
	firstEvidence sync.Map
	// firstUpdate has the heights at which behaviorStale stays.
	firstUpdate atomic.Pointer[proofrelayv1.WatchTransactionResponse]

	mutex sync.Mutex
	// firstResponses maps the path and the body of a request to the body of its first response.
	firstResponses map[string][]byte
}

// NewProxy returns a handler that performs behavior in front of the gateway at the HOST:PORT upstreamAddress.
// It calls countAttempt for each request whose response it falsifies.
func NewProxy(behavior, upstreamAddress string, countAttempt func()) (http.Handler, error) {
	if !slices.Contains(ListBehaviors(), behavior) {
		return nil, fmt.Errorf("behavior is %q, expected one of %q", behavior, ListBehaviors())
	}
	transport := &http.Transport{Protocols: new(http.Protocols), DisableCompression: true, MaxConnsPerHost: maxUpstreamConnections}
	transport.Protocols.SetUnencryptedHTTP2(true)
	upstream := &url.URL{Scheme: "http", Host: upstreamAddress}
	p := &proxy{behavior: behavior, countAttempt: countAttempt, upstream: upstream, transport: transport, firstResponses: map[string][]byte{}}
	p.gateway = proofrelayv1connect.NewGatewayServiceClient(&http.Client{Transport: p}, upstream.String())
	router := http.NewServeMux()
	router.Handle("/", &httputil.ReverseProxy{
		Transport: p,
		ErrorLog:  log.New(io.Discard, "", 0), // Clients cancel hedged requests all the time.
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(upstream)
		},
	})
	const watchPath = proofrelayv1connect.GatewayServiceWatchTransactionProcedure
	router.Handle(watchPath, connect.NewServerStreamHandler(watchPath, p.watchTransaction))
	if behavior == behaviorStale {
		const tipsPath = proofrelayv1connect.GatewayServiceGetTipsProcedure
		router.Handle(tipsPath, connect.NewUnaryHandlerSimple(tipsPath, p.getTips))
	}
	router.HandleFunc("GET /v1/wallet", p.serveWalletSocket)
	if behavior == behaviorDrop {
		const submitPath = proofrelayv1connect.LedgerServiceSubmitTransactionsProcedure
		router.Handle("/{ledger}"+submitPath, connect.NewUnaryHandlerSimple(submitPath, p.dropTransactions))
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host, _, _ := net.SplitHostPort(request.RemoteAddr) // The server has formatted the address.
		ctx := context.WithValue(request.Context(), clientAddressKey{}, cmp.Or(request.Header.Get(forwardedHeader), host))
		router.ServeHTTP(writer, request.WithContext(ctx))
	}), nil
}

const forwardedHeader = "X-Forwarded-For"

// clientAddressKey is the context key of the value of forwardedHeader.
type clientAddressKey struct{}

func (p *proxy) dropTransactions(_ context.Context, request *proofrelayv1.SubmitTransactionsRequest) (*proofrelayv1.SubmitTransactionsResponse, error) {
	p.countAttempt()
	accepted := []*proofrelayv1.SubmitResult{{}}
	return &proofrelayv1.SubmitTransactionsResponse{Results: slices.Repeat(accepted, len(request.GetTransactions()))}, nil
}

// RoundTrip forwards a request, and alters the body of a successful unary response.
func (p *proxy) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(forwardedHeader, request.Context().Value(clientAddressKey{}).(string))
	request.Header.Del("Accept-Encoding")
	if p.behavior == behaviorDrop || p.behavior == behaviorWithhold || request.Header.Get("Content-Type") != "application/proto" {
		return p.transport.RoundTrip(request)
	}
	requestBody, _ := peekBody(&request.Body)
	response, err := p.transport.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	body, isComplete := peekBody(&response.Body)
	if !isComplete || len(body) == 0 {
		return response, nil
	}
	if altered := p.alterBody(request.URL.Path+string(requestBody), body); !bytes.Equal(altered, body) {
		p.countAttempt()
		_ = response.Body.Close()
		response.Body = io.NopCloser(bytes.NewReader(altered))
		response.ContentLength = int64(len(altered))
		response.Header.Del("Content-Length")
	}
	return response, nil
}

// peekBody returns up to maxAlteredSize bytes of *body, which it replaces by a reader of the whole body.
func peekBody(body *io.ReadCloser) (prefix []byte, isComplete bool) {
	if *body == nil {
		return nil, true
	}
	prefix, err := io.ReadAll(io.LimitReader(*body, maxAlteredSize))
	*body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(prefix), *body), *body}
	return prefix, err == nil && len(prefix) < maxAlteredSize
}

func (p *proxy) alterBody(requestKey string, body []byte) []byte {
	if p.behavior == behaviorLie {
		if rand.IntN(2) == 0 {
			return body
		}
		return misbehavior.FlipRandomBit(body)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if first, found := p.firstResponses[requestKey]; found {
		return first
	}
	if len(p.firstResponses) < maxCachedResponses {
		p.firstResponses[requestKey] = body
	}
	return body
}
