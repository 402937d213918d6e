package endpoints

import (
	"math"
	"slices"
	"time"
)

// Rotation cycles through a pool's endpoints in a random but fixed order, so that any f+1 consecutive
// selections include one that is not among f faulty ones. One goroutine owns it.
type Rotation[E comparable] struct {
	pool  *Pool[E]
	order []E
	index int
}

// NewRotation returns a rotation with its own order.
func (p *Pool[E]) NewRotation() *Rotation[E] {
	var noPreference E
	order := p.ListInOrder(noPreference)
	shuffleSlice(order)
	return &Rotation[E]{pool: p, order: order}
}

// SelectNext returns the next endpoint that is not suspended, or simply the next if all are.
func (r *Rotation[E]) SelectNext() E {
	for range len(r.order) + 1 {
		r.index = (r.index + 1) % len(r.order)
		if !r.pool.IsSuspended(r.order[r.index]) {
			break
		}
	}
	return r.order[r.index]
}

// Acquire returns the endpoint with the fewest requests in flight, so that one that hangs receives only a
// few before they time out. It breaks ties round-robin, and returns one of avoided only if there is no
// other. ok is false if all endpoints are suspended. Otherwise the caller must call Release.
func (p *Pool[E]) Acquire(avoided ...E) (endpoint E, ok bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	lowestCost := math.MaxInt
	for _, member := range p.members {
		cost := member.inFlightCount
		if slices.Contains(avoided, member.endpoint) {
			cost += math.MaxInt / 2
		}
		if cost < lowestCost && !p.isSuspendedAt(member, now) {
			lowestCost = cost
			endpoint = member.endpoint
			ok = true
		}
	}
	if ok {
		p.moveToEnd(endpoint).inFlightCount++
	}
	return endpoint, ok
}

// Release ends a request that Acquire counted.
func (p *Pool[E]) Release(endpoint E) {
	p.updateMember(endpoint, func(member *member[E]) { member.inFlightCount-- })
}
