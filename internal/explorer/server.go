package explorer

import (
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/proofrelay/proofrelay/internal/explorer/web"
	"github.com/proofrelay/proofrelay/internal/telemetry"
)

const (
	maxConnections = 512
	readTimeout    = 10 * time.Second
	writeTimeout   = lookupTimeout + 10*time.Second
	idleTimeout    = 30 * time.Second
)

// contentSecurityPolicy allows only this server's own files. Trusted Types with no policy make the
// browser refuse every API that parses a string as markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

func newHandler(endpoints *api) http.Handler {
	lookups := newLookupLimiter()
	mux := http.NewServeMux()
	mux.Handle("GET /", web.NewHandler())
	mux.Handle("GET /api/overview", jsonHandler(endpoints.getOverview))
	mux.Handle("GET /api/transactions/{id}", lookups.wrapHandler(jsonHandler(endpoints.getTransaction)))
	mux.Handle("GET /api/addresses/{address}", lookups.wrapHandler(jsonHandler(endpoints.getAddress)))
	mux.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, "ok\n") })
	return addSecurityHeaders(limitRequests(mux))
}

func addSecurityHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		next.ServeHTTP(response, request)
	})
}

func serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout}
	return telemetry.ServeHTTP(ctx, listener, server, maxConnections)
}
