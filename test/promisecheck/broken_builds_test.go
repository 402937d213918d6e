package main

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/overlay"
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/rules"
)

var runBrokenBuilds = flag.Bool("broken-builds", false, "run the checker on each deliberately broken build, which takes about a minute each")

// defect replaces the only occurrence of original in a source file of the product.
type defect struct {
	name                        string
	expectedRule                rules.Rule
	path, original, replacement string
	// extraEdits remove other checks of the product, which would hide the defect in some runs.
	extraEdits []overlay.Edit
	// mayBreakSupply is set if the defect moves or counts funds that do not exist, so that validators can exit on their supply
	// invariant.
	mayBreakSupply bool
	// panicFunction, if set, names a function in which that can precede the first violation of expectedRule. The
	// checker can then report only the exit.
	panicFunction string
	// mayLeaveWorkPending is set if the defect can keep a transaction, a transfer or a query from finishing. No defect
	// explains a ledger that finalizes no block.
	mayLeaveWorkPending bool
}

var defects = []defect{
	{name: "no_pruned_below_check", expectedRule: rules.CreditOnce, path: "internal/ledger/channel/receive.go",
		mayBreakSupply: true, mayLeaveWorkPending: true,
		original: "id.BatchIndex < state.PrunedBelow", replacement: "false && id.BatchIndex < state.PrunedBelow"},
	{name: "late_receive", expectedRule: rules.CreditBeforeTimeout, path: "internal/ledger/channel/receive.go",
		mayBreakSupply: true, mayLeaveWorkPending: true,
		original: "blockHeight < timeoutHeight", replacement: "blockHeight <= timeoutHeight"},
	{name: "early_timeout", expectedRule: rules.RefundAfterTimeout, path: "internal/ledger/channel/settle.go",
		mayBreakSupply: true, mayLeaveWorkPending: true,
		original: "proofHeight >= timeoutHeight", replacement: "proofHeight+2 >= timeoutHeight"},
	// A second settlement can overdraw the held fees, so only repeated_settlement violates SettleOnce in every run.
	{name: "no_settled_check", expectedRule: rules.SettleOnce, path: "internal/ledger/channel/settle.go",
		mayBreakSupply: true, mayLeaveWorkPending: true,
		original: "case batch.Settled.IsSet(index):", replacement: "",
		panicFunction: "settleBatch"},
	{name: "repeated_settlement", expectedRule: rules.SettleOnce, path: "internal/ledger/execute_settlement.go",
		mayLeaveWorkPending: true,
		original:            "settlement.Refunded,\n\t})", replacement: "settlement.Refunded,\n\t})\n\te.events.relays = append(e.events.relays, e.events.relays[len(e.events.relays)-1])"},
	{name: "no_order_check", expectedRule: rules.CreditInSequence, path: "internal/ledger/channel/receive.go",
		mayBreakSupply: true, mayLeaveWorkPending: true,
		original: "header.Ordered && !v.continuesChannel(", replacement: "false && !v.continuesChannel("},
	{name: "no_stream_order_check", expectedRule: rules.CreditInSequence, path: "internal/ledger/channel/receive.go",
		mayBreakSupply: true, mayLeaveWorkPending: true,
		original: "header.BatchIndex != state.NextSequence", replacement: "false && header.BatchIndex != state.NextSequence"},
	// The stream then stalls, or pruning moves it past the deleted batch. That batch is never received in either case.
	{name: "deletion_without_receipt", expectedRule: rules.SavedIsFinished, path: "internal/ledger/channel/epoch.go",
		mayBreakSupply: true, mayLeaveWorkPending: true,
		original: "return streamID == ", replacement: "return false && streamID == "},
	{name: "ignored_close_marker", expectedRule: rules.CloseIsComplete, path: "internal/ledger/channel/receive.go",
		mayLeaveWorkPending: true,
		original:            "if run.IsMarker {", replacement: "if false {"},
	{name: "fees_to_one_validator", expectedRule: rules.FeesAreSplit, path: "internal/ledger/fees.go",
		original: "validator.PublicKey.Address()", replacement: "e.validators[0].PublicKey.Address()"},
	{name: "unverified_proof", expectedRule: rules.ForgeryIsRejected, path: "lightclient/proof.go",
		mayBreakSupply: true, mayLeaveWorkPending: true,
		original: "return existence.Verify(ics23.TendermintSpec, root[:], entry.Key, entry.Value)", replacement: "return nil"},
	{name: "unburned_vouchers", expectedRule: rules.VouchersAreBacked, path: "internal/ledger/tokens.go",
		mayBreakSupply: true,
		original:       "subtractFrom(&totals.VoucherSupply, amount)", replacement: ""},
	{name: "misdirected_delivery_fee", expectedRule: rules.BalanceMatches, path: "internal/ledger/tokens.go",
		original: "e.creditAccount(feeReceiver,", replacement: "e.creditAccount(payouts[0].key.Address,"},
	{name: "no_replay_check", expectedRule: rules.ExecuteOnce, path: "internal/ledger/check_transaction.go",
		mayLeaveWorkPending: true,
		original:            "if s.HasExecuted(", replacement: "if false && s.HasExecuted("},
	{name: "no_payment_id_check", expectedRule: rules.OncePerPaymentID, path: "internal/ledger/payments.go",
		mayLeaveWorkPending: true,
		original:            "s.payments.FindRecord(*key, s.height); found {", replacement: "s.payments.FindRecord(*key, s.height); false && found {"},
	{name: "no_payment_id_check_within_block", expectedRule: rules.OncePerPaymentID, path: "internal/ledger/execute_transaction.go",
		mayLeaveWorkPending: true,
		original:            "shard.paymentKeys.Find(*paymentKey); found {", replacement: "shard.paymentKeys.Find(*paymentKey); false && found {"},
	{name: "premature_non_inclusion", expectedRule: rules.NotIncludedIsFinal, path: "internal/validator/rpc/transactions.go",
		mayLeaveWorkPending: true,
		original:            " && window.Last <= searched.GetLastHeight()", replacement: ""},
	{name: "wrongly_signed_non_inclusion", expectedRule: rules.AnswerVerifies, path: "internal/validator/rpc/transactions.go",
		mayLeaveWorkPending: true,
		original:            ".GetSignedBytes())", replacement: ".GetSignedBytes()[1:])"},
	{name: "sequence_gap", expectedRule: rules.SequenceOrder, path: "internal/ledger/check_transaction.go",
		mayLeaveWorkPending: true,
		original:            "case sequence.Number == expected:", replacement: "case sequence.Number >= expected:",
		extraEdits: []overlay.Edit{{Path: "../../internal/validator/mempool/reservations.go",
			Original: "sequence.Number != expected", Replacement: "sequence.Number < expected"}}},
	// Only a resubmitted transaction, or one that competes for a number, shows this defect.
	{name: "reused_sequence", expectedRule: rules.SequenceOrder, path: "internal/ledger/check_transaction.go",
		mayLeaveWorkPending: true,
		original:            "case sequence.Number == expected:", replacement: "case sequence.Number <= expected:"},
	{name: "omitted_deposits", expectedRule: rules.DepositsAreComplete, path: "internal/sdk/accounting/deposits.go",
		original: "b.filter.isReceiver(payment.Receiver)", replacement: "b.filter.isReceiver(payment.Receiver) && len(payment.Memo) > 0"},
	{name: "answers_before_catch_up", expectedRule: rules.NoStaleAnswer, path: "internal/validator/lifecycle.go",
		mayLeaveWorkPending: true,
		original:            "n.tip.SetReady(false)\n\terr = poll.RepeatStep(", replacement: "n.tip.SetReady(true)\n\ttime.Sleep(time.Second)\n\terr = poll.RepeatStep("},
}

// Without -broken-builds, this only checks that each defect still applies to the source.
func TestCheckerFailsOnBrokenBuilds(t *testing.T) {
	for _, defect := range defects {
		t.Run(defect.name, func(t *testing.T) {
			overlayPath, err := overlay.Write(t.TempDir(), append([]overlay.Edit{{
				Path: filepath.Join("..", "..", defect.path), Original: defect.original, Replacement: defect.replacement,
			}}, defect.extraEdits...)...)
			requireNoError(t, err)
			if !*runBrokenBuilds {
				t.Skip("pass -broken-builds to run it")
			}
			t.Parallel()
			// Some broken builds never drain, hence the shorter timeout.
			run, directory := recordShortRun(t, buildBinary(t, "-overlay", overlayPath), 45*time.Second)
			report := rules.CheckRecord(run)
			isUnseen := report.Results[defect.expectedRule].ViolationCount == 0
			if isUnseen && defect.panicFunction != "" && hasSupplyPanic(t, directory, defect.panicFunction) {
				defect.expectedRule = rules.NoUnexpectedExit
			}
			result := report.Results[defect.expectedRule]
			if result.ViolationCount == 0 {
				t.Fatalf("expected a violation of %s, found:\n%v\n%v", defect.expectedRule, report.DescribeViolations(), report)
			}
			hasExpectedPanic := defect.mayBreakSupply &&
				(hasSupplyPanic(t, directory, "") || hasLogWithTexts(t, directory, "bank: balance", "overflows 256 bits"))
			if incident := defect.findUnexplainedIncident(run, hasExpectedPanic); incident != nil {
				t.Fatalf("the defect does not explain %q; found:\n%v\n%v", incident.Detail, report.DescribeViolations(), report)
			}
			t.Logf("%d violations of %s, such as %s", result.ViolationCount, defect.expectedRule, result.Examples[0])
		})
	}
}

// findUnexplainedIncident returns an exit or a progress timeout that d cannot have caused, or nil.
func (d defect) findUnexplainedIncident(run *record.Record, hasExpectedPanic bool) *record.Incident {
	for _, incident := range slices.Concat(run.Ledgers[0].Incidents, run.Ledgers[1].Incidents) {
		if incident.Kind == record.UnexpectedExit && !hasExpectedPanic ||
			incident.Kind == record.ProgressTimeout && (incident.IsHalt || !d.mayLeaveWorkPending) {
			return &incident
		}
	}
	return nil
}

// hasSupplyPanic reports whether functionName broke the supply invariant in a process of the run in directory.
func hasSupplyPanic(t *testing.T, directory, functionName string) bool {
	return hasLogWithTexts(t, directory, "supply invariant is broken", functionName)
}

// hasLogWithTexts reports whether one process of the run in directory has logged all of texts.
func hasLogWithTexts(t *testing.T, directory string, texts ...string) bool {
	logPaths, err := filepath.Glob(filepath.Join(directory, "*.log"))
	requireNoError(t, err)
	return slices.ContainsFunc(logPaths, func(path string) bool {
		contents, err := os.ReadFile(path)
		requireNoError(t, err)
		return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(string(contents), text) })
	})
}
