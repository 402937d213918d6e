package waitrule

import (
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// OverdueDelay is how long the result of a block may take after its slot, and an endpoint's answer after a
	// request. It is the delay that an endpoint can cause by withholding a result.
	OverdueDelay = 750 * time.Millisecond
	// EvidenceLeadTime is how long before a wallet's deadline a gateway sends its evidence.
	EvidenceLeadTime = 300 * time.Millisecond
)

// GetNextSlotTime is at most one block interval after instant, even if a wrong clock puts that before the genesis.
func GetNextSlotTime(schedule protocol.Schedule, instant time.Time) time.Time {
	if instant.Before(schedule.GenesisTime) {
		return instant.Add(schedule.BlockInterval)
	}
	return schedule.GetNextSlotTime(instant)
}

// ComputeEvidenceExpiry returns until when a ledger's latest block, which has blockTime, explains a wait. signedTime
// is when a quorum of operators had no later block, or zero.
//
// The explanation of a stall lasts as long as the stall has, so that a gateway cannot use one late block to withhold
// its results for a whole interval.
func ComputeEvidenceExpiry(schedule protocol.Schedule, blockTime, signedTime time.Time) time.Time {
	dueTime := GetNextSlotTime(schedule, blockTime)
	if signedTime.After(dueTime) {
		dueTime = signedTime.Add(min(signedTime.Sub(dueTime), schedule.BlockInterval))
	}
	return dueTime.Add(OverdueDelay)
}
