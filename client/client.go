// Package client is the Go SDK of proofrelay.
//
// It trusts the validator sets in a Network and no single validator. Every positive result (saved,
// credited, refunded, a balance, a deposit) is proven against a verified header. The one final
// negative result, StateNotIncluded, needs signed statements from more than a third of the voting
// power. A validator that is down, slow or lying costs time only: requests move on to the others.
//
// All methods are safe for concurrent use.
package client

import (
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/protocol"
)

// Client reaches both ledgers of a network.
type Client struct {
	ledgers    [2]*Ledger
	httpClient *http.Client
}

// Ledger reaches one ledger.
type Ledger struct {
	config       LedgerConfig
	identity     protocol.LedgerIdentity
	schedule     protocol.Schedule
	counterparty *Ledger
	endpoints    []*Endpoint
	// preferredIndex selects the endpoint that a request tries first: the last one that answered.
	preferredIndex atomic.Int64
	lastSubmitSlot atomic.Uint64
	trust          *trustStore
	// startTrustSync calls syncTrust once, and returns a channel that is closed when it has finished.
	startTrustSync func() <-chan struct{}
	tipCache       tipCache
}

// New returns a client of network. It opens connections on first use.
func New(network *Network) (*Client, error) {
	if err := network.Validate(); err != nil {
		return nil, err
	}
	httpClient, err := NewHTTPClient(network)
	if err != nil {
		return nil, err
	}
	client := &Client{httpClient: httpClient}
	for index, config := range network.Ledgers {
		identity := protocol.LedgerIdentity{NetworkID: network.NetworkID, LedgerID: config.ID, GenesisVersion: network.GenesisVersion}
		ledger := &Ledger{
			identity: identity,
			config:   config,
			schedule: protocol.Schedule{GenesisTime: network.GenesisTime, BlockInterval: config.BlockInterval.Duration},
			trust:    newTrustStore(identity, config.Validators),
		}
		for _, url := range config.Endpoints {
			ledger.endpoints = append(ledger.endpoints, newEndpoint(httpClient, url))
		}
		ledger.startTrustSync = sync.OnceValue(ledger.syncTrust)
		ledger.rotateEndpoint()
		client.ledgers[index] = ledger
	}
	client.ledgers[0].counterparty, client.ledgers[1].counterparty = client.ledgers[1], client.ledgers[0]
	return client, nil
}

// Open returns a client of the network in the network.toml at path.
func Open(path string) (*Client, error) {
	network, err := LoadNetwork(path)
	if err != nil {
		return nil, err
	}
	return New(network)
}

// Close closes the connections that no call is using.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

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

// Endpoints returns the ledger's validators, in the order of the network file.
func (l *Ledger) Endpoints() []*Endpoint { return l.endpoints }
