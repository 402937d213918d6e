package custodytest

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// RunLoops runs each of loops, and again after each error, until the test ends or stop is called.
func RunLoops(t testing.TB, loops ...func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	for _, loop := range loops {
		group.Go(func() {
			for ctx.Err() == nil {
				if err := loop(ctx); poll.Sleep(ctx, 100*time.Millisecond) == nil {
					t.Logf("restarting a loop after: %v", err)
				}
			}
		})
	}
	stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// PayEach pays amount of denom from ledger to each of receivers, and returns the highest block that credited one.
func PayEach(
	t testing.TB, ledger *client.Ledger, key protocol.PrivateKey, denom string, amount uint64, memo string, receivers ...string,
) (height uint64) {
	t.Helper()
	requests := make([]client.TransferRequest, len(receivers))
	for index, receiver := range receivers {
		requests[index].PaymentRequest = client.PaymentRequest{
			ID: protocol.GeneratePrivateKey().PublicKey().String(), Receiver: receiver, Denom: denom, Amount: protocol.NewAmount(amount), Memo: memo,
		}
	}
	results, err := ledger.PayAll(t.Context(), key.Signer(), requests, client.PayAllOptions{Until: client.StateCredited})
	require.NoError(t, err)
	for _, result := range results {
		require.NoError(t, result.Err)
		if result.Status.Kind == protocol.OperationSend {
			height = max(height, result.Status.Included.Height)
		} else {
			require.True(t, result.Status.State.HasReached(client.StateCredited), result.Status.State)
			height = max(height, result.Status.Credited.Height)
		}
	}
	return height
}
