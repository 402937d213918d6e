package endpoints

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	// An endpoint's suspension doubles with each failure and shrinks with each success.
	minSuspension = 2 * time.Second
	maxSuspension = time.Minute
	probeInterval = time.Second
	// probeTimeout covers a handshake and several requests on a slow path.
	probeTimeout = 10 * time.Second
)

// Options configures a Pool. Every field is optional.
type Options[E comparable] struct {
	// StableOrder keeps one random order, which only Prefer, Demote, Shuffle and suspensions change, so that
	// requests reuse connections. Without it each request draws its own order, which spreads the load.
	StableOrder bool
	// IsFallback selects the endpoints that are asked only after all others that are not suspended.
	IsFallback func(endpoint E) bool
	// GetGroup identifies the operator of an endpoint. One endpoint of each group, fallbacks included, is asked before
	// a second one of any.
	GetGroup func(endpoint E) any
	// OnSuspend is called whenever Suspend suspends an endpoint.
	OnSuspend func(endpoint E, reason error)
	// Probe, if set, must succeed before a suspension ends, so that requests never pay twice for one
	// outage. The pool's owner must then call RunProbes.
	Probe func(ctx context.Context, endpoint E) error
}

// Pool orders equivalent endpoints by their recent behavior. Suspension is a preference: when every other
// endpoint has failed, suspended ones are asked too. A Pool is safe for concurrent use.
type Pool[E comparable] struct {
	options Options[E]

	mutex   sync.Mutex
	members []*member[E]
}

type member[E comparable] struct {
	endpoint E
	// group is the result of Options.GetGroup, or nil.
	group      any
	suspension time.Duration
	// suspendedUntil is zero if the endpoint was never suspended, or has answered a probe since.
	suspendedUntil time.Time
	inFlightCount  int
}

// NewPool returns a pool of one or more distinct endpoints.
func NewPool[E comparable](all []E, options Options[E]) *Pool[E] {
	pool := &Pool[E]{options: options, members: make([]*member[E], len(all))}
	for index, endpoint := range all {
		pool.members[index] = &member[E]{endpoint: endpoint}
		if options.GetGroup != nil {
			pool.members[index].group = options.GetGroup(endpoint)
		}
	}
	pool.Shuffle()
	return pool
}

// ListInOrder returns every endpoint in the order in which a request tries them. preferred may be the
// zero value.
func (p *Pool[E]) ListInOrder(preferred E) []E {
	if !p.options.StableOrder {
		p.Shuffle()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	ranks := append(make([]int, 0, 64), make([]int, len(p.members))...)
	for index, member := range p.members {
		ranks[index] = p.computeRank(member, preferred, now)
	}
	order := make([]E, 0, len(p.members))
	// Among the endpoints that are not suspended, the first of each group precedes all others.
	seenGroups := make([]any, 0, 64)
	for rank := range suspensionPenalty {
		for index, member := range p.members {
			if ranks[index] == rank && (member.group == nil || !slices.Contains(seenGroups, member.group)) {
				seenGroups = append(seenGroups, member.group)
				order = append(order, member.endpoint)
				ranks[index] = -1
			}
		}
	}
	for rank := range 2 * suspensionPenalty {
		for index, member := range p.members {
			if ranks[index] == rank {
				order = append(order, member.endpoint)
			}
		}
	}
	return order
}

// The ranks of ListInOrder.
const preferredRank, regularRank, fallbackRank, suspensionPenalty = 0, 1, 2, 3

func (p *Pool[E]) computeRank(member *member[E], preferred E, now time.Time) int {
	rank := regularRank
	if member.endpoint == preferred {
		rank = preferredRank
	} else if p.options.IsFallback != nil && p.options.IsFallback(member.endpoint) {
		rank = fallbackRank
	}
	if p.isSuspendedAt(member, now) {
		rank += suspensionPenalty
	}
	return rank
}

// GetFirst returns the first endpoint of a stable order.
func (p *Pool[E]) GetFirst() E {
	var noPreference E
	p.mutex.Lock()
	first := p.members[0]
	isRegular := p.computeRank(first, noPreference, time.Now()) == regularRank
	p.mutex.Unlock()
	if isRegular {
		return first.endpoint
	}
	return p.ListInOrder(noPreference)[0]
}

// Shuffle draws a new order.
func (p *Pool[E]) Shuffle() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	shuffleSlice(p.members)
}

func shuffleSlice[T any](values []T) {
	rand.Shuffle(len(values), func(left, right int) { values[left], values[right] = values[right], values[left] })
}

// Prefer moves endpoint to the start of a stable order.
func (p *Pool[E]) Prefer(endpoint E) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := p.findIndex(endpoint)
	preferred := p.members[index]
	copy(p.members[1:], p.members[:index])
	p.members[0] = preferred
}

// Demote moves endpoint to the end of a stable order.
func (p *Pool[E]) Demote(endpoint E) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.moveToEnd(endpoint)
}

// DemoteGroup moves the group of endpoint to the end of a stable order, and endpoint to the end of that. It needs
// Options.GetGroup.
func (p *Pool[E]) DemoteGroup(endpoint E) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, member := range slices.Clone(p.members) {
		if member.group == p.options.GetGroup(endpoint) {
			p.moveToEnd(member.endpoint)
		}
	}
	p.moveToEnd(endpoint)
}

func (p *Pool[E]) moveToEnd(endpoint E) *member[E] {
	index := p.findIndex(endpoint)
	moved := p.members[index]
	p.members = append(slices.Delete(p.members, index, index+1), moved)
	return moved
}

func (p *Pool[E]) findIndex(endpoint E) int {
	return slices.IndexFunc(p.members, func(member *member[E]) bool { return member.endpoint == endpoint })
}

// IsSuspended reports whether requests avoid endpoint.
func (p *Pool[E]) IsSuspended(endpoint E) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isSuspendedAt(p.members[p.findIndex(endpoint)], time.Now())
}

func (p *Pool[E]) isSuspendedAt(member *member[E], now time.Time) bool {
	return now.Before(member.suspendedUntil) || (p.options.Probe != nil && !member.suspendedUntil.IsZero())
}

// Suspend makes requests avoid endpoint, for longer each time.
func (p *Pool[E]) Suspend(endpoint E, reason error) {
	p.mutex.Lock()
	now := time.Now()
	member := p.moveToEnd(endpoint)
	wasSuspended := p.isSuspendedAt(member, now)
	if !wasSuspended {
		member.suspension = min(max(2*member.suspension, minSuspension), maxSuspension)
		member.suspendedUntil = now.Add(member.suspension)
	}
	p.mutex.Unlock()
	if !wasSuspended && p.options.OnSuspend != nil {
		p.options.OnSuspend(endpoint, reason)
	}
}

// SuspendFor makes requests avoid endpoint for duration, such as a retry delay that it asked for.
func (p *Pool[E]) SuspendFor(endpoint E, duration time.Duration) {
	p.updateMember(endpoint, func(member *member[E]) { member.suspendedUntil = time.Now().Add(duration) })
}

func (p *Pool[E]) recordSuccess(endpoint E) {
	p.updateMember(endpoint, func(member *member[E]) { member.suspension -= member.suspension / 32 })
}

func (p *Pool[E]) updateMember(endpoint E, update func(member *member[E])) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(p.members[p.findIndex(endpoint)])
}

// RunProbes reinstates each suspended endpoint that passes Options.Probe, until ctx ends.
func (p *Pool[E]) RunProbes(ctx context.Context) {
	probe := func(ctx context.Context, endpoint E) (struct{}, error) {
		return struct{}{}, p.options.Probe(ctx, endpoint)
	}
	var rounds sync.WaitGroup
	defer rounds.Wait()
	for poll.Sleep(ctx, probeInterval) == nil {
		due := p.listDueProbes()
		if len(due) == 0 {
			continue
		}
		// Rounds overlap, so that a silent endpoint delays neither the others nor its own next probe.
		start := time.Now()
		rounds.Go(func() {
			for response := range Ask(ctx, due, Timing{InitialCount: len(due), Timeout: probeTimeout}, probe) {
				p.updateMember(response.Endpoint, func(member *member[E]) {
					if response.Err == nil && !member.suspendedUntil.After(start) {
						member.suspendedUntil = time.Time{}
					}
				})
			}
		})
	}
}

func (p *Pool[E]) listDueProbes() (due []E) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, member := range p.members {
		if !member.suspendedUntil.IsZero() && !time.Now().Before(member.suspendedUntil) {
			due = append(due, member.endpoint)
		}
	}
	return due
}
