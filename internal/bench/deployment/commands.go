package deployment

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

// Subcommands of proofrelay-bench that run a misbehaving relayer and a misbehaving gateway.
const (
	MisbehaveCommand     = "misbehave"
	FaultyGatewayCommand = "misbehave-gateway"
)

// previousNetworkFileName is a relayer's network.toml in the format of release 0.1.0.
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

// assignPreviousBinary makes the validators and the honest relayers run the binary at path, unless that is empty.
func assignPreviousBinary(network *devnet.Devnet, path string) error {
	if path == "" {
		return nil
	}
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	for _, process := range network.Processes {
		if process.Role == devnet.RoleValidator {
			process.Executable = path
		} else if process.Group == devnet.HonestGroup {
			process.Executable = path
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

// writePreviousNetwork omits the keys that release 0.1.0 rejects. Such a relayer knows only the validators.
func writePreviousNetwork(relayer *devnet.Process) error {
	text, err := os.ReadFile(relayer.NetworkPath())
	if err != nil {
		return err
	}
	var keys map[string]any
	if err := toml.Unmarshal(text, &keys); err != nil {
		return err
	}
	text, err = toml.Marshal(map[string]any{"version": 1, "genesis_time": keys["genesis_time"], "ledgers": keys["ledgers"]})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(relayer.Directory(), previousNetworkFileName), text, 0o644)
}
