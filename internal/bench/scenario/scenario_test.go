package scenario

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/devnet"
)

var testBehaviors = Behaviors{Relayers: []string{"honest", "replay"}, Gateways: []string{"lie", "stale"}}

// buildText returns a valid scenario with extraKeys appended. A repeated key overrides the first.
func buildText(extraKeys string) []byte {
	return []byte(`{"accounts": 10, "validators": {"kestrel": 4, "osprey": 7}, "relayers": {"honest": 2}` + extraKeys + `}`)
}

func TestDefaultsApplyToAFileWithByteOrderMarkAndCRLF(t *testing.T) {
	path := filepath.Join(t.TempDir(), "scenario.json")
	text := buildText(",\r\n" + `"load": [{"source": "osprey", "rate": 0.5, "start_s": 1, "duration_s": 2.5}],` + "\r\n" +
		`"faults": [{"at_s": 3, "duration_s": 4, "action": "pause", "target": "relayer/*/*"}]`)
	require.NoError(t, os.WriteFile(path, append([]byte("\ufeff"), text...), 0o600))

	scenario, err := Load(path, testBehaviors)
	require.NoError(t, err)
	require.Equal(t, 180*time.Second, scenario.Drain.Duration())
	require.InDelta(t, 0.1, scenario.Load[0].GetFirstTimeFraction(), 0)
	require.Equal(t, 7*time.Second, scenario.GetFaultsEnd())
}

func TestInvalidScenarioNamesTheCause(t *testing.T) {
	buildPhase := func(keys string) string {
		return `, "load": [{"source": "kestrel", "rate": 1, "duration_s": 1, ` + keys + `}]`
	}
	buildFault := func(keys string) string {
		return `, "faults": [{"action": "kill", "target": "relayer/*/*", ` + keys + `}]`
	}
	for extraKeys, expected := range map[string]string{
		`, "drain": 1`:                         `unknown field "drain"`,
		`, "accounts": 0`:                      "accounts is 0",
		`, "accounts": "many"`:                 "accounts",
		`, "validators": {"heron": 4}`:         `unknown ledger "heron"`,
		`, "validators": null`:                 "validators.osprey is missing",
		`, "relayers": {"lazy": 1}`:            `unknown behavior "lazy"`,
		`, "require": {"saved": [1]}`:          "expected [min, max]",
		`, "targets": {"saved": [2, 1]}`:       "min 2 above max 1",
		`, "final_rejoin": "relayer/honest/0"`: "final_rejoin",
		",\n\n]":                               "line 3",
		`} {`:                                  "after the scenario",
		`, "customers": {"lazy": 1}`:           `customers has unknown behavior "lazy"`,
		`, "trace_client": "browser"`:          `trace_client is "browser"`,
		`, "ledger_parameters": {"rate": 1}`:   `unknown field "rate"`,
		`, "ledger_parameters": {"max_transactions_per_second": 0}`:    "ledger_parameters: max_transactions_per_second",
		`, "gateways": 1, "gateway_behaviors": {"lie": 1, "stale": 1}`: "the sum of gateway_behaviors is 2",
		`, "activation_s": {"kestrel": 1}`:                             "expected both",
		buildPhase(`"client": "browser"`):                              `load[0].client is "browser"`,
		buildPhase(`"own_channels": 11`):                               "load[0].own_channels is 11",
		buildPhase(`"transfers_per_channel": 1`):                       "requires own_channels",
		buildFault(`"target": "gateway/0"`):                            "matches no process",
		buildFault(`"action": "upgrade"`):                              "requires activation_s",
		buildPhase(`"repeated_fraction": 0.1`):                         "requires payment_ids",
		buildPhase(`"fee_multiple": 0.5`):                              "load[0].fee_multiple is 0.5",
		`, "initial_payment_ids": 1, "activation_s": {"osprey": 1}`:    "requires a genesis of protocol version 4",
		buildPhase(`"speed": 1`):                                       `unknown field "speed"`,
		buildPhase(`"rate": -1`):                                       "load[0].rate is -1",
		buildPhase(`"timeout_s": [5]`):                                 "load[0].timeout_s is [5]",
		buildPhase(`"timeout_s": [5, 4]`):                              "load[0].timeout_s[1] is 4",
		buildPhase(`"ordered_fraction": 1.5`):                          "load[0].ordered_fraction is 1.5",
		buildPhase(`"sender": 10`):                                     "load[0].sender is 10",
		buildFault(`"action": "slow_disk"`):                            "faults[0].sync_delay_ms is 0",
		buildFault(`"sync_delay_ms": 5`):                               `sync_delay_ms requires action "slow_disk"`,
		buildFault(`"action": "reboot"`):                               `faults[0].action is "reboot"`,
		buildFault(`"target": "kestrel/3"`):                            `target is "kestrel/3"`,
		buildFault(`"target": "relayer/replay/*"`):                     "matches no process",
		buildFault(`"target": "kestrel/validator/4"`):                  "expected 0 to 3",
		buildFault(`"permanent": true, "duration_s": 1`):               "faults[0].permanent",
	} {
		_, err := Parse(buildText(extraKeys), testBehaviors)
		require.ErrorContains(t, err, expected, extraKeys)
	}
}

func TestTargetMatchesProcesses(t *testing.T) {
	processes := []*devnet.Process{
		{Role: devnet.RoleValidator, LedgerID: "kestrel", Index: 0},
		{Role: devnet.RoleValidator, LedgerID: "kestrel", Index: 3},
		{Role: devnet.RoleValidator, LedgerID: "osprey", Index: 3},
		{Role: devnet.RoleRelayer, Group: "honest", Index: 3},
		{Role: devnet.RoleRelayer, Group: "replay", Index: 0},
		{Role: "gateway", Index: 0},
		{Role: "gateway", Group: "lie", Index: 3},
	}
	for text, expectedIndexes := range map[string][]int{
		"kestrel/validator/3": {1}, "kestrel/validator/*": {0, 1}, "*/validator/1-3": {1, 2}, "relayer/honest/*": {3}, "relayer/*/*": {3, 4},
		"gateway/3": {6}, "gateway/*": {5, 6},
	} {
		target, err := ParseTarget(text)
		require.NoError(t, err)
		var matchedIndexes []int
		for index, process := range processes {
			if target.Matches(process) {
				matchedIndexes = append(matchedIndexes, index)
			}
		}
		require.Equal(t, expectedIndexes, matchedIndexes, text)
	}
}
