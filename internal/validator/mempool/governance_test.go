package mempool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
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

func TestFullPoolAcceptsTheGovernanceBundleOfAPeer(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	addPooledWeight(pool, 100_000_000)
	freeze := c.SignOperation(100, c.Approve(&protocol.Governance{Action: protocol.ActionFreezeClient}))
	deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(c.signTransfers(0, 1, 1)))
	deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle([][]byte{freeze}))
	require.Equal(t, [][]byte{freeze}, listPooled(pool))
}

// A gateway forwards these, because each signature is valid, and all its clients share its quota.
func TestApprovalsThatNeedNoVerificationUseNoQuota(t *testing.T) {
	for name, buildOperation := range map[string]func(*cluster, *protocol.Governance){
		"no approvals": func(_ *cluster, operation *protocol.Governance) { operation.Approvals = nil },
		"no quorum":    func(_ *cluster, operation *protocol.Governance) { operation.Approvals = operation.Approvals[:1] },
		"no validator": func(c *cluster, operation *protocol.Governance) {
			operation.Approvals = append(operation.Approvals, operation.SignApproval(c.ID, ledgertest.DeriveAccountKey(0)))
		},
		"used sequence": func(c *cluster, operation *protocol.Governance) {
			c.finalizeBlock(c.BuildBundle(c.SignOperation(100, operation)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 0)
			pool := stopClock(c.pools[0])
			operation := c.Approve(&protocol.Governance{Action: protocol.ActionFreezeClient})
			buildOperation(c, operation)
			codes := c.submit(pool, slices.Repeat([][]byte{c.SignOperation(101, operation)}, 2*approvalBurst)...)
			require.NotContains(t, codes, protocol.Code(""))
			c.requireAccepted(pool, c.SignOperation(100, c.Approve(&protocol.Governance{Action: protocol.ActionFreezeClient})))
		})
	}
}
