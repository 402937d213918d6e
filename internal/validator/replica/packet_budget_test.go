package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
)

func TestPacketBudgetFollowsTheExecutionTimeOfLargeBlocks(t *testing.T) {
	const blockInterval, maxTransactions = 12 * time.Second, 480_000
	var timer packetTimer
	requireBudget := func(expected int, reason string) {
		t.Helper()
		require.Equal(t, expected, timer.computeBudget(blockInterval, maxTransactions), reason)
	}
	timer.recordExecution(ledger.Counts{CreditedPackets: 1000}, time.Second)
	timer.recordExecution(ledger.Counts{CreditedPackets: 60_000, Transactions: 400_000}, time.Second)
	requireBudget(2_000_000, "blocks with few packets are no samples")

	million := ledger.Counts{CreditedPackets: 400_000, RefundedPackets: 600_000}
	timer.recordExecution(million, 3*time.Second)
	requireBudget(666_666, "after a slow block")
	timer.recordExecution(million, time.Second)
	requireBudget(1_000_000, "after a fast block")

	timer.recordExecution(million, time.Minute)
	requireBudget(maxTransactions, "after a pause")
	require.Equal(t, maxDueOperations, timer.computeBudget(2*time.Second, 80_000))
}
