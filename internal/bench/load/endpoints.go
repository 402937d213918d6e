package load

import (
	"context"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/poll"
	"golang.org/x/sync/semaphore"
)

const (
	noEndpoint = -1
	// requestsPerEndpoint times the number of endpoints bounds the requests in flight to a ledger.
	requestsPerEndpoint  = 16
	endpointPollInterval = 20 * time.Millisecond
)

// endpointPool queues the requests to one ledger for its least busy endpoint.
type endpointPool struct {
	endpoints []*client.Endpoint
	indexes   *endpoints.Pool[int]
	// permits serves waiting requests in arrival order.
	permits *semaphore.Weighted
	// waitingCount is the number of requests that wait for a permit.
	waitingCount atomic.Int64
	// answerTimes has the time of each endpoint's latest answer, in Unix nanoseconds.
	answerTimes []atomic.Int64
}

func newEndpointPool(all []*client.Endpoint) *endpointPool {
	indexes := make([]int, len(all))
	for index := range indexes {
		indexes[index] = index
	}
	return &endpointPool{
		endpoints:   all,
		answerTimes: make([]atomic.Int64, len(all)),
		indexes:     endpoints.NewPool(indexes, endpoints.Options[int]{}),
		permits:     semaphore.NewWeighted(int64(requestsPerEndpoint * len(all))),
	}
}

// acquireEndpoint waits for an endpoint that is not suspended. It returns one of avoidedIndexes only
// if there is no other.
func (p *endpointPool) acquireEndpoint(ctx context.Context, avoidedIndexes []int) (index int, err error) {
	if ctx.Err() != nil || !p.permits.TryAcquire(1) {
		p.waitingCount.Add(1)
		err = p.permits.Acquire(ctx, 1)
		p.waitingCount.Add(-1)
	}
	if err != nil {
		return noEndpoint, err
	}
	err = poll.WaitUntil(ctx, endpointPollInterval, func() (ok bool) {
		index, ok = p.indexes.Acquire(avoidedIndexes...)
		return ok
	})
	if err != nil {
		p.permits.Release(1)
	}
	return index, err
}

// releaseEndpoint ends a request, and keeps requests away from its endpoint for suspension.
func (p *endpointPool) releaseEndpoint(index int, suspension time.Duration) {
	if suspension > 0 {
		p.indexes.SuspendFor(index, suspension)
	}
	p.indexes.Release(index)
	p.permits.Release(1)
}

// isLostValidator reports whether failure shows a validator that has crashed or is cut off, and is not merely slow.
func (p *endpointPool) isLostValidator(index int, failure error) bool {
	// An answer to a concurrent request can arrive just after the failed one began.
	isSilent := time.Since(time.Unix(0, p.answerTimes[index].Load())) >= requestTimeout-time.Second
	return !p.endpoints[index].IsGateway() && (isSilent || connect.CodeOf(failure) == connect.CodeUnavailable)
}
