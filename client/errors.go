package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/lightclient"
)

var (
	// ErrUnavailable means that too few validators gave a usable answer. The call may be retried.
	ErrUnavailable = errors.New("ledger is unavailable")
	// ErrHistoryPruned means that the validators no longer retain the requested blocks.
	ErrHistoryPruned = errors.New("height is older than the retained history")
)

// unavailableError is ErrUnavailable with the failure of each validator.
type unavailableError struct {
	ledger   *Ledger
	failures []error
}

func (e *unavailableError) Error() string {
	// The failure is quoted because a validator controls part of its text.
	return fmt.Sprintf("ledger %s is unavailable: %d validators failed, the first with %.400q", e.ledger.ID(), len(e.failures), e.failures[0].Error())
}

func (e *unavailableError) Is(target error) bool { return target == ErrUnavailable }

// findMajorityFailure returns a failure that satisfies matches if those of most validators do, or nil.
func (e *unavailableError) findMajorityFailure(matches func(failure error) bool) error {
	matching := slices.DeleteFunc(slices.Clone(e.failures), func(failure error) bool { return !matches(failure) })
	if 2*len(matching) <= len(e.ledger.endpoints) {
		return nil
	}
	return matching[0]
}

// detectWrongNetwork returns e, unless most validators serve headers that do not follow from the
// network file. No retry can fix that, so the result is then not ErrUnavailable.
func (e *unavailableError) detectWrongNetwork() error {
	if err := e.findMajorityFailure(func(failure error) bool { return errors.Is(failure, lightclient.ErrUntrustedValidators) }); err != nil {
		return err
	}
	return e
}

// detectPruning turns err into ErrHistoryPruned if no validator served height and most said that
// they have pruned it.
func (l *Ledger) detectPruning(err error, height uint64) error {
	unavailable, ok := errors.AsType[*unavailableError](err)
	if ok && unavailable.findMajorityFailure(func(failure error) bool { return connect.CodeOf(failure) == connect.CodeOutOfRange }) != nil {
		return fmt.Errorf("%w: no validator of ledger %s serves height %d", ErrHistoryPruned, l.ID(), height)
	}
	return err
}

// retryOnOverload repeats query, for up to requestTimeout, while it fails and more than a third of
// the validators ask for a delay. It waits for the shortest, which no dishonest minority can raise.
func retryOnOverload(ctx context.Context, query func() error) error {
	deadline := time.Now().Add(requestTimeout)
	for {
		err := query()
		unavailable, ok := errors.AsType[*unavailableError](err)
		if !ok {
			return err
		}
		var delays []time.Duration
		for _, failure := range unavailable.failures {
			if delay, ok := GetRetryDelay(failure); ok {
				delays = append(delays, max(delay, retryInterval))
			}
		}
		if !unavailable.ledger.exceedsOneThird(len(delays)) || slices.Min(delays) > time.Until(deadline) {
			return err
		}
		if err := sleepFor(ctx, slices.Min(delays)); err != nil {
			return err
		}
	}
}
