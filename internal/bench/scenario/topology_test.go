package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/link"
)

func parseTopology(t *testing.T, keys string) *Scenario {
	t.Helper()
	definition, err := Parse([]byte(`{"accounts": 1, "validators": {"kestrel": 7, "osprey": 7}, "gateways": 3,
		"relayers": {"duplicate": 1, "honest": 3}, `+keys+`}`), Behaviors{Relayers: []string{"duplicate", "honest"}})
	require.NoError(t, err)
	return definition
}

func TestOnlyLinksBetweenSitesAndOfClientsAreDelayed(t *testing.T) {
	definition := parseTopology(t, `"sites": {"count": 3, "round_trip_ms": 80, "client_round_trip_ms": 20}`)
	for ends, expected := range map[[2]string]time.Duration{
		{"kestrel/validator/0", "kestrel/validator/3"}: 0,
		{"kestrel/validator/0", "kestrel/validator/1"}: 80 * time.Millisecond,
		{"gateway/2", "osprey/validator/5"}:            0,
		{"relayer/honest/0", "gateway/1"}:              0,
		{"relayer/duplicate/0", "gateway/1"}:           80 * time.Millisecond,
		{"client", "gateway/0"}:                        20 * time.Millisecond,
	} {
		require.Equal(t, link.Conditions{RoundTrip: expected}, definition.GetLinkConditions(ends[0], ends[1]), ends)
	}
}

func TestCutsAndPartitionsBlockOnlyTheirLinks(t *testing.T) {
	definition := parseTopology(t, `"faults": [
		{"at_s": 1, "duration_s": 1, "action": "cut", "target": "kestrel/validator/0", "peers": "kestrel/validator/1-2"},
		{"at_s": 5, "duration_s": 1, "action": "partition", "target": "osprey/validator/0"},
		{"at_s": 5, "duration_s": 2, "action": "partition", "target": "gateway/0"}]`)
	for ends, expectedSeconds := range map[[2]string][]int{
		{"kestrel/validator/0", "kestrel/validator/2"}: {1},
		{"kestrel/validator/1", "kestrel/validator/0"}: {1},
		{"kestrel/validator/1", "kestrel/validator/2"}: nil,
		{"kestrel/validator/0", "kestrel/validator/3"}: nil,
		{"client", "kestrel/validator/0"}:              nil,
		{"client", "osprey/validator/0"}:               {5},
		{"gateway/0", "osprey/validator/0"}:            {6},
		{"gateway/0", "osprey/validator/1"}:            {5, 6},
	} {
		var expected []link.Outage
		for _, second := range expectedSeconds {
			start := time.Duration(second) * time.Second
			expected = append(expected, link.Outage{Start: start, End: start + time.Second})
		}
		require.Equal(t, expected, definition.GetLinkConditions(ends[0], ends[1]).Outages, ends)
	}
}
