package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/protocol"
)

// Codes of an Error.
const (
	CodeInvalidRequest  = "invalid_request"
	CodeUnauthenticated = "unauthenticated"
	CodeNotFound        = "not_found"
	CodeConflict        = "conflict"
	CodeTooLarge        = "too_large"
	CodeUnavailable     = "unavailable"
	CodeInternal        = "internal"
)

// Error is a failed request. Its response is {"error": {"code": ..., "message": ...}}.
type Error struct {
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error with the HTTP status and the code.
func Errorf(status int, code, format string, arguments ...any) error {
	return &Error{status, code, fmt.Sprintf(format, arguments...)}
}

// Invalidf returns the *Error of a malformed request.
func Invalidf(format string, arguments ...any) error {
	return Errorf(http.StatusBadRequest, CodeInvalidRequest, format, arguments...)
}

// convertError maps an outage to 503, a *protocol.Rejection to 400, and any other error that is no *Error to 500.
func convertError(err error) *Error {
	if converted, ok := errors.AsType[*Error](err); ok {
		return converted
	}
	switch {
	case errors.Is(err, database.ErrUnavailable):
		// The driver's message names hosts and users, so only the log has it.
		return &Error{http.StatusServiceUnavailable, CodeUnavailable, database.ErrUnavailable.Error()}
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return &Error{http.StatusServiceUnavailable, CodeUnavailable, err.Error()}
	case errors.Is(err, client.ErrHistoryPruned):
		return &Error{http.StatusGone, "history_pruned", err.Error()}
	case protocol.GetRejectionCode(err) != "":
		return &Error{http.StatusBadRequest, CodeInvalidRequest, err.Error()}
	default:
		return &Error{http.StatusInternalServerError, CodeInternal, err.Error()}
	}
}
