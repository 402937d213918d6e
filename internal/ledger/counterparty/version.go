package counterparty

import (
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// StartAtVersion2 returns the client of a counterparty whose block 1 has version 2 and limits.
func (c *Client) StartAtVersion2(limits protocol.LedgerLimits) *Client {
	next := *c
	next.activationHeight = 1
	next.maxTransactionsPerSecond = limits.MaxTransactionsPerSecond
	return &next
}

// ActivationHeight returns the counterparty's first height of version 2, or 0 if none is verified.
func (c *Client) ActivationHeight() uint64 { return c.activationHeight }

// RecoveryID returns the protocol.Trailer.RecoveryID of the latest verified header.
func (c *Client) RecoveryID() protocol.Hash { return c.recoveryID }

// MaxTransactionsPerSecond returns the counterparty's limit, or 0 while it is at version 1.
func (c *Client) MaxTransactionsPerSecond() uint64 { return c.maxTransactionsPerSecond }

// CheckHeaderVersion refuses a version 1 header at or above the counterparty's activation height.
func (c *Client) CheckHeaderVersion(height uint64, version protocol.Version) error {
	if version == protocol.Version1 && c.activationHeight != 0 && height >= c.activationHeight {
		return fmt.Errorf("%w: header %d has protocol version 1, but version 2 is active from height %d",
			lightclient.ErrWrongNetwork, height, c.activationHeight)
	}
	return nil
}

// applyVersion checks the version of the verified header at height, and records its activation height in c.
// The lowest one wins, so a forged one cannot outlast a recovery as a way in for version 1 headers.
func (c *Client) applyVersion(height uint64, trailer *protocol.Trailer) error {
	if trailer.Version() == protocol.Version1 {
		return c.CheckHeaderVersion(height, protocol.Version1)
	}
	if c.activationHeight == 0 || trailer.ActivationHeight < c.activationHeight {
		c.activationHeight = trailer.ActivationHeight
		c.roots = slices.DeleteFunc(slices.Clone(c.roots), func(entry verifiedRoot) bool {
			return c.CheckHeaderVersion(entry.height, entry.version) != nil
		})
	}
	return nil
}
