package validator_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

// wrongTrailerProposer sends a valid preview, and then proposes its items with another trailer.
type wrongTrailerProposer struct{ hasProposedBundle atomic.Bool }

func (p *wrongTrailerProposer) AlterProposal(_ *ledger.State, block *ledger.Block, _ [][]byte) [][]byte {
	if len(block.Bundles) > 0 {
		p.hasProposedBundle.Store(true)
	}
	return block.EncodeItems(protocol.Trailer{})
}

func TestPreviewIsAdoptedOnlyWithTheRightTrailer(t *testing.T) {
	t.Parallel()
	c := createCluster(t, defaultCluster)
	proposer := new(wrongTrailerProposer)
	honest := c.nodes[1]
	c.nodes[0].hooks.AlterProposal = proposer.AlterProposal
	startNodes(c.nodes...)
	waitForHeight(2, c.nodes...)
	deadline := time.Now().Add(waitTimeout)
	for !proposer.hasProposedBundle.Load() || honest.getMetric("proofrelay_adopted_previews_total") < 3 {
		require.True(t, time.Now().Before(deadline), "fewer than 3 previews were adopted")
		signed, err := c.ledger.SignOperation(t.Context(), c.sender, &protocol.Send{Payment: newPayment()}, 0)
		require.NoError(t, err)
		_, err = c.ledger.Submit(t.Context(), signed)
		require.NoError(t, err)
		time.Sleep(pollInterval)
	}
	c.requireNoBlockFrom(c.nodes[0])
}
