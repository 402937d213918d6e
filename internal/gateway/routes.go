package gateway

import (
	"context"
	"net/http"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/explorer"
	"github.com/proofrelay/proofrelay/internal/gateway/capacity"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/operator"
	"github.com/proofrelay/proofrelay/internal/gateway/relayproxy"
	"github.com/proofrelay/proofrelay/internal/gateway/rest"
	"github.com/proofrelay/proofrelay/internal/gateway/service"
	"github.com/proofrelay/proofrelay/internal/gateway/walletsocket"
)

// routes builds the handlers of the listeners, and runs their background work in group.
type routes struct {
	ctx     context.Context
	group   *errgroup.Group
	options Options
	ledgers mirror.Pair
	// relayProxies are shared by the listeners, so that all relayers race in one place.
	relayProxies [2]http.Handler
}

func newRoutes(ctx context.Context, group *errgroup.Group, options Options, ledgers mirror.Pair) *routes {
	r := &routes{ctx: ctx, group: group, options: options, ledgers: ledgers}
	if !options.ServesOnlyExplorer {
		r.relayProxies = [2]http.Handler{r.startRelayProxy(ledgers[0]), r.startRelayProxy(ledgers[1])}
	}
	return r
}

func (r *routes) startTask(run func(context.Context)) {
	r.group.Go(func() error {
		run(r.ctx)
		return nil
	})
}

func (r *routes) startRelayProxy(ledger *mirror.Ledger) http.Handler {
	relayHandler := relayproxy.New(r.ctx, relayproxy.Options{
		Ledger:              ledger.Source.Ledger,
		LedgerService:       service.NewLedger(ledger),
		CounterpartyService: service.NewLedger(ledger.Counterparty),
		GetHeight: func() uint64 {
			height, _ := ledger.WatchHeight()
			return height
		},
		Logger:     r.options.Logger,
		Registerer: r.options.Registry,
	})
	r.group.Go(func() error { return relayHandler.Run(r.ctx) })
	return relayHandler
}

// buildHandlers returns the handlers of both listeners. That of relayServer has no watches, REST or web page.
func (r *routes) buildHandlers(walletServer, relayServer *apiserver.Server, limiter *capacity.Limiter) (walletHandler, relayHandler http.Handler) {
	gatewayService := service.NewGateway(r.ledgers, walletServer, limiter, r.options.Registry)
	restAPI := &rest.API{Ledgers: r.ledgers, Service: gatewayService, Server: walletServer}
	page := explorer.New(r.ledgers, restAPI.FindReference, r.options.Directory, r.options.Logger)
	r.startTask(page.Run)
	classes := buildMemoryClasses(runtime.GOMAXPROCS(0))
	if r.options.ServesOnlyExplorer {
		return walletServer.Admission.WrapHandler(classes.lookup, page.NewHandler()), http.NotFoundHandler()
	}
	origins := apiserver.NewCORSPolicy(r.options.CORSOrigins)

	// handlers knows what each path does, and a router which paths a listener has, and their memory budgets.
	handlers := r.newServeMux()
	handlers.Handle(proofrelayv1connect.NewGatewayServiceHandler(gatewayService, walletServer.BuildHandlerOptions(maxRequestBytes, 1)))
	restAPI.RegisterRoutes(handlers)
	handlers.Handle(walletsocket.Pattern, walletsocket.NewHandler(r.ctx, walletsocket.Options{
		Ledgers:         r.ledgers,
		Service:         gatewayService,
		Server:          walletServer,
		Capacity:        limiter,
		IsOriginAllowed: origins.OriginAllowed,
	}))
	handlers.HandleFunc("GET /readyz", r.serveReadiness)
	handlers.Handle("/", page.NewHandler())

	wallets := r.newRouter(walletServer, classes.walletListener, handlers)
	wallets.mountClass(classes.lookup, "/")
	wallets.mountClass(classes.wallet, proofrelayv1connect.GatewayServiceGetTipsProcedure, "/readyz",
		rest.LedgersPattern, rest.BalancesPattern, rest.SubmitPattern, walletsocket.Pattern)
	streamClass := buildStreamClass(r.options.MaxWatches + spareConnections)
	wallets.mountClass(streamClass, proofrelayv1connect.GatewayServiceWatchTransactionProcedure, rest.EventsPattern)

	r.startOperator(gatewayService, wallets)
	r.startTask(gatewayService.Run)

	relayers := r.newRouter(relayServer, classes.relayListener, handlers)
	relayers.mountClass(classes.lookup, "/readyz", proofrelayv1connect.GatewayServiceGetTipsProcedure,
		proofrelayv1connect.GatewayServiceGetCoverageProcedure, proofrelayv1connect.GatewayServiceGetTransferProofProcedure)
	getQueueLength := r.options.getRunQueueLength
	if getQueueLength == nil {
		getQueueLength = capacity.CountRunnableGoroutines
	}
	shedSubmitters := func() {
		for _, ledger := range r.ledgers {
			ledger.Submitter.RecordCPUShortage()
		}
	}
	r.startTask(func(ctx context.Context) { limiter.MonitorSaturation(ctx, getQueueLength, shedSubmitters) })
	return origins.Handler(limiter.AnnounceSaturation(wallets)), relayers
}

// startOperator exchanges confirmations with other operators, if the gateway has a key.
func (r *routes) startOperator(gatewayService *service.Gateway, wallets router) {
	if gatewayService.Operator = r.options.operator; gatewayService.Operator == nil {
		return
	}
	r.options.Registry.MustRegister(gatewayService.Operator.ResultCounts)
	r.startTask(func(ctx context.Context) { gatewayService.Operator.Run(ctx, gatewayService) })
	handlerOptions := wallets.server.BuildHandlerOptions(operator.MaxRequestBytes, operator.MaxBatchLength)
	_, handler := proofrelayv1connect.NewGatewayServiceHandler(gatewayService, handlerOptions)
	wallets.Handle(proofrelayv1connect.GatewayServiceConfirmSubmissionsProcedure, wallets.server.Admission.WrapHandler(operatorClass, handler))
}

func (r *routes) newServeMux() *http.ServeMux {
	mux := http.NewServeMux()
	if r.options.inspectRouter != nil {
		r.options.inspectRouter(mux)
	}
	return mux
}

// router is the handler of one listener.
type router struct {
	*http.ServeMux
	server   *apiserver.Server
	handlers http.Handler
}

// newRouter returns a router with the API of each ledger.
func (r *routes) newRouter(server *apiserver.Server, classes apiserver.Classes, handlers http.Handler) router {
	mux := r.newServeMux()
	for index, ledger := range r.ledgers {
		ledgerService := service.NewLedger(ledger)
		mux.Handle("/"+ledger.ID()+"/", http.StripPrefix("/"+ledger.ID(), server.NewLedgerRouter(apiserver.LedgerRoutes{
			Ledger:     ledgerService,
			PastProofs: service.PastProofs{Ledger: ledgerService},
			Relay:      r.relayProxies[index],
			Archive:    ledger.Index.Archive,
			CheckReady: ledger.Follower.CheckCurrent,
			Classes:    classes,
		})))
	}
	return router{ServeMux: mux, server: server, handlers: handlers}
}

// mountClass gives patterns one new memory budget.
func (r router) mountClass(class admission.Class, patterns ...string) {
	limited := r.server.Admission.WrapHandler(class, r.handlers)
	for _, pattern := range patterns {
		r.Handle(pattern, limited)
	}
}

// serveReadiness lets a load balancer check the listen address itself.
func (r *routes) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if err := r.ledgers.CheckCurrent(); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	}
}
