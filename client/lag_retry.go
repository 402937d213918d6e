package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
)

// lagTimeout is how long a query is repeated while it fails because endpoints are behind.
const lagTimeout = 5 * time.Second

// errLagging is the ErrUnavailable of endpoints that answer, but lack a block that they normally get within moments.
var errLagging = fmt.Errorf("%w", ErrUnavailable)

// isLagging includes every `unavailable` that a gateway sent, except for overload. It gives that code while it starts,
// copies history or has lost its validators, and reveals neither which applies nor for how long.
func (f endpointFailure) isLagging() bool {
	if f.isOverloaded {
		return false
	}
	return errors.Is(f.err, errLagging) ||
		(f.endpoint.IsGateway() && connect.IsWireError(f.err) && connect.CodeOf(f.err) == connect.CodeUnavailable)
}

type lagRetryDisabledKey struct{}

// disableLagRetry makes retryOnLag run its query once.
func disableLagRetry(ctx context.Context) context.Context {
	return context.WithValue(ctx, lagRetryDisabledKey{}, true)
}

func isLagRetryDisabled(ctx context.Context) bool { return ctx.Value(lagRetryDisabledKey{}) != nil }

type relayWaitKey struct{}

// markRelayWait marks the queries of a wait for an included transfer. All wallets accumulate in that state while
// relaying is stopped, so these queries send no probes and are not repeated after a gateway's `unavailable`.
func markRelayWait(ctx context.Context) context.Context {
	return context.WithValue(ctx, relayWaitKey{}, true)
}

func isRelayWait(ctx context.Context) bool { return ctx.Value(relayWaitKey{}) != nil }

// retryOnLag repeats query while it fails with errLagging. The time counts from the start of the first attempt, so
// nested calls do not multiply it.
func retryOnLag(ctx context.Context, query func() error) error {
	deadline := time.Now().Add(lagTimeout)
	for failureCount := 1; ; failureCount++ {
		err := query()
		remaining := time.Until(deadline)
		if !errors.Is(err, errLagging) || remaining <= 0 || isLagRetryDisabled(ctx) {
			return err
		}
		if _, haveEndpointsFailed := errors.AsType[*unavailableError](err); haveEndpointsFailed && isRelayWait(ctx) {
			return err
		}
		delay := applyJitter(min(applyBackoff(retryInterval, failureCount), probeInterval))
		if err := sleepFor(ctx, min(delay, remaining)); err != nil {
			return err
		}
	}
}
