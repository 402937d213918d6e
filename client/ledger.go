package client

import (
	"context"

	"github.com/proofrelay/proofrelay/protocol"
)

// ID returns the ledger's ID, which is also the prefix of its addresses.
func (l *Ledger) ID() string {
	return l.inner.ID()
}

// Schedule returns the ledger's slot schedule.
func (l *Ledger) Schedule() protocol.Schedule {
	return l.inner.Schedule()
}

// Connect opens the connections that a transfer needs, and keeps them until Close. If it loses the last socket to a
// gateway, it connects again in the background. It is optional: it saves the handshakes of the first transfer. Its error
// matches ErrOverloaded if the gateways refuse new wallets.
func (c *Client) Connect(ctx context.Context) error {
	return c.inner.Connect(ctx)
}

// Close closes all connections. A later call opens new ones.
func (c *Client) Close() {
	c.inner.Close()
}

// Identity returns the identity by which the ledger's headers verify.
func (l *Ledger) Identity() protocol.LedgerIdentity {
	return l.inner.Identity()
}

// Config returns the ledger's entry in the network file. The caller must not modify it.
func (l *Ledger) Config() *LedgerConfig {
	return l.inner.Config()
}

// Route returns the direction from this ledger to the other.
func (l *Ledger) Route() protocol.Route {
	return l.inner.Route()
}
