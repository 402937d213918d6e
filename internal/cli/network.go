package cli

import (
	"context"
	"fmt"
	"io"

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
	return newParentCommand("network", "Maintain the network file", upgrade)
}

func (a *application) upgradeNetworkFile(ctx context.Context, genesisPath string) error {
	networkID, err := networkfile.Upgrade(a.networkPath, func(network *client.Network) error {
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
	return a.printReport(networkUpgradeReport{File: a.networkPath, NetworkID: networkID})
}
