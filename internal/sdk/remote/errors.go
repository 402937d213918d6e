package remote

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

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/transport"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
)

// UnavailableError is ErrUnavailable with the failure of each endpoint.
type UnavailableError struct {
	Group    *Group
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
	return errors.Is(f.err, sdkerr.ErrLagging) ||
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

// IsOverloadRefusal reports whether endpoint failed with err because it is saturated, or asked for a delay.
func IsOverloadRefusal(endpoint *Endpoint, err error) bool {
	return endpointFailure{err: err, isSaturated: isSaturation(endpoint, err)}.isOverloaded()
}

// AddFailure records that endpoint failed with err, unless it was skipped.
func (e *UnavailableError) AddFailure(endpoint *Endpoint, err error) {
	if errors.Is(err, endpoints.ErrSkipped) {
		return
	}
	e.failures = append(e.failures, endpointFailure{
		endpoint: endpoint, err: fmt.Errorf("%s: %w", endpoint.URL, err), isSaturated: isSaturation(endpoint, err),
	})
}

func (e *UnavailableError) Error() string {
	if len(e.failures) == 0 {
		return fmt.Sprintf("ledger %s is unavailable: too few endpoints answered", e.Group.ID())
	}
	// The failure is quoted because an endpoint controls part of its text.
	return fmt.Sprintf("ledger %s is unavailable: %d endpoints failed, the first with %.400q",
		e.Group.ID(), len(e.failures), e.failures[0].err.Error())
}

// Is matches sdkerr.ErrUnavailable and, if the failures show that cause, sdkerr.ErrOverloaded or sdkerr.ErrLagging.
func (e *UnavailableError) Is(target error) bool {
	isOverloaded := slices.ContainsFunc(e.failures, endpointFailure.isOverloaded)
	switch {
	case target == sdkerr.ErrLagging && isOverloaded:
		// A retry adds to an overload. It is worth that only for a wallet that one gateway has already accepted.
		return e.hasAnswer
	case target == sdkerr.ErrLagging:
		return slices.ContainsFunc(e.failures, endpointFailure.isLagging)
	default:
		return target == sdkerr.ErrUnavailable || (target == sdkerr.ErrOverloaded && isOverloaded)
	}
}

// indicatesSaturation reports whether a query that took duration to fail with e met a saturated endpoint, or only
// silent ones.
func (e *UnavailableError) indicatesSaturation(duration time.Duration) bool {
	isSaturated := func(failure endpointFailure) bool { return failure.isSaturated }
	isResponse := func(failure endpointFailure) bool { return connect.IsWireError(failure.err) }
	return slices.ContainsFunc(e.failures, isSaturated) ||
		(!e.hasAnswer && duration >= HedgeDelay && !slices.ContainsFunc(e.failures, isResponse))
}

// CountFailures returns the endpoints whose failure satisfies matches, and the last such failure.
func (e *UnavailableError) CountFailures(matches func(failure error) bool) (tally trust.Tally, last error) {
	for _, failure := range e.failures {
		if matches(failure.err) {
			tally.Add(failure.endpoint.Party)
			last = failure.err
		}
	}
	return tally, last
}

// SelectError returns the error of ctx or else e, unless most endpoints serve headers that do not match the
// network file. No retry can fix that, so the result is then not ErrUnavailable.
func (e *UnavailableError) SelectError(ctx context.Context) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	tally, mismatch := e.CountFailures(IsNetworkMismatch)
	if 2*tally.CountParties() > e.Group.Roster.CountParties() {
		return mismatch
	}
	return e
}

// DetectPruning turns err into the result of NewPruningError if no endpoint served height, and most gateways and most
// validators said that they have pruned it. Each kind counts by itself, because gateways retain more.
func (g *Group) DetectPruning(err error, height uint64) error {
	return g.DetectMissingBlock(err, height, IsOutOfRange)
}

// DetectMissingBlock is DetectPruning, where isMissing selects the failures that count as an answer. If one of them is
// lightclient.ErrUntrustedValidators, an ErrHistoryPruned matches that too.
func (g *Group) DetectMissingBlock(err error, height uint64, isMissing func(failure error) bool) error {
	unavailable, ok := errors.AsType[*UnavailableError](err)
	if !ok {
		return err
	}
	pruned, _ := unavailable.CountFailures(isMissing)
	isMajority := func(count, totalCount int) bool { return totalCount == 0 || 2*count > totalCount }
	if isMajority(pruned.OperatorCount, g.Roster.OperatorCount) && isMajority(pruned.ValidatorCount, g.Roster.ValidatorCount) {
		reason := fmt.Sprintf("no endpoint of ledger %s serves height %d", g.ID(), height)
		answered := make(EndpointSet)
		for _, failure := range unavailable.failures {
			if hasFailedUpstream(failure.err) {
				return fmt.Errorf("%w: %s, and an upstream endpoint of gateway %s, which may retain more blocks, has failed",
					sdkerr.ErrArchiveUnavailable, reason, failure.endpoint.URL)
			}
			answered[failure.endpoint] = isMissing(failure.err)
		}
		err = g.NewPruningError(answered, reason)
		if errors.Is(err, sdkerr.ErrHistoryPruned) {
			if _, untrusted := unavailable.CountFailures(IsUntrusted); untrusted != nil {
				err = AddUntrustedCause(err)
			}
			return &PrunedBlockError{error: err, Group: g, Height: height}
		}
	}
	return err
}

// AddUntrustedCause makes pruningErr, an ErrHistoryPruned, match lightclient.ErrUntrustedValidators too.
func AddUntrustedCause(pruningErr error) error {
	return fmt.Errorf("%w, except with a header that needs an earlier network file: %w", pruningErr, lightclient.ErrUntrustedValidators)
}

// PrunedBlockError is ErrHistoryPruned for a known block.
type PrunedBlockError struct {
	error
	Group  *Group
	Height uint64
}

func (e *PrunedBlockError) Unwrap() error { return e.error }

// EndpointSet contains the endpoints that it maps to true.
type EndpointSet map[*Endpoint]bool

// NewPruningError returns ErrHistoryPruned if every endpoint is in answered, and otherwise ErrArchiveUnavailable.
func (g *Group) NewPruningError(answered EndpointSet, reason string) error {
	return cmp.Or(g.RequireAllAnswers(answered, reason), fmt.Errorf("%w: %s", sdkerr.ErrHistoryPruned, reason))
}

// RequireAllAnswers fails with ErrArchiveUnavailable unless every endpoint is in answered.
func (g *Group) RequireAllAnswers(answered EndpointSet, reason string) error {
	for _, endpoint := range g.ListAllEndpoints() {
		if !answered[endpoint] {
			return NewArchiveError(endpoint, reason)
		}
	}
	return nil
}

// NewArchiveError returns the ErrArchiveUnavailable for a block that is missing for reason, and that failed may have.
func NewArchiveError(failed fmt.Stringer, reason string) error {
	return fmt.Errorf("%w: %s, and %s, which may retain more blocks, has failed; "+
		"restore that endpoint or remove it from the network file", sdkerr.ErrArchiveUnavailable, reason, failed)
}

// IsOutOfRange reports whether an endpoint has answered that it lacks a block.
func IsOutOfRange(failure error) bool { return connect.CodeOf(failure) == connect.CodeOutOfRange }

// hasFailedUpstream reports whether a gateway of release 0.3.0 lacks a block that it may copy later.
func hasFailedUpstream(failure error) bool {
	connectErr, ok := errors.AsType[*connect.Error](failure)
	return ok && connectErr.Meta().Get("Proofrelay-Upstream-Failed") != ""
}

// IsUntrusted reports whether a header has signers that do not follow from the network file.
func IsUntrusted(failure error) bool { return errors.Is(failure, lightclient.ErrUntrustedValidators) }

// IsNetworkMismatch reports whether an endpoint serves headers that do not match the network file.
func IsNetworkMismatch(failure error) bool {
	return IsUntrusted(failure) || errors.Is(failure, lightclient.ErrWrongNetwork) || errors.Is(failure, sdkerr.ErrNetworkFileOutdated)
}

// IsUnprovable reports whether an endpoint has pruned a block, or has one from before the validator set in the network file.
func IsUnprovable(failure error) bool { return IsOutOfRange(failure) || IsUntrusted(failure) }

// IsOversized reports whether err is ErrUnavailable because the response exceeds a size limit at a quorum.
func (g *Group) IsOversized(err error) bool {
	unavailable, ok := errors.AsType[*UnavailableError](err)
	if !ok {
		return false
	}
	oversized, _ := unavailable.CountFailures(ExceedsSizeLimit)
	return g.HasQuorum(oversized)
}

// ExceedsSizeLimit reports whether one endpoint's response is too large for it or for the client.
func ExceedsSizeLimit(failure error) bool {
	_, isOverloaded := GetRetryDelay(failure)
	return connect.CodeOf(failure) == connect.CodeResourceExhausted && !isOverloaded
}

// getRequestedDelay returns the shortest delay that the endpoints in err ask for, if they are a quorum. No dishonest
// minority can raise it.
func getRequestedDelay(err error) (_ time.Duration, isRequested bool) {
	unavailable, ok := errors.AsType[*UnavailableError](err)
	if !ok {
		return 0, false
	}
	shortest := time.Duration(math.MaxInt64)
	requesters, _ := unavailable.CountFailures(func(failure error) bool {
		delay, ok := GetRetryDelay(failure)
		if ok {
			shortest = min(shortest, delay)
		}
		return ok
	})
	return shortest, unavailable.Group.HasQuorum(requesters)
}
