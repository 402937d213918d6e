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
	// Two transfers of 100 with fee 10: one is credited, and one is refunded with its delivery share.
	const senderBalance = accounts.InitialBalance - 2*110 + 103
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
		checker := New(Sample{sender: true, receiver: false}, protocol.NewAmount(10), new(violation.Log))
		commitBlock := func(ledgerIndex int, height uint64, event protocol.Event) {
			require.NoError(t, checker.ConsumeBlock(t.Context(), followertest.NewBlock(ledgerIndex, height, time.Time{}, event)))
		}
		commitBlock(ospreyIndex, 1, &protocol.BatchSent{Batch: header, Packets: body})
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

func TestValidatorIncomeMustBeProportionalToPower(t *testing.T) {
	validators := protocol.ValidatorSet{{PublicKey: protocol.PublicKey{1}, Power: 1}, {PublicKey: protocol.PublicKey{2}, Power: 3}}
	for incomes, expectedViolations := range map[[2]uint64]uint64{{10, 30}: 0, {10, 32}: 0, {11, 29}: 1, {0, 40}: 1} {
		sample := make(Sample)
		event := new(protocol.ValidatorFeesPaid)
		for index, validator := range validators {
			sample[validator.PublicKey.Address()] = false
			coin := protocol.Coin{Denom: "ukes", Amount: protocol.NewAmount(incomes[index])}
			event.Payments = append(event.Payments, protocol.FeePayment{Receiver: validator.PublicKey.Address(), Coin: coin})
		}
		checker := New(sample, protocol.NewAmount(3), new(violation.Log))
		require.NoError(t, checker.ConsumeBlock(t.Context(), followertest.NewBlock(0, 1, time.Time{}, event)))
		checker.CheckFeeSplit(0, validators)
		_, violationCount := checker.violations.List()
		require.Equal(t, expectedViolations, violationCount, incomes)
	}
}
