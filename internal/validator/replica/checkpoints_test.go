package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestOnlyALargeCheckpointWaitsForTheSecondQuarterOfTheSlot(t *testing.T) {
	schedule := protocol.Schedule{GenesisTime: time.Unix(0, 0), BlockInterval: 12 * time.Second}
	for seconds, expectedSeconds := range map[int64]float64{24: 3, 26: 1, 27: 0, 29: 0, 30: 9, 35: 4} {
		now := time.Unix(seconds, 0)
		require.InDelta(t, expectedSeconds, computeCheckpointDelay(schedule, minCheckpointOperations, now).Seconds(), 0)
		require.Zero(t, computeCheckpointDelay(schedule, 1000, now))
	}
}
