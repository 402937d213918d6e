package command

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChannelsAreClosedBeforeTheLoadAndAreNotCountedInIt(t *testing.T) {
	w := newWorkspace(t, `"closed_channels": {"kestrel": 30, "osprey": 20}, "idle_channels": {"kestrel": 5},
		"load": [{"source": "kestrel", "rate": 50, "start_s": 0, "duration_s": 1, "ordered_fraction": 0.5}],
		"require": {"live_protocol_entries": [0, 0]}`)
	w.startCommand(runCommandLine).requireExit(exitPassed)
	result := w.loadReport("report.json")
	require.Equal(t, map[string]int{"kestrel": 30, "osprey": 20}, result.ClosedChannels)
	require.Positive(t, result.Offered)
	require.Equal(t, result.Offered, result.Credited)
}
