package explorer

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const (
	maxTargetLength = 512

	clientRequestsPerSecond = 50
	clientRequestBurst      = 200
	maxTrackedClients       = 4096
	ipv6ClientPrefixLength  = 64

	// A lookup queries validators, so its limits are shared by all clients.
	lookupsPerSecond     = 100
	maxConcurrentLookups = 16
	lookupTimeout        = 25 * time.Second
)

// limitRequests refuses a request that is too large, or whose client exceeds its rate.
func limitRequests(next http.Handler) http.Handler {
	limiters, _ := lru.New[netip.Prefix, *rate.Limiter](maxTrackedClients) // fails only for a size below 1
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		prefix := getClientPrefix(request)
		limiter, ok := limiters.Get(prefix)
		if !ok {
			limiter = rate.NewLimiter(clientRequestsPerSecond, clientRequestBurst)
			limiters.Add(prefix, limiter)
		}
		switch {
		case !limiter.Allow():
			refuseOverload(response, fmt.Sprintf("this client exceeds %d requests per second", clientRequestsPerSecond))
		case len(request.RequestURI) > maxTargetLength:
			writeError(response, http.StatusRequestURITooLong, fmt.Sprintf("the URL has %d bytes, expected at most %d", len(request.RequestURI), maxTargetLength))
		case request.ContentLength != 0:
			response.Header().Set("Connection", "close")
			writeError(response, http.StatusRequestEntityTooLarge, "the explorer accepts no request body")
		default:
			next.ServeHTTP(response, request)
		}
	})
}

// getClientPrefix returns the socket's IPv4 address or IPv6 network. It ignores forwarding headers,
// which a client can choose. Clients that are not on TCP share the zero prefix.
func getClientPrefix(request *http.Request) netip.Prefix {
	remote, _ := netip.ParseAddrPort(request.RemoteAddr)
	address := remote.Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), ipv6ClientPrefixLength))
	return prefix
}

// lookupLimiter bounds the rate, concurrency and duration of the handlers that it wraps.
type lookupLimiter struct {
	rateLimiter *rate.Limiter
	running     *semaphore.Weighted
}

func newLookupLimiter() *lookupLimiter {
	return &lookupLimiter{rate.NewLimiter(lookupsPerSecond, lookupsPerSecond), semaphore.NewWeighted(maxConcurrentLookups)}
}

func (l *lookupLimiter) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !l.rateLimiter.Allow() || !l.running.TryAcquire(1) {
			refuseOverload(response, fmt.Sprintf("the explorer is at its limit of %d lookups per second or %d at once", lookupsPerSecond, maxConcurrentLookups))
			return
		}
		defer l.running.Release(1)
		ctx, cancel := context.WithTimeout(request.Context(), lookupTimeout)
		defer cancel()
		next.ServeHTTP(response, request.WithContext(ctx))
	})
}

func refuseOverload(response http.ResponseWriter, message string) {
	response.Header().Set("Retry-After", "1")
	writeError(response, http.StatusTooManyRequests, message)
}
