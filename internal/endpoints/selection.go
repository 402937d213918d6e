package endpoints

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Rotation cycles through a pool's n endpoints in a random but fixed order. After every n to 2n selections it
// skips one, because two rotations that advance together could otherwise pair each honest endpoint with a faulty
// one for good. Any n-1 consecutive selections still differ. One goroutine owns it.
type Rotation[E comparable] struct {
	pool  *Pool[E]
	order []E
	index int
	// remainingCount is the number of selections before the next skip.
	remainingCount int
}

// NewRotation returns a rotation with its own order.
func (p *Pool[E]) NewRotation() *Rotation[E] {
	var noPreference E
	order := p.ListInOrder(noPreference)
	shuffleSlice(order)
	return &Rotation[E]{pool: p, order: order, remainingCount: len(order)}
}

// SelectNext returns the next endpoint that is not suspended, or simply the next if all are.
func (r *Rotation[E]) SelectNext() E {
	if r.remainingCount == 0 {
		r.advanceIndex()
		r.remainingCount = len(r.order) + rand.IntN(len(r.order)+1)
	}
	r.remainingCount--
	r.advanceIndex()
	return r.order[r.index]
}

func (r *Rotation[E]) advanceIndex() {
	for range len(r.order) + 1 {
		r.index = (r.index + 1) % len(r.order)
		if !r.pool.IsSuspended(r.order[r.index]) {
			break
		}
	}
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
