package txstatus

import (
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Batch holds one or more included transfers of the same batch.
type Batch []*Status

func GroupByBatch(transfers []*Status) map[protocol.BatchID]Batch {
	batches := make(map[protocol.BatchID]Batch)
	for _, status := range transfers {
		batches[status.BatchID] = append(batches[status.BatchID], status)
	}
	return batches
}

func IsSaved(status *Status) bool { return status.State == StateSaved }

func IsUnsettled(status *Status) bool { return !status.State.IsFinal() }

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
