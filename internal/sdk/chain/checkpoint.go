package chain

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
)

// ExportCheckpoint returns the checkpoint at the verified tip of both ledgers.
func (c *Client) ExportCheckpoint(ctx context.Context) (*netconfig.Checkpoint, error) {
	var entries [2]netconfig.LedgerCheckpoint
	group, ctx := errgroup.WithContext(ctx)
	for index, ledger := range c.ledgers {
		group.Go(func() error {
			tip, err := ledger.GetTip(ctx)
			if err == nil {
				entries[index] = ledger.Tracker.NewCheckpoint(tip)
				entries[index].Validators = slices.Clone(entries[index].Validators)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return &netconfig.Checkpoint{
		Version: netconfig.CheckpointFormatVersion, NetworkID: c.ledgers[0].identity.NetworkID,
		Ledgers: map[string]netconfig.LedgerCheckpoint{c.ledgers[0].ID(): entries[0], c.ledgers[1].ID(): entries[1]},
	}, nil
}

// RefreshNetwork imports into network the checkpoint that a new client of it exports.
func RefreshNetwork(ctx context.Context, network *netconfig.Network, options ...remote.Option) error {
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
