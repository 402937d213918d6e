package withdrawals

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCancellationUsesTheFundsOfItsOwnPayment(t *testing.T) {
	r := reservations{byItem: make(map[*item]reservation), totals: make(amounts[string])}
	balance, fee := big.NewInt(1000), big.NewInt(6)
	payment, other := &task{item: new(item)}, &task{item: new(item)}
	cancellation := &task{item: payment.item, isCancel: true}
	require.True(t, r.reserveCost(payment, "uusd", balance, balance))
	require.False(t, r.reserveCost(other, "uusd", fee, balance))
	require.True(t, r.reserveCost(cancellation, "uusd", fee, balance))
	r.releaseCost(payment)
	require.False(t, r.reserveCost(other, "uusd", balance, balance), "the cancellation keeps its fee")
	r.releaseCost(cancellation)
	require.True(t, r.reserveCost(other, "uusd", balance, balance))
}
