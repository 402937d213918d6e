package validator_test

import (
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator"
	"github.com/proofrelay/proofrelay/internal/validator/validatortest"
	"github.com/proofrelay/proofrelay/protocol"
)

// requireOneBlockPerSlot checks the commit times of a range of heights. A slow machine may skip
// slots, but no window may hold more blocks than slots.
func (c *cluster) requireOneBlockPerSlot(firstHeight, lastHeight uint64) {
	c.t.Helper()
	var slots []uint64
	for _, height := range []uint64{firstHeight, lastHeight} {
		header, err := c.ledger.GetHeader(c.t.Context(), height)
		require.NoError(c.t, err)
		slots = append(slots, c.ledger.Schedule().GetSlot(header.CommitTime()))
	}
	require.GreaterOrEqual(c.t, slots[0], firstHeight)
	require.GreaterOrEqual(c.t, slots[1]-slots[0]+1, lastHeight-firstHeight)
}

func TestStallIsNotFollowedByABurst(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultCluster)
	stopNodes(c.nodes[:2]...)
	time.Sleep(15 * defaultCluster.blockInterval)
	height := c.nodes[2].getHeight()
	startNodes(c.nodes[:2]...)
	waitForHeight(height+10, c.nodes...)
	c.requireOneBlockPerSlot(height+2, height+10)
}

func TestSkewedClocksFollowTheMedian(t *testing.T) {
	t.Parallel()
	options := defaultCluster
	options.validatorCount = 7
	c := createCluster(t, options)
	skews := []time.Duration{time.Hour + 150*time.Millisecond, -time.Hour - 150*time.Millisecond}
	for index, skew := range skews {
		c.nodes[index].hooks.Now = func() time.Time { return time.Now().Add(skew) }
	}
	startNodes(c.nodes...)
	waitForHeight(16, c.nodes...)
	for index, skew := range skews {
		require.InDelta(t, -skew.Seconds(), c.nodes[index].getMetric("proofrelay_clock_offset_seconds"), 3)
	}
	c.requireOneBlockPerSlot(2, 16)
}

func TestNoBlockPrecedesTheGenesisTime(t *testing.T) {
	t.Parallel()
	c := createCluster(t, defaultCluster)
	var skew atomic.Int64
	skew.Store(int64(-time.Hour))
	for _, node := range c.nodes {
		node.hooks.Now = func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }
	}
	startNodes(c.nodes...)
	waitForHeight(0, c.nodes...)
	for _, node := range c.nodes {
		node.waitForTipEvaluations()
		require.Zero(t, node.getHeight())
		require.False(t, node.log.containsText("signer: "), "the signer was admitted")
	}
	skew.Store(0)
	waitForHeight(3, c.nodes...)
}

// invalidProposer proposes each kind of invalid block in turn.
type invalidProposer struct {
	t             *testing.T
	sender        protocol.PrivateKey
	proposalCount atomic.Int64
	requestCount  atomic.Int64
}

const invalidProposalKinds = 4

func (p *invalidProposer) AlterProposal(parent *ledger.State, block *ledger.Block, items [][]byte) [][]byte {
	switch p.proposalCount.Add(1) % invalidProposalKinds {
	case 0:
		return ledgertest.EncodeInlineItems(block, protocol.Trailer{ProtocolRoot: protocol.Hash{1}})
	case 1:
		return append(items, items[len(items)-1])
	case 2:
		withheld := protocol.BlockItem{Kind: protocol.ItemBundle, Reference: protocol.NewBodyReference([]byte("withheld"))}
		return slices.Insert(items, len(items)-1, withheld.Encode())
	default:
		return p.buildForgedBlock(parent, block.Proposer)
	}
}

// buildForgedBlock returns a block that is valid except for the signature of its transaction.
func (p *invalidProposer) buildForgedBlock(parent *ledger.State, proposer protocol.Address) [][]byte {
	transaction := protocol.Transaction{
		NetworkID: parent.Parameters().Identity().NetworkID, LedgerID: ledgerID,
		ValidUntilHeight: parent.Height() + 10, Operation: &protocol.Send{Payment: newPayment()},
	}
	signed := transaction.Sign(p.sender)
	signed[len(signed)-2] ^= 1
	prepared, err := parent.Parameters().PrepareTransaction(signed)
	assert.NoError(p.t, err)
	bundle, err := ledger.NewBundle([]ledger.Transaction{prepared})
	assert.NoError(p.t, err)
	forged := parent.Propose(&ledger.Block{Proposer: proposer, Bundles: []*ledger.Bundle{bundle}}, ledger.ProposalOptions{})
	assert.Equal(p.t, 1, forged.Result.Counts.Transactions)
	return ledgertest.EncodeInlineItems(forged.Block, forged.Result.Trailer)
}

func (p *invalidProposer) WrapAPIHandler(honest http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		p.requestCount.Add(1)
		honest.ServeHTTP(writer, request)
	})
}

func (c *cluster) requireNoBlockFrom(node *testNode) {
	c.t.Helper()
	lastHeight := node.getHeight() + 1
	waitForHeight(lastHeight, c.nodes...)
	for height := uint64(1); height <= lastHeight; height++ {
		header, err := c.ledger.GetHeader(c.t.Context(), height)
		require.NoError(c.t, err)
		require.NotEqual(c.t, node.key.Address(), protocol.Address(header.Consensus.ProposerAddress), "height %d", height)
	}
}

func TestInvalidProposalsAreNeverFinalized(t *testing.T) {
	t.Parallel()
	c := createCluster(t, defaultCluster)
	proposer := &invalidProposer{t: t, sender: c.sender}
	c.nodes[0].hooks = validatortest.Hooks{AlterProposal: proposer.AlterProposal, WrapAPIHandler: proposer.WrapAPIHandler}
	startNodes(c.nodes...)
	honest := c.nodes[1]
	require.Eventually(t, func() bool {
		return honest.getMetric("proofrelay_rejected_proposals_total") >= invalidProposalKinds
	}, waitTimeout, pollInterval)
	c.requireNoBlockFrom(c.nodes[0])
	_, _ = c.ledger.Endpoints()[0].Submit(t.Context(), [][]byte{{0}})
	require.Positive(t, proposer.requestCount.Load())
	c.sendPayment()()
}

func TestMetricsDescribeTheBacklog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{validatorCount: 1, blockInterval: defaultCluster.blockInterval})
	c.executeOperation(&protocol.Transfer{Payment: newPayment(), TimeoutHeight: 2})
	height := c.executeOperation(&protocol.Transfer{Payment: newPayment(), TimeoutHeight: 50})
	node := c.nodes[0]
	waitForHeight(height, node)
	require.EqualValues(t, 2, node.getMetric("proofrelay_backlog_packets"))
	require.EqualValues(t, 1, node.getMetric("proofrelay_packets_near_timeout"))
	require.EqualValues(t, 2*(70+1), node.getMetric(`proofrelay_escrowed_units{denom="uusd"}`), "amounts and delivery shares")
	require.Positive(t, node.getMetric("proofrelay_backlog_age_seconds"))
	require.Positive(t, node.getMetric("proofrelay_header_lag_seconds"))
	require.Positive(t, node.getMetric("proofrelay_data_directory_bytes"))
}

func TestIOErrorStopsTheValidatorWithoutLoss(t *testing.T) {
	t.Parallel()
	options := pruningCluster
	options.validatorCount = 1
	c := startCluster(t, options)
	requireBalance := c.sendPayment()
	node := c.nodes[0]
	checkpointDirectory := filepath.Join(node.config.DataDirectory, "ledger", "checkpoints")
	require.NoError(t, os.Rename(checkpointDirectory, checkpointDirectory+".moved"))
	require.ErrorIs(t, node.waitForExit(), os.ErrNotExist)
	require.NoError(t, os.Rename(checkpointDirectory+".moved", checkpointDirectory))
	startNodes(node)
	waitForLog(node, "wrote checkpoint")
	waitForHeight(1, node)
	requireBalance()
}

func TestRunNamesTheCauseOfAFailedStart(t *testing.T) {
	t.Parallel()
	c := createCluster(t, clusterOptions{validatorCount: 1, blockInterval: time.Second})
	node := c.nodes[0]
	for _, address := range []string{node.config.APIAddress, node.config.ConsensusAddress} {
		occupied, err := net.Listen("tcp", address)
		require.NoError(t, err)
		require.ErrorContains(t, validator.Run(t.Context(), node.config, node.options), address)
		require.NoError(t, occupied.Close())
	}

	document, err := genesis.Load(node.config.GenesisFile)
	require.NoError(t, err)
	document.Time = document.Time.Add(time.Second)
	require.NoError(t, document.Save(node.config.GenesisFile))
	require.ErrorContains(t, validator.Run(t.Context(), node.config, node.options), "not created from the genesis")
}

// Every vote is needed, and those between two of the validators can only arrive through the third.
func TestGossipRepairsAMissingLink(t *testing.T) {
	t.Parallel()
	c := createCluster(t, defaultCluster)
	for _, node := range c.nodes[:2] {
		for index := range node.config.Peers {
			node.config.Peers[index].ConsensusAddress = c.nodes[3].config.ConsensusAddress
		}
	}
	startNodes(c.nodes[:3]...)
	waitForHeight(6, c.nodes[:3]...)
}
