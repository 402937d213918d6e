package rest

import (
	"cmp"
	_ "embed"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"strconv"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/service"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/protocol"
)

// The patterns whose requests need another memory budget than a lookup.
const (
	LedgersPattern  = "GET /v1/ledgers"
	BalancesPattern = "GET /v1/accounts/{address}/balances"
	SubmitPattern   = "POST /v1/transactions"
	EventsPattern   = "GET /v1/transactions/{id}/events"
)

//go:embed openapi.yaml
var openAPIDescription []byte

// API holds what the handlers read.
type API struct {
	Ledgers mirror.Pair
	Service *service.Gateway
	Server  *apiserver.Server
}

// RegisterRoutes adds the handlers to mux. They need the context of a request that package admission admitted.
func (a *API) RegisterRoutes(mux *http.ServeMux) {
	mux.Handle(LedgersPattern, serveJSON(a, http.StatusOK, a.listLedgers))
	mux.Handle("GET /v1/ledgers/{ledger}/blocks/{height}", serveJSON(a, http.StatusOK, a.getBlock))
	mux.Handle(BalancesPattern, serveJSON(a, http.StatusOK, a.getBalances))
	mux.Handle("GET /v1/accounts/{address}/statement", serveJSON(a, http.StatusOK, a.getStatement))
	mux.Handle("GET /v1/accounts/{address}/payment", serveJSON(a, http.StatusOK, a.getPayment))
	mux.Handle(SubmitPattern, serveJSON(a, http.StatusAccepted, a.submitTransaction))
	mux.Handle("GET /v1/transactions/{id}", serveJSON(a, http.StatusOK, a.getTransaction))
	mux.HandleFunc(EventsPattern, a.streamTransaction)
	mux.HandleFunc("GET /v1/openapi.yaml", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/yaml")
		_, _ = writer.Write(openAPIDescription)
	})
}

func serveJSON[T any](a *API, successStatus int, handle func(*http.Request) (T, error)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, err := handle(request); err != nil {
			a.writeError(writer, request, err)
		} else {
			writeJSON(writer, successStatus, body)
		}
	})
}

func writeJSON(writer http.ResponseWriter, status int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has gone.
}

type errorBody struct {
	// Code is a rejection code, such as insufficient_funds, or a status code, such as unavailable.
	Code    string `json:"code"`
	Message string `json:"message"`
	Field   string `json:"field,omitempty"`
}

var httpStatuses = map[connect.Code]int{
	connect.CodeInvalidArgument:   http.StatusBadRequest,
	connect.CodeOutOfRange:        http.StatusGone,
	connect.CodeResourceExhausted: http.StatusRequestEntityTooLarge,
	connect.CodeUnavailable:       http.StatusServiceUnavailable,
	connect.CodeDeadlineExceeded:  http.StatusRequestTimeout,
}

func (a *API) describeError(request *http.Request, err error) (errorBody, int) {
	converted, _ := errors.AsType[*connect.Error](a.Server.ConvertError(request.Pattern, err))
	body := errorBody{Code: converted.Code().String(), Message: converted.Message()}
	if rejection, ok := errors.AsType[*protocol.Rejection](err); ok {
		body.Code = string(rejection.Code)
		body.Field = rejection.Field
		if rejection.Code == protocol.CodePaymentIDPending {
			return body, http.StatusConflict
		}
	}
	return body, cmp.Or(httpStatuses[converted.Code()], http.StatusInternalServerError)
}

func (a *API) writeError(writer http.ResponseWriter, request *http.Request, err error) {
	body, status := a.describeError(request, err)
	if delay, isRetryable := remote.GetRetryDelay(err); isRetryable {
		status = http.StatusTooManyRequests
		writer.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(delay.Seconds()))))
	}
	writeJSON(writer, status, body)
}
