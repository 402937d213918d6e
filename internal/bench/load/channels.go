package load

import (
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/workload"
)

// closeDelayBlocks lets the last transfers of a replaced channel be saved before its owner closes it.
const closeDelayBlocks = 5

// orderedChannels assigns the ordered channels of one direction to transfers, and replaces those that close.
// The direction's shared channel is that of accounts.ChannelOpenerIndex.
type orderedChannels struct {
	operations *operationQueue
	// offerTransfers receives the transfers that had to wait for a channel. It must not block.
	offerTransfers func(transfers []assignedTransfer)

	mutex        sync.Mutex
	bySender     map[uint64]*channelOwner
	byChannel    map[uint64]*channelOwner
	waitingCount int
}

// assignedTransfer is a transfer and its channel.
type assignedTransfer struct {
	workload.Transfer
	channelID uint64
}

type channelOwner struct {
	sender uint64
	// channelIDs holds the open channels. The first is in use, and has carried transferCount transfers.
	channelIDs    []uint64
	transferCount int
	// waiting holds the transfers that fell due while channelIDs was empty.
	waiting []assignedTransfer
}

// addOwner opens channelCount channels for sender. With a spare, a closed channel is replaced without waiting
// for a block.
func (c *orderedChannels) addOwner(sender uint64, channelCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bySender[sender] = &channelOwner{sender: sender}
	for range channelCount {
		c.openChannel(c.bySender[sender], 0)
	}
}

// openChannel opens a channel for owner, and then closes replacedID unless that is 0.
func (c *orderedChannels) openChannel(owner *channelOwner, replacedID uint64) {
	c.operations.openChannel(owner.sender, func(channelID uint64) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		owner.channelIDs = append(owner.channelIDs, channelID)
		c.byChannel[channelID] = owner
		if c.removeChannel(replacedID) != nil {
			c.operations.closeChannel(owner.sender, replacedID, c.operations.signer.getTip().Height+closeDelayBlocks)
		}
		for index := range owner.waiting {
			owner.waiting[index].channelID = channelID
		}
		for chunk := range slices.Chunk(owner.waiting, maxRequestTransfers) {
			c.offerTransfers(chunk)
		}
		c.waitingCount -= len(owner.waiting)
		owner.waiting = nil
	})
}

// removeChannel returns the former owner of channelID, or nil if the load does not use that channel.
func (c *orderedChannels) removeChannel(channelID uint64) *channelOwner {
	owner := c.byChannel[channelID]
	if owner != nil {
		delete(c.byChannel, channelID)
		owner.channelIDs = slices.DeleteFunc(owner.channelIDs, func(id uint64) bool { return id == channelID })
		owner.transferCount = 0
	}
	return owner
}

func (c *orderedChannels) replaceClosed(channelID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if owner := c.removeChannel(channelID); owner != nil {
		c.openChannel(owner, 0)
	}
}

// assignChannel returns false if transfer must wait for a channel. It then goes to offerTransfers later.
func (c *orderedChannels) assignChannel(transfer workload.Transfer) (assigned assignedTransfer, ok bool) {
	assigned.Transfer = transfer
	if transfer.Channel == workload.ChannelUnordered {
		return assigned, true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	owner := c.bySender[accounts.ChannelOpenerIndex]
	if transfer.Channel == workload.ChannelOwn {
		owner = c.bySender[transfer.Sender]
	}
	if len(owner.channelIDs) == 0 {
		owner.waiting = append(owner.waiting, assigned)
		c.waitingCount++
		return assigned, false
	}
	assigned.channelID = owner.channelIDs[0]
	owner.transferCount++
	if transfer.Channel == workload.ChannelOwn && owner.transferCount == transfer.TransfersPerChannel {
		c.openChannel(owner, assigned.channelID)
	}
	return assigned, true
}

func (c *orderedChannels) countWaiting() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.waitingCount
}
