package apiserver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

func (s *Server) interceptErrors(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, s.ConvertError(request.Spec().Procedure, err)
	}
}

// ConvertError gives an error of procedure its status code, as BuildHandlerOptions does for unary
// handlers. An unexpected error is logged and not returned, because it can contain local paths.
func (s *Server) ConvertError(procedure string, err error) error {
	if _, hasCode := errors.AsType[*connect.Error](err); err == nil || hasCode {
		return err
	}
	if code, ok := classifyError(err); ok {
		return connect.NewError(code, err)
	}
	s.logLimiter.Do(func() { s.logger.Error("API request failed", "procedure", procedure, "error", err.Error()) })
	return connect.NewError(connect.CodeInternal, errors.New("internal error; use another endpoint"))
}

func classifyError(err error) (code connect.Code, ok bool) {
	switch {
	case protocol.GetRejectionCode(err) != "":
		return connect.CodeInvalidArgument, true
	case errors.Is(err, eventlog.ErrPruned):
		return connect.CodeOutOfRange, true
	case errors.Is(err, fs.ErrClosed), errors.Is(err, context.Canceled):
		return connect.CodeUnavailable, true
	case errors.Is(err, context.DeadlineExceeded):
		return connect.CodeDeadlineExceeded, true
	}
	return connect.CodeUnknown, false
}

// CheckLimit rejects a request field whose value is above limit.
func CheckLimit[T ~int | ~uint32](field string, value, limit T) error {
	if value > limit {
		return protocol.Rejectf(protocol.CodeInvalidField, field, value, "exceeds the limit of %d", limit)
	}
	return nil
}

// ConvertRejection returns the API form of the reason for refusing a transaction, or nil for nil.
func ConvertRejection(err error) *proofrelayv1.Rejection {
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
