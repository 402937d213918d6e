package report

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/internal/bench/scenario"
)

// EvaluateBounds sets Failures, MissedTargets and Passed. The bounds of definition apply only to a report of
// the whole load, not to that of one shard.
func (r *Report) EvaluateBounds(definition *scenario.Scenario) error {
	r.Failures = r.listUnconditionalFailures()
	r.MissedTargets = []string{}
	if r.Shard == nil {
		text, err := json.Marshal(r)
		if err != nil {
			return err
		}
		var document any
		if err := json.Unmarshal(text, &document); err != nil {
			return err
		}
		r.Failures = append(r.Failures, listMissedBounds(document, definition.Require)...)
		r.MissedTargets = append(r.MissedTargets, listMissedBounds(document, definition.Targets)...)
	}
	r.Passed = len(r.Failures) == 0
	return nil
}

// listUnconditionalFailures returns what fails a run of any scenario.
func (r *Report) listUnconditionalFailures() []string {
	failures := append([]string{}, r.Errors...)
	requireZero := func(key string, value uint64) {
		if value > 0 {
			failures = append(failures, fmt.Sprintf("%s is %d, expected 0", key, value))
		}
	}
	requireZero("pending", r.Pending)
	requireZero("violation_count", r.ViolationCount)
	if r.ProcessFigures != nil {
		requireZero("double_signs", r.DoubleSigns)
	}
	for _, behavior := range slices.Sorted(maps.Keys(r.MisbehaviorAttempts)) {
		if r.MisbehaviorAttempts[behavior] == 0 {
			failures = append(failures, fmt.Sprintf("misbehavior_attempts.%s is 0: the behavior was not exercised", behavior))
		}
	}
	return failures
}

// listMissedBounds describes each figure outside its bound. A key without a value is a miss too, so
// that a bound never holds because nothing was measured.
func listMissedBounds(document any, bounds map[string]scenario.Bound) (misses []string) {
	for _, key := range slices.Sorted(maps.Keys(bounds)) {
		minimum := bounds[key][0]
		maximum := bounds[key][1]
		figures := findFigures(document, "", strings.Split(key, "."))
		if len(figures) == 0 {
			misses = append(misses, key+" was not measured")
		}
		for _, measured := range figures {
			if minimum != nil && measured.value < *minimum {
				misses = append(misses, fmt.Sprintf("%s is %.15g, expected at least %.15g", measured.key, measured.value, *minimum))
			}
			if maximum != nil && measured.value > *maximum {
				misses = append(misses, fmt.Sprintf("%s is %.15g, expected at most %.15g", measured.key, measured.value, *maximum))
			}
		}
	}
	return misses
}
