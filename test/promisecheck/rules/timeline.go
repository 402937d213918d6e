package rules

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// faultMargin extends a timeline to the faults from which a process may still have been recovering.
const faultMargin = 30 * time.Second

var hashPattern = regexp.MustCompile(`\b[0-9a-f]{64}\b`)

type timelineEntry struct {
	time time.Time
	text string
}

// FormatTimelines returns the submissions, blocks and faults of each transaction that an example of a violation names.
func (r *Report) FormatTimelines(run *record.Record) string {
	var hashes []string
	for _, result := range r.Results {
		hashes = append(hashes, hashPattern.FindAllString(strings.Join(result.Examples, " "), -1)...)
	}
	slices.Sort(hashes)
	var text strings.Builder
	for _, encoded := range slices.Compact(hashes) {
		decoded, _ := hex.DecodeString(encoded) // It matches hashPattern.
		id := wire.Hash(decoded)
		for _, recorded := range run.Ledgers {
			if transaction := recorded.Transactions[id]; transaction != nil {
				fmt.Fprintf(&text, "\n%s transaction %v, valid_until_height %d (gateways start at endpoint %d):\n",
					recorded.ID, id, transaction.ValidUntilHeight, len(recorded.Validators))
				for _, entry := range buildTimeline(run, recorded, id) {
					fmt.Fprintf(&text, "  %s %s\n", entry.time.UTC().Format("15:04:05.000"), entry.text)
				}
			}
		}
	}
	return text.String()
}

// buildTimeline covers the time from the first recorded submission until the execution or expiry. A wallet has no
// recorded submission, so its timeline starts at the first block.
func buildTimeline(run *record.Record, recorded *record.Ledger, id wire.Hash) []timelineEntry {
	compareTimes := func(left, right timelineEntry) int { return left.time.Compare(right.time) }
	entries := listSubmissionEntries(recorded, id)
	var startTime time.Time
	if len(entries) > 0 {
		startTime = slices.MinFunc(entries, compareTimes).time
	}
	validUntilHeight := recorded.Transactions[id].ValidUntilHeight
	wasExecuted := false
	for _, block := range recorded.Blocks {
		if slices.ContainsFunc(block.Inclusions, func(inclusion wire.Inclusion) bool { return inclusion.ID == id }) {
			wasExecuted = true
			entries = append(entries, timelineEntry{block.Time, fmt.Sprintf("block %d executed it", block.Height)})
		} else if !wasExecuted && (block.Height == validUntilHeight || block.Height < validUntilHeight && block.Time.After(startTime)) {
			entries = append(entries, timelineEntry{block.Time, fmt.Sprintf("block %d executed %d others", block.Height, len(block.Inclusions))})
		}
	}
	if len(entries) == 0 {
		return nil
	}
	endTime := slices.MaxFunc(entries, compareTimes).time
	for _, fault := range slices.Concat(run.Ledgers[0].Faults, run.Ledgers[1].Faults) {
		if fault.Start.Before(endTime.Add(faultMargin)) && fault.Start.Add(fault.Duration+faultMargin).After(startTime) {
			entries = append(entries, timelineEntry{fault.Start, fmt.Sprintf("fault: %s for %v", fault.Name, fault.Duration.Round(time.Millisecond))})
		}
	}
	slices.SortStableFunc(entries, compareTimes)
	return entries
}

func listSubmissionEntries(recorded *record.Ledger, id wire.Hash) (entries []timelineEntry) {
	for _, submission := range recorded.Submissions {
		index := slices.Index(submission.IDs, id)
		if index < 0 {
			continue
		}
		result := "request failed"
		if index < len(submission.Results) {
			result = cmp.Or(submission.Results[index].Rejection.Code, "accepted")
		}
		if !submission.Start.IsZero() {
			result += fmt.Sprintf(" after %v", submission.End.Sub(submission.Start).Round(time.Millisecond))
		}
		entries = append(entries, timelineEntry{submission.End, fmt.Sprintf("endpoint %d: %s", submission.Endpoint, result)})
	}
	return entries
}
