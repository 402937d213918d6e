// Package gateway runs a gateway: the untrusted tier that serves wallets, so that validators need not.
//
//	upstream ─▶ follow ─▶ index ─▶ service ─▶ rest       (blocks, verified once and proven to many)
//	                └───▶ watch ─────┘  └─▶ walletsocket
//	upstream endpoints ◀─ submit ◀─ service              (transactions, batched and resubmitted)
//
// In an overload, work that can wait yields to work that cannot. Followers and the relayers' listener never yield.
// Pushes to waiting wallets yield to them (package watch), new connections yield to all of these (package admission),
// and history has half of the cores at most. Package capacity bounds the waiting wallets. If the network saturates
// first, admission detects that from TCP handshakes, and both new connections and pushes slow down.
//
// Package mirror joins these parts for each ledger, and this package adds the process around them.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/eventloop"
	"github.com/proofrelay/proofrelay/internal/batchverify"
	"github.com/proofrelay/proofrelay/internal/endpoints/baseurl"
	"github.com/proofrelay/proofrelay/internal/gateway/capacity"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/operator"
	"github.com/proofrelay/proofrelay/internal/gateway/walletsocket"
	"github.com/proofrelay/proofrelay/internal/gctuner"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/protocol"
)

// Options configures a gateway.
type Options struct {
	Network       *netconfig.Network
	Directory     string
	ListenAddress string
	// RelayListenAddress, if set, also serves the ledgers' APIs, with limits that wallets cannot use up.
	RelayListenAddress string
	// OperatorKey, if set, is among the GatewayKeys of Network. It lets wallets do without a second connection.
	OperatorKey *protocol.PrivateKey
	// MaxWatches limits the waiting wallets. Zero selects a limit by the number of cores.
	MaxWatches int
	// MetricsAddress may be empty.
	MetricsAddress string
	// Upstreams are the base URLs of gateways to follow instead of the validators of Network.
	Upstreams []string
	// Retention is the age at which blocks may be removed. Zero keeps them forever, which makes the gateway an archive.
	Retention time.Duration
	// TrustedProxies are the peers whose X-Forwarded-For header names the client.
	TrustedProxies []netip.Prefix
	// TLSCertificateFile and TLSKeyFile, if set, enable TLS.
	TLSCertificateFile string
	TLSKeyFile         string
	// CORSOrigins are the origins whose pages may call the API. Empty allows every origin.
	CORSOrigins []string
	// ServesOnlyExplorer omits the API, so that nothing can be submitted through this process.
	ServesOnlyExplorer bool
	// Logger may be nil.
	Logger *slog.Logger
	// Registry, if set, receives the metrics instead of a new registry.
	Registry *prometheus.Registry

	// operator is what Serve derives from OperatorKey.
	operator *operator.Operator
	// getRunQueueLength, if set, replaces capacity.CountRunnableGoroutines.
	getRunQueueLength func() int
	// filesystem, if set, replaces vfs.Default for the indexes and archives.
	filesystem vfs.FS
	// editLimits, if set, changes the limits of each listener.
	editLimits func(*admission.Limits)
	// inspectRouter, if set, gets each router of the listeners, before its routes are complete.
	inspectRouter func(*http.ServeMux)
}

// Run serves until ctx ends, and then returns nil, or until the disk or a listener fails.
func Run(ctx context.Context, options Options) error {
	listener, err := OpenListener(ctx, options.ListenAddress)
	if err != nil {
		return err
	}
	return Serve(ctx, listener, options)
}

// OpenListener returns the listener that Run passes to Serve.
func OpenListener(ctx context.Context, address string) (net.Listener, error) {
	// Both defaults add system calls to every connection. Timeouts already find dead peers. Linux 5.15 also refuses
	// TCP_NODELAY on a Multipath TCP socket.
	listenConfig := net.ListenConfig{KeepAlive: -1}
	listenConfig.SetMultipathTCP(false)
	return listenConfig.Listen(ctx, "tcp", address)
}

// Serve is Run on listener, which it closes.
func Serve(ctx context.Context, listener net.Listener, options Options) (err error) {
	defer listener.Close()
	if listener, err = eventloop.AdoptListener(listener); err != nil {
		return err
	}
	defer listener.Close()
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Retention < 0 {
		return fmt.Errorf("retention is %s, expected 0 or a positive duration", options.Retention)
	}
	if options.MaxWatches < 0 {
		return fmt.Errorf("max-watches is %d, expected 0 or a positive number", options.MaxWatches)
	}
	options.MaxWatches = cmp.Or(options.MaxWatches, watchesPerCore*runtime.GOMAXPROCS(0))
	if options.CORSOrigins, err = normalizeOrigins(options.CORSOrigins); err != nil {
		return err
	}
	if options.OperatorKey != nil {
		if options.operator, err = newOperator(options); err != nil {
			return err
		}
	}
	upstream, err := chain.New(selectUpstreams(options.Network, options.Upstreams))
	if err != nil {
		return fmt.Errorf("upstream endpoints: %w", err)
	}
	defer upstream.Close()
	ledgers := mirror.Options{Upstream: upstream, Retention: options.Retention, Logger: options.Logger}
	closeStorage, err := openStorage(options, &ledgers)
	defer func() { err = errors.Join(err, closeStorage()) }()
	if err != nil {
		return err
	}
	return runServices(ctx, listener, options, ledgers)
}

// newOperator refuses to sign the word of a single other operator, which wallets would then count twice.
func newOperator(options Options) (*operator.Operator, error) {
	network := options.Network
	for _, key := range network.GatewayKeys {
		if key.PublicKey == options.OperatorKey.PublicKey() && len(groupByOperator(network, options.Upstreams)) == 1 &&
			len(groupByOperator(network, append([]string{key.URL}, options.Upstreams...))) > 1 {
			return nil, fmt.Errorf("operator-key needs upstreams of several operators, or those in the gateways entry of %s", baseurl.Redact(key.URL))
		}
	}
	return operator.New(network, *options.OperatorKey)
}

// selectUpstreams returns network with only the endpoints to follow. The file's own gateways are never
// among them, because that list normally includes this gateway.
func selectUpstreams(network *netconfig.Network, gatewayURLs []string) *netconfig.Network {
	selected := *network
	selected.Gateways = groupByOperator(network, gatewayURLs)
	selected.Ledgers = slices.Clone(network.Ledgers)
	if len(gatewayURLs) > 0 {
		for position := range selected.Ledgers {
			selected.Ledgers[position].Endpoints = nil
		}
	}
	return &selected
}

// groupByOperator returns gatewayURLs as entries of client.Network.Gateways. Those that network lists in one entry
// stay in one, so that the processes of a single operator are no quorum.
func groupByOperator(network *netconfig.Network, gatewayURLs []string) (entries []string) {
	entryIndexes := make(map[int]int)
	for _, url := range gatewayURLs {
		url = baseurl.InheritCredentials(url, network.ListGatewayURLs())
		operatorIndex := network.FindGatewayOperator(url)
		if entryIndex, hasEntry := entryIndexes[operatorIndex]; hasEntry && operatorIndex >= 0 {
			entries[entryIndex] += " " + url
		} else {
			entryIndexes[operatorIndex] = len(entries)
			entries = append(entries, url)
		}
	}
	return entries
}

func runServices(ctx context.Context, listener net.Listener, options Options, mirrorOptions mirror.Options) error {
	options.Registry = cmp.Or(options.Registry, telemetry.NewRegistry())
	walletServer, err := newServer(options, "api", buildWalletLimits(options))
	if err != nil {
		return err
	}
	relayServer, err := newServer(options, "relay", buildRelayLimits(options))
	if err != nil {
		return err
	}
	var metricsListener, relayListener net.Listener
	if options.MetricsAddress != "" {
		if metricsListener, err = OpenListener(ctx, options.MetricsAddress); err != nil {
			return err
		}
		defer metricsListener.Close()
	}
	if options.RelayListenAddress != "" {
		if relayListener, err = OpenListener(ctx, options.RelayListenAddress); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	mirrorOptions.Registerer = options.Registry
	ledgers := mirror.NewPair(ctx, mirrorOptions)
	limiter := capacity.NewLimiter(options.MaxWatches, walletServer.Admission, options.Registry)
	routes := newRoutes(ctx, group, options, ledgers)
	walletHandler, relayHandler := routes.buildHandlers(walletServer, relayServer, limiter)
	listener = walletServer.Admission.NewSheddingListener(listener, newHandshakeFilter(options, limiter.AdmitWallet))
	group.Go(func() error { return ledgers.Run(ctx) })
	group.Go(func() error { return walletServer.Serve(ctx, listener, walletHandler) })
	if relayListener != nil {
		group.Go(func() error { return relayServer.Serve(ctx, relayListener, relayHandler) })
	}
	routes.startTask(func(ctx context.Context) { gctuner.Run(ctx, func() bool { return ledgers.CheckCurrent() == nil }) })
	routes.startTask(gctuner.ReleaseWhenQuiet)
	if metricsListener != nil {
		group.Go(func() error {
			return telemetry.ServeMetrics(ctx, metricsListener, options.Registry, ledgers.CheckCurrent)
		})
	}
	options.Logger.Info("gateway started", "address", listener.Addr().String(), "version", telemetry.GetVersion(),
		"signature_verifier", batchverify.DescribeBackend(),
		"max_watches", options.MaxWatches, "max_connections", buildWalletLimits(options).MaxConnections)
	return group.Wait()
}

func newServer(options Options, listenerName string, limits admission.Limits) (*apiserver.Server, error) {
	if options.editLimits != nil {
		options.editLimits(&limits)
	}
	return apiserver.NewServer(apiserver.Options{
		ListenerName:       listenerName,
		Limits:             limits,
		HasIdleStreams:     true,
		UpgradePath:        walletsocket.Path,
		TLSCertificateFile: options.TLSCertificateFile,
		TLSKeyFile:         options.TLSKeyFile,
		Logger:             options.Logger,
		Registerer:         options.Registry,
	})
}

// newHandshakeFilter refuses a client before a TLS handshake that admitWallet would make useless. Without TLS, the
// refusal of its request costs little more, and names the cause.
func newHandshakeFilter(options Options, admitWallet func(netip.Addr) bool) func(netip.Addr) bool {
	spareHandshakes := rate.NewLimiter(spareHandshakeRate, spareHandshakeRate)
	return func(address netip.Addr) bool {
		return options.TLSCertificateFile == "" || spareHandshakes.Allow() || admitWallet(address)
	}
}
