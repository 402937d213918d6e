package main

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/rules"
)

var runBrokenBuilds = flag.Bool("broken-builds", false, "run the checker on each deliberately broken build, which takes about a minute each")

// defect replaces the only occurrence of original in a source file of the product.
type defect struct {
	name                        string
	expectedRule                rules.Rule
	path, original, replacement string
}

var defects = []defect{
	{"no_pruned_below_check", rules.CreditOnce, "internal/channel/receive.go",
		"id.BatchIndex < state.PrunedBelow", "false && id.BatchIndex < state.PrunedBelow"},
	{"late_receive", rules.CreditBeforeTimeout, "internal/channel/receive.go",
		"blockHeight < timeoutHeight", "blockHeight <= timeoutHeight"},
	{"early_timeout", rules.RefundAfterTimeout, "internal/channel/settle.go",
		"proofHeight >= timeoutHeight", "proofHeight+2 >= timeoutHeight"},
	{"no_settled_check", rules.SettleOnce, "internal/channel/settle.go",
		"case batch.Settled.IsSet(index):", ""},
	{"repeated_settlement", rules.SettleOnce, "internal/ledger/execute_relay.go",
		"settlement.Refunded,\n\t})", "settlement.Refunded,\n\t})\n\te.relayEvents = append(e.relayEvents, e.relayEvents[len(e.relayEvents)-1])"},
	{"no_order_check", rules.CreditInSequence, "internal/channel/receive.go",
		"!header.Ordered || header.FirstSequence", "true || header.FirstSequence"},
	{"unverified_proof", rules.ForgeryIsRejected, "lightclient/proof.go",
		"return existence.Verify(ics23.TendermintSpec, root[:], entry.Key, entry.Value)", "return nil"},
	{"unburned_vouchers", rules.VouchersAreBacked, "internal/ledger/tokens.go",
		"subtractFrom(&totals.VoucherSupply, amount)", ""},
	{"misdirected_delivery_fee", rules.BalanceMatches, "internal/ledger/tokens.go",
		"e.payFee(feeReceiver,", "e.payFee(e.proposer,"},
	{"no_replay_check", rules.ExecuteOnce, "internal/ledger/check_transaction.go",
		"if s.HasExecuted(", "if false && s.HasExecuted("},
	{"premature_non_inclusion", rules.NotIncludedIsFinal, "internal/rpc/transactions.go",
		" && searched.Contains(window.Last)", ""},
	{"wrongly_signed_non_inclusion", rules.AnswerVerifies, "internal/rpc/transactions.go",
		"Sign(statement.GetSignedBytes())", "Sign(statement.GetSignedBytes()[1:])"},
	{"reversed_request", rules.RequestOrder, "internal/mempool/submit.go",
		"for index, resultIndex := range request.resultIndexes {",
		"for index := len(request.resultIndexes) - 1; index >= 0; index-- { resultIndex := request.resultIndexes[index]"},
	{"omitted_deposits", rules.DepositsAreComplete, "client/deposits.go",
		"packet.Receiver == receiver", "packet.Receiver == receiver && index%2 == 0"},
	{"answers_before_catch_up", rules.NoStaleAnswer, "internal/validator/lifecycle.go",
		"n.tip.SetReady(false)\n\treturn pollUntil(", "n.tip.SetReady(true)\n\ttime.Sleep(time.Second)\n\treturn pollUntil("},
}

// Without -broken-builds, this only checks that each defect still applies to the source.
func TestCheckerFailsOnBrokenBuilds(t *testing.T) {
	for _, defect := range defects {
		t.Run(defect.name, func(t *testing.T) {
			overlayPath := writeOverlay(t, defect)
			if !*runBrokenBuilds {
				t.Skip("pass -broken-builds to run it")
			}
			t.Parallel()
			// Some broken builds never drain, hence the shorter timeout.
			report := rules.CheckRecord(recordShortRun(t, buildBinary(t, "-overlay", overlayPath), 45*time.Second))
			// A second settlement can overdraw the held fees. The validators then stop before they finalize it, and
			// the checker can see only that. repeated_settlement exercises SettleOnce in every run.
			isUnseen := report.Results[defect.expectedRule].ViolationCount == 0
			if defect.name == "no_settled_check" && isUnseen && hasSettlementPanic(t) {
				defect.expectedRule = rules.NoUnexpectedExit
			}
			result := report.Results[defect.expectedRule]
			if result.ViolationCount == 0 {
				t.Fatalf("expected a violation of %s:\n%v", defect.expectedRule, report)
			}
			t.Logf("%d violations of %s, such as %s", result.ViolationCount, defect.expectedRule, result.Examples[0])
		})
	}
}

// hasSettlementPanic reports whether a settlement broke the supply invariant in a process of the test's run.
func hasSettlementPanic(t *testing.T) bool {
	logPaths, err := filepath.Glob(filepath.Join(t.ArtifactDir(), "*.log"))
	requireNoError(t, err)
	return slices.ContainsFunc(logPaths, func(path string) bool {
		contents, err := os.ReadFile(path)
		requireNoError(t, err)
		return strings.Contains(string(contents), "supply invariant is broken") && strings.Contains(string(contents), "settleBatch")
	})
}

func writeOverlay(t *testing.T, defect defect) string {
	sourcePath, err := filepath.Abs(filepath.Join("..", "..", defect.path))
	requireNoError(t, err)
	source, err := os.ReadFile(sourcePath)
	requireNoError(t, err)
	if count := strings.Count(string(source), defect.original); count != 1 {
		t.Fatalf("%s has %d occurrences of %q, expected 1; update the defect", defect.path, count, defect.original)
	}
	directory := t.TempDir()
	brokenPath, overlayPath := filepath.Join(directory, "broken.go"), filepath.Join(directory, "overlay.json")
	requireNoError(t, os.WriteFile(brokenPath, []byte(strings.Replace(string(source), defect.original, defect.replacement, 1)), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: brokenPath}})
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
