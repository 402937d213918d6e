package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/protocol"
)

// Batch summarizes an outgoing batch with at least one unsettled packet.
type Batch struct {
	protocol.BatchID
	Ordered bool
	// IsOldest means that every earlier batch of the channel is fully settled.
	IsOldest     bool
	SourceHeight uint64
	PacketCount  int
	SettledCount int
	BodySize     int
	// expiries ascends by height, and its last packetCount is PacketCount.
	expiries []expiry
}

// expiry says that packetCount packets of an undelivered batch cannot be credited at or after the
// destination's height. The same packets are refundable with a proof at that height.
type expiry struct {
	height      uint64
	packetCount int
}

// NewBatch validates one entry of a validator's listing and summarizes it. channel is the batch's
// channel, or nil if the listing lacks it.
func NewBatch(listed *proofrelayv1.OutgoingBatch, channel *proofrelayv1.SendWatermark) (Batch, error) {
	if err := validateBatch(listed, channel); err != nil {
		return Batch{}, fmt.Errorf("batch %d of channel %d: %w", listed.GetBatchIndex(), listed.GetChannelId(), err)
	}
	batch := Batch{
		BatchID:      protocol.BatchID{StreamID: listed.GetChannelId(), BatchIndex: listed.GetBatchIndex()},
		Ordered:      channel.GetOrdered(),
		IsOldest:     listed.GetBatchIndex() == channel.GetSettledBelow(),
		SourceHeight: listed.GetSourceHeight(),
		PacketCount:  int(listed.GetPacketCount()),
		SettledCount: protocol.Bitmap(listed.GetSettled()).Count(),
		BodySize:     int(listed.GetBodyBytes()),
	}
	if batch.Ordered {
		batch.expiries = listOrderedExpiries(listed, channel.GetClosedAt())
	} else {
		batch.expiries = listUnorderedExpiries(listed)
	}
	return batch, nil
}

func validateBatch(listed *proofrelayv1.OutgoingBatch, channel *proofrelayv1.SendWatermark) error {
	packetCount, runCount := int(listed.GetPacketCount()), len(listed.GetTimeoutRunLengths())
	coveredCount := 0
	for _, runLength := range listed.GetTimeoutRunLengths() {
		coveredCount += int(runLength)
	}
	switch settledCount := protocol.Bitmap(listed.GetSettled()).Count(); {
	case channel == nil:
		return fmt.Errorf("channels has no entry for channel_id %d", listed.GetChannelId())
	case packetCount > protocol.MaxBatchPackets || settledCount >= packetCount:
		return fmt.Errorf("packet_count is %d, expected %d to %d", packetCount, settledCount+1, protocol.MaxBatchPackets)
	case listed.GetBodyBytes() > protocol.MaxBatchBodySize:
		return fmt.Errorf("body_bytes is %d, expected at most %d", listed.GetBodyBytes(), protocol.MaxBatchBodySize)
	case runCount != len(listed.GetTimeoutHeights()) || runCount > packetCount || coveredCount != packetCount:
		return fmt.Errorf("%d timeout_heights in %d runs cover %d packets, expected %d", len(listed.GetTimeoutHeights()), runCount, coveredCount, packetCount)
	default:
		return nil
	}
}

// listOrderedExpiries applies the rule that an expired packet, or closedAt, stops all later packets.
func listOrderedExpiries(listed *proofrelayv1.OutgoingBatch, closedAt uint64) (expiries []expiry) {
	remainingCount := int(listed.GetPacketCount())
	openCount := min(closedAt-min(closedAt, listed.GetFirstSequence()), uint64(remainingCount))
	closedCount := remainingCount - int(openCount)
	for index, height := range listed.GetTimeoutHeights() {
		if remainingCount > closedCount && (index == 0 || height < expiries[len(expiries)-1].height) {
			expiries = append(expiries, expiry{height, remainingCount})
		}
		remainingCount -= int(listed.GetTimeoutRunLengths()[index])
	}
	if closedCount > 0 {
		expiries = append(expiries, expiry{0, closedCount})
	}
	slices.Reverse(expiries)
	return expiries
}

func listUnorderedExpiries(listed *proofrelayv1.OutgoingBatch) (expiries []expiry) {
	for runIndex, height := range listed.GetTimeoutHeights() {
		index, found := slices.BinarySearchFunc(expiries, height, func(entry expiry, height uint64) int { return cmp.Compare(entry.height, height) })
		if !found {
			expiries = slices.Insert(expiries, index, expiry{height: height})
		}
		expiries[index].packetCount += int(listed.GetTimeoutRunLengths()[runIndex])
	}
	for index := 1; index < len(expiries); index++ {
		expiries[index].packetCount += expiries[index-1].packetCount
	}
	return expiries
}

// CountExpired returns how many packets the destination cannot credit at height, if it has not yet
// received the batch. A timeout proven at height settles exactly those packets.
func (b *Batch) CountExpired(height uint64) (count int) {
	for _, entry := range b.expiries {
		if entry.height > height {
			break
		}
		count = entry.packetCount
	}
	return count
}

// findNextExpiry returns the lowest height above height at which more packets expire.
func (b *Batch) findNextExpiry(height uint64) uint64 {
	for _, entry := range b.expiries {
		if entry.height > height {
			return entry.height
		}
	}
	return math.MaxUint64
}

// MemorySize estimates the bytes that the summary and its tasks occupy.
func (b *Batch) MemorySize() int { return 512 + 16*cap(b.expiries) }
