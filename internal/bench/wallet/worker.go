package wallet

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/cputime"
	"github.com/proofrelay/proofrelay/internal/bench/dialer"
	"github.com/proofrelay/proofrelay/internal/bench/subprocess"
	"github.com/proofrelay/proofrelay/internal/bench/tracker"
	"github.com/proofrelay/proofrelay/internal/gctuner"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/internal/poll"
)

// Wallets use the loopback addresses from firstAddressIndex on, round-robin. Customers use the lower ones.
const (
	firstAddressIndex = 1 << 16
	addressCount      = 1 << 22
)

// reportInterval is the longest delay of a signature or a result. Both carry their own time, and a barrier follows all
// that are queued, so the delay changes no figure.
const reportInterval = 100 * time.Millisecond

// worker runs the wallets of one process.
type worker struct {
	stream *subprocess.Stream[response, request]
	config Config
	// network is the parsed network.toml, which no wallet modifies.
	network      *client.Network
	dialer       *dialer.Dialer
	requestCount atomic.Uint64
	// headerCache and certificates are all that wallets share: the checks of identical signatures.
	headerCache  *client.HeaderCache
	certificates certificateCache
	// multiplexer is that of the latest wallet, or nil.
	multiplexer      *multiplexer
	multiplexerMutex sync.Mutex
	onlineClients    []*client.Client
	priority         resultPriority
	// preparationCPUTime is the CPU time at which the worker got its start time.
	preparationCPUTime time.Duration
	profiling          sync.WaitGroup
}

// RunWorker serves a Pool until input ends.
func RunWorker(ctx context.Context, input io.Reader, output io.WriteCloser) error {
	runRound, closePipe, err := newPollerRound()
	if err != nil {
		return err
	}
	defer func() { _ = closePipe() }() // The pipe holds no data.
	w := &worker{stream: subprocess.NewStream[response, request](input, output), headerCache: client.NewHeaderCache()}
	w.priority.runRound = runRound
	defer w.stream.Close()
	defer w.profiling.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go gctuner.UseHugePages(ctx)
	go func() {
		for poll.Sleep(ctx, reportInterval) == nil {
			w.stream.Flush()
		}
	}()
	var startErr error
	err = w.stream.Receive(func(message *request) {
		switch {
		case startErr != nil:
		case message.Config != nil:
			if startErr = w.applyConfig(ctx, message); startErr != nil {
				w.stream.Close() // The pool then closes the input.
			}
		case !message.StartTime.IsZero():
			w.preparationCPUTime = cputime.GetOwn()
			w.setStartTime(ctx, message.StartTime)
		case message.Job != nil:
			go func() {
				w.priority.yieldToResults()
				parallel.GrowStack()
				w.stream.Queue(response{WalletID: message.Job.WalletID, Result: new(w.runJob(ctx, message.Job))})
			}()
		default:
			usage := &Usage{Requests: w.requestCount.Load(), LoadCPUTime: cputime.GetOwn() - w.preparationCPUTime}
			usage.Connections, usage.Bytes = w.dialer.GetTotals()
			w.stream.Send(response{Usage: usage})
		}
	})
	return errors.Join(startErr, err)
}

func (w *worker) applyConfig(ctx context.Context, message *request) (err error) {
	w.config = *message.Config
	w.dialer = dialer.New(w.config.Links)
	if w.network, err = dialer.LoadPublicNetwork(w.config.NetworkPath); err != nil {
		return err
	}
	for index := range w.config.Checkpoints {
		w.network.Ledgers[index].Checkpoint = &w.config.Checkpoints[index]
	}
	authorities := x509.NewCertPool()
	if path := w.network.CertificateAuthorityFile; path != "" {
		certificates, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		authorities.AppendCertsFromPEM(certificates)
	}
	w.certificates.setAuthorities(authorities)
	if startTime := w.config.Links.StartTime; !startTime.IsZero() {
		w.setStartTime(ctx, startTime)
	}
	return w.connectOnlineWallets(ctx, message.Online)
}

func (w *worker) setStartTime(ctx context.Context, startTime time.Time) {
	w.dialer.SetStartTime(startTime)
	name := "wallets/new/"
	if len(w.onlineClients) > 0 {
		name = "wallets/online/"
	}
	w.profiling.Go(func() {
		if err := w.config.Profiler.ProfileOwn(ctx, name+strconv.Itoa(os.Getpid()), startTime); err != nil {
			slog.Warn("a CPU profile is missing", "error", err)
		}
	})
}

// openClient returns a new instance of the SDK at the address of walletID.
func (w *worker) openClient(walletID uint64) (sdk *client.Client, closeClient func(), err error) {
	dial := w.dialer.BindSource(dialer.SelectLoopbackAddress(firstAddressIndex + uint32(walletID%addressCount)))
	shared, err := w.acquireMultiplexer(dial)
	if err != nil {
		return nil, nil, err
	}
	proxy := &proxyTransport{shared: shared}
	if w.config.ForwardsAddresses {
		proxy.forwardedAddress = formatForwardedAddress(w.config.ShardIndex, walletID)
	}
	wrapTransport := func(own http.RoundTripper) http.RoundTripper {
		proxy.transport = own
		return proxy
	}
	sdk, err = client.New(w.network, client.WithDialer(dial), client.WithTransportWrapper(wrapTransport), client.WithTLSConfig(w.certificates.config.Load()),
		client.WithHeaderCache(w.headerCache), client.WithRequestObserver(func(string) { w.requestCount.Add(1) }))
	return sdk, func() {
		sdk.Close()
		if shared != nil {
			shared.release()
		}
	}, err
}

// acquireMultiplexer returns nil if each wallet has its own connections.
func (w *worker) acquireMultiplexer(dial client.DialFunc) (*multiplexer, error) {
	if w.config.WalletsPerConnection == 1 {
		return nil, nil
	}
	w.multiplexerMutex.Lock()
	defer w.multiplexerMutex.Unlock()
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

func (w *worker) runJob(ctx context.Context, job *Job) tracker.WalletResult {
	first := wallet{job: job, priority: &w.priority, dropOnOverload: w.config.DropOnOverload, storeSignature: func(signature *tracker.WalletSignature) {
		w.stream.Queue(response{WalletID: job.WalletID, Signature: signature})
	}}
	if job.HasPaymentID {
		first.identifier = strings.ToLower(rand.Text()) // An ID with capitals needs a lookup.
	}
	if !job.IsRepeated {
		w.runWallet(ctx, &first, job.OnlineCount > 0)
		return first.result
	}
	second := first
	var repetition sync.WaitGroup
	repetition.Go(func() { w.runWallet(ctx, &second, false) })
	w.runWallet(ctx, &first, job.OnlineCount > 0)
	repetition.Wait()
	return mergeResults(&first, &second)
}

// runWallet fills user.result, with the online client of its job or else with a new one.
func (w *worker) runWallet(ctx context.Context, user *wallet, isOnline bool) {
	if isOnline {
		user.source = w.onlineClients[user.job.OnlineIndex].Ledgers()[user.job.SourceIndex]
	} else {
		sdk, closeClient, err := w.openClient(user.job.WalletID)
		if err != nil {
			user.result.Error = err.Error()
			return
		}
		defer closeClient()
		user.source = sdk.Ledgers()[user.job.SourceIndex]
	}
	user.run(ctx)
}
