package txstatus

import (
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Batch holds one or more included transfers of the same batch.
type Batch []*Status

// GroupByBatch divides included transfers by their batch.
func GroupByBatch(transfers []*Status) map[protocol.BatchID]Batch {
	batches := make(map[protocol.BatchID]Batch)
	for _, status := range transfers {
		batches[status.BatchID] = append(batches[status.BatchID], status)
	}
	return batches
}

// IsSaved reports whether status is in StateSaved.
func IsSaved(status *Status) bool { return status.State == StateSaved }

// IsUnsettled reports whether the state of status can still change.
func IsUnsettled(status *Status) bool { return !status.State.IsFinal() }

// ApplyReceipt credits each saved transfer whose bit is set in credited, and marks the other saved ones as declined.
// milestone is zero if the receipt comes from state and not from a block.
func (b Batch) ApplyReceipt(credited protocol.Bitmap, milestone Milestone) {
	for _, status := range b {
		isCredited := credited.IsSet(status.PacketIndex)
		if isCredited && status.Credited.Height == 0 {
			status.Credited = milestone
		}
		if IsSaved(status) && isCredited {
			SetState(status, StateCredited)
		}
		status.Declined = IsSaved(status)
	}
}

// ApplySettlement acknowledges or refunds the transfers that settled lists. milestone is the block of settled.
func (b Batch) ApplySettlement(settled *protocol.BatchSettled, milestone Milestone) {
	for _, status := range b {
		switch {
		case settled.Acknowledged.IsSet(status.PacketIndex):
			SetState(status, StateAcknowledged)
			status.Settled = milestone
		case settled.Refunded.IsSet(status.PacketIndex):
			SetState(status, StateRefunded)
			status.Settled = milestone
		}
	}
}

// RecordDeclines stores header in each transfer that received, an event of that block, did not credit before its timeout.
func (b Batch) RecordDeclines(received *protocol.BatchReceived, header *lightclient.Header) {
	for _, status := range b {
		if !received.Credited.IsSet(status.PacketIndex) && header.Height() < status.Packet.TimeoutHeight {
			status.declineHeader = header
		}
	}
}

// GetNextTimeoutHeight returns the next height of the destination that can make a saved transfer refundable. If it has
// passed its DeclinedTimeoutHeight without that, the source does not run version 3.
func GetNextTimeoutHeight(s *Status) uint64 {
	if s.Declined && s.DestinationHeight < s.DeclinedTimeoutHeight {
		return s.DeclinedTimeoutHeight
	}
	return s.Packet.TimeoutHeight
}
