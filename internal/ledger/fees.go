package ledger

import (
	"math/bits"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/protocol"
)

// payValidators divides total, the validators' share of a block's fees, by voting power. Each validator's
// fraction of a base unit is carried forward as its own, so that no sequence of block totals, which proposers
// choose, rounds in anyone's favor. The carried fractions add up to whole units, which count as held fees.
func (e *execution) payValidators(denom bank.DenomIndex, total protocol.Amount) {
	totalPower := e.validators.TotalPower()
	perPower, rest := total.DivMod(totalPower)
	remainders := make([]uint64, len(e.validators))
	copy(remainders, e.denomStates[denom].feeRemainders)
	heldFees := &e.balances.Totals(denom).HeldFees
	addTo(heldFees, total)
	for index, validator := range e.validators {
		high, low := bits.Mul64(rest, validator.Power)
		units, fraction := bits.Div64(high, low, totalPower)
		fraction += remainders[index]
		remainders[index] = fraction % totalPower

		share, _ := perPower.Mul(validator.Power) // It is at most total.
		addTo(&share, protocol.NewAmount(units+fraction/totalPower))
		if share.IsZero() {
			continue
		}
		payment := protocol.FeePayment{
			Receiver: validator.PublicKey.Address(),
			Coin:     protocol.Coin{Denom: e.table.Denoms[denom].Name, Amount: share},
		}
		subtractFrom(heldFees, share)
		e.creditAccount(payment.Receiver, denom, share)
		e.events.feePayments = append(e.events.feePayments, payment)
	}
	e.denomStates[denom].feeRemainders = remainders
}

// reassignFeeRemainders gives the units that are carried for previous, fewer than one per validator, to next.
func (e *execution) reassignFeeRemainders(previous, next protocol.ValidatorSet) {
	for index := range e.denomStates {
		state := &e.denomStates[index]
		var carried uint64
		for _, remainder := range state.feeRemainders {
			carried += remainder
		}
		state.feeRemainders = nil
		if carried == 0 {
			continue
		}
		units := carried / previous.TotalPower()
		for _, validator := range next {
			state.feeRemainders = append(state.feeRemainders, units*validator.Power)
		}
	}
}
