package ledger

import (
	"fmt"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/protocol"
)

// payout is what one packet takes out of escrow or mints: amount for the balance under key, and fee for
// the relayer.
type payout struct {
	key    bank.Key
	amount *protocol.Amount
	fee    *protocol.Amount
}

type denomSum struct {
	denom  bank.DenomIndex
	amount protocol.Amount
}

// denomSums holds one sum for each of the few denoms of a batch.
type denomSums []denomSum

// addAmount reports whether the new sum fits 256 bits.
func (s *denomSums) addAmount(denom bank.DenomIndex, amount protocol.Amount) (ok bool) {
	for index := range *s {
		if sum := &(*s)[index]; sum.denom == denom {
			sum.amount, ok = sum.amount.Add(amount)
			return ok
		}
	}
	*s = append(*s, denomSum{denom: denom, amount: amount})
	return true
}

// lockTokens escrows native tokens, or burns vouchers, that were debited from a sender.
func (e *execution) lockTokens(denom bank.DenomIndex, amount protocol.Amount) {
	if totals := e.balances.Totals(denom); e.table.isNative(denom) {
		addTo(&totals.Escrow, amount)
	} else {
		subtractFrom(&totals.VoucherSupply, amount)
	}
}

// planRelease returns the totals after sum is taken out of escrow or minted. ok is false if the
// escrow is too small or the voucher supply overflows.
func (e *execution) planRelease(sum denomSum) (totals bank.Totals, ok bool) {
	totals = *e.balances.Totals(sum.denom)
	if e.table.isNative(sum.denom) {
		totals.Escrow, ok = totals.Escrow.Sub(sum.amount)
	} else {
		totals.VoucherSupply, ok = totals.VoucherSupply.Add(sum.amount)
	}
	return totals, ok
}

// releasePayouts releases the tokens of all payouts or of none, and pays their fees. The caller queues the
// credits. It returns false if they exceed the escrow or overflow a voucher supply, which only a Byzantine
// counterparty can cause.
func (e *execution) releasePayouts(payouts []payout, feeReceiver protocol.Address) bool {
	var released, fees denomSums
	for index := range payouts {
		payout := &payouts[index]
		if !released.addAmount(payout.key.Denom, *payout.amount) {
			return false
		}
		if !fees.addAmount(payout.key.Denom, *payout.fee) {
			return false
		}
	}
	for _, fee := range fees {
		if !released.addAmount(fee.denom, fee.amount) {
			return false
		}
	}
	if !e.releaseSums(released) {
		return false
	}
	for _, fee := range fees {
		e.creditAccount(feeReceiver, fee.denom, fee.amount)
	}
	return true
}

// releaseSums takes all of released out of escrow or mints it, or else changes nothing and returns false.
func (e *execution) releaseSums(released denomSums) bool {
	for _, sum := range released {
		if _, ok := e.planRelease(sum); !ok {
			return false
		}
	}
	for _, sum := range released {
		*e.balances.Totals(sum.denom), _ = e.planRelease(sum)
	}
	return true
}

func (e *execution) creditAccount(receiver protocol.Address, denom bank.DenomIndex, amount protocol.Amount) {
	if !amount.IsZero() {
		e.balances.Credit(bank.Key{Address: receiver, Denom: denom}, amount)
	}
}

// addTo and subtractFrom are for amounts that the supply invariant keeps in range. A failure is a
// bug, and stopping is safer than finalizing a wrong balance.
func addTo(total *protocol.Amount, amount protocol.Amount) {
	sum, ok := total.Add(amount)
	if !ok {
		panic(fmt.Sprintf("ledger: supply invariant is broken: %s + %s overflows", *total, amount))
	}
	*total = sum
}

func subtractFrom(total *protocol.Amount, amount protocol.Amount) {
	difference, ok := total.Sub(amount)
	if !ok {
		panic(fmt.Sprintf("ledger: supply invariant is broken: %s - %s is negative", *total, amount))
	}
	*total = difference
}
