package deployment

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

// Subcommands of proofrelay-bench that run a misbehaving relayer and a misbehaving gateway.
const (
	MisbehaveCommand     = "misbehave"
	FaultyGatewayCommand = "misbehave-gateway"
)

// previousNetworkFileName is a relayer's network.toml in the format of release 0.2.0.
const previousNetworkFileName = "previous-network.toml"

// assignBehaviors edits the commands of relayers and gateways as definition requires.
func assignBehaviors(network *devnet.Devnet, definition *scenario.Scenario) {
	replaceCommand := func(process *devnet.Process, command string) {
		process.Arguments = append([]string{command, "--behavior", process.Group}, process.Arguments[1:]...)
	}
	for _, relayer := range network.ListProcesses(devnet.RoleRelayer) {
		if relayer.Group != devnet.HonestGroup {
			replaceCommand(relayer, MisbehaveCommand)
		}
	}
	behaviors := scenario.ExpandCounts(definition.GatewayBehaviors)
	for _, gateway := range network.ListProcesses(devnet.RoleGateway) {
		if behaviorIndex := definition.Gateways - 1 - gateway.Index; behaviorIndex < len(behaviors) {
			gateway.Group = behaviors[behaviorIndex]
			replaceCommand(gateway, FaultyGatewayCommand)
		} else if definition.WalletsPerConnection > 1 || gateway.Host != "" {
			// The load machines, whose addresses are unknown here, act as reverse proxies for their wallets.
			gateway.Arguments = append(gateway.Arguments, "--trusted-proxy", "0.0.0.0/0")
		}
	}
}

// assignPreviousBinary makes the validators, the honest relayers, and the honest gateways that a fault upgrades, run
// options.PreviousBinary, if that is set.
func assignPreviousBinary(network *devnet.Devnet, options Options) error {
	if options.PreviousBinary == "" {
		return nil
	}
	path, err := filepath.Abs(options.PreviousBinary)
	for _, process := range network.Processes {
		isUpgradedGateway := process.Group == "" && options.Scenario.IsUpgraded(process)
		if process.Role == devnet.RoleValidator || process.Group == devnet.HonestGroup || isUpgradedGateway {
			process.Executable = path
		}
		if process.Group == devnet.HonestGroup {
			setNetworkArgument(process, previousNetworkFileName)
			err = errors.Join(err, writePreviousNetwork(process))
		}
	}
	return err
}

// AssignCurrentBinary makes process run the current executable from its next start on.
func AssignCurrentBinary(process *devnet.Process) {
	process.Executable = ""
	if process.Role == devnet.RoleRelayer {
		setNetworkArgument(process, filepath.Base(process.NetworkPath()))
	}
}

func setNetworkArgument(relayer *devnet.Process, fileName string) {
	relayer.Arguments[slices.Index(relayer.Arguments, "--network")+1] = filepath.Join(relayer.Name, fileName)
}

// writePreviousNetwork lists one gateway per entry, as release 0.2.0 requires.
func writePreviousNetwork(relayer *devnet.Process) error {
	file, err := client.LoadNetwork(relayer.NetworkPath())
	if err != nil {
		return err
	}
	file.Gateways = file.ListGatewayURLs()
	return file.Save(filepath.Join(relayer.Directory(), previousNetworkFileName))
}
