package statement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

// clockIncident lasts from start on, for duration. The clocks are wrong by clockError or, if that is 0, the ledger stalls.
type clockIncident struct{ start, duration, clockError time.Duration }

// checkTimeBounds reports the result of CheckBoundary for a bound in each minute of a history with the incident.
// isCorrect says whether the bound's height separates the blocks by the times at which they were really finalized.
func (incident clockIncident) checkTimeBounds(t *testing.T, report func(offset time.Duration, isCorrect bool, err error)) {
	const blockInterval = 2 * time.Second
	genesisTime := time.Unix(1_000_000, 0)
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
		isCorrect := !realTimes[height].Before(instant) && (height == 1 || realTimes[height-1].Before(instant))
		report(offset, isCorrect, timeline.CheckBoundary(instant, height))
	}
}

func TestTimeBoundSelectsTheBlocksFinalizedBeforeItOrIsRejected(t *testing.T) {
	for name, incident := range map[string]clockIncident{
		"stall":                     {start: time.Hour, duration: 2 * time.Hour},
		"stall at the genesis":      {duration: 2 * time.Hour},
		"clocks briefly ahead":      {start: time.Hour, duration: 3 * time.Second, clockError: 3 * time.Hour},
		"clocks ahead at the start": {duration: 3 * time.Second, clockError: 3 * time.Hour},
		"clocks behind":             {start: time.Hour, duration: time.Hour, clockError: -3 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			incident.checkTimeBounds(t, func(offset time.Duration, isCorrect bool, err error) {
				if isCorrect {
					require.NoError(t, err, offset)
				} else {
					require.ErrorContains(t, err, "clocks were wrong", offset)
				}
			})
		})
	}
}
