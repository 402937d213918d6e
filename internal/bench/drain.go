package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	statusTimeout = 2 * time.Second
	// maxValidatorLag is how many blocks a validator that has caught up may be behind the highest.
	maxValidatorLag = 2
	// behaviorTimeout bounds the wait for behaviors that have made no attempt when the drain is complete.
	behaviorTimeout = 30 * time.Second
)

// waitForDrain waits until every transfer has an outcome, the protocol state is pruned and every
// running validator has caught up, or until ctx ends. It records the live protocol entries.
func (m *measurement) waitForDrain(ctx context.Context) (err error) {
	// A timeout is not an error here: the report's counts show what is left.
	_ = poll.WaitUntil(ctx, pollInterval, func() bool {
		counts := m.tracker.GetTotals()
		return counts.CountUnsaved() == 0 && counts.CountPending() == 0 && m.tracker.CountRunningWallets() == 0
	})
	if errors.Is(ctx.Err(), context.Canceled) {
		return nil
	}
	_ = poll.WaitUntil(ctx, pollInterval, func() bool {
		m.result.LiveProtocolEntries, err = m.inspectValidators(context.WithoutCancel(ctx))
		return m.result.LiveProtocolEntries == 0 && err == nil
	})
	return err
}

// waitForBehaviors gives the behaviors that need a settled or pruned batch time to make an attempt,
// which in a short run they cannot do before the drain.
func (m *measurement) waitForBehaviors(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, behaviorTimeout)
	defer cancel()
	// After a timeout, the report shows which behavior has no attempt.
	_ = poll.WaitUntil(ctx, pollInterval, func() bool {
		return m.monitor == nil || !slices.Contains(slices.Collect(maps.Values(m.monitor.CountMisbehaviorAttempts())), 0)
	})
}

// inspectValidators returns the live protocol entries of both ledgers at their highest heights. It
// fails if a ledger has no ready validator, or a validator that runs on this machine is behind.
func (m *measurement) inspectValidators(ctx context.Context) (liveEntryCount uint64, err error) {
	for _, ledger := range m.ledgers {
		statuses := fetchStatuses(ctx, ledger)
		highest := findHighestStatus(statuses)
		if highest == nil {
			err = errors.Join(err, fmt.Errorf("no validator of ledger %s is ready after the drain", ledger.ID()))
			continue
		}
		liveEntryCount += highest.GetLiveCommitments() + highest.GetLivePackets() + highest.GetLiveReceipts()
		if m.injector == nil {
			continue
		}
		for index, validator := range m.devnet.ListValidators(ledger.ID()) {
			if validator.IsRunning() && !hasCaughtUp(statuses[index], highest) {
				err = errors.Join(err, fmt.Errorf("%s has not caught up with height %d after the drain", validator.Name, highest.GetHeight()))
			}
		}
	}
	return liveEntryCount, err
}

// fetchStatuses returns the status of each validator of ledger, or nil for one that did not answer.
func fetchStatuses(ctx context.Context, ledger *client.Ledger) []*proofrelayv1.GetStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	statuses := make([]*proofrelayv1.GetStatusResponse, len(ledger.Endpoints()))
	var requests sync.WaitGroup
	for index, endpoint := range ledger.Endpoints() {
		requests.Go(func() {
			if response, err := endpoint.Service.GetStatus(ctx, connect.NewRequest(new(proofrelayv1.GetStatusRequest))); err == nil {
				statuses[index] = response.Msg
			}
		})
	}
	requests.Wait()
	return statuses
}

func findHighestStatus(statuses []*proofrelayv1.GetStatusResponse) (highest *proofrelayv1.GetStatusResponse) {
	for _, status := range statuses {
		if status.GetReady() && status.GetHeight() > highest.GetHeight() {
			highest = status
		}
	}
	return highest
}

func hasCaughtUp(status, highest *proofrelayv1.GetStatusResponse) bool {
	return status.GetReady() && status.GetHeight()+maxValidatorLag >= highest.GetHeight()
}
