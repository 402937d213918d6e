package rules

import (
	"errors"
	"fmt"
	"strings"
)

const maxExamplesPerRule = 3

// Result is the outcome of one rule.
type Result struct {
	CheckCount, ViolationCount int
	// UncheckedCount is the number of further checks that the record of an aborted run cannot decide.
	UncheckedCount int
	Examples       []string
}

// Report is the outcome of all rules.
type Report struct {
	Results map[Rule]*Result
	// caseCounts has the number of occurrences of each of requiredCases.
	caseCounts          map[runCase]int
	isAborted           bool
	uncheckedBlockCount int
}

// DescribeViolations returns an error with each violated rule and its first example. It returns nil only for a
// complete run without violations.
func (r *Report) DescribeViolations() (err error) {
	var uncheckedRules []Rule
	for _, rule := range All {
		if r.Results[rule].UncheckedCount > 0 {
			uncheckedRules = append(uncheckedRules, rule)
		}
		if result := r.Results[rule]; result.ViolationCount > 0 {
			err = errors.Join(err, fmt.Errorf("%d violations of %s, the first: %.1000q", result.ViolationCount, rule, result.Examples[0]))
		}
	}
	if r.isAborted {
		err = errors.Join(err, fmt.Errorf("the run was aborted, which leaves %d recorded blocks and part of the rules %v unchecked",
			r.uncheckedBlockCount, uncheckedRules))
	}
	return err
}

func (r *Report) String() string {
	var text strings.Builder
	for _, name := range requiredCases {
		fmt.Fprintf(&text, "%10d %s\n", r.caseCounts[name], name)
	}
	fmt.Fprintf(&text, "\n%-38s %10s %10s %10s\n", "rule", "checks", "violations", "unchecked")
	for _, rule := range All {
		result := r.Results[rule]
		fmt.Fprintf(&text, "%-38s %10d %10d %10d\n", rule, result.CheckCount, result.ViolationCount, result.UncheckedCount)
		for _, example := range result.Examples {
			fmt.Fprintf(&text, "    %q\n", example)
		}
	}
	return text.String()
}

// runCase is a situation without which a run would pass some rule vacuously.
type runCase string

const (
	caseSaved               runCase = "saved transfers"
	caseAcknowledged        runCase = "acknowledged transfers"
	caseRefunded            runCase = "refunded transfers"
	caseReturned            runCase = "credited returns of vouchers"
	caseOrderedCredit       runCase = "credits on ordered channels"
	caseOrderedRefund       runCase = "refunds on ordered channels"
	caseResubmitted         runCase = "executed transactions that were submitted more than once"
	caseResubmittedSequence runCase = "executed sequenced transactions that were submitted more than once"
	caseContestedSequence   runCase = "transactions whose sequence another one used"
	caseIdentifiedPayment   runCase = "executed payments with an ID"
	caseCancel              runCase = "executed cancels"
	caseLostPaymentID       runCase = "transactions whose payment ID another one used"
	caseUsedAttestation     runCase = "payment IDs attested as used"
	caseUnusedAttestation   runCase = "payment IDs attested as unused"
	caseSetChange           runCase = "changes of a validator set"
	caseNonInclusion        runCase = "signed non-inclusion statements"
	caseDepositSend         runCase = "sends to the deposit address from another account"
	caseSelfSend            runCase = "sends from the deposit address to itself"
	caseGenuineUpload       runCase = "premature, duplicate or replayed relay messages"
	caseInvalidProof        runCase = "forged relay messages rejected as invalid_proof"
	caseSharedBatch         runCase = "ordered batches with several channels"
	caseClosed              runCase = "channels closed by their opener"
	caseDeleted             runCase = "deleted channels"
	casePushedCredit        runCase = "proofs of a credit that a gateway pushed"
	caseRefundProof         runCase = "proofs of a refund"
	caseStatementRow        runCase = "statement rows"
	caseGatewayRestart      runCase = "answers of a restarted gateway"
	caseFault               runCase = "faults"
	caseReplacedDisk        runCase = "restarts with an empty or old disk"
)

var requiredCases = []runCase{
	caseSaved, caseAcknowledged, caseRefunded, caseReturned, caseOrderedCredit, caseOrderedRefund,
	caseResubmitted, caseResubmittedSequence, caseContestedSequence, caseSetChange, caseNonInclusion, caseDepositSend, caseSelfSend,
	caseIdentifiedPayment, caseCancel, caseLostPaymentID, caseUsedAttestation, caseUnusedAttestation,
	caseGenuineUpload, caseInvalidProof, caseFault, caseReplacedDisk,
	caseSharedBatch, caseClosed, caseDeleted, casePushedCredit, caseRefundProof, caseStatementRow, caseGatewayRestart,
}
