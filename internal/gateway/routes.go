package gateway

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/rs/cors"
	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/explorer"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/relayproxy"
	"github.com/proofrelay/proofrelay/internal/gateway/rest"
	"github.com/proofrelay/proofrelay/internal/gateway/saturation"
	"github.com/proofrelay/proofrelay/internal/gateway/service"
)

// preflightCacheSeconds is the longest time that Chromium accepts.
const preflightCacheSeconds = 7200

// routes builds the handler of the listen address.
type routes struct {
	options    Options
	server     *apiserver.Server
	ledgers    mirror.Pair
	registerer prometheus.Registerer
}

// buildHandler starts the background work of the handlers in group.
func (r *routes) buildHandler(ctx context.Context, group *errgroup.Group) http.Handler {
	page := explorer.New(r.ledgers, r.options.Directory, r.options.Logger)
	group.Go(func() error {
		page.Run(ctx)
		return nil
	})
	if r.options.ServesOnlyExplorer {
		return r.server.Admission.WrapHandler(lookupClass, page.NewHandler())
	}

	gatewayService := service.NewGateway(r.ledgers, r.server, r.registerer)
	servicePath, serviceHandler := proofrelayv1connect.NewGatewayServiceHandler(gatewayService,
		r.server.BuildHandlerOptions(maxRequestBytes, 1))

	// handlers knows what each path does, and router which memory budget it uses.
	handlers := http.NewServeMux()
	handlers.Handle(servicePath, serviceHandler)
	(&rest.API{Ledgers: r.ledgers, Service: gatewayService, Server: r.server}).RegisterRoutes(handlers)
	handlers.HandleFunc("GET /readyz", r.serveReadiness)
	handlers.Handle("/", page.NewHandler())
	router := http.NewServeMux()
	mountClass := func(class admission.Class, patterns ...string) {
		limited := r.server.Admission.WrapHandler(class, handlers)
		for _, pattern := range patterns {
			router.Handle(pattern, limited)
		}
	}
	mountClass(lookupClass, "/")
	mountClass(walletClass, proofrelayv1connect.GatewayServiceGetTipsProcedure, "/readyz",
		rest.LedgersPattern, rest.BalancesPattern, rest.SubmitPattern)
	mountClass(streamClass, proofrelayv1connect.GatewayServiceWatchTransactionProcedure, rest.EventsPattern)
	for _, ledger := range r.ledgers {
		router.Handle("/"+ledger.ID()+"/", http.StripPrefix("/"+ledger.ID(), r.buildLedgerHandler(ctx, group, ledger)))
	}
	// The API uses no cookies or other credentials, so allowing every origin exposes nothing.
	return cors.New(cors.Options{
		AllowedOrigins: r.options.CORSOrigins,
		AllowedHeaders: []string{"*"},
		ExposedHeaders: []string{"Retry-After", "Grpc-Status", "Grpc-Message", "Grpc-Status-Details-Bin"},
		MaxAge:         preflightCacheSeconds,
	}).Handler(announceSaturation(r.ledgers.GetSaturation(), router))
}

// announceSaturation adds Retry-After to every response while monitor reports saturation. A saturated gateway also
// lags, and clients repeat an `unavailable` without that header every second.
func announceSaturation(monitor *saturation.Monitor, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if monitor.IsSaturated() {
			writer.Header().Set("Retry-After", "1")
		}
		next.ServeHTTP(writer, request)
	})
}

func (r *routes) buildLedgerHandler(ctx context.Context, group *errgroup.Group, ledger *mirror.Ledger) http.Handler {
	relayHandler := relayproxy.New(ctx, relayproxy.Options{
		Ledger: ledger.Source.Ledger,
		GetHeight: func() uint64 {
			height, _ := ledger.WatchHeight()
			return height
		},
		Logger:     r.options.Logger,
		Registerer: r.registerer,
	})
	group.Go(func() error { return relayHandler.Run(ctx) })
	return r.server.NewLedgerRouter(apiserver.LedgerRoutes{
		Ledger:     service.NewLedger(ledger),
		Relay:      relayHandler,
		CheckReady: ledger.Follower.CheckCurrent,
		Classes:    buildLedgerClasses(),
	})
}

// serveReadiness lets a load balancer check the listen address itself.
func (r *routes) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if err := r.ledgers.CheckCurrent(); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	}
}
