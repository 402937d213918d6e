package client

import (
	"context"
	"sync"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/sdk/txwait"
	"github.com/proofrelay/proofrelay/protocol"
)

// Client reaches both ledgers of a network.
type Client struct {
	inner   *chain.Client
	ledgers [2]Ledger
}

// Ledger reaches one ledger.
type Ledger struct {
	// handle refers to inner, for chain.Unwrap.
	handle
	inner        *chain.Ledger
	counterparty *Ledger
	submitter    txwait.Submitter

	// createEndpoints sets both lists on first use, because most clients need neither.
	createEndpoints               sync.Once
	endpoints, validatorEndpoints []*Endpoint
}

// handle keeps the embedded field unexported.
type handle = chain.Handle

// New returns a client of network. It opens connections on first use.
func New(network *Network, options ...Option) (*Client, error) {
	inner, err := chain.New(network, options...)
	if err != nil {
		return nil, err
	}
	client := &Client{inner: inner}
	for index, ledger := range inner.Ledgers() {
		client.ledgers[index] = Ledger{
			handle: chain.NewHandle(ledger), inner: ledger, counterparty: &client.ledgers[1-index], submitter: txwait.Submitter{Ledger: ledger},
		}
	}
	return client, nil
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
func (c *Client) Ledgers() [2]*Ledger { return [2]*Ledger{&c.ledgers[0], &c.ledgers[1]} }

// GetLedger returns the ledger ledgerID.
func (c *Client) GetLedger(ledgerID string) (*Ledger, error) {
	ledger, err := c.inner.GetLedger(ledgerID)
	return c.wrapLedger(ledger), err
}

// FindStatus returns the status of a transaction whose ledger is not known, and that ledger. The
// ledger is nil if the status is StateUnknown on both, and unproven until the transaction is included.
func (c *Client) FindStatus(ctx context.Context, id protocol.Hash) (*Status, *Ledger, error) {
	status, ledger, err := txquery.FindStatus(ctx, c.inner, id)
	return status, c.wrapLedger(ledger), err
}

// wrapLedger returns nil for nil.
func (c *Client) wrapLedger(inner *chain.Ledger) *Ledger {
	for _, ledger := range c.Ledgers() {
		if ledger.inner == inner {
			return ledger
		}
	}
	return nil
}

// Counterparty returns the other ledger.
func (l *Ledger) Counterparty() *Ledger { return l.counterparty }
