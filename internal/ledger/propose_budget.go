package ledger

import "math"

const (
	// itemOverhead bounds the bytes of an item beyond its envelope, including the
	// framing that consensus adds.
	itemOverhead = 48
	trailerBytes = 256 + itemOverhead
)

// itemCost is what one item takes from a proposalBudget.
type itemCost struct {
	itemWeight
	encodedBytes int64
}

func newItemCost(weight itemWeight, envelopeSize int) itemCost {
	return itemCost{itemWeight: weight, encodedBytes: int64(envelopeSize + itemOverhead)}
}

// proposalBudget keeps a proposal within the lane limits and within ProposalOptions.MaxBytes.
type proposalBudget struct {
	options        ProposalOptions
	usage          blockUsage
	encodedBytes   [laneCount]int64
	remainingBytes int64
	// extraDeliveryBytes is what deliveries may use beyond their share of MaxBytes.
	extraDeliveryBytes int64
}

func newProposalBudget(options ProposalOptions, limits *BlockLimits) proposalBudget {
	if options.MaxBytes <= 0 {
		options.MaxBytes = math.MaxInt64
	}
	if options.PacketBudget <= 0 {
		options.PacketBudget = math.MaxInt32
	}
	return proposalBudget{options: options, usage: blockUsage{limits: limits}, remainingBytes: options.MaxBytes - trailerBytes}
}

func (b *proposalBudget) getMaxEncodedBytes(target lane) int64 {
	share := b.options.MaxBytes / 16 * laneProperties[target].sixteenths
	if target == deliveryLane {
		return share + b.extraDeliveryBytes
	}
	return share
}

// extendDeliveryLane gives deliveries the bytes that neither the other messages nor a full lane of bundles can use.
// A halt leaves one batch per source block, so proofs fill the deliveries' own share long before packets fill the lane.
// The result does not depend on the block's bundles, which a preview selects after its relay messages.
func (b *proposalBudget) extendDeliveryLane(messages []*Relay) {
	neededBytes := [laneCount]int64{transactionLane: MaxBlockBundles * itemOverhead}
	for _, relay := range messages {
		neededBytes[relay.getLane()] += int64(len(relay.Envelope) + itemOverhead)
	}
	for other := deliveryLane + 1; other < laneCount; other++ {
		b.extraDeliveryBytes += max(0, b.getMaxEncodedBytes(other)-neededBytes[other])
	}
}

// hasFilledShare reports whether a lane has reached 1/divisor of any of its limits.
func (b *proposalBudget) hasFilledShare(target lane, divisor int) bool {
	usage := &b.usage.lanes[target]
	limit := b.usage.limits.getLaneLimit(target)
	return usage.itemCount >= limit.itemCount/divisor ||
		usage.entryCount >= limit.entryCount/divisor ||
		usage.byteCount >= limit.byteCount/divisor ||
		b.encodedBytes[target] >= b.getMaxEncodedBytes(target)/int64(divisor)
}

func (b *proposalBudget) hasCapacity(cost itemCost) bool {
	return b.usage.hasCapacity(cost.itemWeight) &&
		cost.encodedBytes <= min(b.remainingBytes, b.getMaxEncodedBytes(cost.lane)-b.encodedBytes[cost.lane])
}

func (b *proposalBudget) countPackets(target lane) int { return b.usage.lanes[target].entryCount }

func (b *proposalBudget) reserveCapacity(cost itemCost) {
	b.usage.addItem(cost.itemWeight)
	b.encodedBytes[cost.lane] += cost.encodedBytes
	b.remainingBytes -= cost.encodedBytes
}
