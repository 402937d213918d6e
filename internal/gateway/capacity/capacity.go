// Package capacity limits waiting wallets to those that a gateway can finish.
//
// One block releases a whole interval's wallets, so what must be bounded is their number and not their rate. A wallet
// is refused when it connects, and then no more. One client may hold half of the capacity. So that a few clients
// cannot hold all of it, a newcomer at a full gateway evicts a watch of a client that holds far more than it does.
package capacity

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
)

const (
	// evictionSampleSize bounds the cost of a refusal. A client with a large share is almost surely in the sample.
	evictionSampleSize = 8
	// protectedWeight is what a client may hold without ever being evicted, such as the wallets behind one NAT.
	protectedWeight = 32
	retryDelay      = time.Second
)

// NewFullError returns the error of a watch that is refused or evicted.
func NewFullError() error {
	return admission.NewRetryError(errors.New("the gateway, or this client's half of it, is at its limit of watches"), retryDelay)
}

// Connections is the part of admission.Controller that keeps a waiting wallet's connection open, and that knows
// which addresses cause the load.
type Connections interface {
	CanPinNewConnection() bool
	PinConnection(ctx context.Context) bool
	UnpinConnection(ctx context.Context)
	ShedHeavyAddresses() (isCause bool)
	StopShedding()
	IsAddressShed(address netip.Addr) bool
}

// Limiter is safe for concurrent use. Its unit of weight is one watch on a wallet socket.
type Limiter struct {
	maxWeight   int
	connections Connections
	refusals    prometheus.Counter
	// refusesAll implies isSaturated.
	isSaturated, refusesAll atomic.Bool

	mutex         sync.Mutex
	totalWeight   int
	clientWeights map[netip.Addr]int
	// leases holds those that are neither released nor evicted.
	leases map[*Lease]struct{}
}

// NewLimiter returns a Limiter of maxWeight. registerer may be nil.
func NewLimiter(maxWeight int, connections Connections, registerer prometheus.Registerer) *Limiter {
	factory := promauto.With(registerer)
	l := &Limiter{
		maxWeight:     maxWeight,
		connections:   connections,
		clientWeights: map[netip.Addr]int{},
		leases:        map[*Lease]struct{}{},
		refusals: factory.NewCounter(prometheus.CounterOpts{
			Name: "proofrelay_gateway_refused_watches_total",
			Help: "Wallets and watches that were refused or evicted at the limit of watches, or refused for lack of CPU time.",
		}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "proofrelay_gateway_watch_capacity_ratio",
		Help: "The used share of the limit of watches.",
	}, func() float64 {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return float64(l.totalWeight) / float64(maxWeight)
	})
	return l
}

// Request describes the watch that needs a Lease.
type Request struct {
	Weight int
	// IsAdmitted is set for the only watch of a wallet that AdmitWallet has accepted. It may exceed the total, up to
	// the number of connections, but not its client's half.
	IsAdmitted bool
	// Evict must end the watch. It is called on a goroutine of its own.
	Evict func(cause error)
}

// Lease is one watch's share of the capacity.
type Lease struct {
	Request
	limiter *Limiter
	ctx     context.Context
	address netip.Addr
}

// AdmitWallet reports whether a new wallet of the client address would get a lease. It reserves nothing, since many
// connections only confirm a tip.
func (l *Limiter) AdmitWallet(address netip.Addr) bool {
	hasConnection := l.connections.CanPinNewConnection()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, isAvailable := l.findCapacity(address, 1, hasConnection)
	if !isAvailable {
		l.refusals.Inc()
	}
	return isAvailable
}

// AcquireLease returns a lease for the client and the connection of ctx, or a retryable error.
func (l *Limiter) AcquireLease(ctx context.Context, request Request) (*Lease, error) {
	if !request.IsAdmitted {
		if err := l.CheckSaturation(caller.FromContext(ctx).Address); err != nil {
			return nil, err
		}
	}
	lease := &Lease{Request: request, limiter: l, ctx: ctx, address: caller.FromContext(ctx).Address}
	hasConnection := l.connections.CanPinNewConnection()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	victim, isAvailable := l.findCapacity(lease.address, request.Weight, hasConnection)
	// A heavy watch can need several light victims.
	for ; victim != nil; victim, _ = l.findCapacity(lease.address, request.Weight, true) {
		l.refusals.Inc()
		l.removeLease(victim)
		go victim.Evict(NewFullError())
	}
	// The evictions come first, because their client may have pinned every connection.
	isAvailable = isAvailable || (request.IsAdmitted && !l.holdsHalf(lease.address))
	if !isAvailable || !l.connections.PinConnection(ctx) {
		l.refusals.Inc()
		return nil, NewFullError()
	}
	l.leases[lease] = struct{}{}
	l.totalWeight += request.Weight
	l.clientWeights[lease.address] += request.Weight
	return lease, nil
}

func (l *Limiter) holdsHalf(address netip.Addr) bool {
	return 2*l.clientWeights[address] >= l.maxWeight
}

// findCapacity reports whether address may add weight, and which lease must be evicted for it, if any.
func (l *Limiter) findCapacity(address netip.Addr, weight int, hasConnection bool) (victim *Lease, isAvailable bool) {
	if l.holdsHalf(address) {
		return nil, false
	}
	if hasConnection && l.totalWeight+weight <= l.maxWeight {
		return nil, true
	}
	victimWeight := 2*l.clientWeights[address] + protectedWeight
	sampleSize := 0
	for candidate := range l.leases { // The iteration starts at a random entry.
		if candidateWeight := l.clientWeights[candidate.address]; candidateWeight > victimWeight {
			victim = candidate
			victimWeight = candidateWeight
		}
		if sampleSize++; sampleSize == evictionSampleSize {
			break
		}
	}
	return victim, victim != nil
}

// Release returns the lease's capacity. It is idempotent.
func (l *Lease) Release() {
	l.limiter.mutex.Lock()
	defer l.limiter.mutex.Unlock()
	l.limiter.removeLease(l)
}

func (l *Limiter) removeLease(lease *Lease) {
	if _, isHeld := l.leases[lease]; !isHeld {
		return
	}
	delete(l.leases, lease)
	l.connections.UnpinConnection(lease.ctx)
	l.totalWeight -= lease.Weight
	if l.clientWeights[lease.address] -= lease.Weight; l.clientWeights[lease.address] == 0 {
		delete(l.clientWeights, lease.address)
	}
}
