package remote

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/endpoints/baseurl"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// Group is the set of endpoints of one ledger, with the state that their requests share.
type Group struct {
	ledgerID string
	schedule protocol.Schedule
	// sibling is the group of the other ledger. Both use the same connections.
	sibling     *Group
	Connections *Connections

	Roster trust.Roster
	// Gateways has one endpoint for each process of each operator.
	Gateways   []*Endpoint
	Validators []*Endpoint
	// Pool has both. If there are gateways, validators only complete a quorum or replace gateways that fail.
	Pool            *endpoints.Pool[*Endpoint]
	createServices  sync.Once
	lastSubmitSlot  atomic.Uint64
	RetryBudget     *endpoints.RetryBudget
	overloadBackoff endpoints.Backoff
	// linkCount grows while an archive reader follows parent hashes. See RepeatWhileLinking.
	linkCount atomic.Uint64
}

// NewGroups returns the groups of both ledgers of network, which must be valid. It opens no connection.
func NewGroups(network *netconfig.Network, connections *Connections) (groups [2]*Group) {
	for index := range groups {
		groups[index] = newGroup(network, &network.Ledgers[index], connections)
	}
	for index, group := range groups {
		group.sibling = groups[1-index]
		for gatewayIndex, gateway := range group.Gateways {
			gateway.Sibling = group.sibling.Gateways[gatewayIndex]
		}
	}
	// With the same order of gateways, both ledgers share connections and GetTips requests.
	for _, gateway := range groups[0].ListGatewaysInOrder() {
		groups[1].Pool.Demote(gateway.Sibling)
	}
	return groups
}

func newGroup(network *netconfig.Network, config *netconfig.LedgerConfig, connections *Connections) *Group {
	group := &Group{
		ledgerID:    config.ID,
		schedule:    protocol.Schedule{GenesisTime: network.GenesisTime, BlockInterval: config.BlockInterval.Duration},
		Connections: connections,
	}
	group.Roster = trust.Roster{
		ValidatorCount: len(config.Endpoints), OperatorCount: len(network.Gateways), HasSingleMember: len(config.Validators) == 1,
	}
	newEndpoint := func(listedURL string, party trust.Party) *Endpoint {
		base, _ := baseurl.Parse(listedURL) // New has validated it.
		return &Endpoint{URL: base.Text, HTTPClient: base.Authenticate(connections.HTTPClient), onRequest: connections.onRequest, Party: party}
	}
	for operatorIndex, urls := range network.ListGatewayOperators() {
		for _, url := range urls {
			gateway := newEndpoint(url, trust.Party{IsOperator: true, Index: operatorIndex})
			gateway.gatewayURL = gateway.URL
			gateway.URL += "/" + config.ID
			gateway.Socket = connections.addSocket(gateway.gatewayURL, gateway.HTTPClient)
			group.Gateways = append(group.Gateways, gateway)
		}
	}
	for validatorIndex, url := range config.Endpoints {
		group.Validators = append(group.Validators, newEndpoint(url, trust.Party{Index: validatorIndex}))
	}
	group.RetryBudget = endpoints.NewRetryBudget(group.Roster.CountParties())
	group.Pool = endpoints.NewPool(slices.Concat(group.Gateways, group.Validators), endpoints.Options[*Endpoint]{
		StableOrder: true,
		IsFallback:  func(endpoint *Endpoint) bool { return !endpoint.IsGateway() },
		GetGroup:    func(endpoint *Endpoint) any { return endpoint.Party },
		OnSuspend: func(endpoint *Endpoint, reason error) {
			if endpoint.IsGateway() {
				group.sibling.Pool.Suspend(endpoint.Sibling, reason)
			}
		},
	})
	return group
}

// ID returns the ledger's ID, which is also the prefix of its addresses.
func (g *Group) ID() string { return g.ledgerID }

// Schedule returns the ledger's slot schedule.
func (g *Group) Schedule() protocol.Schedule { return g.schedule }

// Endpoints returns the ledger's API at each gateway or, if the network file lists none, at each validator, in
// the order of the file.
func (g *Group) Endpoints() []*Endpoint {
	g.prepareServices()
	return g.ListPrimaryEndpoints()
}

// ValidatorEndpoints returns the validators of the network file, in its order. With gateways there may be none.
func (g *Group) ValidatorEndpoints() []*Endpoint {
	g.prepareServices()
	return g.Validators
}

func (g *Group) prepareServices() {
	g.createServices.Do(func() {
		for _, endpoint := range slices.Concat(g.Gateways, g.Validators) {
			endpoint.createServices()
		}
	})
}

// ListPrimaryEndpoints returns the gateways or, if there are none, the validators. Unlike Endpoints, it leaves their services unset.
func (g *Group) ListPrimaryEndpoints() []*Endpoint {
	if len(g.Gateways) > 0 {
		return g.Gateways
	}
	return g.Validators
}

// ListGatewaysInOrder returns the gateways in the order in which the next request tries them.
func (g *Group) ListGatewaysInOrder() []*Endpoint {
	return slices.DeleteFunc(g.Pool.ListInOrder(nil), func(endpoint *Endpoint) bool { return !endpoint.IsGateway() })
}

// IsQuorum reports whether agreeing, which are endpoints of this Ledger, are assumed to include an honest one.
func (g *Group) IsQuorum(agreeing []*Endpoint) bool {
	var tally trust.Tally
	for _, endpoint := range agreeing {
		tally.Add(endpoint.Party)
	}
	return g.Roster.IsQuorum(tally)
}
