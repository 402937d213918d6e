package rpc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/validator/mempool"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// newErrorInterceptor gives each handler error its status code. An unexpected error is logged and
// not returned, because it can contain local paths.
func newErrorInterceptor(logger *slog.Logger) connect.UnaryInterceptorFunc {
	logLimiter := &rate.Sometimes{Interval: 10 * time.Second}
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			response, err := next(ctx, request)
			if _, hasCode := errors.AsType[*connect.Error](err); err == nil || hasCode {
				return response, err
			}
			if code, ok := classifyError(err); ok {
				return nil, connect.NewError(code, err)
			}
			logLimiter.Do(func() {
				logger.Error("API request failed", "procedure", request.Spec().Procedure, "error", err.Error())
			})
			return nil, connect.NewError(connect.CodeInternal, errors.New("internal error; use another validator"))
		}
	}
}

func classifyError(err error) (code connect.Code, ok bool) {
	switch {
	case protocol.GetRejectionCode(err) != "":
		return connect.CodeInvalidArgument, true
	case errors.Is(err, store.ErrPruned):
		return connect.CodeOutOfRange, true
	case errors.Is(err, errHeightNotFinalized), errors.Is(err, mempool.ErrNotReady),
		errors.Is(err, store.ErrClosed), errors.Is(err, context.Canceled):
		return connect.CodeUnavailable, true
	case errors.Is(err, context.DeadlineExceeded):
		return connect.CodeDeadlineExceeded, true
	}
	return connect.CodeUnknown, false
}

var errHeightNotFinalized = errors.New("not finalized on this validator")

// checkLimit rejects a request field whose value is above limit.
func checkLimit[T ~int | ~uint32](field string, value, limit T) error {
	if value > limit {
		return protocol.Rejectf(protocol.CodeInvalidField, field, value, "exceeds the limit of %d", limit)
	}
	return nil
}

// convertRejection returns the API form of the reason for refusing a transaction, or nil for nil.
func convertRejection(err error) *proofrelayv1.Rejection {
	if err == nil {
		return nil
	}
	rejection, ok := errors.AsType[*protocol.Rejection](err)
	if !ok {
		rejection = &protocol.Rejection{Code: protocol.CodeMalformed, Reason: err.Error()}
	}
	// A rejected value can be any bytes, and one invalid string would fail the whole response.
	return &proofrelayv1.Rejection{
		Code:   string(rejection.Code),
		Field:  rejection.Field,
		Value:  fmt.Sprintf("%.160s", strings.ToValidUTF8(rejection.Value, "\uFFFD")),
		Reason: strings.ToValidUTF8(rejection.Reason, "\uFFFD"),
	}
}
