package relayer

import (
	"context"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

const incomePollInterval = 30 * time.Second

// trackIncome counts each increase of feeReceiver's verified balances until ctx ends. An accepted upload
// proves no fee, because a proposer may hold another relayer's copy of the message.
func (m *metrics) trackIncome(ctx context.Context, ledger *chain.Ledger, feeReceiver protocol.Address) {
	var previous *chain.Balances
	for delay := time.Duration(0); poll.Sleep(ctx, delay) == nil; delay = incomePollInterval {
		balances, err := ledger.GetBalances(ctx, feeReceiver)
		if err != nil {
			continue // The next poll covers this interval too.
		}
		for _, coin := range balances.Coins {
			counter := m.income.WithLabelValues(ledger.ID(), coin.Denom)
			if previous == nil {
				continue
			}
			if increase, ok := coin.Amount.Sub(previous.GetAmount(coin.Denom)); ok {
				counter.Add(increase.Float64())
			}
		}
		previous = &balances
	}
}
