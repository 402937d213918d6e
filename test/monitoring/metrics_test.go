// Package monitoring_test compares the metrics of a running network with those that the alert rules
// and the documentation name.
package monitoring_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/gateway"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/validator"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/protocol"
)

var (
	fullNamePattern = regexp.MustCompile(`\bproofrelay_[a-z_]*[a-z]\b`)
	// A page's Metrics section may state a prefix once, and omit it in the first column of its table.
	metricsSectionPattern = regexp.MustCompile(`(?s)\n## (?:Metrics|Monitoring)\n.*?(\n## |$)`)
	prefixPattern         = regexp.MustCompile("`(proofrelay_(?:[a-z]+_)?)`")
	firstCellPattern      = regexp.MustCompile(`(?m)^\|[^|]*`)
	shortNamePattern      = regexp.MustCompile(" `([a-z_]*[a-z])[`{]")
)

func TestRulesAndDocsNameExactlyTheExportedMetrics(t *testing.T) {
	ruleNames := listNamesInFiles(t, "../../deploy/prometheus/*.yml")
	documentedNames := listNamesInFiles(t, "../../docs/*.md")
	registries := startNetwork(t)
	// Some metrics appear only once a validator has loaded its state.
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		var exportedNames []string
		for _, registry := range registries {
			exportedNames = append(exportedNames, listExportedNames(t, registry)...)
		}
		assert.Empty(t, subtractNames(ruleNames, exportedNames), "in the alert rules, but not exported")
		assert.Empty(t, subtractNames(documentedNames, exportedNames), "documented, but not exported")
		assert.Empty(t, subtractNames(exportedNames, documentedNames), "exported, but not documented")
	}, time.Minute, 100*time.Millisecond)
}

// startNetwork runs one validator per ledger, a relayer, a gateway and a custody service in this process, and returns their registries.
func startNetwork(t *testing.T) (registries []*prometheus.Registry) {
	options := devnet.NewOptions(t.TempDir())
	gatewayDirectory := t.TempDir()
	options.SetValidatorCount(1)
	basePort, releasePorts, err := devnet.ReservePorts(options.CountPorts())
	require.NoError(t, err)
	t.Cleanup(releasePorts)
	options.BasePort = basePort
	layout, err := devnet.Create(options)
	require.NoError(t, err)

	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	feeReceivers := make(map[string]protocol.Address)
	for _, process := range layout.ListProcesses(devnet.RoleValidator) {
		configuration, err := config.LoadValidator(process.ConfigPath())
		require.NoError(t, err)
		options := validator.Options{Logger: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry()}
		group.Go(func() { assert.NoError(t, validator.Run(t.Context(), configuration, options)) })
		registries, feeReceivers[configuration.LedgerID] = append(registries, options.Registry), process.PublicKey.Address()
	}
	network, err := client.LoadNetwork(layout.NetworkPath())
	require.NoError(t, err)
	relayerOptions := relayer.Options{Network: network, FeeReceivers: feeReceivers, Registry: prometheus.NewRegistry()}
	group.Go(func() { assert.NoError(t, relayer.Run(t.Context(), relayerOptions)) })
	gatewayOptions := gateway.Options{
		Network: network, Directory: gatewayDirectory, ListenAddress: "127.0.0.1:0", Registry: prometheus.NewRegistry(),
	}
	addOperatorKey(&gatewayOptions)
	group.Go(func() { assert.NoError(t, gateway.Run(t.Context(), gatewayOptions)) })
	setFlowLimit(t, layout, network)
	custodyOptions := buildCustodyOptions(t, layout)
	group.Go(func() { assert.NoError(t, custody.Run(t.Context(), custodyOptions)) })
	return append(registries, relayerOptions.Registry, gatewayOptions.Registry, custodyOptions.Registry)
}

// buildCustodyOptions sets a deposit seed, which enables the metric of the sweeps' queues.
func buildCustodyOptions(t *testing.T, layout *devnet.Devnet) custody.Options {
	t.Setenv(custody.TokenVariable, strings.Repeat("0", 32))
	configuration := custody.NewConfig("")
	configuration.NetworkFile, configuration.ListenAddress = layout.NetworkPath(), "127.0.0.1:0"
	configuration.Database = filepath.Join(layout.Directory, "custody.db")
	configuration.Deposits.SeedFile = layout.GetAccountKeyPath("bob")
	return custody.Options{
		Config: configuration, Signer: protocol.GeneratePrivateKey().Signer(), Logger: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry(),
	}
}

// addOperatorKey enables the metric of receipts. A validator's URL stands in for the other operator.
func addOperatorKey(options *gateway.Options) {
	network := *options.Network
	options.Network = &network
	options.OperatorKey = new(protocol.GeneratePrivateKey())
	network.Gateways = []string{"http://" + options.ListenAddress, network.Ledgers[0].Endpoints[0]}
	network.GatewayKeys = []client.GatewayKey{
		{URL: network.Gateways[0], PublicKey: options.OperatorKey.PublicKey()},
		{URL: network.Gateways[1], PublicKey: protocol.GeneratePrivateKey().PublicKey()},
	}
}

// setFlowLimit limits one denom, since the metrics of a flow limit exist only while there is one.
func setFlowLimit(t *testing.T, layout *devnet.Devnet, network *client.Network) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	sdk, err := client.New(network)
	require.NoError(t, err)
	defer sdk.Close()
	ledger := sdk.Ledgers()[0]
	_, err = ledger.WaitForBlock(ctx, 0)
	require.NoError(t, err)
	parameters, err := ledger.GetParameters(ctx)
	require.NoError(t, err)

	governance := &protocol.Governance{NetworkID: network.NetworkID, Action: protocol.ActionUpdateDenom, Denom: parameters.Denoms[0]}
	governance.Denom.FlowLimit = protocol.FlowLimit{WindowSeconds: 3600, MaxOutflow: protocol.NewAmount(1000)}
	governance.ValidUntilHeight, err = ledger.GetProposalExpiry(ctx, time.Hour)
	require.NoError(t, err)
	key := devnettest.LoadKey(t, layout.ListValidators(ledger.ID())[0].KeyPath())
	governance.Approvals = []protocol.Approval{{PublicKey: key.PublicKey(), Signature: key.Sign(governance.GetApprovalBytes(ledger.ID()))}}
	signed, err := ledger.SignOperation(ctx, devnettest.LoadKey(t, layout.GetAccountKeyPath("alice")), governance, 0)
	require.NoError(t, err)
	_, err = ledger.SubmitAndWait(ctx, signed, client.WaitOptions{})
	require.NoError(t, err)
}

// listExportedNames includes the labeled metrics that have no series yet, which a scrape omits.
func listExportedNames(t require.TestingT, registry *prometheus.Registry) (names []string) {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		names = append(names, fullNamePattern.FindAllString(family.GetName(), 1)...)
	}
	descriptors := make(chan *prometheus.Desc)
	go func() {
		defer close(descriptors)
		registry.Describe(descriptors)
	}()
	for descriptor := range descriptors {
		names = append(names, fullNamePattern.FindAllString(descriptor.String(), 1)...)
	}
	return names
}

func listNamesInFiles(t *testing.T, pattern string) (names []string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		names = slices.Concat(names, fullNamePattern.FindAllString(string(text), -1), expandShortNames(string(text)))
	}
	require.NotEmpty(t, names, "metric names in %s", pattern)
	return names
}

func expandShortNames(page string) (names []string) {
	section := metricsSectionPattern.FindString(page)
	prefix := prefixPattern.FindStringSubmatch(section)
	if prefix == nil {
		return nil
	}
	for _, cell := range firstCellPattern.FindAllString(section, -1) {
		for _, match := range shortNamePattern.FindAllStringSubmatch(cell, -1) {
			names = append(names, prefix[1]+match[1])
		}
	}
	return names
}

func subtractNames(names, excludedNames []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return slices.Contains(excludedNames, strings.TrimSuffix(name, "_bucket"))
	})
}
