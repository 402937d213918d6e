package follow

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
)

const (
	pollerCount = 3
	// pollDuration is short, because an answer also shows that the gateway is not cut off.
	pollDuration = 500 * time.Millisecond
	pollTimeout  = pollDuration + time.Second
	// failureDelay keeps a poller from spinning through endpoints that all refuse connections.
	failureDelay = 50 * time.Millisecond
	// downloadHedgeDelay is how long a poller leaves a block to another poller's download.
	downloadHedgeDelay = 200 * time.Millisecond
	downloadTimeout    = time.Minute
)

var errLagging = errors.New("the endpoint is behind the gateway")

// runPoller stays with one endpoint while that announces blocks on time.
func (f *Follower) runPoller(ctx context.Context, group *errgroup.Group) {
	// downloadSlot limits the poller to one download, during which it keeps polling.
	downloadSlot := make(chan struct{}, 1)
	for ctx.Err() == nil {
		endpoint, isAcquired := f.pool.Acquire()
		if !isAcquired {
			// Every endpoint has failed, and the first that returns must be noticed at once.
			endpoint = f.pool.ListInOrder(nil)[0]
			f.pool.Demote(endpoint)
		}
		for isOnTime := true; isOnTime; {
			height, err := f.pollEndpoint(ctx, endpoint)
			if err != nil {
				f.halt.recordFailure(endpoint, err)
				f.pool.Suspend(endpoint, err)
				_ = poll.Sleep(ctx, failureDelay)
				break
			}
			if tip := f.GetHead(); height > tip.Height {
				f.startDownload(ctx, group, downloadSlot, endpoint, height)
				waitForReplacement(ctx, tip, pollDuration)
			} else {
				f.pool.SuspendFor(endpoint, 0)
			}
			isOnTime = !f.isOverdue(f.GetHead()) && !f.pool.IsSuspended(endpoint)
		}
		if isAcquired {
			f.pool.Release(endpoint)
		}
	}
}

// pollEndpoint returns the endpoint's latest height once that is above the tip, or after pollDuration.
func (f *Follower) pollEndpoint(ctx context.Context, endpoint *remote.Endpoint) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	query := &proofrelayv1.WaitForBlockRequest{AfterHeight: f.GetHead().Height, WaitMs: uint32(pollDuration.Milliseconds())}
	requestTime := bootclock.Now()
	answer, err := endpoint.Service.WaitForBlock(ctx, connect.NewRequest(query))
	if err != nil {
		return 0, err
	}
	// The timer of ctx stops while the host is suspended, so the answer may have waited in a buffer for any time.
	if bootclock.Since(requestTime) > pollTimeout {
		return 0, context.DeadlineExceeded
	}
	height := answer.Msg.GetHeight()
	if height < query.GetAfterHeight() {
		return 0, errLagging
	}
	f.reports.addReport(endpoint, answer.Msg, bootclock.Now())
	return height, nil
}

func (f *Follower) startDownload(
	ctx context.Context,
	group *errgroup.Group,
	slot chan struct{},
	endpoint *remote.Endpoint,
	height uint64,
) {
	select {
	case slot <- struct{}{}:
	default:
		return
	}
	tip := f.GetHead()
	earlierCount := f.downloadCount.Add(1) - 1
	group.Go(func() error {
		defer func() { <-slot }()
		defer f.downloadCount.Add(-1)
		if earlierCount == 0 || !waitForReplacement(ctx, tip, time.Duration(earlierCount)*downloadHedgeDelay) {
			f.advanceHead(ctx, group, endpoint, height)
		}
		return nil
	})
}

// waitForReplacement reports whether tip was replaced within timeout.
func waitForReplacement(ctx context.Context, tip *Tip, timeout time.Duration) bool {
	select {
	case <-tip.Replaced:
		return true
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return false
}

// WaitForHeight returns the tip once it has reached height, or after timeout.
func (f *Follower) WaitForHeight(ctx context.Context, height uint64, timeout time.Duration) *Tip {
	deadline := time.Now().Add(timeout)
	for {
		if tip := f.GetTip(); tip.Height >= height || !waitForReplacement(ctx, tip, time.Until(deadline)) {
			return tip
		}
	}
}
