package console

import (
	"context"
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/protocol"
)

// Exit codes. Scripts depend on the values, which ExitCodeHelp and docs/cli.md list.
const (
	ExitSuccess       = 0
	exitFailure       = 1
	ExitUsage         = 2
	ExitRejected      = 3
	ExitUnavailable   = 4
	ExitRefunded      = 5
	ExitNotIncluded   = 6
	ExitNotFound      = 7
	ExitHistoryPruned = 8
	ExitViolation     = 9
	ExitUndetermined  = 10
	ExitInvalidProof  = 11
	ExitConflict      = 12
	ExitCancelled     = 13
	ExitTooLate       = 14
	ExitInterrupted   = 130
)

// ExitCodeHelp is the table of exit codes in the help of the root command.
const ExitCodeHelp = `Exit codes:
  0    success
  1    other failure, such as an unreadable file
  2    invalid command line
  3    a value or a transaction was rejected
  4    unavailable or timed out; the outcome is not known
  5    the transfer was refunded
  6    the transaction expired and is proven not included
  7    no validator knows the transaction; this is not final
  8    the request reaches past the retained history
  9    the audit found a violation, or a light client is frozen
  10   the outcome cannot be determined; the error names the cause
  11   a proof does not verify
  12   a different payment has used the ID
  13   the ID was cancelled, so the payment was not made
  14   the cancel came too late: the payment was made
  130  interrupted`

// ExitError is an error with an explicit exit code.
type ExitError struct {
	Code int
	error
}

// Unwrap returns the error without its exit code.
func (e *ExitError) Unwrap() error { return e.error }

// NewUsageError returns a formatted error with ExitUsage.
func NewUsageError(format string, arguments ...any) error {
	return &ExitError{ExitUsage, fmt.Errorf(format, arguments...)}
}

// GetExitCode returns the explicit exit code of err, or else the code of the errors that it wraps.
func GetExitCode(err error) int {
	if explicit, ok := errors.AsType[*ExitError](err); ok {
		return explicit.Code
	}
	switch {
	case errors.Is(err, relayer.ErrFrozen), errors.Is(err, relayer.ErrForked):
		return ExitViolation
	case errors.Is(err, client.ErrPaymentConflict), errors.Is(err, client.ErrUsedInGenesis):
		return ExitConflict
	case errors.Is(err, client.ErrHistoryPruned):
		return ExitHistoryPruned
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, context.DeadlineExceeded), errors.Is(err, relayer.ErrUnsettled),
		errors.Is(err, protocol.ErrSignerUnavailable):
		return ExitUnavailable
	case protocol.GetRejectionCode(err) != "":
		return ExitRejected
	default:
		return exitFailure
	}
}

// NewExitError returns err with the explicit exit code code.
func NewExitError(code int, err error) error { return &ExitError{code, err} }
