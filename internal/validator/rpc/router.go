package rpc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime/debug"
	"slices"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// maxSubmitRequestBytes fits a full bundle in base64, with its JSON punctuation.
	maxSubmitRequestBytes = protocol.MaxBundleSize*4/3 + 64<<10
	maxQueryRequestBytes  = 4 << 10
	grpcPrefixBytes       = 5
)

// Each class has its own memory, so that relayers, queries and submissions cannot starve each other.
var (
	submitClass      = admission.Class{MemoryBytes: 64 << 20, MaxRequestBytes: maxSubmitRequestBytes}
	queryClass       = admission.Class{MemoryBytes: 64 << 20, MaxRequestBytes: maxQueryRequestBytes}
	historyClass     = admission.Class{MemoryBytes: 256 << 20, MaxRequestBytes: maxQueryRequestBytes}
	relayQueryClass  = admission.Class{MemoryBytes: 256 << 20, MaxRequestBytes: 256 << 10}
	relayUploadClass = admission.Class{MemoryBytes: 64 << 20, MaxRequestBytes: 8<<20 + grpcPrefixBytes, HandlerLimitsUploads: true}
)

var serviceNames = []string{proofrelayv1connect.LedgerServiceName, proofrelayv1connect.RelayServiceName, grpchealth.HealthV1ServiceName}

// buildRouter assigns every procedure to an admission class and decides whether it needs readiness.
func buildRouter(options Options, controller *admission.Controller) http.Handler {
	service := newLedgerService(options)
	queryOptions := buildHandlerOptions(options.Logger, maxQueryRequestBytes)
	ledgerPath, ledgerHandler := proofrelayv1connect.NewLedgerServiceHandler(service, queryOptions)
	_, submitHandler := proofrelayv1connect.NewLedgerServiceHandler(service,
		buildHandlerOptions(options.Logger, maxSubmitRequestBytes), admission.WithElementLimit(protocol.MaxBundleTransactions))
	reflector := grpcreflect.NewStaticReflector(serviceNames...)

	queries := http.NewServeMux()
	queries.Handle(ledgerPath, requireReadiness(options.Tip, ledgerHandler))
	queries.Handle(proofrelayv1connect.LedgerServiceGetStatusProcedure, ledgerHandler)
	queries.Handle(grpchealth.NewHandler(healthChecker{options.Tip}, queryOptions))
	queries.Handle(grpcreflect.NewHandlerV1(reflector, queryOptions))
	queries.Handle(grpcreflect.NewHandlerV1Alpha(reflector, queryOptions))

	router := http.NewServeMux()
	router.Handle("/", controller.WrapHandler(queryClass, queries))
	mountClass := func(class admission.Class, handler http.Handler, paths ...string) {
		limited := controller.WrapHandler(class, requireReadiness(options.Tip, handler))
		for _, path := range paths {
			router.Handle(path, limited)
		}
	}
	mountClass(submitClass, submitHandler, proofrelayv1connect.LedgerServiceSubmitTransactionsProcedure)
	mountClass(historyClass, ledgerHandler, proofrelayv1connect.LedgerServiceGetBlockEventsProcedure,
		proofrelayv1connect.LedgerServiceGetEventBodiesProcedure, proofrelayv1connect.LedgerServiceGetBlockProcedure)
	mountClass(relayQueryClass, options.RelayHandler, "/"+proofrelayv1connect.RelayServiceName+"/")
	mountClass(relayUploadClass, options.RelayHandler, proofrelayv1connect.RelayServiceSubmitRelayProcedure)
	return router
}

func buildHandlerOptions(logger *slog.Logger, maxRequestBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequestBytes),
		connect.WithInterceptors(newErrorInterceptor(logger)),
		// Hashes and signatures do not compress, and a compressed request would evade the memory budget.
		connect.WithCompression("gzip", nil, nil),
		connect.WithRecover(func(_ context.Context, spec connect.Spec, _ http.Header, value any) error {
			logger.Error("API handler panicked", "procedure", spec.Procedure, "panic", fmt.Sprint(value), "stack", string(debug.Stack()))
			return connect.NewError(connect.CodeInternal, errors.New("internal error"))
		}),
	)
}

// requireReadiness answers `unavailable`, without reading the request, until the validator has caught up.
func requireReadiness(tip *chain.Tip, next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !tip.IsReady() {
			_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeUnavailable, errors.New("validator is catching up")))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// healthChecker reports SERVING once the validator has caught up.
type healthChecker struct{ tip *chain.Tip }

func (c healthChecker) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	switch {
	case request.Service != "" && !slices.Contains(serviceNames, request.Service):
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("service %q is unknown", request.Service))
	case c.tip.IsReady():
		return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
	default:
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
}
