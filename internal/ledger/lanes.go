package ledger

import (
	"cmp"
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// Limits of a block in every version. Each lane has its own, so none can displace another. See also BlockLimits.
const (
	// MaxBlockHeaders bounds headers and evidence.
	MaxBlockHeaders = 128
	// MaxBlockBatches bounds deliveries, and separately settlements.
	MaxBlockBatches = 16_384
	// MaxBlockPrunings bounds RelayPruneReceipts messages.
	MaxBlockPrunings = 4_096
	// MaxBlockBundles bounds bundles.
	MaxBlockBundles = 32_768
	// MaxBlockGovernanceOperations bounds the only transactions whose execution verifies signatures.
	// They pay no fee, and a block can repeat them. It is the lowest limit that every bundle fits.
	MaxBlockGovernanceOperations = protocol.MaxBundleTransactions
	// MaxBlockItems bounds all items, the trailer included.
	MaxBlockItems = maxBlockRelays + MaxBlockBundles + 1

	maxBlockRelays = MaxBlockHeaders + 2*MaxBlockBatches + MaxBlockPrunings
)

// lane is a section of a block. Lanes are in block order.
type lane int

const (
	headerLane lane = iota
	deliveryLane
	settlementLane
	pruningLane
	transactionLane
	laneCount
)

var laneProperties = [laneCount]struct {
	name     string
	maxItems int
	// sixteenths is the lane's share of ProposalOptions.MaxBytes. The shares add up to the whole, so the order in
	// which the lanes are filled does not matter. Only deliveries exceed theirs, by what the others cannot use.
	sixteenths int64
}{
	headerLane:      {"header", MaxBlockHeaders, 1},
	deliveryLane:    {"delivery", MaxBlockBatches, 7},
	settlementLane:  {"settlement", MaxBlockBatches, 2},
	pruningLane:     {"pruning", MaxBlockPrunings, 1},
	transactionLane: {"transaction", MaxBlockBundles, 5},
}

func (r *Relay) getLane() lane { return getLane(r.Message.Kind) }

func getLane(kind protocol.RelayKind) lane {
	switch kind {
	case protocol.RelayHeader, protocol.RelayEvidence:
		return headerLane
	case protocol.RelayReceiveBatch:
		return deliveryLane
	case protocol.RelayAcknowledgeBatch, protocol.RelayTimeoutBatch:
		return settlementLane
	default:
		return pruningLane
	}
}

// CompareRelays defines the order of a block's relay messages: by lane; then deliveries by source
// height; then by stream, by batch index or header height, and by kind. An acknowledgement thus
// precedes the timeout that it makes unnecessary.
func CompareRelays(left, right *Relay) int {
	leftKey := left.Key()
	rightKey := right.Key()
	return cmp.Or(
		cmp.Compare(left.getLane(), right.getLane()),
		cmp.Compare(left.Message.Batch.SourceHeight, right.Message.Batch.SourceHeight),
		cmp.Compare(leftKey.StreamID, rightKey.StreamID),
		cmp.Compare(leftKey.Index, rightKey.Index),
		cmp.Compare(leftKey.Kind, rightKey.Kind),
	)
}

// laneCounts is the weight of an item, the sum of a lane, or the limit of a lane.
type laneCounts struct {
	itemCount       int
	entryCount      int // transactions or packets
	byteCount       int
	signatureCount  int
	governanceCount int
}

func (c *laneCounts) addTransaction(transaction *Transaction) {
	c.entryCount++
	c.byteCount += len(transaction.Encoded) + lengthPrefixSize
	c.signatureCount += transaction.SignatureCount()
	if transaction.Kind == protocol.OperationGovernance {
		c.governanceCount++
	}
}

// itemWeight is what one item counts toward the limits of its lane, besides being an item.
type itemWeight struct {
	lane lane
	laneCounts
}

func (s *State) weighRelay(relay *Relay) itemWeight {
	weight := itemWeight{lane: relay.getLane()}
	weight.entryCount = relay.Message.Batch.PacketCount
	weight.byteCount = relay.Size()
	if weight.lane == settlementLane {
		if batch, found := s.channels.GetStoredBatch(relay.Message.Batch.BatchID); found {
			weight.entryCount = batch.PacketCount
		}
	}
	return weight
}

func weighBundle(bundle *Bundle) itemWeight {
	return itemWeight{lane: transactionLane, laneCounts: laneCounts{
		entryCount:      len(bundle.Transactions),
		byteCount:       len(bundle.Body),
		signatureCount:  bundle.SignatureCount(),
		governanceCount: bundle.governanceCount,
	}}
}

func (l *BlockLimits) getLaneLimit(target lane) laneCounts {
	limit := laneCounts{itemCount: laneProperties[target].maxItems, byteCount: l.maxEnvelopeBytes}
	switch target {
	case deliveryLane:
		limit.entryCount = l.MaxDeliveredPackets
		limit.byteCount = l.MaxDeliveryBytes
	case settlementLane:
		limit.entryCount = l.MaxSettledPackets
	case transactionLane:
		limit.entryCount = l.maxListedTransactions
		limit.byteCount = l.MaxBundleBytes
		limit.signatureCount = l.MaxSignatures
		limit.governanceCount = MaxBlockGovernanceOperations
	}
	return limit
}

// blockUsage is the total weight of each lane of a block.
type blockUsage struct {
	limits *BlockLimits
	lanes  [laneCount]laneCounts
}

func (u *blockUsage) hasCapacity(weight itemWeight) bool {
	usage := &u.lanes[weight.lane]
	limit := u.limits.getLaneLimit(weight.lane)
	return usage.itemCount < limit.itemCount &&
		usage.entryCount+weight.entryCount <= limit.entryCount &&
		usage.byteCount+weight.byteCount <= limit.byteCount &&
		usage.signatureCount+weight.signatureCount <= limit.signatureCount &&
		usage.governanceCount+weight.governanceCount <= limit.governanceCount
}

func (u *blockUsage) addItem(weight itemWeight) {
	usage := &u.lanes[weight.lane]
	usage.itemCount++
	usage.entryCount += weight.entryCount
	usage.byteCount += weight.byteCount
	usage.signatureCount += weight.signatureCount
	usage.governanceCount += weight.governanceCount
}

func (u *blockUsage) addCheckedItem(weight itemWeight) error {
	if u.hasCapacity(weight) {
		u.addItem(weight)
		return nil
	}
	limit := u.limits.getLaneLimit(weight.lane)
	return fmt.Errorf("an item exceeds the %s lane's limits of %d items, %d transactions or packets, %d signatures, "+
		"%d governance operations and %d bytes", laneProperties[weight.lane].name,
		limit.itemCount, limit.entryCount, limit.signatureCount, limit.governanceCount, limit.byteCount)
}
