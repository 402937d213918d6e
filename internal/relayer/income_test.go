package relayer_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestMetricsShowWhichRelayerWinsAndWhatItEarns(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		// The simulated pools do not gossip, so the relayers must meet at one validator.
		ledgers := network.BuildOptions().Network.Ledgers
		for index := range ledgers {
			ledgers[index].Endpoints = ledgers[index].Endpoints[:1]
		}
		startRelayer := func(connection relayertest.Connection, feeReceiver protocol.Address) *prometheus.Registry {
			registry := prometheus.NewRegistry()
			network.StartRelayer(func(ctx context.Context, options relayer.Options) error {
				options.Transport = connection
				options.Registry = registry
				options.FeeReceivers = map[string]protocol.Address{"kestrel": feeReceiver, "osprey": feeReceiver}
				return relayer.Run(ctx, options)
			})
			return registry
		}
		network.RunUntil(12 * time.Second)
		fast := startRelayer(relayertest.Connection{Network: network, ID: 1}, protocol.Address{1})
		slow := startRelayer(relayertest.Connection{Network: network, ID: 2, Latency: 50 * time.Millisecond}, protocol.Address{2})
		network.RunUntil(14 * time.Second)
		network.Kestrel.SubmitTransfers(0, distantHeight, distantHeight)
		network.RunUntil(48 * time.Second)
		restarted := startRelayer(relayertest.Connection{Network: network, ID: 3}, protocol.Address{1})
		network.RunUntil(96 * time.Second)

		require.Equal(t, map[string]float64{
			"races_total kestrel won": 1, "races_total osprey won": 1, "races_total kestrel lost": 0, "races_total osprey lost": 0,
			"income_total ukes kestrel": 2, "income_total kestrel/ukes osprey": 2,
		}, readCounters(t, fast))
		require.Equal(t, map[string]float64{
			"races_total kestrel won": 0, "races_total osprey won": 0, "races_total kestrel lost": 1, "races_total osprey lost": 1,
		}, readCounters(t, slow))
		require.Subset(t, readCounters(t, restarted), map[string]float64{"income_total ukes kestrel": 0}, "an initial balance is no income")
	})
}

// readCounters returns the race and income counters, by their short name and their label values.
func readCounters(t *testing.T, registry *prometheus.Registry) map[string]float64 {
	families, err := registry.Gather()
	require.NoError(t, err)
	values := make(map[string]float64)
	for _, family := range families {
		if name := strings.TrimPrefix(family.GetName(), "proofrelay_relayer_"); name == "races_total" || name == "income_total" {
			for _, metric := range family.GetMetric() {
				labels := metric.GetLabel()
				values[name+" "+labels[0].GetValue()+" "+labels[1].GetValue()] = metric.GetCounter().GetValue()
			}
		}
	}
	return values
}

func TestEndpointsFlagSelectsGatewaysOrValidators(t *testing.T) {
	network := relayertest.NewNetwork(t).BuildOptions().Network
	urls := []string{"https://first.invalid:8443", "https://second.invalid:8443"}
	require.NoError(t, relayer.SelectEndpoints(network, urls))
	require.NoError(t, relayer.SelectEndpoints(network, nil))
	require.Equal(t, urls, network.ListGatewayURLs())
	require.NoError(t, relayer.SelectEndpoints(network, []string{"validators"}))
	require.Empty(t, network.ListGatewayURLs())

	require.ErrorContains(t, relayer.SelectEndpoints(network, []string{"validator"}), `"validator", expected http://`)
	network.Ledgers[1].Endpoints = nil
	require.ErrorContains(t, relayer.SelectEndpoints(network, []string{"validators"}), "endpoints must not be empty")
}
