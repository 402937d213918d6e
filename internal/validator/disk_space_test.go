package validator_test

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestLedgerRefusesPaymentsButContinuesWhileDisksAreBelowTheirReserves(t *testing.T) {
	t.Parallel()
	c := createCluster(t, defaultCluster)
	isFull := make([]atomic.Bool, len(c.nodes))
	for index, node := range c.nodes {
		node.options.ReadAvailableBytes = func() (uint64, error) {
			if isFull[index].Load() {
				return 0, nil
			}
			return math.MaxInt64, nil
		}
	}
	waitForRefusal := func(expected float64, nodes ...*testNode) {
		for _, node := range nodes {
			require.Eventually(t, func() bool { return node.getMetric("proofrelay_disk_refuses_payments") == expected }, waitTimeout, pollInterval)
		}
	}
	isFull[0].Store(true)
	startNodes(c.nodes...)
	waitForHeight(3, c.nodes...)
	waitForRefusal(1, c.nodes[0])
	require.Greater(t, c.nodes[0].getMetric("proofrelay_disk_reserve_bytes"), 2e9, "the reserve omits the state, which has no checkpoint yet")
	c.sendPayment()()

	isFull[1].Store(true)
	waitForRefusal(1, c.nodes...)
	payment := newPayment()
	signed, err := c.ledger.SignOperation(t.Context(), c.sender, &protocol.Send{Payment: payment}, 0)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := c.ledger.SubmitAndWait(ctx, signed, client.WaitOptions{})
		result <- err
	}()
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(c.nodes, func(node *testNode) bool {
			return node.getMetric(`proofrelay_mempool_refused_transactions_total{limit="disk_space"}`) > 0
		})
	}, waitTimeout, pollInterval)
	// Governance needs blocks, and these need a vote of a validator that is below its reserve.
	waitForHeight(c.updateValidators(c.nodes, c.nodes[:3])+3, c.nodes...)
	balances, err := c.ledger.GetBalances(t.Context(), payment.Receiver)
	require.NoError(t, err)
	require.Zero(t, balances.GetAmount(payment.Denom))

	isFull[0].Store(false)
	isFull[1].Store(false)
	require.NoError(t, <-result, "the client did not retry the refused payment")
}
