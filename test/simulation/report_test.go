package simulation_test

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/proofrelay/proofrelay/client"
)

const (
	// maxReportsPerRule limits the violations that are printed. Only the first of a rule has a timeline.
	maxReportsPerRule = 10
	// timelineEndLength is how many lines of a long timeline are printed from each of its ends.
	timelineEndLength = 150
)

type violation struct {
	rule rule
	event
	// session is nil unless the violation concerns one customer.
	session *session
}

func (r *recorder) reportViolation(violated rule, format string, arguments ...any) {
	r.reportSessionViolation(violated, nil, format, arguments...)
}

func (r *recorder) reportSessionViolation(violated rule, s *session, format string, arguments ...any) {
	description := fmt.Sprintf(format, arguments...)
	if s != nil {
		description = fmt.Sprintf("%s (%s, at %.3f) %s", s.name, ledgerIDs[s.sourceIndex], s.submitOffset.Seconds(), description)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.violations = append(r.violations, violation{violated, event{r.getOffset(), description}, s})
}

func (r *recorder) writeReport(output io.Writer, executed *plan) (violationCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stateCounts := make(map[client.State]int)
	for _, recorded := range r.transfers {
		if recorded.status != nil {
			stateCounts[recorded.status.State]++
		}
	}
	fmt.Fprintf(output, "%s\n%d violations in %.0f s; transfers by state: %v\n", executed, len(r.violations), r.getOffset().Seconds(), stateCounts)
	outcomeCounts := make(map[outcome]int)
	for reported := range r.claims {
		outcomeCounts[reported.outcome]++
	}
	fmt.Fprintf(output, "%d restored snapshots; %d signed payments with IDs; claims by outcome: %v\n", r.snapshotCount.Load(), len(r.signedPayments), outcomeCounts)
	if len(r.violations) == 0 {
		return 0
	}
	for _, injected := range executed.faults {
		fmt.Fprintf(output, "fault at %.3f: %s\n", injected.offset.Seconds(), injected)
	}
	violationCounts := make(map[rule]int)
	for _, found := range r.violations {
		violationCounts[found.rule]++
	}
	fmt.Fprintf(output, "violations by rule: %v; at most %d of each follow\n", violationCounts, maxReportsPerRule)
	reportCounts := make(map[rule]int)
	for _, found := range r.violations {
		reportCounts[found.rule]++
		if reportCounts[found.rule] <= maxReportsPerRule {
			fmt.Fprintf(output, "VIOLATION of %s in seed %d: %s\n", found.rule, executed.seed, found.description)
		}
		if reportCounts[found.rule] == 1 {
			writeTimeline(output, r.buildTimeline(found))
		}
	}
	return len(r.violations)
}

func writeTimeline(output io.Writer, timeline []event) {
	if omittedCount := len(timeline) - 2*timelineEndLength; omittedCount > 1 {
		omission := event{timeline[timelineEndLength].offset, fmt.Sprintf("... %d lines that only the log has", omittedCount)}
		timeline = slices.Replace(timeline, timelineEndLength, timelineEndLength+omittedCount, omission)
	}
	for _, line := range timeline {
		fmt.Fprintf(output, "%12.3f  %s\n", line.offset.Seconds(), line.description)
	}
}

// buildTimeline merges a customer's events with the faults and blocks of that time. It requires r.mutex.
func (r *recorder) buildTimeline(found violation) (timeline []event) {
	firstOffset := found.offset - blockIntervals[0]
	lastOffset := found.offset + blockIntervals[0]
	if found.session != nil && len(found.session.events) > 0 {
		timeline = slices.Clone(found.session.events)
		firstOffset = timeline[0].offset
		lastOffset = max(timeline[len(timeline)-1].offset, firstOffset+2*blockIntervals[found.session.sourceIndex])
	}
	for _, shared := range r.events {
		if shared.offset >= firstOffset && shared.offset <= lastOffset {
			timeline = append(timeline, event{shared.offset, "    " + shared.description})
		}
	}
	slices.SortStableFunc(timeline, func(a, b event) int { return cmp.Compare(a.offset, b.offset) })
	return timeline
}
