package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestGovernancePassesAnOverloadAndItsBacklog(t *testing.T) {
	limits := protocol.NewDefaultLimits()
	limits.MaxTransactionsPerSecond = 5
	c := newClusterOf(t, ledgertest.NewPair(t, ledgertest.Options{Limits: &limits}).Kestrel, 1, 0)
	pool := stopClock(c.pools[0])
	c.requireAccepted(pool, c.signTransfers(0, 200, 1)...)
	c.requireRefused(pool, "rate", c.signTransfers(1, 1, 1)...)

	freeze := c.SignOperation(100, c.Approve(&protocol.Governance{Action: protocol.ActionFreezeClient}))
	require.Equal(t, []protocol.Code{protocol.CodeOverloaded, ""}, c.submit(pool, c.signTransfers(1, 1, 1)[0], freeze))
	sequence := c.State().GovernanceSequence()
	c.finalizeBlock(pool.ListCandidates()...)
	require.Equal(t, sequence+1, c.State().GovernanceSequence())
}
