package relaypool

import (
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

// section is a part of the pool with its own capacity.
type section int

const (
	evidenceSection section = iota
	deliverySection
	// waitingSection holds ordered batches with a predecessor that is neither delivered nor pooled, or that the
	// backlog's part of deliverySection has no capacity for.
	waitingSection
	settlementSection
	pruningSection
	sectionCount
)

var sectionNames = [sectionCount]string{"evidence", "delivery", "waiting", "settlement", "pruning"}

// usage is the size of a section, or its limit.
type usage struct {
	messageCount, packetCount, byteCount int
}

func getSection(kind protocol.RelayKind) section {
	switch kind {
	case protocol.RelayReceiveBatch:
		return deliverySection
	case protocol.RelayAcknowledgeBatch, protocol.RelayTimeoutBatch:
		return settlementSection
	case protocol.RelayPruneReceipts:
		return pruningSection
	default:
		return evidenceSection
	}
}

// entry is a pooled message other than a header.
type entry struct {
	relay   *ledger.Relay
	rank    rank
	section section
	// admittedHeight is the finalized height at the time of admission.
	admittedHeight uint64
}

// messageTable holds the entries by key. usages is always the sum of their sizes, by section.
type messageTable struct {
	entries map[protocol.RelayKey]*entry
	usages  [sectionCount]usage
	limits  [sectionCount]usage
	// recentReserve is the capacity beyond the limits of deliverySection that only recent batches may
	// use. It equals their reserved share of a block.
	recentReserve usage
}

func newMessageTable() messageTable {
	return messageTable{entries: make(map[protocol.RelayKey]*entry)}
}

// setLimits lets the pool fill each lane of a block. Only deliveries carry packets.
func (t *messageTable) setLimits(block ledger.BlockLimits) {
	t.limits = [sectionCount]usage{
		evidenceSection: {messageCount: 4, byteCount: 1 << 20},
		deliverySection: {
			messageCount: 2 * ledger.MaxBlockBatches, packetCount: block.MaxDeliveredPackets * 5 / 4, byteCount: block.MaxDeliveryBytes,
		},
		// Concurrent uploads arrive in any order, so this holds a whole source block of the ordered stream.
		waitingSection: {
			messageCount: ledger.MaxBlockBatches / 2, packetCount: block.MaxDeliveredPackets / 3, byteCount: block.MaxDeliveryBytes / 3,
		},
		settlementSection: {messageCount: 2 * ledger.MaxBlockBatches, byteCount: 64 << 20},
		pruningSection:    {messageCount: 2 * ledger.MaxBlockPrunings, byteCount: 16 << 20},
	}
	t.recentReserve = usage{
		messageCount: ledger.MaxBlockBatches / ledger.RecentShareDivisor,
		packetCount:  block.MaxDeliveredPackets / ledger.RecentShareDivisor,
		byteCount:    block.MaxDeliveryBytes / ledger.RecentShareDivisor,
	}
}

// isFull reports whether target has reached its limits plus reserve.
func (t *messageTable) isFull(target section, reserve usage) bool {
	return t.usages[target].reaches(t.limits[target], reserve)
}

func (u *usage) reaches(limit, reserve usage) bool {
	return u.messageCount >= limit.messageCount+reserve.messageCount ||
		u.packetCount > limit.packetCount+reserve.packetCount ||
		u.byteCount >= limit.byteCount+reserve.byteCount
}

// addEntry adds the size of changed, multiplied by sign.
func (u *usage) addEntry(changed *entry, sign int) {
	u.messageCount += sign
	u.packetCount += sign * changed.relay.Message.Batch.PacketCount
	u.byteCount += sign * changed.relay.Size()
}

// putEntry stores added, and removes any entry with the same key.
func (t *messageTable) putEntry(added *entry) {
	t.removeKey(added.relay.Key())
	t.entries[added.relay.Key()] = added
	t.updateUsage(added, 1)
}

func (t *messageTable) removeKey(key protocol.RelayKey) {
	if removed := t.entries[key]; removed != nil {
		delete(t.entries, key)
		t.updateUsage(removed, -1)
	}
}

func (t *messageTable) moveEntry(moved *entry, target section) {
	t.updateUsage(moved, -1)
	moved.section = target
	t.updateUsage(moved, 1)
}

func (t *messageTable) updateUsage(changed *entry, sign int) {
	t.usages[changed.section].addEntry(changed, sign)
}

// hasDeliverablePredecessor reports whether the batch before key can run in the next block.
func (t *messageTable) hasDeliverablePredecessor(key protocol.RelayKey) bool {
	key.Index--
	predecessor := t.entries[key]
	return predecessor != nil && predecessor.section == deliverySection
}

// promoteSuccessors makes the consecutive batches that waited for key deliverable, and returns their number.
func (t *messageTable) promoteSuccessors(key protocol.RelayKey) (promotedCount int) {
	for key.Index++; t.entries[key] != nil && t.entries[key].section == waitingSection; key.Index++ {
		t.moveEntry(t.entries[key], deliverySection)
		promotedCount++
	}
	return promotedCount
}

func (t *messageTable) listInBlockOrder() []*entry {
	return slices.SortedFunc(maps.Values(t.entries), func(left, right *entry) int {
		return ledger.CompareRelays(left.relay, right.relay)
	})
}

// listProofHeights returns the set of heights whose headers the entries need.
func (t *messageTable) listProofHeights() map[uint64]bool {
	heights := make(map[uint64]bool)
	for _, pooled := range t.entries {
		heights[pooled.relay.Message.Height] = true
	}
	return heights
}
