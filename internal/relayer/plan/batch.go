package plan

import (
	"fmt"
	"math"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/protocol"
)

// Batch summarizes an outgoing batch that has an unsettled packet or waits for its receipt.
type Batch struct {
	protocol.BatchID
	Ordered bool
	// IsOldest means that this is the first batch of the stream that may need a delivery.
	IsOldest     bool
	SourceHeight uint64
	PacketCount  int
	SettledCount int
	BodySize     int
	// IsDeclined means that the source has the receipt, so the unsettled packets can only be refunded.
	IsDeclined bool

	acceptsBareReceipt bool
	needsReceipt       bool
	// commitment is zero in a version 1 stream, as it is in that stream's receipts.
	commitment protocol.Hash
	settled    protocol.Bitmap
	// The next runLengths[i] packets cannot be credited from timeoutHeights[i] on. A proof at that
	// height refunds those of them that are not credited.
	timeoutHeights []uint64
	runLengths     []uint32
	// maxDeclinedTimeoutHeight bounds timeoutHeights once the batch has a receipt, unless it is 0.
	maxDeclinedTimeoutHeight uint64
}

// NewBatch validates one entry of an endpoint's listing and summarizes it. stream is the batch's
// stream, or nil if the listing lacks it.
func NewBatch(listed *proofrelayv1.OutgoingBatch, stream *proofrelayv1.SendWatermark) (Batch, error) {
	if err := validateBatch(listed, stream); err != nil {
		return Batch{}, fmt.Errorf("batch %d of stream %d: %w", listed.GetBatchIndex(), listed.GetStreamId(), err)
	}
	batch := Batch{
		BatchID:            protocol.BatchID{StreamID: listed.GetStreamId(), BatchIndex: listed.GetBatchIndex()},
		Ordered:            stream.GetOrdered(),
		IsOldest:           listed.GetBatchIndex() == ConvertWatermark(stream).GetReceivedBelow(listed.GetStreamId()),
		SourceHeight:       listed.GetSourceHeight(),
		PacketCount:        int(listed.GetPacketCount()),
		SettledCount:       protocol.Bitmap(listed.GetSettled()).Count(),
		BodySize:           int(listed.GetBodyBytes()),
		IsDeclined:         listed.GetReceiptProven(),
		acceptsBareReceipt: listed.GetAcceptsBareReceipt(),
		needsReceipt:       stream.GetNeedsReceipt(),
		settled:            listed.GetSettled(),
		timeoutHeights:     listed.GetTimeoutHeights(),
		runLengths:         listed.GetTimeoutRunLengths(),

		maxDeclinedTimeoutHeight: listed.GetMaxDeclinedTimeoutHeight(),
	}
	copy(batch.commitment[:], listed.GetCommitment())
	return batch, nil
}

// ConvertWatermark returns the batch indexes of a listed stream.
func ConvertWatermark(stream *proofrelayv1.SendWatermark) protocol.SendState {
	return protocol.SendState{NextSequence: stream.GetNextSequence(), NextBatchIndex: stream.GetNextBatchIndex(), SettledBelow: stream.GetSettledBelow()}
}

func validateBatch(listed *proofrelayv1.OutgoingBatch, stream *proofrelayv1.SendWatermark) error {
	packetCount := int(listed.GetPacketCount())
	runCount := len(listed.GetTimeoutRunLengths())
	coveredCount := 0
	for _, runLength := range listed.GetTimeoutRunLengths() {
		coveredCount += int(runLength)
	}
	switch settled := protocol.Bitmap(listed.GetSettled()); {
	case stream == nil:
		return fmt.Errorf("streams has no entry for stream_id %d", listed.GetStreamId())
	case packetCount < 1 || packetCount > protocol.MaxBatchPackets:
		return fmt.Errorf("packet_count is %d, expected 1 to %d", packetCount, protocol.MaxBatchPackets)
	case len(settled) > 0 && !settled.IsValidFor(packetCount):
		return fmt.Errorf("settled has %d bytes, and does not fit %d packets", len(settled), packetCount)
	case listed.GetBodyBytes() > protocol.MaxBatchBodySize:
		return fmt.Errorf("body_bytes is %d, expected at most %d", listed.GetBodyBytes(), protocol.MaxBatchBodySize)
	case runCount != len(listed.GetTimeoutHeights()) || runCount > packetCount || coveredCount != packetCount:
		return fmt.Errorf("%d timeout_heights in %d runs cover %d packets, expected %d",
			len(listed.GetTimeoutHeights()), runCount, coveredCount, packetCount)
	default:
		return nil
	}
}

// NewReceipt validates one entry of an endpoint's listing. stream may be nil.
func NewReceipt(listed *proofrelayv1.BatchReceipt, stream *proofrelayv1.ReceiveWatermark) (Receipt, error) {
	if size := len(listed.GetCredited()); size > protocol.MaxBitmapSize {
		return Receipt{}, fmt.Errorf("credited has %d bytes, expected at most %d", size, protocol.MaxBitmapSize)
	}
	receipt := Receipt{
		BatchID:     protocol.BatchID{StreamID: listed.GetStreamId(), BatchIndex: listed.GetBatchIndex()},
		Receipt:     protocol.Receipt{Credited: listed.GetCredited()},
		PrunedBelow: stream.GetPrunedBelow(),

		acceptsReceivedBelow: stream.GetAcceptsReceivedBelow(),
	}
	copy(receipt.Commitment[:], listed.GetCommitment())
	return receipt, nil
}

// CountExpired returns how many packets the destination cannot credit at height, if it has not yet
// received the batch.
func (b *Batch) CountExpired(height uint64) (count int) {
	for runIndex, timeoutHeight := range b.timeoutHeights {
		if timeoutHeight <= height {
			count += int(b.runLengths[runIndex])
		}
	}
	return count
}

// CountBacklog returns the unsettled packets that wait for a relayer when the destination is at height. A declined
// packet does so only from its timeout.
func (b *Batch) CountBacklog(height uint64) int {
	if b.IsDeclined {
		return b.countSettledAfter(nil, height) - b.SettledCount
	}
	return b.PacketCount - b.SettledCount
}

// AwaitsTimeout reports whether no message can advance the batch when the destination is at height.
func (b *Batch) AwaitsTimeout(height uint64) bool {
	return b.SettledCount < b.PacketCount && b.CountBacklog(height) == 0
}

// PlanSettlement returns the progress of a settlement that is proven at height, and whether the source would take it.
func (b *Batch) PlanSettlement(receipt *Receipt, height uint64) (progress int, hasEffect bool) {
	progress = b.computeProgress(receipt, height)
	return progress, progress > b.SettledCount || (receipt != nil && b.acceptsBareReceipt)
}

// computeProgress returns the progress of a settlement that is proven at height. receipt is nil if the
// destination has none. A packet that the destination declined stays unsettled until its timeout.
func (b *Batch) computeProgress(receipt *Receipt, height uint64) int {
	var credited protocol.Bitmap
	if receipt != nil && receipt.Commitment == b.commitment {
		credited = receipt.Credited
	}
	progress := b.countSettledAfter(credited, height)
	if receipt != nil && b.maxDeclinedTimeoutHeight != 0 && height >= b.maxDeclinedTimeoutHeight {
		progress = b.PacketCount
	}
	if progress == b.PacketCount && receipt != nil && b.needsReceipt {
		progress++
	}
	return progress
}

func (b *Batch) countSettledAfter(credited protocol.Bitmap, height uint64) (count int) {
	// Nearly every batch of a backlog is in one of these two cases, which need no loop over packets.
	switch creditedCount := credited.Count(); {
	case creditedCount == b.PacketCount:
		return b.PacketCount
	case creditedCount+b.SettledCount == 0:
		return b.CountExpired(height)
	}
	index := 0
	for runIndex, timeoutHeight := range b.timeoutHeights {
		for range b.runLengths[runIndex] {
			if timeoutHeight <= height || b.settled.IsSet(index) || credited.IsSet(index) {
				count++
			}
			index++
		}
	}
	return count
}

// findNextExpiry returns the lowest height above height at which more packets expire.
func (b *Batch) findNextExpiry(height uint64) uint64 {
	next := uint64(math.MaxUint64)
	for _, timeoutHeight := range b.timeoutHeights {
		if timeoutHeight > height {
			next = min(next, timeoutHeight)
		}
	}
	return next
}

// MemorySize estimates the bytes that the summary and its tasks occupy.
func (b *Batch) MemorySize() int { return 512 + 8*cap(b.timeoutHeights) + 4*cap(b.runLengths) }
