package validator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

func TestWipedQuorumOfTheGenesisSetStartsNoSecondChain(t *testing.T) {
	t.Parallel()
	options := defaultCluster
	options.validatorCount = 1
	options.spareCount = 3
	c := startCluster(t, options)
	founder := c.nodes[0]
	waitForHeight(c.updateValidators(c.nodes[:1], c.nodes)+3, c.nodes...)
	c.requireVoting(c.nodes[1], founder)
	stopNodes(c.nodes...)

	founder.wipeData()
	startNodes(founder)
	founder.waitForTipEvaluations()
	require.Zero(t, founder.getMetric("proofrelay_synced"))
	require.False(t, founder.log.containsText("signer: "))

	startNodes(c.nodes[1:]...)
	waitForLog(founder, signer.DecisionFencePassed)
	c.requireVoting(founder, c.nodes[1])
}
