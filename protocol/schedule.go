package protocol

import "time"

// Schedule is a ledger's slot schedule. Slot n starts at GenesisTime + n*BlockInterval, and block h
// is proposed no earlier than slot h. A stall skips slots, so heights can fall behind slots.
type Schedule struct {
	GenesisTime   time.Time
	BlockInterval time.Duration
}

// GetSlot returns the latest slot that has started at instant, or 0 before genesis. It bounds the
// ledger's height at that instant from above.
func (s Schedule) GetSlot(instant time.Time) uint64 {
	return uint64(max(instant.Sub(s.GenesisTime), 0) / s.BlockInterval)
}

// GetSlotTime returns the start of slot.
func (s Schedule) GetSlotTime(slot uint64) time.Time {
	return s.GenesisTime.Add(time.Duration(slot) * s.BlockInterval)
}

// GetNextSlotTime returns the start of the first slot after instant, and at least that of slot 1.
func (s Schedule) GetNextSlotTime(instant time.Time) time.Time {
	return s.GetSlotTime(s.GetSlot(instant) + 1)
}

// CountBlocks returns the number of block intervals in duration, rounded up.
func (s Schedule) CountBlocks(duration time.Duration) uint64 {
	if duration <= 0 {
		return 0
	}
	return uint64((duration-1)/s.BlockInterval) + 1
}

// CountRecentBlocks returns how many of this ledger's newest blocks are new traffic for destination,
// as opposed to backlog. They cover one and a half of its intervals, so a batch is still recent if
// the first block that can deliver it is late.
func (s Schedule) CountRecentBlocks(destination Schedule) uint64 {
	return s.CountBlocks(destination.BlockInterval * 3 / 2)
}
