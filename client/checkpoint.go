package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// CheckpointFormatVersion is the version of a Checkpoint.
const CheckpointFormatVersion = 1

// LedgerCheckpoint is a ledger's validator set after a verified block.
type LedgerCheckpoint = trust.Checkpoint

// Checkpoint is what a client has verified about the validator sets of a network. A client that starts from it downloads
// and verifies only the later set changes. It is trusted like the network file, so store it where only its owner can
// write. It can be encoded as JSON.
type Checkpoint struct {
	Version   int           `json:"version"`
	NetworkID protocol.Hash `json:"network_id"`
	// Ledgers is keyed by ledger ID.
	Ledgers map[string]LedgerCheckpoint `json:"ledgers"`
}

// ExportCheckpoint returns the checkpoint at the verified tip of both ledgers.
func (c *Client) ExportCheckpoint(ctx context.Context) (*Checkpoint, error) {
	var entries [2]LedgerCheckpoint
	group, ctx := errgroup.WithContext(ctx)
	for index, ledger := range c.ledgers {
		group.Go(func() error {
			tip, err := ledger.GetTip(ctx)
			if err == nil {
				entries[index] = ledger.tracker.NewCheckpoint(tip)
				entries[index].Validators = slices.Clone(entries[index].Validators)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return &Checkpoint{
		Version: CheckpointFormatVersion, NetworkID: c.ledgers[0].identity.NetworkID,
		Ledgers: map[string]LedgerCheckpoint{c.ledgers[0].ID(): entries[0], c.ledgers[1].ID(): entries[1]},
	}, nil
}

// ImportCheckpoint makes later clients of n start from checkpoint. A ledger keeps its own checkpoint if that is at least
// as high. LedgerConfig.Validators stays, so older blocks remain verifiable. An error leaves n unchanged.
func (n *Network) ImportCheckpoint(checkpoint *Checkpoint) error {
	if err := tomlfile.CheckVersion(checkpoint.Version, CheckpointFormatVersion); err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	if n.NetworkID.IsZero() {
		return ErrNetworkFileOutdated
	}
	if checkpoint.NetworkID != n.NetworkID {
		return protocol.Rejectf(protocol.CodeWrongNetwork, "network_id", checkpoint.NetworkID, "the network file has %s", n.NetworkID)
	}
	ledgers := slices.Clone(n.Ledgers)
	for index := range ledgers {
		ledger := &ledgers[index]
		entry := checkpoint.Ledgers[ledger.ID]
		if err := validateCheckpoint(&entry); err != nil {
			return fmt.Errorf("ledger %s: %w", ledger.ID, err)
		}
		if ledger.Checkpoint == nil || ledger.Checkpoint.Height < entry.Height {
			ledger.Checkpoint = &entry
		}
	}
	n.Ledgers = ledgers
	return nil
}

// RefreshNetwork imports into network the checkpoint that a new client of it exports.
func RefreshNetwork(ctx context.Context, network *Network, options ...Option) error {
	sdk, err := New(network, options...)
	if err != nil {
		return err
	}
	defer sdk.Close()
	checkpoint, err := sdk.ExportCheckpoint(ctx)
	if err != nil {
		return err
	}
	return network.ImportCheckpoint(checkpoint)
}

// validateCheckpoint accepts nil. A tracker makes the costly check of the keys before it first uses them.
func validateCheckpoint(checkpoint *LedgerCheckpoint) error {
	if checkpoint == nil {
		return nil
	}
	if checkpoint.Height == 0 {
		return errors.New("checkpoint.height is missing or 0")
	}
	if err := checkpoint.Validators.Validate(); err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	return nil
}
