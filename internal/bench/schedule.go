package bench

import (
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxCommonPeriod bounds the wait for a slot of both ledgers. Block intervals whose slots coincide less often get
// a slot of the slower ledger.
const maxCommonPeriod = 2 * time.Minute

// alignStartTime returns the first slot of both ledgers of network that is not before earliest.
func alignStartTime(network *client.Network, earliest time.Time) time.Time {
	first := network.Ledgers[0].BlockInterval.Duration
	second := network.Ledgers[1].BlockInterval.Duration
	common := protocol.Schedule{GenesisTime: network.GenesisTime, BlockInterval: max(first, second)}
	for period := max(first, second); period <= maxCommonPeriod; period += max(first, second) {
		if period%min(first, second) == 0 {
			common.BlockInterval = period
			break
		}
	}
	return common.GetNextSlotTime(earliest.Add(-time.Nanosecond))
}
