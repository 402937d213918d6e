// Package report defines the benchmark report, and evaluates it against a scenario.
// docs/benchmarks.md describes each key.
//
// A map field's `keys` tag names the set that its keys come from, so that a mistyped key in a
// scenario's bounds is an error before the run starts.
package report

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/histogram"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/bench/violation"
	"github.com/proofrelay/proofrelay/internal/fileio/textfile"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
)

// FormatVersion is the version of a report file.
const FormatVersion = 1

// Report is the result of one run.
type Report struct {
	Version  int    `json:"version"`
	Scenario string `json:"scenario"`
	Trace    string `json:"trace,omitempty"`
	Seed     uint64 `json:"seed"`
	Fee      string `json:"fee"`
	// StartTime is the time of offset 0.
	StartTime time.Time `json:"start_time"`
	TLS       bool      `json:"tls"`
	// Shard is set in a report that covers only part of the load.
	Shard          *Shard             `json:"shard,omitempty"`
	BlockIntervals map[string]float64 `json:"block_interval_s" keys:"ledger"`

	// Passed, Failures and MissedTargets are set by EvaluateBounds.
	Passed        bool     `json:"passed"`
	Failures      []string `json:"failures"`
	MissedTargets []string `json:"missed_targets"`
	// Errors lists the steps of the run that did not complete. Each is a failure.
	Errors         []string              `json:"errors,omitempty"`
	Violations     []violation.Violation `json:"violations"`
	ViolationCount uint64                `json:"violation_count"`

	Counts
	RejectedByReason    map[string]uint64   `json:"rejected_by_reason"`
	RefundedBySource    map[string]uint64   `json:"refunded_by_source" keys:"ledger"`
	OfferedRate         float64             `json:"offered_per_s"`
	SavedRate           float64             `json:"saved_per_s"`
	CreditLatency       map[string]*Latency `json:"credit_latency_s" keys:"ledger"`
	SaveLatency         map[string]*Latency `json:"save_latency_s" keys:"ledger"`
	RefundLatency       map[string]*Latency `json:"refund_latency_s" keys:"ledger"`
	Phases              map[string]*Phase   `json:"phases,omitempty" keys:"phase"`
	MissedSlots         uint64              `json:"missed_slots"`
	MissedSlotsBySource map[string]uint64   `json:"missed_slots_by_source" keys:"ledger"`
	Slowest             []Credit            `json:"slowest"`
	Recovery            float64             `json:"recovery_s"`
	LoadGenerator       LoadGenerator       `json:"load_generator"`
	RoleCPU             RoleCPU             `json:"role_cpu"`
	// SlowCreditRecovery is indexed by the offset of a fault's end, in whole seconds.
	SlowCreditRecovery map[string]float64 `json:"slow_credit_recovery_s,omitempty"`
	// Wallet is set if the load has wallets, and Upgrade if the scenario has activation_s.
	Wallet  *Wallet  `json:"wallet,omitempty"`
	Upgrade *Upgrade `json:"upgrade,omitempty"`

	MisbehaviorAttempts map[string]uint64 `json:"misbehavior_attempts" keys:"misbehavior"`
	// CustomersAccepted counts the attempts of customers that an endpoint did not refuse.
	CustomersAccepted map[string]uint64 `json:"customers_accepted,omitempty" keys:"customer"`

	LiveProtocolEntries uint64 `json:"live_protocol_entries"`
	BalancesChecked     int    `json:"balances_checked"`
	// ExecutedPaymentIDs counts the payment IDs that the blocks used, and RepeatedPaymentIDs those that they used twice.
	ExecutedPaymentIDs uint64 `json:"executed_payment_ids"`
	RepeatedPaymentIDs uint64 `json:"repeated_payment_ids"`
	// FinalReplay and Rejoin are set if the scenario asks for them.
	FinalReplay *FinalReplay `json:"final_replay,omitempty"`
	Rejoin      *float64     `json:"rejoin_s,omitempty"`

	// RelayFigures is nil in every shard but the first. ProcessFigures is too, and also where the
	// processes' metrics addresses are unknown.
	*RelayFigures
	*ProcessFigures
}

// Shard identifies one of Count load generators.
type Shard struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// Counts holds the outcomes of transfers: Offered = Saved + Rejected, and
// Saved = Credited + Refunded + Pending.
type Counts struct {
	Offered  uint64 `json:"offered"`
	Saved    uint64 `json:"saved"`
	Rejected uint64 `json:"rejected"`
	Credited uint64 `json:"credited"`
	Refunded uint64 `json:"refunded"`
	Pending  uint64 `json:"pending"`
}

// Phase holds the figures of the load phases with one name.
type Phase struct {
	Counts
	CreditLatency Latency `json:"credit_latency_s,omitzero"`
	RefundLatency Latency `json:"refund_latency_s,omitzero"`
	MissedSlots   uint64  `json:"missed_slots"`
}

// Latency is a distribution, in seconds.
type Latency struct {
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
	Count uint64  `json:"count"`
	// Histogram is written only to the report of a shard, where it makes merging exact.
	Histogram histogram.Histogram `json:"histogram_ms,omitempty"`
}

// AddSamples adds samples to the distribution.
func (l *Latency) AddSamples(samples histogram.Histogram) {
	l.Histogram.Merge(samples)
	l.P50 = Round(l.Histogram.GetQuantile(0.5).Seconds())
	l.P90 = Round(l.Histogram.GetQuantile(0.9).Seconds())
	l.P99 = Round(l.Histogram.GetQuantile(0.99).Seconds())
	l.P999 = Round(l.Histogram.GetQuantile(0.999).Seconds())
	l.Max = Round(l.Histogram.GetQuantile(1).Seconds())
	l.Count = l.Histogram.Count()
}

// LoadGenerator shows whether the harness kept up, and how validators answered it.
type LoadGenerator struct {
	Lag                 Latency `json:"lag_s"`
	RequestLatency      Latency `json:"request_latency_s"`
	OverloadLatency     Latency `json:"overload_refusal_latency_s"`
	FailedRequests      uint64  `json:"failed_requests"`
	LastError           string  `json:"last_error,omitempty"`
	ResubmittedRequests uint64  `json:"resubmitted_requests"`
	CPUSeconds          float64 `json:"cpu_s"`
	PeakResidentBytes   uint64  `json:"peak_resident_bytes"`
	// RepeatedTransactions counts the batching client's second transactions of a payment ID that an endpoint answered.
	RepeatedTransactions uint64 `json:"repeated_transactions"`
	// Refusals counts, by code, each refusal of one transaction in an answered request, also if a retry succeeded.
	Refusals map[string]uint64 `json:"refusals"`
}

// FinalReplay counts the messages about finished batches that were sent after the drain.
type FinalReplay struct {
	Deliveries int `json:"deliveries"`
	Refunds    int `json:"refunds"`
	Accepted   int `json:"accepted"`
}

// Upgrade describes what the batching client saw of the activation of the latest protocol version.
type Upgrade struct {
	ActivationHeights map[string]uint64 `json:"activation_height" keys:"ledger"`
	// Refusal runs, by source ledger, from the first to the last transfer that was refused as retryable.
	Refusal map[string]float64 `json:"refusal_s" keys:"ledger"`
	// Refused counts the requests with such a refusal.
	Refused uint64 `json:"refused_requests"`
}

// New returns an empty report.
func New() *Report {
	return &Report{
		Version: FormatVersion, Violations: []violation.Violation{}, RejectedByReason: map[string]uint64{}, BlockIntervals: map[string]float64{},
		CreditLatency: map[string]*Latency{}, SaveLatency: map[string]*Latency{}, RefundLatency: map[string]*Latency{},
		Phases:              map[string]*Phase{},
		MisbehaviorAttempts: map[string]uint64{}, CustomersAccepted: map[string]uint64{}, MissedSlotsBySource: map[string]uint64{},
		LoadGenerator:    LoadGenerator{Refusals: map[string]uint64{}},
		RoleCPU:          RoleCPU{Seconds: map[string]float64{}},
		RefundedBySource: map[string]uint64{scenario.Ledgers[0].ID: 0, scenario.Ledgers[1].ID: 0},
	}
}

// GetOrCreate returns entries[key], after creating it if it is absent.
func GetOrCreate[T any](entries map[string]*T, key string) *T {
	if entries[key] == nil {
		entries[key] = new(T)
	}
	return entries[key]
}

// Round rounds value to the precision of a report, four decimal places.
func Round(value float64) float64 { return math.Round(value*1e4) / 1e4 }

// Divide returns the rounded quotient, or 0 if divisor is 0.
func Divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return Round(dividend / divisor)
}

// Save writes r to path.
func (r *Report) Save(path string) error {
	if r.Shard == nil {
		r.removeHistograms()
	}
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

func (r *Report) removeHistograms() {
	r.LoadGenerator.Lag.Histogram = nil
	r.LoadGenerator.RequestLatency.Histogram = nil
	r.LoadGenerator.OverloadLatency.Histogram = nil
	for _, latencies := range []map[string]*Latency{r.CreditLatency, r.SaveLatency, r.RefundLatency} {
		for _, latency := range latencies {
			latency.Histogram = nil
		}
	}
	for _, phase := range r.Phases {
		phase.CreditLatency.Histogram = nil
		phase.RefundLatency.Histogram = nil
	}
}

// Load reads the report at path.
func Load(path string) (*Report, error) {
	text, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	report := New()
	report.Version = 0
	if err = json.Unmarshal(text, report); err == nil {
		err = tomlfile.CheckVersion(report.Version, FormatVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("report %s: %w", path, err)
	}
	return report, nil
}
