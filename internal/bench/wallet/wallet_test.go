package wallet

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/dialer"
	"github.com/proofrelay/proofrelay/internal/bench/subprocess"
	"github.com/proofrelay/proofrelay/internal/bench/tracker"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestRefusedWalletIsRejectedWithDropOnOverload(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusTooManyRequests)
	}))
	defer gateway.Close()
	network := networkfile.Build(ledgertest.NewPair(t, ledgertest.Options{}).Genesis, nil)
	network.Gateways = []string{gateway.URL}
	w := &worker{config: Config{WalletsPerConnection: 1, DropOnOverload: true}, network: network, dialer: dialer.New(dialer.Links{})}

	result := w.runJob(t.Context(), &Job{Receiver: protocol.Address{1}, Denom: "uusd", Amount: "1", Fee: "3"})
	require.Empty(t, result.Error)
	require.Equal(t, tracker.OutcomeRejected, result.Outcome.Kind)
	require.Equal(t, tracker.ReasonOverloaded, result.Rejection)
}

func TestEachOnlineWalletHasItsOwnIndexInAWorker(t *testing.T) {
	pool := &Pool{onlineWorkerCount: 3}
	counts := make([]int, pool.onlineWorkerCount)
	for index := range 7*jobsPerWrite + 5 {
		workerIndex, indexInWorker := pool.locateOnlineWallet(index)
		require.Equal(t, counts[workerIndex], indexInWorker)
		counts[workerIndex]++
	}
	require.Equal(t, []int{3 * jobsPerWrite, 2*jobsPerWrite + 5, 2 * jobsPerWrite}, counts)
}

func TestOneBarrierServesEveryBlockThatPrecededIt(t *testing.T) {
	pool := NewPool(nil, nil)
	arrivalTime := time.Now().Add(-time.Second)
	require.NoError(t, pool.Synchronize(t.Context(), arrivalTime))

	input, output := io.Pipe()
	defer input.Close()
	silent := &subprocess.Child[request, response]{Stream: subprocess.NewStream[request, response](input, output)}
	defer silent.Close()
	pool.workers = []*workerProcess{{child: silent}}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, pool.Synchronize(ended, arrivalTime))
	require.ErrorIs(t, pool.Synchronize(ended, time.Now()), context.Canceled, "a later block must wait for the worker")
}
