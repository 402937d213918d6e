package wallet

import (
	"context"
	"io"
	"net/http"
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
	// headerCache is all that wallets share: the signature checks of identical headers.
	headerCache *client.HeaderCache
	// multiplexer is that of the latest wallet, or nil.
	multiplexer *multiplexer
}

// RunWorker serves a Pool until input ends.
func RunWorker(ctx context.Context, input io.Reader, output io.WriteCloser) error {
	w := &worker{stream: subprocess.NewStream[response, request](input, output), headerCache: client.NewHeaderCache()}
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
	dial := w.dialer.BindSource(dialer.SelectLoopbackAddress(firstAddressIndex + uint32(job.WalletID%addressCount)))
	shared, err := w.acquireMultiplexer(dial)
	if err != nil {
		return err
	}
	counter := &requestCounter{requestCount: &w.requestCount}
	if w.config.ForwardsAddresses {
		counter.forwardedAddress = formatForwardedAddress(w.config.ShardIndex, job.WalletID)
	}
	wrapTransport := func(own http.RoundTripper) http.RoundTripper {
		if counter.transport = own; shared != nil {
			counter.transport = shared.transport
		}
		return counter
	}
	go func() {
		if shared != nil {
			defer shared.release()
		}
		w.sendResult(job, w.runWallet(ctx, job,
			client.WithDialer(dial), client.WithTransportWrapper(wrapTransport), client.WithHeaderCache(w.headerCache)))
	}()
	return nil
}

// acquireMultiplexer returns nil if each wallet has its own connections.
func (w *worker) acquireMultiplexer(dial client.DialFunc) (*multiplexer, error) {
	if w.config.WalletsPerConnection == 1 {
		return nil, nil
	}
	// A multiplexer has a connection to each gateway, and its wallets wait at all of them.
	capacity := w.config.WalletsPerConnection * max(len(w.network.Gateways), 1)
	if w.multiplexer == nil || w.multiplexer.assignedCount == capacity {
		transport, err := dialer.NewTransport(w.network)
		if err != nil {
			return nil, err
		}
		transport.DialContext = dial
		w.multiplexer = &multiplexer{transport: transport}
	}
	w.multiplexer.assignedCount++
	w.multiplexer.activeCount.Add(1)
	return w.multiplexer, nil
}

func (w *worker) runWallet(ctx context.Context, job *Job, options ...client.Option) tracker.WalletResult {
	sdk, err := client.New(w.network, options...)
	if err != nil {
		return tracker.WalletResult{Error: err.Error()}
	}
	defer sdk.Close()

	user := &wallet{job: job, source: sdk.Ledgers()[job.SourceIndex]}
	user.storeSignature = func(signature *tracker.WalletSignature) {
		w.stream.Send(response{WalletID: job.WalletID, Signature: signature})
	}
	user.run(ctx)
	return user.result
}
