// Package httpapi has what all routes of the custody service share: authentication, bounded JSON input, the error
// format and request metrics.
package httpapi

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RequestTimeout ends the context of a request, so a long poll must be shorter.
const RequestTimeout = time.Minute

// Handler returns the HTTP status and the value to encode as JSON, or an error. The errors of an outage, of a
// *protocol.Rejection and of Errorf get their own statuses.
type Handler func(request *http.Request) (status int, body any, err error)

// Router authenticates every request before it looks at its path or body.
type Router struct {
	mux          *http.ServeMux
	tokenDigests [][sha256.Size]byte
	logger       *slog.Logger
	requests     *prometheus.CounterVec
	// methods has the methods of each path pattern.
	methods map[string][]string
}

// NewRouter returns a router that accepts each of tokens. registerer may be nil.
func NewRouter(tokens []string, logger *slog.Logger, registerer prometheus.Registerer) *Router {
	r := &Router{
		mux: http.NewServeMux(), logger: logger, methods: make(map[string][]string),
		requests: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "proofrelay_custody_requests_total", Help: "Requests to the custody API, by route and HTTP status.",
		}, []string{"route", "status"}),
	}
	for _, token := range tokens {
		r.tokenDigests = append(r.tokenDigests, sha256.Sum256([]byte(token)))
	}
	r.mux.Handle("/", r.wrapHandler("unknown", func(*http.Request) (int, any, error) {
		// The status 404 is reserved for the answers of routes.
		return 0, nil, Errorf(http.StatusBadRequest, "unknown_route", "no route has this path; GET /v1/openapi.json lists the routes")
	}))
	return r
}

// Handle adds a route such as "PUT /v1/withdrawals/{id}". It must not be called once the router serves.
func (r *Router) Handle(route string, handler Handler) {
	r.addRoute(route, r.wrapHandler(route, handler))
}

// HandleStream adds a route without a RequestTimeout, whose handler writes its own JSON. An error before the first write gets
// the usual response. A later one aborts the connection, so that no client takes a part for the whole.
func (r *Router) HandleStream(route string, handler func(request *http.Request, output io.Writer) error) {
	r.addRoute(route, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		output := &streamWriter{ResponseWriter: writer, start: func() { r.writeHeader(writer, route, http.StatusOK) }}
		if err := handler(request, output); err != nil && output.start != nil {
			r.writeError(writer, route, err)
		} else if err != nil {
			r.logger.Warn("aborted a response", "route", route, "error", err)
			panic(http.ErrAbortHandler)
		}
	}))
}

type streamWriter struct {
	http.ResponseWriter
	// start is nil after the first write.
	start func()
}

func (w *streamWriter) Write(data []byte) (int, error) {
	if w.start != nil {
		w.start()
		w.start = nil
	}
	// A client that stops reading must not keep the handler. A writer without deadlines has no such client.
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(RequestTimeout))
	return w.ResponseWriter.Write(data)
}

func (r *Router) addRoute(route string, handler http.Handler) {
	method, path, _ := strings.Cut(route, " ")
	if r.methods[path] == nil {
		refuse := r.wrapHandler("unknown", func(*http.Request) (int, any, error) {
			return 0, nil, Errorf(http.StatusMethodNotAllowed, "unknown_route", "the methods of %s are %s", path, strings.Join(r.methods[path], ", "))
		})
		r.mux.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Allow", strings.Join(r.methods[path], ", "))
			refuse.ServeHTTP(writer, request)
		})
	}
	r.methods[path] = append(r.methods[path], method)
	r.mux.Handle(route, handler)
}

// ListRoutes returns the arguments of Handle, sorted.
func (r *Router) ListRoutes() (routes []string) {
	for path, methods := range r.methods {
		for _, method := range methods {
			routes = append(routes, method+" "+path)
		}
	}
	slices.Sort(routes)
	return routes
}

func (r *Router) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !r.isAuthenticated(request) {
		writer.Header().Set("WWW-Authenticate", "Bearer")
		r.writeError(writer, "unknown", Errorf(http.StatusUnauthorized, CodeUnauthenticated, `expected the header "Authorization: Bearer TOKEN" with a valid token`))
		return
	}
	r.mux.ServeHTTP(writer, request)
}

func (r *Router) isAuthenticated(request *http.Request) bool {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	digest := sha256.Sum256([]byte(token))
	return strings.EqualFold(scheme, "Bearer") && slices.ContainsFunc(r.tokenDigests, func(expected [sha256.Size]byte) bool {
		return subtle.ConstantTimeCompare(digest[:], expected[:]) == 1
	})
}

func (r *Router) wrapHandler(route string, handler Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), RequestTimeout)
		defer cancel()
		status, body, err := handler(request.WithContext(ctx))
		if err != nil {
			r.writeError(writer, route, err)
			return
		}
		r.writeResponse(writer, route, status, body)
	})
}

func (r *Router) writeError(writer http.ResponseWriter, route string, err error) {
	converted := convertError(err)
	switch converted.Status {
	case http.StatusServiceUnavailable:
		writer.Header().Set("Retry-After", "1")
		r.logger.Debug("request failed", "route", route, "error", err)
	case http.StatusInternalServerError:
		r.logger.Error("request failed", "route", route, "error", err)
	}
	r.writeResponse(writer, route, converted.Status, map[string]*Error{"error": converted})
}

func (r *Router) writeResponse(writer http.ResponseWriter, route string, status int, body any) {
	r.writeHeader(writer, route, status)
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has left.
}

func (r *Router) writeHeader(writer http.ResponseWriter, route string, status int) {
	r.requests.WithLabelValues(route, strconv.Itoa(status)).Inc()
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.WriteHeader(status)
}
