package ledger

import "github.com/proofrelay/proofrelay/protocol"

const (
	// itemOverhead bounds the bytes of an item beyond its envelope and inline body, including the
	// framing that consensus adds.
	itemOverhead = 48
	trailerBytes = 1 + 3*protocol.HashSize + itemOverhead
)

// itemCost is what one item takes from a proposalBudget.
type itemCost struct {
	itemWeight
	encodedBytes int64
}

func newItemCost(weight itemWeight, item protocol.BlockItem) itemCost {
	return itemCost{itemWeight: weight, encodedBytes: int64(len(item.Envelope) + len(item.Body) + itemOverhead)}
}

// proposalBudget keeps a proposal within the lane limits and within ProposalOptions.MaxBytes.
type proposalBudget struct {
	options        ProposalOptions
	usage          blockUsage
	encodedBytes   [laneCount]int64
	remainingBytes int64
}

func (b *proposalBudget) getBundleCost(bundle *Bundle) itemCost {
	return newItemCost(weighBundle(bundle), bundle.BuildItem(b.options.InlineBodies))
}

func (b *proposalBudget) getMaxEncodedBytes(target lane) int64 {
	return b.options.MaxBytes / 16 * laneProperties[target].sixteenths
}

// hasFilledShare reports whether a lane has reached 1/divisor of any of its limits.
func (b *proposalBudget) hasFilledShare(target lane, divisor int) bool {
	usage := &b.usage[target]
	return usage.itemCount >= laneProperties[target].maxItems/divisor ||
		usage.entryCount >= MaxBlockTransactions/divisor ||
		usage.byteCount >= MaxLaneBytes/divisor ||
		b.encodedBytes[target] >= b.getMaxEncodedBytes(target)/int64(divisor)
}

func (b *proposalBudget) hasRoom(cost itemCost) bool {
	return b.usage.hasRoom(cost.itemWeight) && cost.encodedBytes <= min(b.remainingBytes, b.getMaxEncodedBytes(cost.lane)-b.encodedBytes[cost.lane])
}

func (b *proposalBudget) reserveRoom(cost itemCost) {
	b.usage.addItem(cost.itemWeight)
	b.encodedBytes[cost.lane] += cost.encodedBytes
	b.remainingBytes -= cost.encodedBytes
}

// countFittingBundles returns the length of the longest prefix of bundles that fits.
func (b *proposalBudget) countFittingBundles(bundles []*Bundle) int {
	tentative := *b
	for index, bundle := range bundles {
		cost := tentative.getBundleCost(bundle)
		if !tentative.hasRoom(cost) {
			return index
		}
		tentative.reserveRoom(cost)
	}
	return len(bundles)
}
