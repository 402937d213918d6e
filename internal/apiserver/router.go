package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"slices"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/apicodec"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// maxSubmitRequestBytes fits a full bundle in base64, with its JSON punctuation.
	maxSubmitRequestBytes = protocol.MaxBundleSize*4/3 + 64<<10
	maxQueryRequestBytes  = 4 << 10
	maxListRequestBytes   = 256 << 10
	grpcPrefixBytes       = 5
)

// Classes divides a ledger's procedures. Each class has its own memory, so that relayers, queries and
// submissions cannot starve each other.
type Classes struct {
	Submit, Query, History, RelayQuery, RelayUpload admission.Class
}

// DefaultClasses are a validator's.
var DefaultClasses = Classes{
	Submit:      admission.Class{MemoryBytes: 64 << 20, MaxRequestBytes: maxSubmitRequestBytes},
	Query:       admission.Class{MemoryBytes: 128 << 20, MaxRequestBytes: maxQueryRequestBytes},
	History:     admission.Class{MemoryBytes: 256 << 20, MaxRequestBytes: maxListRequestBytes},
	RelayQuery:  admission.Class{MemoryBytes: 256 << 20, MaxRequestBytes: maxListRequestBytes},
	RelayUpload: admission.Class{MemoryBytes: 64 << 20, MaxRequestBytes: 8<<20 + grpcPrefixBytes, HandlerLimitsUploads: true},
}

// LedgerRoutes describes the services of one ledger.
type LedgerRoutes struct {
	Ledger proofrelayv1connect.LedgerServiceHandler
	// Relay serves proofrelay.v1.RelayService.
	Relay http.Handler
	// Archive, unless nil, serves the files of the ledger's archive, whether or not the node is ready.
	Archive http.Handler
	// CheckReady returns why only GetStatus, health checks and reflection can be answered, or nil.
	CheckReady func() error
	// PastProofs, unless nil, answers pastProofProcedures while CheckReady fails.
	PastProofs proofrelayv1connect.LedgerServiceHandler
	// CheckHealth decides gRPC health checks. Nil selects CheckReady.
	CheckHealth func() error
	// Classes is DefaultClasses if zero.
	Classes Classes
}

var serviceNames = []string{proofrelayv1connect.LedgerServiceName, proofrelayv1connect.RelayServiceName, grpchealth.HealthV1ServiceName}

var pastProofProcedures = []string{
	proofrelayv1connect.LedgerServiceGetHeaderProcedure,
	proofrelayv1connect.LedgerServiceGetBlockEventsProcedure,
	proofrelayv1connect.LedgerServiceGetEventBodiesProcedure,
	proofrelayv1connect.LedgerServiceGetTransactionProcedure,
	proofrelayv1connect.LedgerServiceGetBatchEventsProcedure,
	proofrelayv1connect.LedgerServiceGetPaymentEventsProcedure,
}

// NewLedgerRouter returns the handler of one ledger's services, with health checks and reflection.
func (s *Server) NewLedgerRouter(routes LedgerRoutes) http.Handler {
	classes := cmp.Or(routes.Classes, DefaultClasses)
	if routes.CheckHealth == nil {
		routes.CheckHealth = routes.CheckReady
	}
	queryOptions := s.BuildHandlerOptions(maxListRequestBytes, apilimits.MaxBalanceAddresses)
	submitOptions := s.BuildHandlerOptions(maxSubmitRequestBytes, protocol.MaxBundleTransactions)
	ledgerPath, ledgerHandler := proofrelayv1connect.NewLedgerServiceHandler(routes.Ledger, queryOptions)
	_, submitHandler := proofrelayv1connect.NewLedgerServiceHandler(routes.Ledger, submitOptions)
	reflector := grpcreflect.NewStaticReflector(serviceNames...)

	queries := http.NewServeMux()
	queries.Handle(ledgerPath, routes.wrapReadiness(ledgerHandler, queryOptions))
	queries.Handle(proofrelayv1connect.LedgerServiceGetStatusProcedure, ledgerHandler)
	queries.Handle(grpchealth.NewHandler(healthChecker(routes.CheckHealth), queryOptions))
	queries.Handle(grpcreflect.NewHandlerV1(reflector, queryOptions))
	queries.Handle(grpcreflect.NewHandlerV1Alpha(reflector, queryOptions))

	router := http.NewServeMux()
	router.Handle("/", s.Admission.WrapHandler(classes.Query, queries))
	mountClass := func(class admission.Class, handler http.Handler, paths ...string) {
		limited := s.Admission.WrapHandler(class, routes.wrapReadiness(handler, queryOptions))
		for _, path := range paths {
			router.Handle(path, limited)
		}
	}
	mountClass(classes.Submit, submitHandler, proofrelayv1connect.LedgerServiceSubmitTransactionsProcedure)
	mountClass(classes.History, ledgerHandler,
		proofrelayv1connect.LedgerServiceGetBlockEventsProcedure,
		proofrelayv1connect.LedgerServiceGetEventBodiesProcedure,
		proofrelayv1connect.LedgerServiceGetBlockProcedure,
		proofrelayv1connect.LedgerServiceGetPaymentsProcedure,
		proofrelayv1connect.LedgerServiceGetPaymentEventsProcedure,
		proofrelayv1connect.LedgerServiceGetBalanceProofsProcedure)
	mountClass(classes.RelayQuery, routes.Relay, "/"+proofrelayv1connect.RelayServiceName+"/")
	mountClass(classes.RelayUpload, routes.Relay, proofrelayv1connect.RelayServiceSubmitRelayProcedure)
	if routes.Archive != nil {
		router.Handle(archive.EndpointPath+"/", s.Admission.WrapHandler(classes.History, limitArchiveReads(routes.Archive)))
	}
	return router
}

// wrapReadiness is RequireReadiness, except for what r.PastProofs answers.
func (r LedgerRoutes) wrapReadiness(next http.Handler, options connect.HandlerOption) http.Handler {
	guarded := RequireReadiness(r.CheckReady, next)
	if r.PastProofs == nil {
		return guarded
	}
	_, pastProofs := proofrelayv1connect.NewLedgerServiceHandler(r.PastProofs, options)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if slices.Contains(pastProofProcedures, request.URL.Path) && r.CheckReady() != nil {
			pastProofs.ServeHTTP(writer, request)
		} else {
			guarded.ServeHTTP(writer, request)
		}
	})
}

// BuildHandlerOptions returns the options of a Connect handler whose requests have at most
// maxRequestBytes, and lists of at most maxElements.
func (s *Server) BuildHandlerOptions(maxRequestBytes, maxElements int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequestBytes),
		apicodec.WithHandlerCodecs(maxElements),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(s.interceptErrors), connect.UnaryInterceptorFunc(admission.ChargeResponses)),
		// Hashes and signatures do not compress, and a compressed request would evade the memory budget.
		connect.WithCompression("gzip", nil, nil),
		connect.WithRecover(func(_ context.Context, spec connect.Spec, _ http.Header, value any) error {
			s.LogPanic(spec.Procedure, value)
			return connect.NewError(connect.CodeInternal, errors.New("internal error"))
		}),
	)
}

// LogPanic logs the recovered value of a panic in procedure, with the stack.
func (s *Server) LogPanic(procedure string, value any) {
	s.logger.Error("API handler panicked", "procedure", procedure, "panic", fmt.Sprint(value), "stack", string(debug.Stack()))
}

// RequireReadiness answers `unavailable`, without reading the request, while checkReady fails.
func RequireReadiness(checkReady func() error, next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := checkReady(); err != nil {
			_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeUnavailable, err))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// healthChecker reports SERVING while it returns nil.
type healthChecker func() error

func (checkHealth healthChecker) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	switch {
	case request.Service != "" && !slices.Contains(serviceNames, request.Service):
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("service %q is unknown", request.Service))
	case checkHealth() == nil:
		return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
	default:
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
}
