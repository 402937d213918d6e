package faults_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestConflictingHeadersFreezeTheClientUntilOperatorsRecoverIt(t *testing.T) {
	n := createNetwork(t)
	// Until the freeze the relayer sees no batch, so every transfer is still in flight then.
	for _, ledger := range n.Client.Ledgers() {
		for _, process := range n.ListValidators(ledger.ID()) {
			setBehaviors(process, hiddenBatches)
		}
	}
	n.startValidators()
	n.saveTransfers(expiredTimeout)
	n.saveTransfers(distantTimeout)

	forged := n.forgeTipHeader(n.Kestrel)
	result := n.submitRelay(n.Osprey, &proofrelayv1.SubmitRelayRequest{Headers: [][]byte{forged.Encode()}})
	require.Equal(t, proofrelayv1.RelayStatus_RELAY_STATUS_ACCEPTED, result.GetHeaderResults()[0].GetStatus())
	n.waitForSummary(n.Osprey, "the forged header is accepted", func(summary *protocol.BlockSummary) bool { return summary.ClientHeight == forged.Height() })
	require.NoError(t, n.relayer.Start())
	n.waitForSummary(n.Osprey, "the relayer's evidence freezes the client", func(summary *protocol.BlockSummary) bool { return summary.ClientFrozen })
	_, atFreeze := n.getSummary(n.Osprey)
	require.EqualValues(t, 2, n.countUnsettledPackets(n.Osprey), "both outgoing packets are unsettled")

	for _, ledger := range n.Client.Ledgers() {
		for _, process := range n.ListValidators(ledger.ID()) {
			require.NoError(t, process.Kill())
			setBehaviors(process)
		}
	}
	n.startValidators()
	n.saveTransfersFrom([]*client.Ledger{n.Kestrel}, distantTimeout)
	require.Equal(t, protocol.CodeClientFrozen, protocol.GetRejectionCode(n.submitTransfer(newTransfer(n.Osprey, distantTimeout))))
	n.requireFrozenRejection(n.Osprey, proofrelayv1.RelayKind_RELAY_KIND_TIMEOUT_BATCH, 0)
	n.requireFrozenRejection(n.Osprey, proofrelayv1.RelayKind_RELAY_KIND_RECEIVE_BATCH, 1)

	recovery := append([]string{"governance", "submit"}, n.writeApprovedProposal(n.ListValidators(n.Osprey.ID())[:3], "recover")...)
	require.Contains(t, n.runCommand(exitRejected, recovery[:len(recovery)-1]...), "must exceed two thirds")
	n.waitForBlocks(n.Osprey, 3)
	_, beforeRecovery := n.getSummary(n.Osprey)
	require.True(t, beforeRecovery.ClientFrozen)
	require.Equal(t, atFreeze.Supplies, beforeRecovery.Supplies, "a frozen ledger neither sends, credits nor refunds")

	n.runCommand(0, recovery...)
	n.waitForBlocks(n.Osprey, 2)
	n.saveTransfers(distantTimeout)
	n.requireSettlement()
	n.requireConsistentHistory(fmt.Sprintf("the light client accepted protocol_root %s at height %d,", forged.Trailer.ProtocolRoot, forged.Height()))
}

// forgeTipHeader returns a header with other roots than the tip of ledger, signed by the same validators.
func (n *testNetwork) forgeTipHeader(ledger *client.Ledger) *lightclient.Header {
	tip, _ := n.getSummary(ledger)
	forged, err := lightclient.DecodeHeader(tip.Encode())
	require.NoError(n.t, err)
	forged.Trailer.ProtocolRoot = protocol.HashBytes([]byte("fork"))
	forged.TrailerPath = nil
	forged.Consensus.DataHash = cmttypes.Txs{forged.Trailer.Encode()}.Hash()
	blockHash := forged.Consensus.ComputeHash()
	forged.Commit.BlockID.Hash = blockHash[:]
	keys := make(map[protocol.Address]protocol.PrivateKey)
	for _, process := range n.ListValidators(ledger.ID()) {
		keys[process.PublicKey.Address()] = devnettest.LoadKey(n.t, process.KeyPath())
	}
	for _, vote := range forged.Commit.Votes {
		if vote != nil {
			vote.Signature = keys[vote.Validator].Sign(forged.Commit.GetSignedBytes(ledger.Identity().ChainID(), vote))
		}
	}
	return forged
}

// openRelayService waits until the first validator of ledger has the verified tip, which a test may have learned
// from another validator.
func (n *testNetwork) openRelayService(ledger *client.Ledger) proofrelayv1connect.RelayServiceClient {
	n.t.Helper()
	tip, _ := n.getSummary(ledger)
	endpoint := ledger.Endpoints()[0]
	n.waitUntil(endpoint.URL+" has the tip", func() bool {
		status, err := endpoint.Service.GetStatus(n.ctx, connect.NewRequest(new(proofrelayv1.GetStatusRequest)))
		return err == nil && status.Msg.GetReady() && status.Msg.GetHeight() >= tip.Height()
	})
	return proofrelayv1connect.NewRelayServiceClient(endpoint.HTTPClient, endpoint.URL)
}

func (n *testNetwork) submitRelay(host *client.Ledger, request *proofrelayv1.SubmitRelayRequest) *proofrelayv1.SubmitRelayResponse {
	n.t.Helper()
	response, err := n.openRelayService(host).SubmitRelay(n.ctx, connect.NewRequest(request))
	require.NoError(n.t, err)
	return response.Msg
}

func (n *testNetwork) requireFrozenRejection(host *client.Ledger, kind proofrelayv1.RelayKind, batchIndex uint64) {
	n.t.Helper()
	require.Equal(n.t, string(protocol.CodeClientFrozen), n.relayBatch(host, kind, batchIndex).GetReason())
}

// relayBatch submits to host the correctly proven message about a batch of the first unordered stream.
func (n *testNetwork) relayBatch(host *client.Ledger, kind proofrelayv1.RelayKind, batchIndex uint64) *proofrelayv1.RelayResult {
	n.t.Helper()
	key := &proofrelayv1.RelayKey{Kind: kind, StreamId: protocol.BuildStreamID(0, false), Index: batchIndex}
	request := &proofrelayv1.GetRelayMessagesRequest{Keys: []*proofrelayv1.RelayKey{key}}
	proven, err := n.openRelayService(host.Counterparty()).GetRelayMessages(n.ctx, connect.NewRequest(request))
	require.NoError(n.t, err)
	require.NotEmpty(n.t, proven.Msg.GetMessages()[0])
	result := n.submitRelay(host, &proofrelayv1.SubmitRelayRequest{Headers: [][]byte{proven.Msg.GetHeader()}, Messages: proven.Msg.GetMessages()})
	return result.GetMessageResults()[0]
}
