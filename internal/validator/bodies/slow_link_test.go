package bodies

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestResponseAfterItsTimeoutIsAccepted(t *testing.T) {
	f := newFixture(t)
	f.makeDurable(f.proposer)
	// The proposer answers only its first request, and only once the other peer has been asked too.
	timedOut := make(chan struct{})
	reportTimeout := sync.OnceFunc(func() { close(timedOut) })
	f.other.mesh.HandleRequest(peer.TypeBodyFetch, func(context.Context, peer.ID, []byte) ([]byte, error) {
		reportTimeout()
		return nil, nil
	})
	f.proposer.mesh.HandleRequest(peer.TypeBodyFetch, func(ctx context.Context, from peer.ID, request []byte) ([]byte, error) {
		f.proposer.mesh.HandleRequest(peer.TypeBodyFetch, nil)
		<-timedOut
		return f.proposer.serveFetch(ctx, from, request)
	})
	f.requireResolved(false)
}

func TestInterruptedFetchOfAFinalizedBlockKeepsItsBodies(t *testing.T) {
	f := newFixture(t)
	f.makeDurable(f.proposer)
	withheld := f.buildBundle(1)
	f.block.Bundles = append(f.block.Bundles, withheld)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.other.mesh.HandleRequest(peer.TypeBodyFetch, func(_ context.Context, _ peer.ID, request []byte) ([]byte, error) {
		if len(request) == protocol.HashSize {
			cancel()
		}
		return nil, nil
	})
	_, err := f.local.ResolveFinalized(ctx, f.buildItems(false), f.block.Proposer)
	require.ErrorIs(t, err, ErrUnavailable)

	// With ctx canceled, nothing can be fetched again.
	f.local.AddBundle(withheld)
	_, err = f.local.ResolveFinalized(ctx, f.buildItems(false), f.block.Proposer)
	require.NoError(t, err)
}
