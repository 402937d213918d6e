package networkcmd

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/protocol"
)

type networkUpgradeReport struct {
	File      string        `json:"file"`
	NetworkID protocol.Hash `json:"network_id"`
}

func (r networkUpgradeReport) WriteText(output io.Writer) {
	fmt.Fprintf(output, "%s has network ID %s\n", r.File, r.NetworkID)
}

type networkRefreshReport struct {
	File string `json:"file"`
	// Heights holds the height of each ledger's checkpoint.
	Heights map[string]uint64 `json:"heights"`
}

func (r networkRefreshReport) WriteText(output io.Writer) {
	for _, ledgerID := range slices.Sorted(maps.Keys(r.Heights)) {
		fmt.Fprintf(output, "%s has the validator set of %s at height %d\n", r.File, ledgerID, r.Heights[ledgerID])
	}
}

// NewNetworkCommand returns the command "proofrelay network".
func NewNetworkCommand(app *console.Application) *cobra.Command {
	var genesisPath string
	upgrade := &cobra.Command{
		Use:   "upgrade",
		Short: "Add the network ID to a network file of release 0.1.0, in place",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return upgradeNetworkFile(command.Context(), app, genesisPath)
		},
	}
	upgrade.Flags().StringVar(&genesisPath, "genesis", "",
		"compute the ID offline from this genesis `FILE` (default: take it from a verified header of an upgraded ledger)")
	refresh := &cobra.Command{
		Use:   "refresh",
		Short: "Add the current, verified validator sets to the network file, so that its clients skip the earlier set changes",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return refreshNetworkFile(command.Context(), app) },
	}
	return console.NewParentCommand("network", "Maintain the network file", upgrade, refresh)
}

func upgradeNetworkFile(ctx context.Context, app *console.Application, genesisPath string) error {
	upgraded, err := networkfile.Update(app.NetworkPath, func(network *client.Network) error {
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
	return app.PrintReport(networkUpgradeReport{File: app.NetworkPath, NetworkID: upgraded.NetworkID})
}

func refreshNetworkFile(ctx context.Context, app *console.Application) error {
	refreshed, err := networkfile.Update(app.NetworkPath, func(network *client.Network) error { return client.RefreshNetwork(ctx, network) })
	if err != nil {
		return err
	}
	report := networkRefreshReport{File: app.NetworkPath, Heights: make(map[string]uint64)}
	for _, ledger := range refreshed.Ledgers {
		report.Heights[ledger.ID] = ledger.Checkpoint.Height
	}
	return app.PrintReport(report)
}
