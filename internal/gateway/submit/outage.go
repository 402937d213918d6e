package submit

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/poll"
)

// A restart of all validators empties their pools. Waiting for a block that lacks the pending transactions would
// delay them by a block interval, so they are sent again as soon as the validators answer.

const (
	// maxRestoreRequests keeps the requests after an outage within a validator's limits for one address.
	maxRestoreRequests = 64
	restoreRetryDelay  = 200 * time.Millisecond
)

// outage is the current or next outage of the endpoints.
type outage struct {
	// startTime is set before ended is closed.
	startTime time.Time
	ended     chan struct{}
}

func newOutage() *outage { return &outage{ended: make(chan struct{})} }

func (s *Submitter) watchOutages() {
	getHeight := func(ctx context.Context, endpoint *client.Endpoint) (uint64, error) {
		response, err := endpoint.Service.WaitForBlock(ctx, connect.NewRequest(new(proofrelayv1.WaitForBlockRequest)))
		if err != nil {
			return 0, err
		}
		return response.Msg.GetHeight(), nil
	}
	for startTime, height := range endpoints.WatchOutages(s.lifetime, s.options.Endpoints, getHeight) {
		// A block that the gateway lacks causes its own resubmission.
		if localHeight, _ := s.options.Chain.WatchHeight(); height <= localHeight {
			finished := s.outage.Swap(newOutage())
			finished.startTime = startTime
			close(finished.ended)
		}
	}
}

// restoreBatch sends the pending transactions of accepted until each is accepted or rejected, or heightChanged is
// closed. mayBeProposed means that a block from before the outage may still be finalized with some of them. If the
// first of an orderGroup fails in that block, a resubmission could execute it after the second.
func (s *Submitter) restoreBatch(accepted *batch, mayBeProposed bool, heightChanged <-chan struct{}) {
	knownHeight, _ := s.options.Chain.WatchHeight()
	remaining := s.listPending(accepted)
	if mayBeProposed {
		groupSizes := countByGroup(remaining)
		remaining = slices.DeleteFunc(remaining, func(pending *transaction) bool { return groupSizes[pending.group] > 1 })
	}
	if s.restoreRequests.Acquire(s.lifetime, 1) != nil {
		return
	}
	defer s.restoreRequests.Release(1)
	for delay := time.Duration(0); len(remaining) > 0 && poll.Sleep(s.lifetime, delay) == nil; delay = restoreRetryDelay {
		select {
		case <-heightChanged:
			return
		default:
		}
		sentCount := len(remaining)
		_, remaining = s.resendTransactions(remaining, nil, knownHeight)
		s.resentCount.Add(float64(sentCount - len(remaining)))
	}
}
