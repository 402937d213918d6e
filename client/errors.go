package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/client/internal/transport"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

var (
	// ErrUnavailable means that too few endpoints gave a usable answer, or that the ledger refuses a
	// transaction only for now, during an overload or a protocol upgrade. The call may be retried.
	ErrUnavailable = errors.New("ledger is unavailable")
	// ErrOverloaded is the ErrUnavailable of endpoints that refuse work for now. If signing fails with it, no
	// transaction exists. Retry after a growing delay.
	ErrOverloaded = fmt.Errorf("%w because of an overload", ErrUnavailable)
	// ErrArchiveUnavailable is the ErrUnavailable for a finalized block that no endpoint or archive serves now.
	ErrArchiveUnavailable = fmt.Errorf("%w", ErrUnavailable)
	// ErrHistoryPruned means that the requested blocks precede protocol version 4, and that every endpoint and mirror
	// has answered that it lacks them.
	ErrHistoryPruned = errors.New("height is older than the retained history")
	// ErrNetworkFileOutdated means that a network file of release 0.1.0 met protocol version 2.
	ErrNetworkFileOutdated = trust.ErrNetworkFileOutdated
	// ErrIncompleteReference ends a wait for an expired transaction of which only the ID is known.
	ErrIncompleteReference = errors.New("an ID alone cannot prove non-inclusion: use the signed transaction or its reference")
	// ErrNoProof means that no block of protocol version 2 is known to have executed a transaction.
	ErrNoProof = errors.New("there is no transfer proof")
	// ErrNoGateway means that a call needs a gateway's index, and the network file lists no gateway.
	ErrNoGateway = errors.New("the network file lists no gateways")
)

// errLagging is the ErrUnavailable of endpoints that answer, but lack a block that they normally get within moments.
var errLagging = fmt.Errorf("%w", ErrUnavailable)

// retryableRejection is a *protocol.Rejection that is also ErrUnavailable.
type retryableRejection struct{ error }

func (e retryableRejection) Unwrap() error        { return e.error }
func (e retryableRejection) Is(target error) bool { return target == ErrUnavailable }

// markRetryable makes rejection match ErrUnavailable if the same bytes will be accepted later.
func markRetryable(rejection error) error {
	if code := protocol.GetRejectionCode(rejection); code == protocol.CodeUpgradePending ||
		code == protocol.CodeOverloaded {
		return retryableRejection{rejection}
	}
	return rejection
}

// unavailableError is ErrUnavailable with the failure of each endpoint.
type unavailableError struct {
	ledger   *Ledger
	failures []endpointFailure
	// hasAnswer means that some endpoints answered, but not a quorum.
	hasAnswer bool
}

type endpointFailure struct {
	endpoint *Endpoint
	err      error
	// isSaturated is computed once, because goroutines share failures and connect.Error.Meta writes to its receiver.
	isSaturated bool
}

func (f endpointFailure) isOverloaded() bool {
	_, hasRetryDelay := GetRetryDelay(f.err)
	return f.isSaturated || hasRetryDelay
}

// isLagging includes every `unavailable` that a gateway sent. It gives that code while it starts, copies history or
// has lost its validators, and reveals neither which applies nor for how long.
func (f endpointFailure) isLagging() bool {
	return errors.Is(f.err, errLagging) ||
		(f.endpoint.IsGateway() && connect.IsWireError(f.err) && connect.CodeOf(f.err) == connect.CodeUnavailable)
}

// isSaturation reports whether endpoint refused a request whatever its kind, unlike a quota. A gateway whose network
// is saturated cannot even refuse, so a timeout counts too.
func isSaturation(endpoint *Endpoint, err error) bool {
	connectErr, isConnectErr := errors.AsType[*connect.Error](err)
	isTimeout := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded)
	return (endpoint.IsGateway() && (isTimeout || errors.Is(err, transport.ErrRefused))) ||
		(isConnectErr && connectErr.Meta().Get("Retry-After") != "")
}

func isOverloadRefusal(endpoint *Endpoint, err error) bool {
	return endpointFailure{err: err, isSaturated: isSaturation(endpoint, err)}.isOverloaded()
}

func (e *unavailableError) addFailure(endpoint *Endpoint, err error) {
	if errors.Is(err, endpoints.ErrSkipped) {
		return
	}
	e.failures = append(e.failures, endpointFailure{
		endpoint: endpoint, err: fmt.Errorf("%s: %w", endpoint.URL, err), isSaturated: isSaturation(endpoint, err),
	})
}

func (e *unavailableError) Error() string {
	if len(e.failures) == 0 {
		return fmt.Sprintf("ledger %s is unavailable: too few endpoints answered", e.ledger.ID())
	}
	// The failure is quoted because an endpoint controls part of its text.
	return fmt.Sprintf("ledger %s is unavailable: %d endpoints failed, the first with %.400q",
		e.ledger.ID(), len(e.failures), e.failures[0].err.Error())
}

func (e *unavailableError) Is(target error) bool {
	isOverloaded := slices.ContainsFunc(e.failures, endpointFailure.isOverloaded)
	switch {
	case target == errLagging && isOverloaded:
		// A retry adds to an overload. It is worth that only for a wallet that one gateway has already accepted.
		return e.hasAnswer
	case target == errLagging:
		return slices.ContainsFunc(e.failures, endpointFailure.isLagging)
	default:
		return target == ErrUnavailable || (target == ErrOverloaded && isOverloaded)
	}
}

// indicatesSaturation reports whether a query that took duration to fail with e met a saturated endpoint, or only
// silent ones.
func (e *unavailableError) indicatesSaturation(duration time.Duration) bool {
	isSaturated := func(failure endpointFailure) bool { return failure.isSaturated }
	isResponse := func(failure endpointFailure) bool { return connect.IsWireError(failure.err) }
	return slices.ContainsFunc(e.failures, isSaturated) ||
		(!e.hasAnswer && duration >= hedgeDelay && !slices.ContainsFunc(e.failures, isResponse))
}

// countFailures returns the endpoints whose failure satisfies matches, and the last such failure.
func (e *unavailableError) countFailures(matches func(failure error) bool) (tally trust.Tally, last error) {
	for _, failure := range e.failures {
		if matches(failure.err) {
			tally.Add(failure.endpoint.party)
			last = failure.err
		}
	}
	return tally, last
}

// selectError returns the error of ctx or else e, unless most endpoints serve headers that do not match the
// network file. No retry can fix that, so the result is then not ErrUnavailable.
func (e *unavailableError) selectError(ctx context.Context) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	tally, mismatch := e.countFailures(isNetworkMismatch)
	if 2*tally.CountParties() > e.ledger.roster.CountParties() {
		return mismatch
	}
	return e
}

// detectPruning turns err into the result of newPruningError if no endpoint served height, and most gateways and most
// validators said that they have pruned it. Each kind counts by itself, because gateways retain more.
func (l *Ledger) detectPruning(err error, height uint64) error {
	return l.detectMissingBlock(err, height, isOutOfRange)
}

// detectMissingBlock is detectPruning, where isMissing selects the failures that count as an answer. If one of them is
// lightclient.ErrUntrustedValidators, an ErrHistoryPruned matches that too.
func (l *Ledger) detectMissingBlock(err error, height uint64, isMissing func(failure error) bool) error {
	unavailable, ok := errors.AsType[*unavailableError](err)
	if !ok {
		return err
	}
	pruned, _ := unavailable.countFailures(isMissing)
	isMajority := func(count, totalCount int) bool { return totalCount == 0 || 2*count > totalCount }
	if isMajority(pruned.OperatorCount, l.roster.OperatorCount) && isMajority(pruned.ValidatorCount, l.roster.ValidatorCount) {
		reason := fmt.Sprintf("no endpoint of ledger %s serves height %d", l.ID(), height)
		answered := make(endpointSet)
		for _, failure := range unavailable.failures {
			if hasFailedUpstream(failure.err) {
				return fmt.Errorf("%w: %s, and an upstream endpoint of gateway %s, which may retain more blocks, has failed",
					ErrArchiveUnavailable, reason, failure.endpoint.URL)
			}
			answered[failure.endpoint] = isMissing(failure.err)
		}
		err = l.newPruningError(answered, reason)
		if errors.Is(err, ErrHistoryPruned) {
			if _, untrusted := unavailable.countFailures(isUntrusted); untrusted != nil {
				err = addUntrustedCause(err)
			}
			return &prunedBlockError{error: err, ledger: l, height: height}
		}
	}
	return err
}

// addUntrustedCause makes pruningErr, an ErrHistoryPruned, match lightclient.ErrUntrustedValidators too.
func addUntrustedCause(pruningErr error) error {
	return fmt.Errorf("%w, except with a header that needs an earlier network file: %w", pruningErr, lightclient.ErrUntrustedValidators)
}

// prunedBlockError is ErrHistoryPruned for a known block.
type prunedBlockError struct {
	error
	ledger *Ledger
	height uint64
}

func (e *prunedBlockError) Unwrap() error { return e.error }

type endpointSet map[*Endpoint]bool

// newPruningError returns ErrHistoryPruned if every endpoint is in answered, and otherwise ErrArchiveUnavailable.
func (l *Ledger) newPruningError(answered endpointSet, reason string) error {
	return cmp.Or(l.requireAllAnswers(answered, reason), fmt.Errorf("%w: %s", ErrHistoryPruned, reason))
}

// requireAllAnswers fails with ErrArchiveUnavailable unless every endpoint is in answered.
func (l *Ledger) requireAllAnswers(answered endpointSet, reason string) error {
	for _, endpoint := range l.listAllEndpoints() {
		if !answered[endpoint] {
			return newArchiveError(endpoint, reason)
		}
	}
	return nil
}

func newArchiveError(failed fmt.Stringer, reason string) error {
	return fmt.Errorf("%w: %s, and %s, which may retain more blocks, has failed; "+
		"restore that endpoint or remove it from the network file", ErrArchiveUnavailable, reason, failed)
}

// IsHistoryMissing is for a caller that treats a pruned block and one of an unreachable archive alike.
func IsHistoryMissing(err error) bool {
	return errors.Is(err, ErrHistoryPruned) || errors.Is(err, ErrArchiveUnavailable)
}

func isOutOfRange(failure error) bool { return connect.CodeOf(failure) == connect.CodeOutOfRange }

// hasFailedUpstream reports whether a gateway of release 0.3.0 lacks a block that it may copy later.
func hasFailedUpstream(failure error) bool {
	connectErr, ok := errors.AsType[*connect.Error](failure)
	return ok && connectErr.Meta().Get("Proofrelay-Upstream-Failed") != ""
}

func isUntrusted(failure error) bool { return errors.Is(failure, lightclient.ErrUntrustedValidators) }

// isNetworkMismatch reports whether an endpoint serves headers that do not match the network file.
func isNetworkMismatch(failure error) bool {
	return isUntrusted(failure) || errors.Is(failure, lightclient.ErrWrongNetwork) || errors.Is(failure, ErrNetworkFileOutdated)
}

// isUnprovable reports whether an endpoint has pruned a block, or has one from before the validator set in the network file.
func isUnprovable(failure error) bool { return isOutOfRange(failure) || isUntrusted(failure) }

// isOversized reports whether err is ErrUnavailable because the response exceeds a size limit at a quorum.
func (l *Ledger) isOversized(err error) bool {
	unavailable, ok := errors.AsType[*unavailableError](err)
	if !ok {
		return false
	}
	oversized, _ := unavailable.countFailures(exceedsSizeLimit)
	return l.isQuorum(oversized)
}

// exceedsSizeLimit reports whether one endpoint's response is too large for it or for the client.
func exceedsSizeLimit(failure error) bool {
	_, isOverloaded := GetRetryDelay(failure)
	return connect.CodeOf(failure) == connect.CodeResourceExhausted && !isOverloaded
}

// getRequestedDelay returns the shortest delay that the endpoints in err ask for, if they are a quorum. No dishonest
// minority can raise it.
func getRequestedDelay(err error) (_ time.Duration, isRequested bool) {
	unavailable, ok := errors.AsType[*unavailableError](err)
	if !ok {
		return 0, false
	}
	shortest := time.Duration(math.MaxInt64)
	requesters, _ := unavailable.countFailures(func(failure error) bool {
		delay, ok := GetRetryDelay(failure)
		if ok {
			shortest = min(shortest, delay)
		}
		return ok
	})
	return shortest, unavailable.ledger.isQuorum(requesters)
}
