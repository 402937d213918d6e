// Package client is the Go SDK of proofrelay.
//
// It trusts the validator sets in a Network and no single validator or gateway. Every positive result (saved,
// credited, refunded, a balance, a deposit) is proven against a verified header. The one final
// negative result, StateNotIncluded, needs signed attestations from more than a third of the voting
// power. An endpoint that is down, slow or lying costs time only: requests move on to the others.
//
// All methods are safe for concurrent use.
package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/endpoints/baseurl"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// Client reaches both ledgers of a network.
type Client struct {
	ledgers     [2]*Ledger
	connections *connections
	headerCache *HeaderCache
	// operatorIndexes is the result of Network.MapOperatorKeys, or nil if those keys cannot replace a connection.
	operatorIndexes map[protocol.PublicKey]int
	// onRequest may be nil.
	onRequest func(method string)
}

// Ledger reaches one ledger.
type Ledger struct {
	client       *Client
	config       LedgerConfig
	identity     protocol.LedgerIdentity
	schedule     protocol.Schedule
	counterparty *Ledger

	roster trust.Roster
	// gateways has one endpoint for each process of each operator.
	gateways   []*Endpoint
	validators []*Endpoint
	// pool has both. If there are gateways, validators only complete a quorum or replace gateways that fail.
	pool            *endpoints.Pool[*Endpoint]
	createServices  sync.Once
	lastSubmitSlot  atomic.Uint64
	pageLatency     endpoints.Latency
	retryBudget     *endpoints.RetryBudget
	overloadBackoff endpoints.Backoff

	tracker *trust.Tracker
	// confirmationSlot admits one goroutine at a time to ask for new claims, so that the others can use its answers.
	confirmationSlot chan struct{}
	history          history

	tipCache tipCache
	// getListedParameters returns those of the network file, which the caller must not modify.
	getListedParameters func() *protocol.LedgerParameters
	// latestClientUpdate caches findLatestClientUpdate.
	latestClientUpdate atomic.Pointer[Milestone]
	// watchedGateway is where the latest wait ended, until GetBalances has used its connection.
	watchedGateway atomic.Pointer[Endpoint]
	sequencedWaits sequencedWaits
	// acceptsPaymentIDs caches a success of CheckPaymentIDs, and canSignPaymentIDs one of checkSigningWithIDs.
	acceptsPaymentIDs, canSignPaymentIDs atomic.Bool
	// needsUpgradeProof makes tip requests ask for the evidence of checkSigningWithIDs.
	needsUpgradeProof atomic.Bool
}

// New returns a client of network. It opens connections on first use.
func New(network *Network, clientOptions ...Option) (*Client, error) {
	if err := network.validateStructure(); err != nil {
		return nil, err
	}
	var settings options
	for _, apply := range clientOptions {
		apply(&settings)
	}
	if settings.headerCache == nil {
		settings.headerCache = NewHeaderCache()
	}
	connections, err := newConnections(network, settings)
	if err != nil {
		return nil, err
	}
	client := &Client{connections: connections, headerCache: settings.headerCache, onRequest: settings.onRequest}
	connections.online.IsConnected = connections.hasOpenSocket
	connections.online.Connect = func(ctx context.Context) { _ = client.openConnections(ctx) } // A failure is retried.
	client.operatorIndexes = network.selectUsableKeys()
	for index, config := range network.Ledgers {
		client.ledgers[index] = client.newLedger(network, config)
	}
	for index, ledger := range client.ledgers {
		ledger.counterparty = client.ledgers[1-index]
		for gatewayIndex, gateway := range ledger.gateways {
			gateway.sibling = ledger.counterparty.gateways[gatewayIndex]
		}
	}
	// With the same order of gateways, both ledgers share connections and GetTips requests.
	for _, gateway := range client.ledgers[0].listGatewaysInOrder() {
		client.ledgers[1].pool.Demote(gateway.sibling)
	}
	return client, nil
}

func (c *Client) newLedger(network *Network, config LedgerConfig) *Ledger {
	identity := protocol.LedgerIdentity{NetworkID: network.NetworkID, LedgerID: config.ID, GenesisVersion: network.GenesisVersion}
	ledger := &Ledger{
		client:   c,
		config:   config,
		identity: identity,
		schedule: protocol.Schedule{GenesisTime: network.GenesisTime, BlockInterval: config.BlockInterval.Duration},

		confirmationSlot: make(chan struct{}, 1),
	}
	ledger.getListedParameters = sync.OnceValue(ledger.config.buildParameters)
	ledger.history.getReader = sync.OnceValue(ledger.newArchiveReader)
	ledger.roster = trust.Roster{
		ValidatorCount: len(config.Endpoints), OperatorCount: len(network.Gateways), HasSingleMember: len(config.Validators) == 1,
	}
	ledger.tracker = trust.NewTracker(identity, config.Validators, ledger.roster)
	if config.Checkpoint != nil {
		ledger.tracker.AddCheckpoint(*config.Checkpoint)
	}
	newEndpoint := func(listedURL string, party trust.Party) *Endpoint {
		base, _ := baseurl.Parse(listedURL) // New has validated it.
		return &Endpoint{URL: base.Text, HTTPClient: base.Authenticate(c.connections.httpClient), onRequest: c.onRequest, party: party}
	}
	for operatorIndex, urls := range network.ListGatewayOperators() {
		for _, url := range urls {
			gateway := newEndpoint(url, trust.Party{IsOperator: true, Index: operatorIndex})
			gateway.gatewayURL = gateway.URL
			gateway.URL += "/" + config.ID
			gateway.socket = c.connections.addSocket(gateway.gatewayURL, gateway.HTTPClient)
			ledger.gateways = append(ledger.gateways, gateway)
		}
	}
	for validatorIndex, url := range config.Endpoints {
		ledger.validators = append(ledger.validators, newEndpoint(url, trust.Party{Index: validatorIndex}))
	}
	ledger.retryBudget = endpoints.NewRetryBudget(ledger.roster.CountParties())
	ledger.pool = endpoints.NewPool(slices.Concat(ledger.gateways, ledger.validators), endpoints.Options[*Endpoint]{
		StableOrder: true,
		IsFallback:  func(endpoint *Endpoint) bool { return !endpoint.IsGateway() },
		GetGroup:    func(endpoint *Endpoint) any { return endpoint.party },
		OnSuspend: func(endpoint *Endpoint, reason error) {
			if endpoint.IsGateway() {
				ledger.counterparty.pool.Suspend(endpoint.sibling, reason)
			}
		},
	})
	return ledger
}

// Open returns a client of the network in the network.toml at path.
func Open(path string, options ...Option) (*Client, error) {
	network, err := LoadNetwork(path)
	if err != nil {
		return nil, err
	}
	return New(network, options...)
}

// Ledgers returns both ledgers, in the order of the network file.
func (c *Client) Ledgers() [2]*Ledger { return c.ledgers }

// GetLedger returns the ledger ledgerID.
func (c *Client) GetLedger(ledgerID string) (*Ledger, error) {
	for _, ledger := range c.ledgers {
		if ledger.ID() == ledgerID {
			return ledger, nil
		}
	}
	return nil, rejectLedgerID(ledgerID, c.ledgers[0].ID(), c.ledgers[1].ID())
}

// ID returns the ledger's ID, which is also the prefix of its addresses.
func (l *Ledger) ID() string { return l.config.ID }

// Identity returns the identity by which the ledger's headers verify.
func (l *Ledger) Identity() protocol.LedgerIdentity { return l.identity }

// Config returns the ledger's entry in the network file. The caller must not modify it.
func (l *Ledger) Config() *LedgerConfig { return &l.config }

// Schedule returns the ledger's slot schedule.
func (l *Ledger) Schedule() protocol.Schedule { return l.schedule }

// Counterparty returns the other ledger.
func (l *Ledger) Counterparty() *Ledger { return l.counterparty }

// Route returns the direction from this ledger to the other.
func (l *Ledger) Route() protocol.Route {
	return protocol.Route{NetworkID: l.identity.NetworkID, SourceID: l.ID(), DestinationID: l.counterparty.ID()}
}

// Endpoints returns the ledger's API at each gateway or, if the network file lists none, at each validator, in
// the order of the file.
func (l *Ledger) Endpoints() []*Endpoint {
	l.prepareServices()
	return l.listPrimaryEndpoints()
}

// ValidatorEndpoints returns the validators of the network file, in its order. With gateways there may be none.
func (l *Ledger) ValidatorEndpoints() []*Endpoint {
	l.prepareServices()
	return l.validators
}

func (l *Ledger) prepareServices() {
	l.createServices.Do(func() {
		for _, endpoint := range slices.Concat(l.gateways, l.validators) {
			endpoint.createServices()
		}
	})
}

func (l *Ledger) listPrimaryEndpoints() []*Endpoint {
	if len(l.gateways) > 0 {
		return l.gateways
	}
	return l.validators
}

func (l *Ledger) listGatewaysInOrder() []*Endpoint {
	return slices.DeleteFunc(l.pool.ListInOrder(nil), func(endpoint *Endpoint) bool { return !endpoint.IsGateway() })
}
