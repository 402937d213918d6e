package deployment

import (
	"errors"
	"path/filepath"
	"strings"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/dialer"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

// GetUnproxiedNetworkPath returns the path of a network.toml with the endpoints' own addresses. Where a link has
// a delay or an outage, the devnet's network.toml has that of a proxy.
func GetUnproxiedNetworkPath(network *devnet.Devnet) string {
	return filepath.Join(network.Directory, "unproxied-network.toml")
}

// writeNetworkFiles writes the unproxied network.toml, and adapts the others to definition.
func writeNetworkFiles(network *devnet.Devnet, definition *scenario.Scenario) error {
	file, err := client.LoadNetwork(network.NetworkPath())
	if err != nil {
		return err
	}
	failures := []error{saveNetworkFile(*file, network.NetworkPath(), network, definition)}
	clear(file.Gateways)
	for index, url := range listURLs(network.ListProcesses(devnet.RoleGateway)) {
		entry := &file.Gateways[index%len(file.Gateways)]
		*entry = strings.TrimSpace(*entry + " " + url)
		if index < len(file.GatewayKeys) {
			file.GatewayKeys[index].URL = url
		}
	}
	for index := range file.Ledgers {
		file.Ledgers[index].Endpoints = listURLs(network.ListValidators(file.Ledgers[index].ID))
	}
	failures = append(failures, saveNetworkFile(*file, GetUnproxiedNetworkPath(network), network, definition))
	for _, relayer := range network.ListProcesses(devnet.RoleRelayer) {
		if file, err = dialer.LoadPublicNetwork(relayer.NetworkPath()); err != nil {
			return err
		}
		failures = append(failures, saveNetworkFile(*file, relayer.NetworkPath(), network, definition))
	}
	for _, gateway := range network.ListProcesses(devnet.RoleGateway) {
		if file, err = client.LoadNetwork(gateway.NetworkPath()); err != nil {
			return err
		}
		failures = append(failures, saveNetworkFile(*file, gateway.NetworkPath(), network, definition))
	}
	return errors.Join(failures...)
}

// saveNetworkFile saves file, whose gateways have http URLs, with the scheme of definition.
func saveNetworkFile(file client.Network, path string, network *devnet.Devnet, definition *scenario.Scenario) (err error) {
	if definition.TLS {
		for index, urls := range file.Gateways {
			file.Gateways[index] = strings.ReplaceAll(urls, "http:", "https:")
		}
		for index, key := range file.GatewayKeys {
			file.GatewayKeys[index].URL = strings.Replace(key.URL, "http:", "https:", 1)
		}
		file.CertificateAuthorityFile, err = filepath.Rel(filepath.Dir(path), filepath.Join(network.Directory, authorityFileName))
	}
	return errors.Join(err, file.Save(path))
}

func listURLs(processes []*devnet.Process) (urls []string) {
	for _, process := range processes {
		urls = append(urls, "http://"+process.APIAddress)
	}
	return urls
}
