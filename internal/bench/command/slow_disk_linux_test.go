package command

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlowDiskDelaysTheBlocksOfItsTarget(t *testing.T) {
	w := newWorkspace(t, `"load": [{"source": "osprey", "rate": 20, "start_s": 1.5, "duration_s": 1}],
		"faults": [{"at_s": 0, "duration_s": 4.5, "action": "slow_disk", "target": "osprey/validator/0", "sync_delay_ms": 5000}]`)
	w.startCommand(runCommandLine).requireExit(exitPassed)
	// The next block needs a synced write that begins after offset 0, so it is final after 5 s at the earliest.
	require.GreaterOrEqual(t, w.loadReport("report.json").SaveLatency["osprey"].P50, 2.5)
}
