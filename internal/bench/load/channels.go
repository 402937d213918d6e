package load

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// orderedChannel is the shared ordered channel of one direction. A spare is kept open, so that a
// closed channel is replaced without waiting for a block.
type orderedChannel struct {
	ledger    *client.Ledger
	currentID atomic.Uint64
	// closedID is the latest current channel that was seen closed. closures signals a change of it.
	closedID atomic.Uint64
	closures chan struct{}
}

func newOrderedChannel(ledger *client.Ledger) *orderedChannel {
	return &orderedChannel{ledger: ledger, closures: make(chan struct{}, 1)}
}

func signOpenChannel(ctx context.Context, ledger *client.Ledger, key protocol.PrivateKey) (protocol.SignedTransaction, error) {
	denom := ledger.Config().Denoms[0]
	return ledger.SignOperation(ctx, key, &protocol.OpenChannel{Ordered: true, Shared: true, FeeDenom: denom.Name, Fee: denom.MinimumFee}, 0)
}

// openChannel opens a shared ordered channel and returns its ID.
func openChannel(ctx context.Context, ledger *client.Ledger) (uint64, error) {
	var status *client.Status
	signed, err := signOpenChannel(ctx, ledger, accounts.DeriveChannelOpenerKey())
	if err == nil {
		status, err = ledger.SubmitAndWait(ctx, signed, client.WaitOptions{})
	}
	if err == nil && status.Included.Height == 0 {
		err = fmt.Errorf("transaction %s was not included", status.ID)
	}
	if err != nil {
		return 0, fmt.Errorf("open a channel on ledger %s: %w", ledger.ID(), err)
	}
	return status.ChannelID, nil
}

func (c *orderedChannel) openWithSpare(ctx context.Context) (spareID uint64, err error) {
	var channelIDs [2]uint64
	var group errgroup.Group
	for index := range channelIDs {
		group.Go(func() (err error) {
			channelIDs[index], err = openChannel(ctx, c.ledger)
			return err
		})
	}
	err = group.Wait()
	c.currentID.Store(channelIDs[0])
	return channelIDs[1], err
}

func (c *orderedChannel) markClosed(channelID uint64) {
	if channelID != c.currentID.Load() {
		return
	}
	c.closedID.Store(channelID)
	select {
	case c.closures <- struct{}{}:
	default:
	}
}

// replaceWhenClosed switches to the spare after each closure and opens another, until ctx ends.
func (c *orderedChannel) replaceWhenClosed(ctx context.Context, spareID uint64) {
	for ctx.Err() == nil {
		if c.closedID.Load() != c.currentID.Load() {
			select {
			case <-ctx.Done():
			case <-c.closures:
			}
			continue
		}
		slog.Info("replacing a closed ordered channel", "ledger", c.ledger.ID(), "closed", c.currentID.Swap(spareID), "replacement", spareID)
		// The wait fails only when ctx ends, which ends the loop too.
		_ = poll.WaitUntil(ctx, time.Second, func() bool {
			var err error
			spareID, err = openChannel(ctx, c.ledger)
			return err == nil
		})
	}
}

// OpenIdleChannels opens channels on ledger until it has at least count besides channel 0.
func OpenIdleChannels(ctx context.Context, ledger *client.Ledger, count int) error {
	key := accounts.DeriveChannelOpenerKey()
	// Channel IDs are consecutive, so the ID of the newest channel is the number of channels.
	for openCount := uint64(0); openCount < uint64(count); {
		transactions := make([]protocol.SignedTransaction, uint64(count)-openCount-1)
		var err error
		for index := 0; index < len(transactions) && err == nil; index++ {
			transactions[index], err = signOpenChannel(ctx, ledger, key)
		}
		if err == nil {
			_, err = ledger.Submit(ctx, transactions...) // The next round replaces what was rejected.
		}
		if err == nil {
			openCount, err = openChannel(ctx, ledger)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
