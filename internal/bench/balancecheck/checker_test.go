package balancecheck

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/follower/followertest"
	"github.com/proofrelay/proofrelay/internal/bench/violation"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestBalancesMustEqualTheSumOfOutcomes(t *testing.T) {
	const kestrelIndex, ospreyIndex = 0, 1
	sender := protocol.Address{1}
	receiver := protocol.Address{2}
	packet := protocol.Packet{Sender: sender, Payment: protocol.Payment{Receiver: receiver, Denom: "uosp", Amount: protocol.NewAmount(100), Fee: protocol.NewAmount(3)}, TimeoutHeight: 9}
	header := protocol.BatchHeader{PacketCount: 2}
	body := followertest.EncodePackets(packet, packet)
	// Two transfers of 100 with the fees 10 and 11: one is credited, and one is refunded with its delivery share.
	// A cancel costs 6.
	const senderBalance = accounts.InitialBalance - 110 - 111 + 103 - 6
	included := &protocol.TransactionsIncluded{Transactions: []protocol.IncludedTransaction{
		{Kind: protocol.OperationTransfer, Fee: protocol.NewAmount(10)},
		{Kind: protocol.OperationTransfer, Fee: protocol.NewAmount(11), PacketIndex: 1},
	}}
	cancel := &protocol.PaymentsRecorded{Payments: []protocol.RecordedPayment{{
		Sender: sender, Kind: protocol.OperationCancelPayment, Cancel: protocol.CancelPayment{FeeDenom: "uosp", Fee: protocol.NewAmount(6)},
	}}}
	for name, test := range map[string]struct {
		ledgerIndex        int
		address            protocol.Address
		balances           map[string]uint64
		expectedViolations uint64
	}{
		"correct sender":   {ospreyIndex, sender, map[string]uint64{"uosp": senderBalance}, 0},
		"correct receiver": {kestrelIndex, receiver, map[string]uint64{"osprey/uosp": 100}, 0},
		"missing refund":   {ospreyIndex, sender, map[string]uint64{"uosp": senderBalance - 103}, 1},
		"missing credit":   {kestrelIndex, receiver, nil, 1},
		"double credit":    {kestrelIndex, receiver, map[string]uint64{"osprey/uosp": 200}, 1},
		"unexpected denom": {ospreyIndex, receiver, map[string]uint64{"uosp": 1}, 1},
	} {
		checker := New(Sample{sender: true, receiver: false}, new(violation.Log))
		commitBlock := func(ledgerIndex int, height uint64, events ...protocol.Event) {
			require.NoError(t, checker.ConsumeBlock(t.Context(), followertest.NewBlock(ledgerIndex, height, time.Time{}, events...)))
		}
		commitBlock(ospreyIndex, 1, &protocol.BatchSent{Batch: header, Packets: body}, included, cancel)
		commitBlock(kestrelIndex, 1, &protocol.BatchReceived{Batch: header, Packets: body, Credited: protocol.Bitmap{0b01}})
		commitBlock(ospreyIndex, 2, &protocol.BatchSettled{Batch: header, Acknowledged: protocol.Bitmap{0b01}})
		commitBlock(ospreyIndex, 3, &protocol.BatchSettled{Batch: header, Refunded: protocol.Bitmap{0b10}})
		require.Empty(t, checker.ledgers[ospreyIndex].unsettled)
		require.False(t, checker.compareBalances(ospreyIndex, sender, client.Balances{Height: 2}), "the proof precedes the refund")

		actual := client.Balances{Height: 3}
		for denom, amount := range test.balances {
			actual.Coins = append(actual.Coins, protocol.Coin{Denom: denom, Amount: protocol.NewAmount(amount)})
		}
		require.True(t, checker.compareBalances(test.ledgerIndex, test.address, actual), name)
		_, violationCount := checker.violations.List()
		require.Equal(t, test.expectedViolations, violationCount, name)
	}
}

func TestValidatorIncomeMustBeProportionalToTheCurrentPower(t *testing.T) {
	for incomes, expectedViolations := range map[[3]uint64]uint64{{10, 30}: 0, {10, 32}: 0, {11, 29}: 1, {0, 40}: 1, {20, 20}: 1, {10, 30, 1}: 1} {
		checker := New(nil, new(violation.Log))
		payFees := func(secondPower uint64, amounts [3]uint64) {
			event := new(protocol.ValidatorFeesPaid)
			for index, amount := range amounts {
				if coin := (protocol.Coin{Denom: "ukes", Amount: protocol.NewAmount(amount)}); amount > 0 {
					event.Payments = append(event.Payments, protocol.FeePayment{Receiver: protocol.PublicKey{byte(index)}.Address(), Coin: coin})
				}
			}
			block := followertest.NewBlock(0, 1, time.Time{}, event)
			block.FeeValidators = protocol.ValidatorSet{{PublicKey: protocol.PublicKey{0}, Power: 1}, {PublicKey: protocol.PublicKey{1}, Power: secondPower}}
			require.NoError(t, checker.ConsumeBlock(t.Context(), block))
		}
		payFees(1, [3]uint64{50, 50})
		payFees(3, incomes)
		_, violationCount := checker.violations.List()
		require.Equal(t, expectedViolations, violationCount, incomes)
	}
}
