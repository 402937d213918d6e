package relayer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/internal/endpoints/baseurl"
	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/protocol"
)

// Options configures Run.
type Options struct {
	Network *netconfig.Network
	// FeeReceivers maps each ledger ID to the address that earns the relay fees on that ledger.
	FeeReceivers map[string]protocol.Address
	// Once makes Run return when every transfer that was saved before its start is settled.
	Once bool
	// MetricsAddress, if set, is the HOST:PORT that serves metrics and health checks.
	MetricsAddress string
	// Logger may be nil.
	Logger *slog.Logger
	// Registry, if set, receives the metrics instead of a new registry.
	Registry *prometheus.Registry
	// Transport, if set, carries the requests to validators instead of HTTP/2 connections.
	Transport http.RoundTripper
}

// OpenClient returns a client of o.Network that uses o.Transport.
func (o *Options) OpenClient() (*chain.Client, error) {
	networkClient, err := chain.New(o.Network)
	if err != nil || o.Transport == nil {
		return networkClient, err
	}
	for _, ledger := range networkClient.Ledgers() {
		for _, endpoint := range ledger.Endpoints() {
			endpoint.HTTPClient.Transport = o.Transport
		}
	}
	return networkClient, nil
}

// SelectEndpoints applies the --endpoints flag to network. Its value is empty, "validators", or the URLs of gateways.
func SelectEndpoints(network *netconfig.Network, selection []string) error {
	if len(selection) == 0 {
		return nil
	}
	listed := network.ListGatewayURLs()
	network.Gateways = nil
	for _, url := range selection {
		network.Gateways = append(network.Gateways, baseurl.InheritCredentials(url, listed))
	}
	if len(selection) == 1 && strings.EqualFold(selection[0], "validators") {
		network.Gateways = nil
	}
	if err := network.Validate(); err != nil {
		return protocol.Rejectf(protocol.CodeInvalidField, "endpoints", baseurl.Redact(strings.Join(selection, ",")),
			"expected gateway URLs, or \"validators\" with a network file that lists their endpoints: %v", err)
	}
	return nil
}

// ParseFeeReceivers parses one address of each ledger of network, in any order.
func ParseFeeReceivers(network *netconfig.Network, addresses []string) (map[string]protocol.Address, error) {
	const field = "fee_receiver"
	feeReceivers := make(map[string]protocol.Address)
	for _, text := range addresses {
		ledgerID, address, err := protocol.ParseAnyAddress(field, text)
		if err != nil {
			return nil, err
		}
		if _, err := network.GetLedger(ledgerID); err != nil {
			return nil, protocol.Rejectf(protocol.CodeWrongLedger, field, text, "ledger %q is not in the network file", ledgerID)
		}
		if err := protocol.RefuseZeroAddress(field, address); err != nil {
			return nil, err
		}
		if _, isRepeated := feeReceivers[ledgerID]; isRepeated {
			return nil, protocol.Rejectf(protocol.CodeInvalidField, field, text, "is the second address of ledger %q, expected one per ledger", ledgerID)
		}
		feeReceivers[ledgerID] = address
	}
	return feeReceivers, checkFeeReceivers(network, feeReceivers)
}

func checkFeeReceivers(network *netconfig.Network, feeReceivers map[string]protocol.Address) error {
	for _, ledger := range network.Ledgers {
		if _, found := feeReceivers[ledger.ID]; !found {
			return protocol.Rejectf(protocol.CodeInvalidField, "fee_receiver", "", "has no address of ledger %q, expected one per ledger", ledger.ID)
		}
	}
	return nil
}

// ServeMetrics serves gatherer on o.MetricsAddress, if that is set, until ctx ends. The process is
// ready while both observers reach their ledgers.
func (o *Options) ServeMetrics(ctx context.Context, gatherer prometheus.Gatherer, observers [2]*observer.Observer) error {
	if o.MetricsAddress == "" {
		return nil
	}
	listener, err := net.Listen("tcp", o.MetricsAddress)
	if err != nil {
		return fmt.Errorf("metrics address %q: %w", o.MetricsAddress, err)
	}
	return telemetry.ServeMetrics(ctx, listener, gatherer, func() error {
		return errors.Join(observers[0].CheckReachable(), observers[1].CheckReachable())
	})
}
