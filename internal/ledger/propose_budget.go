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

func (b *proposalBudget) hasRoom(cost itemCost) bool {
	laneShare := b.options.MaxBytes / 16 * laneProperties[cost.lane].sixteenths
	return b.usage.hasRoom(cost.itemWeight) && cost.encodedBytes <= min(b.remainingBytes, laneShare-b.encodedBytes[cost.lane])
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
