package waitrule_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/proofrelay/proofrelay/internal/waitrule"
	"github.com/proofrelay/proofrelay/protocol"
)

var genesisTime = time.Unix(1_800_000_000, 0)

func convertOffset(offsetMs int64) time.Time {
	return genesisTime.Add(time.Duration(offsetMs) * time.Millisecond)
}

// testCase is one entry of testdata/cases.json, which describes its format.
type testCase struct {
	Name        string
	SlowSource  bool  `json:"slow_source"`
	Keys        bool  `json:"keys"`
	DefersSaved bool  `json:"defers_saved"`
	RoundLength int   `json:"round_length"`
	StartMs     int64 `json:"start_ms"`
	EndMs       int64 `json:"end_ms"`
	Events      []string
	Expected    []string
}

func (c *testCase) buildConfig() waitrule.Config {
	config := waitrule.Config{
		Source:      protocol.Schedule{GenesisTime: genesisTime, BlockInterval: 2 * time.Second},
		Destination: protocol.Schedule{GenesisTime: genesisTime, BlockInterval: 12 * time.Second},
		Validity:    20 * time.Second, ExpectsReceipt: c.Keys, DefersSaved: c.DefersSaved, RoundLength: c.RoundLength,
	}
	if c.SlowSource {
		config.Source, config.Destination = config.Destination, config.Source
	}
	return config
}

var (
	roles      = map[string]waitrule.Role{"query": waitrule.RoleQuery, "primary": waitrule.RolePrimary, "probe": waitrule.RoleProbe}
	eventNames = map[string]waitrule.Event{
		"answer":           {Kind: waitrule.EventAnswer},
		"validator_answer": {Kind: waitrule.EventAnswer, IsValidator: true},
		"expired":          {Kind: waitrule.EventAnswer, IsPastLastHeight: true},
		"receipt":          {Kind: waitrule.EventReceipt},
		"saved":            {Kind: waitrule.EventProgress, Stage: waitrule.AwaitingCredit},
		"refundable":       {Kind: waitrule.EventProgress, Stage: waitrule.AwaitingSettlement},
		"done":             {Kind: waitrule.EventProgress, Stage: waitrule.Done},
		"header":           {Kind: waitrule.EventEvidence},
		"absence":          {Kind: waitrule.EventEvidence, ProvesAbsence: true},
		"silence":          {Kind: waitrule.EventSilence},
		"failure":          {Kind: waitrule.EventFailure},
		"overload":         {Kind: waitrule.EventOverload},
		"unproven":         {Kind: waitrule.EventUnproven},
		"unconfirmed":      {Kind: waitrule.EventUnconfirmed},
	}
)

func parseEvent(t *testing.T, text string) waitrule.Event {
	t.Helper()
	fields := strings.Fields(text)
	parseTime := func(index int) time.Time {
		if index >= len(fields) {
			return time.Time{}
		}
		offsetMs, err := strconv.ParseInt(fields[index], 10, 64)
		require.NoError(t, err)
		return convertOffset(offsetMs)
	}
	require.Contains(t, roles, fields[1])
	require.Contains(t, eventNames, fields[2])
	event := eventNames[fields[2]]
	event.Time, event.Role, event.BlockTime, event.SignedTime = parseTime(0), roles[fields[1]], parseTime(3), parseTime(4)
	return event
}

func listActions(actions waitrule.Actions) (names []string) {
	for _, action := range []struct {
		name  string
		isSet bool
	}{
		{"promote", actions.PromoteProbe}, {"cancel", actions.CancelProbe}, {"probe", actions.StartProbe}, {"copy", actions.SendCopy},
		{"ping", actions.SendPing}, {"query", actions.StartQuery}, {"outage", actions.ReportOutage},
	} {
		if action.isSet {
			names = append(names, action.name)
		}
	}
	return names
}

func runCase(t *testing.T, test *testCase) (actions []string) {
	t.Helper()
	now := convertOffset(test.StartMs)
	wait := waitrule.NewWait(test.buildConfig(), now, waitrule.AwaitingInclusion, time.Time{})
	applyEvent := func(event waitrule.Event) {
		now = event.Time
		event.Jitter = 0.5
		for _, name := range listActions(wait.HandleEvent(event)) {
			actions = append(actions, fmt.Sprint(now.Sub(genesisTime).Milliseconds(), " ", name))
		}
	}
	runTimers := func(endTime time.Time) {
		for wait.GetStage() != waitrule.Done && !wait.GetWakeTime().After(endTime) {
			applyEvent(waitrule.Event{Time: now.Add(max(wait.GetWakeTime().Sub(now), 0))})
		}
	}
	for _, text := range test.Events {
		event := parseEvent(t, text)
		runTimers(event.Time)
		applyEvent(event)
	}
	runTimers(convertOffset(test.EndMs))
	return actions
}

func TestSharedCases(t *testing.T) {
	encoded, err := os.ReadFile("testdata/cases.json")
	require.NoError(t, err)
	var file struct{ Cases []testCase }
	require.NoError(t, json.Unmarshal(encoded, &file))
	require.NotEmpty(t, file.Cases)
	for _, test := range file.Cases {
		t.Run(test.Name, func(t *testing.T) {
			require.Equal(t, strings.Join(test.Expected, ", "), strings.Join(runCase(t, &test), ", "))
		})
	}
}

func TestClockBeforeTheGenesisStillProbes(t *testing.T) {
	now := genesisTime.Add(-time.Hour)
	wait := waitrule.NewWait((&testCase{Keys: true, DefersSaved: true}).buildConfig(), now, waitrule.AwaitingInclusion, time.Time{})
	wait.HandleEvent(waitrule.Event{Kind: waitrule.EventReceipt, Role: waitrule.RolePrimary, Time: now})
	require.Less(t, wait.GetWakeTime().Sub(now), 20*time.Second)
}

// Whatever endpoints send, the rule names only running watches, its timer makes progress, and it never sleeps for long.
func TestAnyEventsKeepTheWaitAlive(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		test := testCase{SlowSource: rapid.Bool().Draw(t, "slow"), Keys: rapid.Bool().Draw(t, "keys"), RoundLength: rapid.IntRange(0, 6).Draw(t, "round")}
		test.DefersSaved = test.Keys && rapid.Bool().Draw(t, "defers")
		now := convertOffset(rapid.Int64Range(0, 24_000).Draw(t, "start"))
		wait := waitrule.NewWait(test.buildConfig(), now, waitrule.AwaitingInclusion, time.Time{})
		isRunning := map[waitrule.Role]bool{waitrule.RolePrimary: true}
		for range 200 {
			event := waitrule.Event{
				Kind:          waitrule.EventKind(rapid.IntRange(0, int(waitrule.EventUnconfirmed)).Draw(t, "kind")),
				Role:          waitrule.Role(rapid.IntRange(1, 2).Draw(t, "role")),
				Time:          now.Add(time.Duration(rapid.Int64Range(0, 3000).Draw(t, "delay")) * time.Millisecond),
				Jitter:        rapid.Float64Range(0, 0.999).Draw(t, "jitter"),
				Stage:         waitrule.Stage(rapid.IntRange(0, 2).Draw(t, "stage")),
				BlockTime:     now.Add(time.Duration(rapid.Int64Range(-100, 100).Draw(t, "block")) * time.Second),
				SignedTime:    now.Add(time.Duration(rapid.Int64Range(-100, 100).Draw(t, "signed")) * time.Second),
				IsValidator:   rapid.Bool().Draw(t, "validator"),
				ProvesAbsence: rapid.Bool().Draw(t, "absence"),
			}
			if wakeTime := wait.GetWakeTime(); event.Kind == waitrule.EventTimer || !isRunning[event.Role] || wakeTime.Before(event.Time) {
				event = waitrule.Event{Time: now.Add(max(wakeTime.Sub(now), 0)), Jitter: event.Jitter}
			}
			now = event.Time
			if event.Kind >= waitrule.EventFailure {
				isRunning[event.Role] = false
			}
			actions := wait.HandleEvent(event)
			if actions.PromoteProbe || actions.CancelProbe {
				require.True(t, isRunning[waitrule.RoleProbe])
				require.True(t, actions.PromoteProbe || isRunning[waitrule.RolePrimary])
				isRunning = map[waitrule.Role]bool{waitrule.RolePrimary: true}
			}
			isRunning[waitrule.RoleProbe] = isRunning[waitrule.RoleProbe] || actions.StartProbe
			require.True(t, !actions.SendPing || isRunning[waitrule.RolePrimary])
			require.True(t, event.Kind != waitrule.EventTimer || wait.GetWakeTime().After(now))
			require.Less(t, wait.GetWakeTime().Sub(now), 65*time.Second)
		}
	})
}
