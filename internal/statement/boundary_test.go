package statement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

// clockIncident lasts from start on, for duration. The clocks are wrong by clockError or, if that is 0, the ledger stalls.
// The ledger then stalls for repairDuration.
type clockIncident struct{ start, duration, clockError, repairDuration time.Duration }

// checkTimeBounds reports the result of CheckBoundary for a bound in each minute of a history with the incident.
// isCorrect says whether the bound's height separates the blocks by the times at which they were really finalized.
func (incident clockIncident) checkTimeBounds(t *testing.T, report func(offset time.Duration, isCorrect bool, err error)) {
	const blockInterval = 2 * time.Second
	genesisTime := time.Now().Truncate(time.Second).Add(-8 * time.Hour)
	// Both are indexed by height. Every twentieth slot is missed.
	realTimes, blockTimes := []time.Time{genesisTime}, []time.Time{genesisTime}
	for elapsed := blockInterval; elapsed < 8*time.Hour; elapsed += blockInterval {
		isDuringIncident := elapsed > incident.start && elapsed <= incident.start+incident.duration
		isDuringRepair := elapsed > incident.start+incident.duration && elapsed <= incident.start+incident.duration+incident.repairDuration
		if elapsed%(20*blockInterval) == 0 || isDuringRepair || (isDuringIncident && incident.clockError == 0) {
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
		"ahead for 10 minutes":      {start: time.Hour, duration: 10 * time.Minute, clockError: time.Hour},
		"ahead for an hour":         {start: time.Hour, duration: time.Hour, clockError: time.Hour},
		"ahead for 5 hours":         {start: time.Hour, duration: 5 * time.Hour, clockError: time.Hour},
		"ahead until now":           {start: time.Hour, duration: 7 * time.Hour, clockError: time.Hour},
		"ahead from the genesis":    {duration: 2 * time.Hour, clockError: time.Hour},
		"behind for 4 hours":        {start: 2 * time.Hour, duration: 4 * time.Hour, clockError: -time.Hour},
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
