package validator_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/validator/catchup"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// One of four current validators holds the retired genesis key, and serves a fork that hands the ledger to itself.
// With its own attestation, that of the wiped validator makes half of the voting power.
func TestWipedValidatorRestoresNoForgedSnapshot(t *testing.T) {
	t.Parallel()
	c := createCluster(t, clusterOptions{validatorCount: 1, spareCount: 4, blockInterval: 300 * time.Millisecond})
	retired := c.nodes[0]
	byzantine := c.nodes[1]
	wiped := c.nodes[2]
	honest := c.nodes[3:]

	// These make the nodes write the checkpoints that every long-running validator has.
	byzantine.config.HistoryRetention.Duration = 50 * time.Second
	honest[0].config.HistoryRetention.Duration = 6 * time.Second
	honest[1].config.HistoryRetention.Duration = 6 * time.Second

	// The fork is built first, with unmodified validators, so that it is the longer chain.
	byzantine.config.Peers = slices.DeleteFunc(byzantine.config.Peers, func(peer config.Peer) bool {
		return peer.PublicKey != retired.key.PublicKey() && peer.PublicKey != wiped.key.PublicKey()
	})
	retiredPeers := retired.config.Peers
	retired.config.Peers = selectPeers(retiredPeers, byzantine)
	startNodes(retired, byzantine)
	waitForHeight(1, retired, byzantine)
	waitForHeight(c.updateValidators(c.nodes[:1], c.nodes[1:2])+100, byzantine)
	stopNodes(retired, byzantine)
	retired.wipeData()
	retired.initializeState()
	retired.config.Peers = retiredPeers
	byzantine.config.HistoryRetention.Duration = 0

	c.connectClient(retired.config.GenesisFile, buildValidatorSet(t, c.nodes[:1]))
	startNodes(retired, wiped, honest[0], honest[1])
	waitForHeight(1, retired, wiped, honest[0], honest[1])
	waitForHeight(c.updateValidators(c.nodes[:1], c.nodes[1:])+3, wiped)
	stopNodes(retired)
	signed, err := c.ledger.SignOperation(t.Context(), c.sender, &protocol.Send{Payment: newPayment()}, 9*time.Second)
	require.NoError(t, err)
	status, err := c.ledger.SubmitAndWait(t.Context(), signed, client.WaitOptions{})
	require.NoError(t, err)
	require.Equal(t, client.StateExecuted, status.State)
	reference, err := client.NewReference(signed)
	require.NoError(t, err)

	// Pruning follows the checkpoint. Until then a peer serves block 1, and the wiped node needs no snapshot.
	for _, node := range honest {
		waitForLog(node, "wrote checkpoint")
		require.Eventually(t, func() bool { return node.getMetric("proofrelay_store_earliest_height") > 1 }, waitTimeout, pollInterval)
	}
	stopNodes(wiped)
	wiped.wipeData()
	// The fork must cover the transaction's validity window. It advances only while no absent peer is listed.
	byzantinePeers := byzantine.config.Peers
	byzantine.config.Peers = nil
	startNodes(byzantine)
	waitForHeight(reference.ValidUntilHeight, byzantine)
	stopNodes(byzantine)
	byzantine.config.Peers = byzantinePeers
	startNodes(byzantine)
	waitForLog(byzantine, "recovered ledger state")
	startNodes(wiped)
	waitForLog(wiped, "restored snapshot")

	service := proofrelayv1connect.NewLedgerServiceClient(http.DefaultClient, "http://"+wiped.config.APIAddress)
	query := &proofrelayv1.GetTransactionRequest{Id: reference.ID.String(), ValidUntilHeight: reference.ValidUntilHeight}
	var response *connect.Response[proofrelayv1.GetTransactionResponse]
	require.Eventually(t, func() bool {
		response, err = service.GetTransaction(t.Context(), connect.NewRequest(query))
		return err == nil
	}, waitTimeout, pollInterval)
	require.Nil(t, response.Msg.GetNonInclusion())
	require.Equal(t, lightclient.HashValidators(buildValidatorSet(t, c.nodes[1:])), wiped.getLatestHeader().ValidatorsHash())
}

func (n *testNode) getLatestHeader() *lightclient.Header {
	service := proofrelayv1connect.NewLedgerServiceClient(http.DefaultClient, "http://"+n.config.APIAddress)
	response, err := service.GetHeader(n.t.Context(), connect.NewRequest(new(proofrelayv1.GetHeaderRequest)))
	require.NoError(n.t, err)
	header, err := lightclient.DecodeHeader(response.Msg.GetHeader())
	require.NoError(n.t, err)
	return header
}

func TestOnlyPeerWithDataNeedsATrustedHeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultCluster)
	waitForHeight(5, c.nodes...)
	trusted := catchup.NewHeaderID(c.nodes[0].getLatestHeader())
	wiped := c.nodes[1:]
	stopNodes(wiped...)
	for _, node := range wiped {
		node.wipeData()
	}
	startNodes(wiped[:2]...)
	for _, node := range wiped[:2] {
		waitForLog(node, "no quorum of the 3 configured peers")
	}
	// Together the wiped validators are a quorum at height 0, and must not start a second chain.
	wiped[2].options.TrustedHeader = catchup.HeaderID{Height: trusted.Height, Hash: protocol.Hash{1}}
	startNodes(wiped[2])
	waitForLog(wiped[2], "the trusted header requires")
	for _, node := range wiped {
		node.waitForTipEvaluations()
		require.Zero(t, node.getHeight())
	}
	require.False(t, wiped[0].log.containsText("signer: "))

	stopNodes(wiped[2])
	var err error
	wiped[2].options.TrustedHeader, err = catchup.ParseHeaderID(trusted.String())
	require.NoError(t, err)
	startNodes(wiped[2])
	// The ledger stays halted, so readiness lapses after some seconds. A signing decision also follows a confirmed tip.
	for _, node := range wiped {
		waitForLog(node, "signer: ")
		require.Equal(t, c.nodes[0].getHeight(), node.getHeight())
	}
}
