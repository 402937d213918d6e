// Package failover spreads a relayer's requests over one ledger's validators.
//
// A request that fails or is slow continues on another validator, and the one that caused the delay
// is suspended. A suspended validator returns only after it has answered a probe, so relay traffic
// never pays twice for one outage. Suspension is a preference: when every other validator has
// failed, suspended ones are asked too.
package failover

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	// A validator's suspension doubles with each failure and shrinks with each success.
	minSuspension = 2 * time.Second
	maxSuspension = time.Minute
	probeInterval = time.Second
	// maxResponseSize bounds what a lying validator can make the relayer buffer for one request.
	maxResponseSize = 16 << 20
)

// Validator is one validator's API. Its answers are not verified.
type Validator struct {
	*client.Endpoint
	Relay proofrelayv1connect.RelayServiceClient

	// The Pool's mutex guards the remaining fields.

	isSuspended bool
	suspension  time.Duration
	probeTime   time.Time
}

// Pool holds the validators of one ledger. It is safe for concurrent use.
type Pool struct {
	Ledger     *client.Ledger
	Validators []*Validator

	onSuspend func(validator *Validator, reason error)

	mutex        sync.Mutex
	provenHeight uint64
	provenTime   time.Time
}

// NewPool returns the pool of ledger's validators. It calls onSuspend whenever it suspends one.
func NewPool(ledger *client.Ledger, onSuspend func(validator *Validator, reason error)) *Pool {
	pool := &Pool{Ledger: ledger, onSuspend: onSuspend}
	for _, endpoint := range ledger.Endpoints() {
		relay := proofrelayv1connect.NewRelayServiceClient(endpoint.HTTPClient, endpoint.URL,
			connect.WithReadMaxBytes(maxResponseSize), connect.WithAcceptCompression("gzip", nil, nil))
		pool.Validators = append(pool.Validators, &Validator{Endpoint: endpoint, Relay: relay})
	}
	return pool
}

// Rotation cycles through a pool's validators in a random but fixed order, so that any f+1
// consecutive selections include one that is not among f faulty ones. One goroutine owns it.
type Rotation struct {
	pool  *Pool
	order []int
	index int
}

// NewRotation returns a rotation with its own order.
func (p *Pool) NewRotation() *Rotation {
	return &Rotation{pool: p, order: rand.Perm(len(p.Validators))}
}

// SelectNext returns the next validator that is not suspended, or simply the next if all are.
func (r *Rotation) SelectNext() (validator *Validator) {
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	for range len(r.order) + 1 {
		r.index = (r.index + 1) % len(r.order)
		if validator = r.pool.Validators[r.order[r.index]]; !validator.isSuspended {
			break
		}
	}
	return validator
}

// orderValidators returns every validator in the order in which a request tries them.
func (p *Pool) orderValidators(preferred *Validator) []*Validator {
	active, suspended := p.shuffleValidators()
	if len(active) == 0 {
		active, suspended = suspended, nil
	}
	if index := slices.Index(active, preferred); index > 0 {
		active[0], active[index] = preferred, active[0]
	}
	return append(active, suspended...)
}

func (p *Pool) shuffleValidators() (active, suspended []*Validator) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, index := range rand.Perm(len(p.Validators)) {
		if validator := p.Validators[index]; validator.isSuspended {
			suspended = append(suspended, validator)
		} else {
			active = append(active, validator)
		}
	}
	return active, suspended
}

// Suspend makes requests avoid validator.
func (p *Pool) Suspend(validator *Validator, reason error) {
	p.mutex.Lock()
	wasSuspended := validator.isSuspended
	if !wasSuspended {
		validator.isSuspended = true
		validator.suspension = min(max(2*validator.suspension, minSuspension), maxSuspension)
		validator.probeTime = time.Now().Add(validator.suspension)
	}
	p.mutex.Unlock()
	if !wasSuspended {
		p.onSuspend(validator, reason)
	}
}

func (p *Pool) recordSuccess(validator *Validator) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	validator.suspension -= validator.suspension / 32
}

// RunProbes reinstates each suspended validator that answers again, until ctx ends.
func (p *Pool) RunProbes(ctx context.Context) {
	for poll.Sleep(ctx, probeInterval) == nil {
		_, suspended := p.shuffleValidators()
		var probes sync.WaitGroup
		for _, validator := range suspended {
			probes.Go(func() { p.probeValidator(ctx, validator) })
		}
		probes.Wait()
	}
}

func (p *Pool) probeValidator(ctx context.Context, validator *Validator) {
	p.mutex.Lock()
	isDue := time.Now().After(validator.probeTime)
	p.mutex.Unlock()
	if !isDue {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, probeInterval)
	defer cancel()
	notice, err := validator.Service.WaitForBlock(ctx, connect.NewRequest(new(proofrelayv1.WaitForBlockRequest)))
	if err == nil && p.CheckHeight(notice.Msg.GetHeight()) == nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		validator.isSuspended = false
	}
}
