// Package upstream holds the endpoints through which a relayer or a gateway reaches one ledger's
// RelayService. Package endpoints does the failover. This package decides which endpoints are unfit:
// those of another network, and those that are provably behind their ledger.
package upstream

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver/apicodec"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/lightclient"
)

// maxResponseBytes exceeds the largest honest answer, which is that of GetRelayMessages.
const maxResponseBytes = 8 << 20

// Endpoint is the API of one validator or gateway. Its answers are bounded in size, but not verified.
type Endpoint struct {
	*remote.Endpoint
	// Service replaces that of client.Endpoint, whose size limit must fit pages of events.
	Service proofrelayv1connect.LedgerServiceClient
	Relay   proofrelayv1connect.RelayServiceClient

	// mismatch is set while the endpoint reports another network or ledger.
	mismatch atomic.Pointer[error]
}

func (e *Endpoint) String() string { return e.URL }

// Request is an idempotent operation that any endpoint of a Pool can serve.
type Request[T any] = endpoints.Request[*Endpoint, T]

// Rotation cycles through the endpoints of a Pool.
type Rotation = endpoints.Rotation[*Endpoint]

// Pool holds the endpoints of one ledger. It is safe for concurrent use.
type Pool struct {
	*endpoints.Pool[*Endpoint]
	Ledger    *chain.Ledger
	Endpoints []*Endpoint

	onSuspend func(endpoint *Endpoint, reason error)

	mutex        sync.Mutex
	provenHeight uint64
	provenTime   time.Time
}

// NewPool returns the pool of ledger's endpoints. It calls onSuspend whenever it suspends one. The
// caller must call Run.
func NewPool(ledger *chain.Ledger, onSuspend func(endpoint *Endpoint, reason error)) *Pool {
	pool := &Pool{Ledger: ledger, onSuspend: onSuspend}
	codec := apicodec.WithClientCodec(maxResponseBytes)
	for _, endpoint := range ledger.Endpoints() {
		pool.Endpoints = append(pool.Endpoints, &Endpoint{
			Endpoint: endpoint,
			Service:  proofrelayv1connect.NewLedgerServiceClient(apicodec.LimitErrors(endpoint.HTTPClient), endpoint.URL, codec),
			Relay:    proofrelayv1connect.NewRelayServiceClient(apicodec.LimitErrors(endpoint.HTTPClient), endpoint.URL, codec),
		})
	}
	pool.Pool = endpoints.NewPool(pool.Endpoints, endpoints.Options[*Endpoint]{OnSuspend: onSuspend, Probe: pool.probeEndpoint})
	return pool
}

// Call is endpoints.Call, but never uses an endpoint of another network.
func Call[T any](ctx context.Context, pool *Pool, request Request[T]) (T, *Endpoint, error) {
	request.Send = refuseMismatched(request.Send)
	value, responder, err := endpoints.Call(ctx, pool.Pool, request)
	if err != nil {
		err = fmt.Errorf("ledger %s: %w", pool.Ledger.ID(), err)
	}
	return value, responder, err
}

// Confirm reports whether check succeeds on more than a third of the endpoints, and so on an honest one.
func (p *Pool) Confirm(ctx context.Context, check func(ctx context.Context, endpoint *Endpoint) error) bool {
	send := func(ctx context.Context, endpoint *Endpoint) (struct{}, error) {
		return struct{}{}, check(ctx, endpoint)
	}
	_, isConfirmed := endpoints.FindAgreement(ctx, p.Endpoints, refuseMismatched(send))
	return isConfirmed
}

func refuseMismatched[T any](send endpoints.SendFunc[*Endpoint, T]) endpoints.SendFunc[*Endpoint, T] {
	return func(ctx context.Context, endpoint *Endpoint) (value T, err error) {
		if mismatch := endpoint.mismatch.Load(); mismatch != nil {
			return value, *mismatch
		}
		return send(ctx, endpoint)
	}
}

// Run checks the network of every endpoint, and reinstates suspended ones that answer again, until ctx ends.
func (p *Pool) Run(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	for _, endpoint := range p.Endpoints {
		checks.Go(func() {
			// A suspension makes the probes repeat the check.
			if err := p.checkIdentity(ctx, endpoint); err != nil && ctx.Err() == nil {
				p.Suspend(endpoint, err)
			}
		})
	}
	p.RunProbes(ctx)
}

// checkIdentity names a misconfiguration early. Safety does not depend on it, because no header or
// proof of another network verifies.
func (p *Pool) checkIdentity(ctx context.Context, endpoint *Endpoint) error {
	status, err := endpoint.Service.GetStatus(ctx, connect.NewRequest(new(proofrelayv1.GetStatusRequest)))
	if err != nil {
		return err
	}
	identity := p.Ledger.Identity()
	switch networkID := status.Msg.GetNetworkId(); {
	// A network.toml of release 0.1.0 has no network ID.
	case !identity.NetworkID.IsZero() && networkID != identity.NetworkID.String():
		err = fmt.Errorf("%w: network_id is %.64q, expected %s", lightclient.ErrWrongNetwork, networkID, identity.NetworkID)
	case status.Msg.GetLedgerId() != identity.LedgerID:
		err = fmt.Errorf("ledger_id is %.64q, expected %q", status.Msg.GetLedgerId(), identity.LedgerID)
	default:
		endpoint.mismatch.Store(nil)
		return nil
	}
	if endpoint.mismatch.Swap(&err) == nil && p.IsSuspended(endpoint) {
		p.onSuspend(endpoint, err) // The suspension was reported with another reason.
	}
	return err
}

func (p *Pool) probeEndpoint(ctx context.Context, endpoint *Endpoint) error {
	if err := p.checkIdentity(ctx, endpoint); err != nil {
		return err
	}
	notice, err := endpoint.Service.WaitForBlock(ctx, connect.NewRequest(new(proofrelayv1.WaitForBlockRequest)))
	if err != nil {
		return err
	}
	return p.CheckHeight(notice.Msg.GetHeight())
}
