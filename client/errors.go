package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

var (
	// ErrUnavailable means that too few endpoints gave a usable answer, or that the ledger refuses a
	// transaction only for now, during an overload or a protocol upgrade. The call may be retried.
	ErrUnavailable = errors.New("ledger is unavailable")
	// ErrHistoryPruned means that the endpoints no longer retain the requested blocks.
	ErrHistoryPruned = errors.New("height is older than the retained history")
	// ErrNetworkFileOutdated means that a network file of release 0.1.0 met protocol version 2.
	ErrNetworkFileOutdated = errors.New("the network file has no network_id: run `proofrelay network upgrade`")
	// ErrIncompleteReference ends a wait for an expired transaction of which only the ID is known.
	ErrIncompleteReference = errors.New("an ID alone cannot prove non-inclusion: use the signed transaction or its reference")
	// ErrNoProof means that no block of protocol version 2 is known to have executed a transaction.
	ErrNoProof = errors.New("there is no transfer proof")
	// ErrNoGateway means that a call needs a gateway's index, and the network file lists no gateway.
	ErrNoGateway = errors.New("the network file lists no gateways")
)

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
}

type endpointFailure struct {
	endpoint *Endpoint
	err      error
	// isOverloaded is computed once, because goroutines share failures and connect.Error.Meta writes to its receiver.
	isOverloaded bool
}

func (e *unavailableError) addFailure(endpoint *Endpoint, err error) {
	e.failures = append(e.failures, endpointFailure{
		endpoint: endpoint, err: fmt.Errorf("%s: %w", endpoint.URL, err), isOverloaded: hasOverloadRefusal(err),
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
	if target == errLagging {
		// Overloaded gateways lag too, and a retry asks all of them again.
		return slices.ContainsFunc(e.failures, endpointFailure.isLagging) && !hasOverloadRefusal(e)
	}
	return target == ErrUnavailable
}

// countFailures returns the endpoints whose failure satisfies matches, and the last such failure.
func (e *unavailableError) countFailures(matches func(failure error) bool) (tally endpointTally, last error) {
	for _, failure := range e.failures {
		if matches(failure.err) {
			tally = tally.addEndpoint(failure.endpoint)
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
	tally, mismatch := e.countFailures(func(failure error) bool {
		return errors.Is(failure, lightclient.ErrUntrustedValidators) ||
			errors.Is(failure, lightclient.ErrWrongNetwork) ||
			errors.Is(failure, ErrNetworkFileOutdated)
	})
	if 2*tally.countAll() > len(e.ledger.gateways)+len(e.ledger.validators) {
		return mismatch
	}
	return e
}

// detectPruning turns err into ErrHistoryPruned if no endpoint served height, and most gateways and most
// validators said that they have pruned it. Each kind counts by itself, because gateways retain more.
func (l *Ledger) detectPruning(err error, height uint64) error {
	unavailable, ok := errors.AsType[*unavailableError](err)
	if !ok {
		return err
	}
	pruned, _ := unavailable.countFailures(isOutOfRange)
	isMajority := func(count, totalCount int) bool { return totalCount == 0 || 2*count > totalCount }
	if isMajority(pruned.gatewayCount, len(l.gateways)) && isMajority(pruned.validatorCount, len(l.validators)) {
		return fmt.Errorf("%w: no endpoint of ledger %s serves height %d", ErrHistoryPruned, l.ID(), height)
	}
	return err
}

func isOutOfRange(failure error) bool { return connect.CodeOf(failure) == connect.CodeOutOfRange }

// isOversized reports whether err is ErrUnavailable because the response exceeds a size limit at a quorum.
func (l *Ledger) isOversized(err error) bool {
	unavailable, ok := errors.AsType[*unavailableError](err)
	if !ok {
		return false
	}
	oversized, _ := unavailable.countFailures(func(failure error) bool {
		_, isOverloaded := GetRetryDelay(failure)
		return connect.CodeOf(failure) == connect.CodeResourceExhausted && !isOverloaded
	})
	return l.isQuorum(oversized)
}

// retryOnOverload repeats query, for up to requestTimeout, while it fails and a quorum asks for a delay. It
// waits for the shortest, which no dishonest minority can raise.
func retryOnOverload(ctx context.Context, query func() error) error {
	deadline := time.Now().Add(requestTimeout)
	for {
		err := query()
		unavailable, ok := errors.AsType[*unavailableError](err)
		if !ok {
			return err
		}
		var delays []time.Duration
		overloaded, _ := unavailable.countFailures(func(failure error) bool {
			delay, ok := GetRetryDelay(failure)
			if ok {
				delays = append(delays, max(delay, retryInterval))
			}
			return ok
		})
		if !unavailable.ledger.isQuorum(overloaded) || slices.Min(delays) > time.Until(deadline) {
			return err
		}
		if err := sleepFor(ctx, slices.Min(delays)); err != nil {
			return err
		}
	}
}
