package report

import (
	"cmp"
	"slices"

	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/bench/tracker"
)

// Credit describes one credited transfer. Its times are offsets from the start of the load.
type Credit struct {
	ID        string  `json:"id"`
	Source    string  `json:"source"`
	Latency   float64 `json:"latency_s"`
	Scheduled float64 `json:"scheduled_s"`
	// Signed is when a wallet had connected, read the tips and signed.
	Signed       float64 `json:"signed_s,omitempty"`
	Saved        Step    `json:"saved"`
	Credited     Step    `json:"credited"`
	Verified     float64 `json:"verified_s"`
	Acknowledged Step    `json:"acknowledged,omitzero"`
}

// Step is the block in which a transfer reached a state. Time is that of its commit.
type Step struct {
	Height uint64  `json:"height"`
	Slot   float64 `json:"slot_s"`
	Time   float64 `json:"time_s"`
}

// SetSlowest sets r.Slowest.
func (r *Report) SetSlowest(credits []tracker.Credit) {
	convertStep := func(step tracker.Step) Step {
		return Step{Height: step.Height, Slot: Round(step.SlotOffset.Seconds()), Time: Round(step.CommitOffset.Seconds())}
	}
	r.Slowest = make([]Credit, len(credits))
	for index, credit := range credits {
		r.Slowest[index] = Credit{
			ID:           credit.ID.String(),
			Source:       scenario.Ledgers[credit.SourceIndex].ID,
			Latency:      Round((credit.VerifiedOffset - credit.ScheduledOffset).Seconds()),
			Scheduled:    Round(credit.ScheduledOffset.Seconds()),
			Signed:       Round(credit.SignedOffset.Seconds()),
			Saved:        convertStep(credit.Saved),
			Credited:     convertStep(credit.Credited),
			Verified:     Round(credit.VerifiedOffset.Seconds()),
			Acknowledged: convertStep(credit.Acknowledged),
		}
	}
}

func mergeSlowest(first, second []Credit) []Credit {
	merged := slices.Concat(first, second)
	slices.SortStableFunc(merged, func(left, right Credit) int { return cmp.Compare(right.Latency, left.Latency) })
	return merged[:min(len(merged), tracker.SlowestCount)]
}
