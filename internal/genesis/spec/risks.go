package spec

import (
	"cmp"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// feesPerGigabyte is the fewest minimum fees that fill a gigabyte of a validator's memory for good. The cheapest way is a
// new account with an account sequence, which takes up to 464 bytes for two fees (journal/chosen-keys.md).
const feesPerGigabyte = 2 * 1_000_000_000 / 464

// LedgerSummary describes the faults that a ledger's initial validators tolerate, if the most powerful ones have them.
type LedgerSummary struct {
	LedgerID       string `json:"ledger"`
	ValidatorCount int    `json:"validator_count"`
	// ToleratedFailures is the most validators that can fail or lie while the ledger continues. One more can stop it.
	ToleratedFailures int `json:"tolerated_failures"`
	// ForgingCount is the fewest validators that can sign any block, and so take the funds that the other ledger escrows.
	ForgingCount int `json:"forging_count"`
}

func summarizeValidators(ledgerID string, validators protocol.ValidatorSet) LedgerSummary {
	summary := LedgerSummary{LedgerID: ledgerID, ValidatorCount: len(validators)}
	byPower := slices.SortedFunc(slices.Values(validators), func(left, right protocol.Validator) int { return cmp.Compare(right.Power, left.Power) })
	var faultyPower uint64
	for _, validator := range byPower {
		faultyPower += validator.Power
		summary.ForgingCount++
		if validators.ExceedsTwoThirds(validators.TotalPower() - faultyPower) {
			summary.ToleratedFailures++
		}
		if validators.ExceedsTwoThirds(faultyPower) {
			break
		}
	}
	return summary
}

// computeGigabyteCost returns nil if the cost exceeds every possible supply.
func computeGigabyteCost(minimumFee protocol.Amount) *protocol.Amount {
	if cost, ok := minimumFee.Mul(feesPerGigabyte); ok {
		return &cost
	}
	return nil
}
