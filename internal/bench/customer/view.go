package customer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	viewPollInterval = 5 * time.Millisecond
	reconnectDelay   = 200 * time.Millisecond
)

// ledgerView is what a customer knows about one ledger. It is safe for concurrent use.
type ledgerView struct {
	ledger *client.Ledger
	// tip is nil until the first block has arrived.
	tip atomic.Pointer[tip]

	mutex sync.Mutex
	// channelIDs holds the customer's open channels, the least recently used first.
	channelIDs []uint64
}

type tip struct {
	*lightclient.Header
	summary *protocol.BlockSummary
}

// followBlocks follows the tip and the channels of opener until ctx ends.
func (v *ledgerView) followBlocks(ctx context.Context, opener protocol.Address) {
	for poll.Sleep(ctx, reconnectDelay) == nil {
		first, err := v.ledger.WaitForBlock(ctx, 0)
		if err != nil {
			continue
		}
		for block, err := range v.ledger.FollowEvents(ctx, first.Height(), protocol.EventChannelsChanged, protocol.EventBlockSummary) {
			if err == nil {
				v.applyBlock(block, opener)
			}
		}
	}
}

func (v *ledgerView) applyBlock(block *client.Block, opener protocol.Address) {
	var openedIDs []uint64
	isClosed := make(map[uint64]bool)
	for _, event := range block.Events {
		switch event := event.(type) {
		case *protocol.BlockSummary:
			v.tip.Store(&tip{Header: block.Header, summary: event})
		case *protocol.ChannelsChanged:
			for _, change := range event.Changes {
				if change.Opener == opener && change.Kind == protocol.ChannelOpened {
					openedIDs = append(openedIDs, change.ChannelID)
				} else if change.Opener == opener {
					isClosed[change.ChannelID] = true
				}
			}
		}
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.channelIDs = slices.DeleteFunc(append(openedIDs, v.channelIDs...), func(channelID uint64) bool { return isClosed[channelID] })
}

// selectChannel returns the least recently used channel, or channel 0 while none is open.
func (v *ledgerView) selectChannel() uint64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.channelIDs) == 0 {
		return 0
	}
	channelID := v.channelIDs[0]
	v.channelIDs = append(v.channelIDs[1:], channelID)
	return channelID
}

func (v *ledgerView) waitForBlock(ctx context.Context, afterHeight uint64) error {
	return poll.WaitUntil(ctx, viewPollInterval, func() bool {
		latest := v.tip.Load()
		return ctx.Err() == nil && latest != nil && latest.Height() > afterHeight
	})
}
