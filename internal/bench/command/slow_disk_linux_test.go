package command

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlowDiskDelaysOnlyWhileItIsActive(t *testing.T) {
	w := newWorkspace(t, `"load": [{"source": "osprey", "rate": 20, "start_s": 0.5, "duration_s": 1}],
		"faults": [{"at_s": 0, "duration_s": 1.5, "action": "slow_disk", "target": "osprey/validator/0", "sync_delay_ms": 4000}]`)
	w.startCommand(runCommandLine).requireExit(exitPassed)
	// A synced write begins within the first block interval, and no block is final before it returns.
	require.GreaterOrEqual(t, w.loadReport("report.json").SaveLatency["osprey"].P50, 2.5)
}
