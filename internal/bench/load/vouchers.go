package load

import (
	"sync/atomic"

	"github.com/proofrelay/proofrelay/internal/bench/tracker"
	"github.com/proofrelay/proofrelay/internal/bench/workload"
	"github.com/proofrelay/proofrelay/protocol"
)

// voucherBalances holds, for one ledger, the vouchers that this generator has seen credited and has
// not spent. No entry exceeds the real balance, also when several generators share the accounts.
type voucherBalances struct {
	denomCount uint64
	// amounts is indexed by account index * denomCount + denom index.
	amounts []atomic.Uint64
}

func newVoucherBalances(accountCount uint64, denomCount int) *voucherBalances {
	return &voucherBalances{denomCount: uint64(denomCount), amounts: make([]atomic.Uint64, accountCount*uint64(denomCount))}
}

func (v *voucherBalances) addCredit(credit tracker.VoucherCredit) {
	v.amounts[uint64(credit.AccountIndex)*v.denomCount+uint64(credit.DenomIndex)].Add(credit.Amount)
}

// substituteVoucher makes transfer return a voucher to its home ledger, if the sender holds more of
// one than fee. It lowers the amount to what the sender holds.
func (v *voucherBalances) substituteVoucher(transfer *workload.Transfer, fee protocol.Amount) {
	requestedAmount, _ := transfer.Amount.Uint64() // A synthetic amount fits.
	feeUnits, ok := fee.Uint64()
	for denomIndex := uint64(0); ok && denomIndex < v.denomCount; denomIndex++ {
		entry := &v.amounts[transfer.Sender*v.denomCount+denomIndex]
		for balance := entry.Load(); balance > feeUnits; balance = entry.Load() {
			amount := min(requestedAmount, balance-feeUnits)
			if entry.CompareAndSwap(balance, balance-feeUnits-amount) {
				transfer.Denom = workload.Denom{HomeIndex: uint8(1 - transfer.SourceIndex), Index: uint8(denomIndex)}
				transfer.Amount = protocol.NewAmount(amount)
				return
			}
		}
	}
}
