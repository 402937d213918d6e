package rules

import (
	"fmt"
	"strings"
)

const maxExamplesPerRule = 3

// Result is the outcome of one rule.
type Result struct {
	CheckCount, ViolationCount int
	Examples                   []string
}

// Report is the outcome of all rules.
type Report struct {
	Results map[Rule]*Result
	// caseCounts has the number of occurrences of each of requiredCases.
	caseCounts map[runCase]int
}

// HasViolations reports whether any rule failed.
func (r *Report) HasViolations() bool {
	for _, result := range r.Results {
		if result.ViolationCount > 0 {
			return true
		}
	}
	return false
}

func (r *Report) String() string {
	var text strings.Builder
	for _, name := range requiredCases {
		fmt.Fprintf(&text, "%10d %s\n", r.caseCounts[name], name)
	}
	fmt.Fprintf(&text, "\n%-38s %10s %10s\n", "rule", "checks", "violations")
	for _, rule := range All {
		result := r.Results[rule]
		fmt.Fprintf(&text, "%-38s %10d %10d\n", rule, result.CheckCount, result.ViolationCount)
		for _, example := range result.Examples {
			fmt.Fprintf(&text, "    %q\n", example)
		}
	}
	return text.String()
}

// runCase is a situation without which a run would pass some rule vacuously.
type runCase string

const (
	caseSaved          runCase = "saved transfers"
	caseAcknowledged   runCase = "acknowledged transfers"
	caseRefunded       runCase = "refunded transfers"
	caseReturned       runCase = "credited returns of vouchers"
	caseOrderedCredit  runCase = "credits on ordered channels"
	caseOrderedRefund  runCase = "refunds on ordered channels"
	caseResubmitted    runCase = "executed transactions that were submitted more than once"
	caseNonInclusion   runCase = "signed non-inclusion statements"
	caseDepositSend    runCase = "sends to the deposit address from another account"
	caseSelfSend       runCase = "sends from the deposit address to itself"
	caseGenuineUpload  runCase = "premature, duplicate or replayed relay messages"
	caseInvalidProof   runCase = "forged relay messages rejected as invalid_proof"
	caseSharedBatch    runCase = "ordered batches with several channels"
	caseClosed         runCase = "channels closed by their opener"
	caseDeleted        runCase = "deleted channels"
	casePushedCredit   runCase = "proofs of a credit that a gateway pushed"
	caseRefundProof    runCase = "proofs of a refund"
	caseStatementRow   runCase = "statement rows"
	caseGatewayRestart runCase = "answers of a restarted gateway"
	caseFault          runCase = "faults"
	caseReplacedDisk   runCase = "restarts with an empty or old disk"
)

var requiredCases = []runCase{
	caseSaved, caseAcknowledged, caseRefunded, caseReturned, caseOrderedCredit, caseOrderedRefund,
	caseResubmitted, caseNonInclusion, caseDepositSend, caseSelfSend,
	caseGenuineUpload, caseInvalidProof, caseFault, caseReplacedDisk,
	caseSharedBatch, caseClosed, caseDeleted, casePushedCredit, caseRefundProof, caseStatementRow, caseGatewayRestart,
}
