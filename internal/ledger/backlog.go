package ledger

import (
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// Backlog describes the outgoing packets that wait for a relayer.
type Backlog struct {
	PacketCount      int
	NearTimeoutCount int
	// Age is the longest wait: since the packet's block or, for a declined packet, since its timeout.
	Age time.Duration
	// DeclinedCount is the declined packets before their timeout. No relayer can advance them, so the other fields
	// exclude them.
	DeclinedCount int
}

// MeasureBacklog assumes that the counterparty has kept its schedule for headerAge since its latest verified header,
// because without a relayer no newer one arrives. A packet is near its timeout from nearTimeoutWindow before it.
func (s *State) MeasureBacklog(headerAge, nearTimeoutWindow time.Duration) (backlog Backlog) {
	counterpartyInterval := s.parameters.view.Counterparty.BlockInterval.Duration
	counterpartyHeight := s.client.LatestHeight() + uint64(headerAge/counterpartyInterval)
	nearTimeoutHeight := s.client.LatestHeight() + uint64((headerAge+nearTimeoutWindow)/counterpartyInterval)
	for batch := range s.channels.Batches(protocol.BatchID{}) {
		if !batch.IsCompacted() {
			backlog.Age = max(backlog.Age, time.Duration(s.height-batch.SourceHeight)*s.parameters.view.Schedule.BlockInterval)
		}
		for index, timeoutHeight := range batch.TimeoutHeights {
			switch {
			case batch.Settled.IsSet(index):
				continue
			case batch.IsCompacted() && counterpartyHeight < timeoutHeight:
				backlog.DeclinedCount++
				continue
			case batch.IsCompacted():
				backlog.Age = max(backlog.Age, time.Duration(counterpartyHeight-timeoutHeight)*counterpartyInterval)
			}
			backlog.PacketCount++
			if timeoutHeight <= nearTimeoutHeight {
				backlog.NearTimeoutCount++
			}
		}
	}
	return backlog
}
