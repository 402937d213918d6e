// Package networkfile derives network.toml from a genesis. It is separate from package genesis so that
// the deterministic core does not import the SDK.
package networkfile

import (
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/protocol"
)

// Build returns the network.toml that trusts the genesis validators. endpoints maps each
// ledger ID to the base URLs of its validators.
func Build(document *genesis.Genesis, endpoints map[string][]string) *netconfig.Network {
	network := &netconfig.Network{
		Version:        netconfig.NetworkFormatVersion,
		NetworkID:      document.ComputeNetworkID(),
		GenesisVersion: protocol.Version(document.Version).HeaderVersion(),
		GenesisTime:    document.Time,
	}
	for index := range document.Ledgers {
		view := genesis.View{Host: &document.Ledgers[index], Counterparty: &document.Ledgers[1-index]}
		ledger := netconfig.LedgerConfig{
			ID:            view.Host.ID,
			BlockInterval: view.Host.BlockInterval,
			Endpoints:     endpoints[view.Host.ID],
			Validators:    view.Host.Validators,
		}
		for _, denom := range view.ListDenoms() {
			ledger.Denoms = append(ledger.Denoms, netconfig.Denom{Name: denom.Name, MinimumFee: denom.MinimumFee})
		}
		network.Ledgers = append(network.Ledgers, ledger)
	}
	return network
}
