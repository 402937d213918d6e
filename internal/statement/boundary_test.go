package statement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestTimeBoundSelectsTheBlocksFinalizedBeforeItOrIsRejected(t *testing.T) {
	const blockInterval = 2 * time.Second
	genesisTime := time.Unix(1_000_000, 0)
	for name, incident := range map[string]struct {
		// From start on, for duration, the clocks are wrong by clockError or, if that is 0, the ledger stalls.
		start, duration, clockError time.Duration
	}{
		"stall":                     {start: time.Hour, duration: 2 * time.Hour},
		"stall at the genesis":      {duration: 2 * time.Hour},
		"clocks briefly ahead":      {start: time.Hour, duration: 3 * time.Second, clockError: 3 * time.Hour},
		"clocks ahead at the start": {duration: 3 * time.Second, clockError: 3 * time.Hour},
		"clocks behind":             {start: time.Hour, duration: time.Hour, clockError: -3 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			// Both are indexed by height. Every twentieth slot is missed.
			realTimes, blockTimes := []time.Time{genesisTime}, []time.Time{genesisTime}
			for elapsed := blockInterval; elapsed < 8*time.Hour; elapsed += blockInterval {
				isDuringIncident := elapsed > incident.start && elapsed <= incident.start+incident.duration
				if elapsed%(20*blockInterval) == 0 || (isDuringIncident && incident.clockError == 0) {
					continue
				}
				blockTime := genesisTime.Add(elapsed)
				realTimes = append(realTimes, blockTime)
				if isDuringIncident {
					blockTime = blockTime.Add(incident.clockError)
				}
				if minTime := blockTimes[len(blockTimes)-1].Add(time.Millisecond); blockTime.Before(minTime) {
					blockTime = minTime
				}
				blockTimes = append(blockTimes, blockTime)
			}
			timeline := Timeline{
				Schedule:    protocol.Schedule{GenesisTime: genesisTime, BlockInterval: blockInterval},
				FirstHeight: 1, LastHeight: uint64(len(blockTimes) - 1),
				GetTime: func(height uint64) (time.Time, error) { return blockTimes[height], nil },
			}
			for offset := -time.Hour + 30*time.Second; offset < 7*time.Hour; offset += time.Minute {
				instant := genesisTime.Add(offset)
				height, err := FindHeightByTime(instant, timeline.LastHeight, blockInterval, timeline.GetTime)
				require.NoError(t, err)
				isRight := !realTimes[height].Before(instant) && (height == 1 || realTimes[height-1].Before(instant))
				if err := timeline.CheckBoundary(instant, height); isRight {
					require.NoError(t, err, offset)
				} else {
					require.ErrorContains(t, err, "clocks were wrong", offset)
				}
			}
		})
	}
}
