package report

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/histogram"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
)

func buildPassingReport() *Report {
	report := New()
	report.Counts = Counts{Offered: 10, Saved: 10, Credited: 10}
	report.CreditLatency = map[string]*Latency{"kestrel": {P99: 14}, "osprey": {P99: 16}}
	report.RelayFigures = new(RelayFigures)
	report.ProcessFigures = &ProcessFigures{Rejections: map[string]uint64{"duplicate": 2, "stale": 3}}
	report.MisbehaviorAttempts["replay"] = 1
	return report
}

func TestEachUnconditionalFailureFailsTheRun(t *testing.T) {
	for expected, edit := range map[string]func(*Report){
		"pending is 1":                     func(r *Report) { r.Pending = 1 },
		"violation_count is 1":             func(r *Report) { r.ViolationCount = 1 },
		"double_signs is 1":                func(r *Report) { r.DoubleSigns = 1 },
		"misbehavior_attempts.replay is 0": func(r *Report) { r.MisbehaviorAttempts["replay"] = 0 },
		"a process exited":                 func(r *Report) { r.Errors = []string{"a process exited"} },
	} {
		report := buildPassingReport()
		edit(report)
		require.NoError(t, report.EvaluateBounds(new(scenario.Scenario)))
		require.False(t, report.Passed, expected)
		require.Contains(t, report.FormatSummary(), "FAILURE: "+expected)
	}
}

func TestRequiredBoundFailsTheRunAndTargetDoesNot(t *testing.T) {
	for _, test := range []struct {
		key            string
		bound          scenario.Bound
		expectedMisses []string
	}{
		{"credited", scenario.Bound{new(10.0), new(10.0)}, nil},
		{"credited", scenario.Bound{new(11.0), nil}, []string{"credited is 10, expected at least 11"}},
		{"credit_latency_s.*.p99", scenario.Bound{nil, new(14.5)}, []string{"credit_latency_s.osprey.p99 is 16, expected at most 14.5"}},
		{"violations", scenario.Bound{nil, new(0.0)}, nil},
		{"rejections", scenario.Bound{new(5.0), new(5.0)}, nil},
		{"rejections.invalid_proof", scenario.Bound{new(1.0), nil}, []string{"rejections.invalid_proof is 0, expected at least 1"}},
		{"growth.*.disk", scenario.Bound{nil, new(1.2)}, []string{"growth.*.disk was not measured"}},
		{"rejoin_s", scenario.Bound{nil, new(60.0)}, []string{"rejoin_s was not measured"}},
	} {
		report := buildPassingReport()
		bounds := map[string]scenario.Bound{test.key: test.bound}
		require.NoError(t, CheckKeys(&scenario.Scenario{Require: bounds}))
		require.NoError(t, report.EvaluateBounds(&scenario.Scenario{Require: bounds}))
		require.ElementsMatch(t, test.expectedMisses, report.Failures, test.key)
		require.Equal(t, test.expectedMisses == nil, report.Passed, test.key)

		require.NoError(t, report.EvaluateBounds(&scenario.Scenario{Targets: bounds}))
		require.ElementsMatch(t, test.expectedMisses, report.MissedTargets, test.key)
		require.True(t, report.Passed, test.key)
	}
}

func TestUnknownReportKeyIsAnError(t *testing.T) {
	for _, key := range []string{"", "credits", "credited.p99", "scenario", "credit_latency_s.*", "credit_latency_s.*.p98", "credit_latency_s.heron.p99", "phases.burst.saved"} {
		require.ErrorContains(t, CheckKeys(&scenario.Scenario{Targets: map[string]scenario.Bound{key: nil}}), `unknown report key "`+key+`"`)
	}
}

func TestShardsMergeExactlyThroughFiles(t *testing.T) {
	var shards []*Report
	for index, samples := range []histogram.Histogram{{10: 98}, {500: 1, 900: 1}} {
		shard := New()
		shard.Shard = &Shard{Index: index, Count: 2}
		shard.Recovery = float64(index)
		shard.AddSlowCreditRecovery("20", float64(5-index))
		shard.MissedSlots = 3
		shard.Slowest = slices.Repeat([]Credit{{Latency: float64(index)}}, 15)
		shard.ViolationCount = uint64(index)
		shard.Counts = Counts{Offered: samples.Count(), Saved: samples.Count(), Credited: samples.Count()}
		GetOrCreate(shard.CreditLatency, "kestrel").AddSamples(samples)
		path := filepath.Join(t.TempDir(), "shard.json")
		require.NoError(t, shard.Save(path))
		loaded, err := Load(path)
		require.NoError(t, err)
		shards = append(shards, loaded)
	}
	_, err := MergeShards(shards[:1])
	require.ErrorContains(t, err, "each of 2 shards")
	_, err = MergeShards([]*Report{shards[1], shards[1]})
	require.ErrorContains(t, err, "shard index 1 is repeated")

	merged, err := MergeShards([]*Report{shards[1], shards[0]})
	require.NoError(t, err)
	require.Equal(t, Counts{Offered: 100, Saved: 100, Credited: 100}, merged.Counts)
	require.EqualValues(t, 1, merged.ViolationCount)
	require.Equal(t, map[string]float64{"20": 5}, merged.SlowCreditRecovery)
	require.EqualValues(t, 6, merged.MissedSlots)
	require.Equal(t, append(slices.Repeat([]Credit{{Latency: 1}}, 15), make([]Credit, 5)...), merged.Slowest)
	latency := merged.CreditLatency["kestrel"]
	require.Equal(t, []float64{0.01, 0.5, 0.9, 1}, []float64{latency.P50, latency.P99, latency.Max, merged.Recovery})
}
