package ledger

import (
	"cmp"
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// Consensus limits of one block. Each lane has its own, so none can crowd out another, and the
// delivery lane holds the packets of a full transaction lane.
const (
	// MaxBlockHeaders bounds headers and evidence.
	MaxBlockHeaders = 128
	// MaxBlockBatches bounds deliveries, and separately settlements.
	MaxBlockBatches = 16_384
	// MaxBlockPrunings bounds RelayPruneReceipts messages.
	MaxBlockPrunings = 4_096
	// MaxBlockBundles bounds bundles.
	MaxBlockBundles = 32_768
	// MaxBlockTransactions bounds user transactions, and separately the packets of the delivered
	// batches and those of the settled batches.
	MaxBlockTransactions = 1_500_000
	// MaxBlockGovernanceOperations bounds the only transactions whose execution verifies signatures.
	// They pay no fee, and a block can repeat them. It is the lowest limit that every bundle fits.
	MaxBlockGovernanceOperations = protocol.MaxBundleTransactions
	// MaxLaneBytes bounds the envelopes and bodies of each lane, inline or not.
	MaxLaneBytes = 384 << 20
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
	// sixteenths is the lane's maximum share of ProposalOptions.MaxBytes. The relay lanes leave at
	// least five sixteenths to user transactions.
	sixteenths int64
}{
	headerLane:      {"header", MaxBlockHeaders, 1},
	deliveryLane:    {"delivery", MaxBlockBatches, 7},
	settlementLane:  {"settlement", MaxBlockBatches, 2},
	pruningLane:     {"pruning", MaxBlockPrunings, 1},
	transactionLane: {"transaction", MaxBlockBundles, 16},
}

func (r *Relay) getLane() lane {
	switch r.Message.Kind {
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
// height; then by channel, by batch index or header height, and by kind. An acknowledgement thus
// precedes the timeout that it makes unnecessary.
func CompareRelays(left, right *Relay) int {
	leftKey, rightKey := left.Key(), right.Key()
	return cmp.Or(
		cmp.Compare(left.getLane(), right.getLane()),
		cmp.Compare(left.Message.Batch.SourceHeight, right.Message.Batch.SourceHeight),
		cmp.Compare(leftKey.StreamID, rightKey.StreamID),
		cmp.Compare(leftKey.Index, rightKey.Index),
		cmp.Compare(leftKey.Kind, rightKey.Kind),
	)
}

// itemWeight is what one item counts toward the limits of its lane.
type itemWeight struct {
	lane            lane
	entryCount      int // transactions or packets
	byteCount       int
	governanceCount int
}

func (s *State) weighRelay(relay *Relay) itemWeight {
	weight := itemWeight{lane: relay.getLane(), entryCount: relay.Message.Batch.PacketCount, byteCount: relay.Size()}
	if weight.lane == settlementLane {
		if batch, found := s.channels.GetBatch(relay.Message.Batch.BatchID); found {
			weight.entryCount = batch.PacketCount
		}
	}
	return weight
}

func weighBundle(bundle *Bundle) itemWeight {
	return itemWeight{lane: transactionLane, entryCount: len(bundle.Transactions), byteCount: len(bundle.Body), governanceCount: bundle.governanceCount}
}

// blockUsage is the total weight of each lane of a block.
type blockUsage [laneCount]struct{ itemCount, entryCount, byteCount, governanceCount int }

func (u *blockUsage) hasRoom(weight itemWeight) bool {
	usage := &u[weight.lane]
	return usage.itemCount < laneProperties[weight.lane].maxItems &&
		usage.entryCount+weight.entryCount <= MaxBlockTransactions &&
		usage.governanceCount+weight.governanceCount <= MaxBlockGovernanceOperations &&
		usage.byteCount+weight.byteCount <= MaxLaneBytes
}

func (u *blockUsage) addItem(weight itemWeight) {
	usage := &u[weight.lane]
	usage.itemCount++
	usage.entryCount += weight.entryCount
	usage.byteCount += weight.byteCount
	usage.governanceCount += weight.governanceCount
}

// checkLanes checks the order of block's relay messages and the limits of every lane.
func (s *State) checkLanes(block *Block) error {
	weights := make([]itemWeight, 0, len(block.Relays)+len(block.Bundles))
	for index, relay := range block.Relays {
		if index > 0 && CompareRelays(block.Relays[index-1], relay) > 0 {
			return describeRelayError(relay.Key(), fmt.Errorf("item %d is out of order", index))
		}
		weights = append(weights, s.weighRelay(relay))
	}
	for _, bundle := range block.Bundles {
		weights = append(weights, weighBundle(bundle))
	}
	var usage blockUsage
	for index, weight := range weights {
		if properties := laneProperties[weight.lane]; !usage.hasRoom(weight) {
			return fmt.Errorf("item %d exceeds the %s lane's limits of %d items, %d transactions or packets, %d governance operations and %d bytes",
				index, properties.name, properties.maxItems, MaxBlockTransactions, MaxBlockGovernanceOperations, MaxLaneBytes)
		}
		usage.addItem(weight)
	}
	return nil
}
