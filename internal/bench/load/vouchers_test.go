package load

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/tracker"
	"github.com/proofrelay/proofrelay/internal/bench/workload"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestVouchersAreSpentUpToTheCreditedBalanceIncludingFees(t *testing.T) {
	balances := newVoucherBalances(10, 3)
	balances.addCredit(tracker.VoucherCredit{Amount: 150, AccountIndex: 7, DenomIndex: 2})
	native := workload.Denom{HomeIndex: 1}
	voucher := workload.Denom{HomeIndex: 0, Index: 2}
	for _, expected := range []struct {
		denom  workload.Denom
		amount uint64
	}{{voucher, 100}, {voucher, 44}, {native, 100}} {
		transfer := workload.Transfer{SourceIndex: 1, Sender: 7, Denom: native, Amount: protocol.NewAmount(100)}
		balances.substituteVoucher(&transfer, protocol.NewAmount(3))
		require.Equal(t, expected.denom, transfer.Denom)
		require.Equal(t, protocol.NewAmount(expected.amount), transfer.Amount)
	}
}
