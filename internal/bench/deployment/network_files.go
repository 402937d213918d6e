package deployment

import (
	"path/filepath"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/dialer"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

// GetUnproxiedNetworkPath returns the path of a network.toml with the endpoints' own addresses. In a scenario
// with a partition, the devnet's network.toml has those of proxies.
func GetUnproxiedNetworkPath(network *devnet.Devnet) string {
	return filepath.Join(network.Directory, "unproxied-network.toml")
}

func writeUnproxiedNetwork(network *devnet.Devnet) error {
	file, err := client.LoadNetwork(network.NetworkPath())
	if err != nil {
		return err
	}
	file.Gateways = listURLs(network.ListProcesses(devnet.RoleGateway))
	for index := range file.Ledgers {
		file.Ledgers[index].Endpoints = listURLs(network.ListValidators(file.Ledgers[index].ID))
	}
	return file.Save(GetUnproxiedNetworkPath(network))
}

func listURLs(processes []*devnet.Process) (urls []string) {
	for _, process := range processes {
		urls = append(urls, "http://"+process.APIAddress)
	}
	return urls
}

// hideValidatorsFromRelayers leaves only the gateways, if there are any, in each relayer's network.toml.
func hideValidatorsFromRelayers(network *devnet.Devnet) error {
	if len(network.ListProcesses(devnet.RoleGateway)) == 0 {
		return nil
	}
	for _, relayer := range network.ListProcesses(devnet.RoleRelayer) {
		file, err := dialer.LoadPublicNetwork(relayer.NetworkPath())
		if err == nil {
			err = file.Save(relayer.NetworkPath())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
