package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/protocol"
)

type networkUpgradeReport struct {
	File      string        `json:"file"`
	NetworkID protocol.Hash `json:"network_id"`
}

func (r networkUpgradeReport) writeText(output io.Writer) {
	fmt.Fprintf(output, "%s has network ID %s\n", r.File, r.NetworkID)
}

type networkRefreshReport struct {
	File string `json:"file"`
	// Heights holds the height of each ledger's checkpoint.
	Heights map[string]uint64 `json:"heights"`
}

func (r networkRefreshReport) writeText(output io.Writer) {
	for _, ledgerID := range slices.Sorted(maps.Keys(r.Heights)) {
		fmt.Fprintf(output, "%s has the validator set of %s at height %d\n", r.File, ledgerID, r.Heights[ledgerID])
	}
}

func formatNetworkID(networkID protocol.Hash) string {
	if networkID.IsZero() {
		return "none (protocol version 1)"
	}
	return networkID.String()
}

func formatUpgradeStep(ledgerID string) string {
	return "once every validator runs this release, run: proofrelay governance propose upgrade --ledger " + ledgerID
}

func (a *application) newNetworkCommand() *cobra.Command {
	var genesisPath string
	upgrade := &cobra.Command{
		Use:   "upgrade",
		Short: "Add the network ID to a network file of release 0.1.0, in place",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return a.upgradeNetworkFile(command.Context(), genesisPath)
		},
	}
	upgrade.Flags().StringVar(&genesisPath, "genesis", "",
		"compute the ID offline from this genesis `FILE` (default: take it from a verified header of an upgraded ledger)")
	refresh := &cobra.Command{
		Use:   "refresh",
		Short: "Add the current, verified validator sets to the network file, so that its clients skip the earlier set changes",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return a.refreshNetworkFile(command.Context()) },
	}
	return newParentCommand("network", "Maintain the network file", upgrade, refresh)
}

func (a *application) upgradeNetworkFile(ctx context.Context, genesisPath string) error {
	upgraded, err := networkfile.Update(a.networkPath, func(network *client.Network) error {
		if genesisPath == "" {
			return client.UpgradeNetwork(ctx, network)
		}
		document, err := genesis.Load(genesisPath)
		if err != nil {
			return err
		}
		return networkfile.AddGenesisID(network, document)
	})
	if err != nil {
		return err
	}
	return a.printReport(networkUpgradeReport{File: a.networkPath, NetworkID: upgraded.NetworkID})
}

func (a *application) refreshNetworkFile(ctx context.Context) error {
	refreshed, err := networkfile.Update(a.networkPath, func(network *client.Network) error { return client.RefreshNetwork(ctx, network) })
	if err != nil {
		return err
	}
	report := networkRefreshReport{File: a.networkPath, Heights: make(map[string]uint64)}
	for _, ledger := range refreshed.Ledgers {
		report.Heights[ledger.ID] = ledger.Checkpoint.Height
	}
	return a.printReport(report)
}
