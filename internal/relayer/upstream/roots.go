package upstream

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	rootsTimeout = 30 * time.Second
	// An endpoint gets several attempts, because it may finalize the requested height after the others.
	maxRootsAttemptCount = 4
	rootsRetryDelay      = 250 * time.Millisecond
)

// rootListing is a comparable answer to ListVerifiedRoots.
type rootListing struct {
	roots [protocol.MaxRetainedRoots]protocol.VerifiedRoot
	count int
}

// ListVerifiedRoots returns the roots that the ledger's light client retains at height, or at the latest one if height
// is 0. Before version 4 no state proof covers them, so more than a third of the endpoints must give the same answer.
func (p *Pool) ListVerifiedRoots(ctx context.Context, height uint64) ([]protocol.VerifiedRoot, error) {
	ctx, cancel := context.WithTimeout(ctx, rootsTimeout)
	defer cancel()
	send := func(ctx context.Context, endpoint *Endpoint) (rootListing, error) {
		for attemptCount := 1; ; attemptCount++ {
			listing, err := listRoots(ctx, endpoint, height)
			if err == nil || attemptCount == maxRootsAttemptCount || poll.Sleep(ctx, rootsRetryDelay) != nil {
				return listing, err
			}
		}
	}
	listing, isAgreed := endpoints.FindAgreement(ctx, p.Endpoints, refuseMismatched(send))
	if !isAgreed {
		return nil, connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("ledger %s: at most a third of the endpoints list the same verified roots", p.Ledger.ID()))
	}
	return listing.roots[:listing.count], nil
}

// ListClaimedRoots returns the unconfirmed roots of one endpoint, at its latest height.
func ListClaimedRoots(ctx context.Context, endpoint *Endpoint) ([]protocol.VerifiedRoot, error) {
	listing, err := listRoots(ctx, endpoint, 0)
	return listing.roots[:listing.count], err
}

func listRoots(ctx context.Context, endpoint *Endpoint, height uint64) (listing rootListing, err error) {
	response, err := endpoint.Relay.ListVerifiedRoots(ctx, connect.NewRequest(&proofrelayv1.ListVerifiedRootsRequest{Height: height}))
	if err != nil {
		return listing, err
	}
	for _, listed := range response.Msg.GetRoots() {
		if listing.count == protocol.MaxRetainedRoots || len(listed.GetProtocolRoot()) != protocol.HashSize {
			return listing, fmt.Errorf("expected at most %d roots of %d bytes", protocol.MaxRetainedRoots, protocol.HashSize)
		}
		listing.roots[listing.count] = protocol.VerifiedRoot{Height: listed.GetHeight(), ProtocolRoot: protocol.Hash(listed.GetProtocolRoot())}
		listing.count++
	}
	return listing, nil
}
