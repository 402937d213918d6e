package genesis

import "github.com/proofrelay/proofrelay/client"

// BuildNetwork returns the network.toml that trusts the genesis validators. endpoints maps each
// ledger ID to the base URLs of its validators.
func (g *Genesis) BuildNetwork(endpoints map[string][]string) *client.Network {
	network := &client.Network{Version: client.NetworkFormatVersion, GenesisTime: g.Time}
	for index := range g.Ledgers {
		view := View{Host: &g.Ledgers[index], Counterparty: &g.Ledgers[1-index]}
		ledger := client.LedgerConfig{
			ID:            view.Host.ID,
			BlockInterval: view.Host.BlockInterval,
			Endpoints:     endpoints[view.Host.ID],
			Validators:    view.Host.Validators,
		}
		for _, denom := range view.ListDenoms() {
			ledger.Denoms = append(ledger.Denoms, client.Denom(denom))
		}
		network.Ledgers = append(network.Ledgers, ledger)
	}
	return network
}
