// Package blocktime detects block times that say nothing about a block's age.
//
// Block times never decrease. After the clocks of most validators were ahead and have been corrected, each block
// is dated a millisecond after the previous one, until real time reaches that date.
package blocktime

import "time"

// maxLead allows for ordinary differences between the local clock and a ledger's.
const maxLead = time.Minute

// IsAhead reports whether blockTime is too far in the future to be when its block was finalized.
func IsAhead(blockTime time.Time) bool { return time.Until(blockTime) > maxLead }
