package deployment

import (
	"path/filepath"

	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

// Subcommands of proofrelay-bench that run a misbehaving relayer and a misbehaving gateway.
const (
	MisbehaveCommand     = "misbehave"
	FaultyGatewayCommand = "misbehave-gateway"
)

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
		isUpgradedGateway := process.Group == "" && options.Scenario.IsTargeted(process, scenario.ActionUpgrade)
		if process.Role == devnet.RoleValidator || process.Group == devnet.HonestGroup || isUpgradedGateway {
			process.Executable = path
		}
	}
	return err
}
