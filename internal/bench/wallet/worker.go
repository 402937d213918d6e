package wallet

import (
	"context"
	"io"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/dialer"
	"github.com/proofrelay/proofrelay/internal/bench/subprocess"
	"github.com/proofrelay/proofrelay/internal/bench/tracker"
)

// Wallets use the loopback addresses from firstAddressIndex on, round-robin. Customers use the lower ones.
const (
	firstAddressIndex = 1 << 16
	addressCount      = 1 << 22
)

// worker runs the wallets of one process.
type worker struct {
	stream *subprocess.Stream[response, request]
	config Config
	// network is the parsed network.toml, which no wallet modifies.
	network      *client.Network
	networkErr   error
	dialer       dialer.Dialer
	requestCount atomic.Uint64
	// transport is that of the latest wallet.
	transport *transport
}

// RunWorker serves a Pool until input ends.
func RunWorker(ctx context.Context, input io.Reader, output io.WriteCloser) error {
	w := &worker{stream: subprocess.NewStream[response, request](input, output)}
	defer w.stream.Close()
	return w.stream.Receive(func(message *request) {
		switch {
		case message.Config != nil:
			w.config = *message.Config
			w.dialer.Outages = w.config.Outages
			w.network, w.networkErr = dialer.LoadPublicNetwork(w.config.NetworkPath)
		case message.Job != nil:
			if err := w.startWallet(ctx, message.Job); err != nil {
				w.sendResult(message.Job, tracker.WalletResult{Error: err.Error()})
			}
		default:
			usage := &Usage{Requests: w.requestCount.Load()}
			usage.Connections, usage.Bytes = w.dialer.GetTotals()
			w.stream.Send(response{Usage: usage})
		}
	})
}

func (w *worker) sendResult(job *Job, result tracker.WalletResult) {
	w.stream.Send(response{WalletID: job.WalletID, Result: &result})
}

func (w *worker) startWallet(ctx context.Context, job *Job) error {
	if w.networkErr != nil {
		return w.networkErr
	}
	if w.transport == nil || w.transport.assignedCount == w.config.WalletsPerConnection {
		source := dialer.SelectLoopbackAddress(firstAddressIndex + uint32(job.WalletID%addressCount))
		httpClient, err := w.dialer.NewHTTPClient(w.network, source)
		if err != nil {
			return err
		}
		w.transport = &transport{httpClient: httpClient}
	}
	connections := w.transport
	connections.assignedCount++
	connections.activeCount.Add(1)
	go func() {
		result := w.runWallet(ctx, job, connections)
		connections.release()
		w.sendResult(job, result)
	}()
	return nil
}

func (w *worker) runWallet(ctx context.Context, job *Job, connections *transport) tracker.WalletResult {
	sdk, err := client.New(w.network)
	if err != nil {
		return tracker.WalletResult{Error: err.Error()}
	}
	defer sdk.Close()
	counter := &requestCounter{transport: connections, requestCount: &w.requestCount}
	if w.config.WalletsPerConnection > 1 {
		counter.forwardedAddress = formatForwardedAddress(w.config.ShardIndex, job.WalletID)
	}
	sdk.Ledgers()[0].Endpoints()[0].HTTPClient.Transport = counter
	user := &wallet{job: job, source: sdk.Ledgers()[job.SourceIndex]}
	user.storeSignature = func(signature *tracker.WalletSignature) {
		w.stream.Send(response{WalletID: job.WalletID, Signature: signature})
	}
	user.run(ctx)
	return user.result
}
