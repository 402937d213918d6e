package chain

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// Client holds both ledgers of a network, which share its connections.
type Client struct {
	ledgers     [2]*Ledger
	connections *remote.Connections
	headerCache *remote.HeaderCache
	// operatorIndexes is the result of Network.MapOperatorKeys, or nil if those keys cannot replace a connection.
	operatorIndexes map[protocol.PublicKey]int
}

// Ledger reads verified data of one ledger from the endpoints of its Group.
type Ledger struct {
	*remote.Group
	client       *Client
	config       netconfig.LedgerConfig
	identity     protocol.LedgerIdentity
	counterparty *Ledger

	pageLatency endpoints.Latency

	Tracker *trust.Tracker
	// confirmationSlot admits one goroutine at a time to ask for new claims, so that the others can use its answers.
	confirmationSlot chan struct{}
	history          history

	tipCache tipCache
	// getListedParameters returns those of the network file, which the caller must not modify.
	getListedParameters func() *protocol.LedgerParameters
	// latestClientUpdate caches FindLatestClientUpdate.
	latestClientUpdate atomic.Pointer[txstatus.Milestone]
	// WatchedGateway is where the latest wait ended, until GetBalances has used its connection.
	WatchedGateway atomic.Pointer[remote.Endpoint]
	// acceptsPaymentIDs caches a success of CheckPaymentIDs, and canSignPaymentIDs one of CheckSigningWithIDs.
	acceptsPaymentIDs, canSignPaymentIDs atomic.Bool
	// needsUpgradeProof makes tip requests ask for the evidence of CheckSigningWithIDs.
	needsUpgradeProof atomic.Bool
}

// New returns a client of network. It opens connections on first use.
func New(network *netconfig.Network, clientOptions ...remote.Option) (*Client, error) {
	if err := netconfig.ValidateStructure(network); err != nil {
		return nil, err
	}
	var settings remote.Settings
	for _, apply := range clientOptions {
		apply(&settings)
	}
	if settings.HeaderCache == nil {
		settings.HeaderCache = remote.NewHeaderCache()
	}
	connections, err := remote.NewConnections(network, settings)
	if err != nil {
		return nil, err
	}
	client := &Client{connections: connections, headerCache: settings.HeaderCache}
	connections.Online.Connect = func(ctx context.Context) { _ = client.openConnections(ctx) } // A failure is retried.
	client.operatorIndexes = netconfig.SelectUsableKeys(network)
	for index, group := range remote.NewGroups(network, connections) {
		client.ledgers[index] = client.newLedger(network, network.Ledgers[index], group)
	}
	client.ledgers[0].counterparty, client.ledgers[1].counterparty = client.ledgers[1], client.ledgers[0]
	return client, nil
}

func (c *Client) newLedger(network *netconfig.Network, config netconfig.LedgerConfig, group *remote.Group) *Ledger {
	identity := protocol.LedgerIdentity{NetworkID: network.NetworkID, LedgerID: config.ID, GenesisVersion: network.GenesisVersion}
	ledger := &Ledger{
		client:   c,
		config:   config,
		identity: identity,
		Group:    group,

		confirmationSlot: make(chan struct{}, 1),
	}
	ledger.getListedParameters = sync.OnceValue(func() *protocol.LedgerParameters { return netconfig.BuildParameters(&ledger.config) })
	ledger.history.getReader = sync.OnceValue(ledger.newArchiveReader)
	ledger.Tracker = trust.NewTracker(identity, config.Validators, ledger.Roster)
	if config.Checkpoint != nil {
		ledger.Tracker.AddCheckpoint(*config.Checkpoint)
	}
	return ledger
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
	return nil, netconfig.RejectLedgerID(ledgerID, c.ledgers[0].ID(), c.ledgers[1].ID())
}

// Identity returns the identity by which the ledger's headers verify.
func (l *Ledger) Identity() protocol.LedgerIdentity { return l.identity }

// Config returns the ledger's entry in the network file. The caller must not modify it.
func (l *Ledger) Config() *netconfig.LedgerConfig { return &l.config }

// Counterparty returns the other ledger.
func (l *Ledger) Counterparty() *Ledger { return l.counterparty }

// Route returns the direction from this ledger to the other.
func (l *Ledger) Route() protocol.Route {
	return protocol.Route{NetworkID: l.identity.NetworkID, SourceID: l.ID(), DestinationID: l.counterparty.ID()}
}

// Connect opens the connections that a transfer needs, and keeps them until Close. If it loses the last socket to a
// gateway, it connects again in the background. It is optional: it saves the handshakes of the first transfer. Its error
// matches ErrOverloaded if the gateways refuse new wallets.
func (c *Client) Connect(ctx context.Context) error {
	c.connections.Online.Enable()
	return c.openConnections(ctx)
}

func (c *Client) openConnections(ctx context.Context) error {
	_, err := c.ledgers[0].retryTipQuery(ctx, forSigning, func(_ SigningTip, err error) bool { return err == nil })
	return err
}

// Close closes all connections. A later call opens new ones.
func (c *Client) Close() { c.connections.CloseAll() }
