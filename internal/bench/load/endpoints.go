package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	noEndpoint = -1
	// requestsPerEndpoint times the number of validators bounds the requests in flight to a ledger.
	requestsPerEndpoint  = 16
	endpointPollInterval = 20 * time.Millisecond
)

// endpointPool spreads requests over the validators of one ledger. It prefers the validator with the
// fewest requests in flight, so one that hangs receives only a few before they time out.
type endpointPool struct {
	// slots serves waiting requests in arrival order.
	slots *semaphore.Weighted

	mutex     sync.Mutex
	endpoints []pooledEndpoint
	// nextIndex breaks ties round-robin.
	nextIndex int
}

type pooledEndpoint struct {
	*client.Endpoint
	inFlightCount  int
	suspendedUntil time.Time
}

func newEndpointPool(endpoints []*client.Endpoint) *endpointPool {
	pool := &endpointPool{slots: semaphore.NewWeighted(int64(requestsPerEndpoint * len(endpoints)))}
	for _, endpoint := range endpoints {
		pool.endpoints = append(pool.endpoints, pooledEndpoint{Endpoint: endpoint})
	}
	return pool
}

// acquireEndpoint waits for a validator that is not suspended. It returns one of avoidedIndexes only
// if there is no other.
func (p *endpointPool) acquireEndpoint(ctx context.Context, avoidedIndexes []int) (index int, err error) {
	if err := p.slots.Acquire(ctx, 1); err != nil {
		return noEndpoint, err
	}
	err = poll.WaitUntil(ctx, endpointPollInterval, func() bool {
		index = p.selectEndpoint(avoidedIndexes, time.Now())
		return index != noEndpoint
	})
	if err != nil {
		p.slots.Release(1)
	}
	return index, err
}

func (p *endpointPool) selectEndpoint(avoidedIndexes []int, now time.Time) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	bestIndex, bestCost := noEndpoint, 0
	for offset := range p.endpoints {
		index := (p.nextIndex + offset) % len(p.endpoints)
		cost := p.endpoints[index].inFlightCount
		if slices.Contains(avoidedIndexes, index) {
			cost += requestsPerEndpoint * len(p.endpoints)
		}
		if !now.Before(p.endpoints[index].suspendedUntil) && (bestIndex == noEndpoint || cost < bestCost) {
			bestIndex, bestCost = index, cost
		}
	}
	if bestIndex != noEndpoint {
		p.endpoints[bestIndex].inFlightCount++
		p.nextIndex = bestIndex + 1
	}
	return bestIndex
}

// releaseEndpoint ends a request, and keeps requests away from its validator for suspension.
func (p *endpointPool) releaseEndpoint(index int, suspension time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.endpoints[index].inFlightCount--
	if suspension > 0 {
		p.endpoints[index].suspendedUntil = time.Now().Add(suspension)
	}
	p.slots.Release(1)
}
