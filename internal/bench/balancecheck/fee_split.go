package balancecheck

import (
	"fmt"
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/protocol"
)

// feeSplit sums what the validators of one ledger have earned since their set last changed. After each block those
// incomes must be proportional to the voting powers, except that each validator carries less than one base unit forward.
type feeSplit struct {
	validators protocol.ValidatorSet
	// incomes is indexed by denom, and then like validators.
	incomes map[string][]protocol.Amount
}

// addBlock returns an error if block pays a fee to no validator, or out of proportion.
func (s *feeSplit) addBlock(block *follower.ObservedBlock) error {
	if s.incomes == nil || !slices.Equal(s.validators, block.FeeValidators) {
		*s = feeSplit{validators: block.FeeValidators, incomes: make(map[string][]protocol.Amount)}
	}
	for _, event := range block.Events {
		if paid, ok := event.(*protocol.ValidatorFeesPaid); ok {
			for _, payment := range paid.Payments {
				if err := s.addPayment(payment); err != nil {
					return err
				}
			}
		}
	}
	for _, denom := range slices.Sorted(maps.Keys(s.incomes)) {
		if err := s.checkProportions(denom); err != nil {
			delete(s.incomes, denom) // Otherwise every later block would repeat the error.
			return err
		}
	}
	return nil
}

func (s *feeSplit) addPayment(payment protocol.FeePayment) error {
	index := slices.IndexFunc(s.validators, func(validator protocol.Validator) bool { return validator.PublicKey.Address() == payment.Receiver })
	if index < 0 {
		return fmt.Errorf("address %x earned %s %s of the validators' fees, but is no validator", payment.Receiver[:], payment.Amount, payment.Denom)
	}
	if s.incomes[payment.Denom] == nil {
		s.incomes[payment.Denom] = make([]protocol.Amount, len(s.validators))
	}
	s.incomes[payment.Denom][index] = addAmounts(s.incomes[payment.Denom][index], payment.Amount)
	return nil
}

func (s *feeSplit) checkProportions(denom string) error {
	incomes := s.incomes[denom]
	for firstIndex, first := range s.validators {
		for secondIndex, second := range s.validators {
			if incomes[firstIndex].Float64()/float64(first.Power) > (incomes[secondIndex].Float64()+1)/float64(second.Power) {
				return fmt.Errorf("validator %s earned %s %s with power %d, but %s earned %s with power %d",
					first.PublicKey, incomes[firstIndex], denom, first.Power, second.PublicKey, incomes[secondIndex], second.Power)
			}
		}
	}
	return nil
}
