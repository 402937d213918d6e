// Package gateway runs a gateway: the untrusted tier that serves wallets, so that validators need not.
//
//	upstream ─▶ follow ─▶ index ─▶ service ─▶ rest       (blocks, verified once and proven to many)
//	                └───▶ watch ─────┘
//	upstream endpoints ◀─ submit ◀─ service              (transactions, batched and resubmitted)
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
	"net/netip"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gctuner"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/protocol"
)

// Options configures a gateway.
type Options struct {
	Network       *client.Network
	Directory     string
	ListenAddress string
	// MetricsAddress may be empty.
	MetricsAddress string
	// Upstreams are the base URLs of gateways to follow instead of the validators of Network.
	Upstreams []string
	// Retention is the age at which blocks may be removed. Zero keeps them forever.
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
}

// Run serves until ctx ends, and then returns nil, or until the disk or a listener fails.
func Run(ctx context.Context, options Options) error {
	// Both defaults add system calls to every connection. Heartbeats and timeouts already find dead peers.
	listenConfig := net.ListenConfig{KeepAlive: -1}
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(ctx, "tcp", options.ListenAddress)
	if err != nil {
		return err
	}
	return Serve(ctx, listener, options)
}

// Serve is Run on listener, which it closes.
func Serve(ctx context.Context, listener net.Listener, options Options) (err error) {
	defer listener.Close()
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Retention < 0 {
		return fmt.Errorf("retention is %s, expected 0 or a positive duration", options.Retention)
	}
	upstream, err := client.New(selectUpstreams(options.Network, options.Upstreams))
	if err != nil {
		return fmt.Errorf("upstream endpoints: %w", err)
	}
	defer upstream.Close()
	indexes, err := index.OpenPair(vfs.Default, options.Directory, identifyNetwork(options.Network), options.Logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, indexes[0].Close(), indexes[1].Close()) }()
	return runServices(ctx, listener, options, mirror.Options{
		Upstream:  upstream,
		Indexes:   indexes,
		Retention: options.Retention,
		Logger:    options.Logger,
	})
}

// identifyNetwork returns what the index records of its network. The file of a network that started at
// version 1 gains its network ID only during the upgrade, which the index must survive, so its genesis time
// stands in.
func identifyNetwork(network *client.Network) protocol.Route {
	route := protocol.Route{NetworkID: network.NetworkID, SourceID: network.Ledgers[0].ID, DestinationID: network.Ledgers[1].ID}
	if network.GenesisVersion < protocol.Version2 {
		route.NetworkID = protocol.HashBytes(network.GenesisTime.UTC().AppendFormat(nil, time.RFC3339Nano))
	}
	return route
}

// selectUpstreams returns network with only the endpoints to follow. The file's own gateways are never
// among them, because that list normally includes this gateway.
func selectUpstreams(network *client.Network, gatewayURLs []string) *client.Network {
	selected := *network
	selected.Gateways = gatewayURLs
	selected.Ledgers = slices.Clone(network.Ledgers)
	if len(gatewayURLs) > 0 {
		for position := range selected.Ledgers {
			selected.Ledgers[position].Endpoints = nil
		}
	}
	return &selected
}

func runServices(ctx context.Context, listener net.Listener, options Options, mirrorOptions mirror.Options) error {
	registry := cmp.Or(options.Registry, telemetry.NewRegistry())
	server, err := apiserver.NewServer(apiserver.Options{
		Limits:             buildLimits(options.TrustedProxies),
		HasIdleStreams:     true,
		TLSCertificateFile: options.TLSCertificateFile,
		TLSKeyFile:         options.TLSKeyFile,
		Logger:             options.Logger,
		Registerer:         registry,
	})
	if err != nil {
		return err
	}
	var metricsListener net.Listener
	if options.MetricsAddress != "" {
		if metricsListener, err = net.Listen("tcp", options.MetricsAddress); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	mirrorOptions.Registerer = registry
	ledgers := mirror.NewPair(ctx, mirrorOptions)
	routes := &routes{options: options, server: server, ledgers: ledgers, registerer: registry}
	handler := routes.buildHandler(ctx, group)
	group.Go(func() error { return ledgers.Run(ctx) })
	group.Go(func() error { return server.Serve(ctx, listener, handler) })
	group.Go(func() error {
		gctuner.Run(ctx, func() bool { return ledgers.CheckCurrent() == nil })
		return nil
	})
	if metricsListener != nil {
		group.Go(func() error { return telemetry.ServeMetrics(ctx, metricsListener, registry, ledgers.CheckCurrent) })
	}
	options.Logger.Info("gateway started", "address", listener.Addr().String(), "version", telemetry.GetVersion())
	return group.Wait()
}
