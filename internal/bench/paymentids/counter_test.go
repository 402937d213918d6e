package paymentids

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/follower/followertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestPaymentIDIsRepeatedOnlyForOneSenderOnOneLedger(t *testing.T) {
	var counter Counter
	commitBlock := func(ledgerIndex int, payments ...protocol.RecordedPayment) [2]uint64 {
		block := followertest.NewBlock(ledgerIndex, 1, time.Time{}, &protocol.PaymentsRecorded{Payments: payments})
		require.NoError(t, counter.ConsumeBlock(t.Context(), block))
		executedCount, repeatedCount := counter.GetCounts()
		return [2]uint64{executedCount, repeatedCount}
	}
	buildPayment := func(sender, id byte) protocol.RecordedPayment {
		return protocol.RecordedPayment{Sender: protocol.Address{sender}, PaymentID: protocol.PaymentID{id}}
	}
	require.Equal(t, [2]uint64{3, 0}, commitBlock(0, buildPayment(1, 1), buildPayment(1, 2), buildPayment(2, 1)))
	require.Equal(t, [2]uint64{4, 0}, commitBlock(1, buildPayment(1, 1)), "the other ledger")
	require.Equal(t, [2]uint64{4, 1}, commitBlock(0, buildPayment(1, 1)), "a later block")
	require.Equal(t, [2]uint64{4, 1}, commitBlock(0, buildPayment(1, 1)), "a third use")
	require.Equal(t, [2]uint64{5, 2}, commitBlock(1, buildPayment(3, 3), buildPayment(3, 3)), "the same block")
}
