// Package cadence decides when a ledger proposes blocks.
//
// Slot n starts at genesis time + n * interval. A height starts at the first slot after the
// previous height was decided, so missed slots are skipped and never made up for. Slots are
// measured on a Clock that follows the median of the validators' clocks, so one validator's wrong
// clock does not move its proposals.
package cadence

import "time"

// Schedule is the sequence of a ledger's slots.
type Schedule struct {
	GenesisTime time.Time
	Interval    time.Duration
}

// FindNextSlot returns the start of the first slot that is strictly later than instant.
func (s Schedule) FindNextSlot(instant time.Time) time.Time {
	if instant.Before(s.GenesisTime) {
		return s.GenesisTime
	}
	return s.GenesisTime.Add(instant.Sub(s.GenesisTime).Truncate(s.Interval) + s.Interval)
}
