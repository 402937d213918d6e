package rules

import (
	"fmt"

	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// ledger is one ledger's record, with the indexes that the checks build.
type ledger struct {
	*record.Ledger
	run          *record.Record
	report       *Report
	counterparty *ledger
	executions   map[wire.Hash]execution
	channels     map[uint64]*channel
	batches      map[wire.BatchID]*batch
	// lastBatches maps a stream ID to its newest batch.
	lastBatches map[uint64]*batch
	// nextOrderedIndex is the batch of the ordered stream that the counterparty must receive next.
	nextOrderedIndex uint64
	// activationHeight is the first block of version 4 after an upgrade, or 0.
	activationHeight uint64
	// paymentWinners has the first transaction that used each key, and signedPaymentCounts how many were signed with it.
	paymentWinners      map[wire.PaymentKey]wire.Hash
	signedPaymentCounts map[wire.PaymentKey]int
	// changes has, by height, the expected balance changes of each address that a statement is about.
	changes map[wire.Address]map[uint64][]balanceChange
}

// CheckRecord applies every rule.
func CheckRecord(run *record.Record) *Report {
	report := &Report{Results: map[Rule]*Result{}, caseCounts: map[runCase]int{}, isAborted: run.IsAborted}
	for _, rule := range All {
		report.Results[rule] = &Result{}
	}
	first := newLedger(run, 0, report)
	second := newLedger(run, 1, report)
	first.counterparty = second
	second.counterparty = first
	trimHistories(first, second)
	// Each pass may use what the earlier passes found on both ledgers.
	for _, runPass := range []func(*ledger){
		(*ledger).checkGovernance, (*ledger).checkExecutions, (*ledger).checkDeliveries, (*ledger).checkSettlements, (*ledger).checkOutcomes,
		(*ledger).checkChannels, (*ledger).checkFunds, (*ledger).checkBacking, (*ledger).checkProofs, (*ledger).checkStatements,
		(*ledger).checkPayments, (*ledger).checkSettlementPayments, (*ledger).checkVerifiedRoots,
		(*ledger).checkSequences, (*ledger).checkSubmissions, (*ledger).checkLookups, (*ledger).checkRelayUploads,
		(*ledger).checkDeposits, (*ledger).checkFinalStates,
		(*ledger).checkHistory, (*ledger).checkRestarts, (*ledger).checkIncidents,
	} {
		runPass(first)
		runPass(second)
	}
	for _, name := range requiredCases {
		if hasOccurred := report.caseCounts[name] > 0; hasOccurred || !run.IsAborted {
			report.assert(Coverage, hasOccurred, "the run has no %s", name)
		} else {
			report.Results[Coverage].UncheckedCount++
		}
	}
	return report
}

// assert counts one check of rule, records a violation unless condition holds, and returns condition.
func (r *Report) assert(rule Rule, condition bool, format string, arguments ...any) bool {
	result := r.Results[rule]
	result.CheckCount++
	if !condition {
		result.ViolationCount++
		if len(result.Examples) < maxExamplesPerRule {
			result.Examples = append(result.Examples, fmt.Sprintf(format, arguments...))
		}
	}
	return condition
}

func (l *ledger) assert(rule Rule, condition bool, format string, arguments ...any) bool {
	if !condition {
		format = l.ID + ": " + format
	}
	return l.report.assert(rule, condition, format, arguments...)
}

func (l *ledger) countCase(name runCase, occurred bool) {
	if occurred {
		l.report.caseCounts[name]++
	}
}

func newLedger(run *record.Record, index int, report *Report) *ledger {
	return &ledger{
		Ledger:      new(*run.Ledgers[index]), // trimHistory must not change the record.
		run:         run,
		report:      report,
		executions:  map[wire.Hash]execution{},
		channels:    map[uint64]*channel{0: {}},
		batches:     map[wire.BatchID]*batch{},
		lastBatches: map[uint64]*batch{},
		changes:     map[wire.Address]map[uint64][]balanceChange{},

		paymentWinners:      map[wire.PaymentKey]wire.Hash{},
		signedPaymentCounts: map[wire.PaymentKey]int{},
	}
}
