package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/protocol"
)

// Exit codes. Scripts depend on the values, which exitCodeHelp and docs/cli.md list.
const (
	exitSuccess       = 0
	exitFailure       = 1
	exitUsage         = 2
	exitRejected      = 3
	exitUnavailable   = 4
	exitRefunded      = 5
	exitNotIncluded   = 6
	exitNotFound      = 7
	exitHistoryPruned = 8
	exitViolation     = 9
	exitUndetermined  = 10
	exitInvalidProof  = 11
	exitConflict      = 12
	exitCancelled     = 13
	exitTooLate       = 14
	exitInterrupted   = 130
)

const exitCodeHelp = `Exit codes:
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

// exitError is an error with an explicit exit code.
type exitError struct {
	code int
	error
}

func (e *exitError) Unwrap() error { return e.error }

func newUsageError(format string, arguments ...any) error {
	return &exitError{exitUsage, fmt.Errorf(format, arguments...)}
}

func getExitCode(err error) int {
	if explicit, ok := errors.AsType[*exitError](err); ok {
		return explicit.code
	}
	switch {
	case errors.Is(err, relayer.ErrFrozen), errors.Is(err, relayer.ErrForked):
		return exitViolation
	case errors.Is(err, client.ErrPaymentConflict), errors.Is(err, client.ErrUsedInGenesis):
		return exitConflict
	case errors.Is(err, client.ErrHistoryPruned):
		return exitHistoryPruned
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, context.DeadlineExceeded), errors.Is(err, relayer.ErrUnsettled),
		errors.Is(err, protocol.ErrSignerUnavailable):
		return exitUnavailable
	case protocol.GetRejectionCode(err) != "":
		return exitRejected
	default:
		return exitFailure
	}
}
