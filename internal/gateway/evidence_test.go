package gateway

import (
	"bytes"
	"crypto/sha256"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	stateSaved    = proofrelayv1.TransactionState_TRANSACTION_STATE_SAVED
	stateCredited = proofrelayv1.TransactionState_TRANSACTION_STATE_CREDITED
)

var testChallenge = bytes.Repeat([]byte{7}, trust.ChallengeSize)

// operatorDevnet has two gateway operators with keys. Its gateway is the first one's.
type operatorDevnet struct{ *gatewayDevnet }

func TestWalletMessagesWithOperatorKeys(t *testing.T) {
	t.Parallel()
	d := operatorDevnet{&gatewayDevnet{Network: devnettest.Start(t, func(options *devnet.Options) { options.GatewayCount = 2 })}}
	var err error
	d.file, err = client.LoadNetwork(d.NetworkPath())
	require.NoError(t, err)
	d.gateway = connectGateway(d.file.Gateways[0], nil)
	d.wallet = d.openWallet(t, d.file.Gateways[0])
	d.alice = d.LoadAccount(t, "alice")
	for _, url := range d.file.Gateways {
		connectGateway(url, nil).waitForCoverage(newTestContext(t), t, hasAllHistory)
	}
	t.Run("a bare challenge gets a receipt", d.testBareChallenge)
	t.Run("confirmations replace the proofs of the parameters", d.testConfirmedTips)
	t.Run("a timely transfer takes a receipt and a result", d.testTimelyTransfer)
	for _, relayer := range d.ListProcesses(devnet.RoleRelayer) {
		require.NoError(t, relayer.Stop())
	}
	t.Run("without a receipt, SAVED is not deferred", d.testUndeferredSave)
	t.Run("each block without a credit is proven, up to the timeout", d.testUndeliveredEvidence)
	t.Run("operators confirm a stall", d.testStallEvidence)
	t.Run("a watch keeps a transaction until its stalled ledger resumes", d.testHeldSubmission)
}

func (d operatorDevnet) verifyConfirmation(t *testing.T, root protocol.Hash, confirmations []*trust.Confirmation) *trust.Confirmation {
	operatorIndexes, err := d.file.MapOperatorKeys()
	require.NoError(t, err)
	require.Len(t, confirmations, 1)
	signer, isValid := trust.BatchIdentity{NetworkID: d.file.NetworkID, Root: root}.VerifyConfirmation(confirmations[0], operatorIndexes)
	require.True(t, isValid)
	require.Equal(t, 1, signer.Index)
	return confirmations[0]
}

func (d operatorDevnet) testBareChallenge(t *testing.T) {
	socket := d.gateway.openSocket(t, "")
	getTips := func(challenge []byte) *proofrelayv1.WalletResponse {
		query := &proofrelayv1.GetTipsRequest{Challenge: challenge, ProofLedgerId: "osprey"}
		socket.sendRequest(&proofrelayv1.WalletRequest{Request: &proofrelayv1.WalletRequest_GetTips{GetTips: query}})
		return socket.readResponse()
	}
	require.Equal(t, "invalid_argument", describeResponse(getTips(testChallenge[1:])))
	tips := getTips(testChallenge).GetTips()
	require.Empty(t, trust.FindTip(tips.GetTips(), "kestrel").GetHeader())
	require.NotEmpty(t, trust.FindTip(tips.GetTips(), "osprey").GetParametersProof())
	require.Empty(t, tips.GetConfirmations())
	// A tree of one leaf has that as its root.
	challengeRoot := protocol.HashLeaf(testChallenge)
	d.verifyConfirmation(t, trust.HashSubmission(&proofrelayv1.ForwardedSubmission{Challenge: challengeRoot[:]}), tips.GetReceipt().GetConfirmations())
}

func (d operatorDevnet) testConfirmedTips(t *testing.T) {
	socket := d.gateway.openSocket(t, "?tips=confirmed")
	tips := socket.readResponse().GetTips()
	// The first confirmations can precede the other operator's parameters.
	for len(tips.GetTips()[0].GetHeader()) > 0 {
		query := &proofrelayv1.GetTipsRequest{AcceptConfirmations: true}
		time.Sleep(20 * time.Millisecond)
		socket.sendRequest(&proofrelayv1.WalletRequest{Request: &proofrelayv1.WalletRequest_GetTips{GetTips: query}})
		tips = socket.readResponse().GetTips()
	}
	confirmation := d.verifyConfirmation(t, protocol.ComputeMerkleRoot(nil), tips.GetConfirmations())
	require.Len(t, tips.GetTips(), 2)
	for _, tip := range tips.GetTips() {
		require.Empty(t, tip.GetParametersProof())
		hash := sha256.Sum256(tip.GetParameters())
		require.Equal(t, hash[:], trust.FindTip(confirmation.GetTips(), tip.GetLedgerId()).GetParametersHash())
	}
}

// startTransfer submits a transfer as the SDK does.
func (d operatorDevnet) startTransfer(t *testing.T, request client.TransferRequest, challenge []byte, explainAfter time.Duration) *testSocket {
	signed, _ := d.signTransfer(t, request)
	socket := d.gateway.openSocket(t, "")
	socket.sendWatch(1, &proofrelayv1.WatchTransactionRequest{
		Transaction: signed, Challenge: challenge, Until: stateCredited, KnownState: stateSaved, ExplainAfterMs: new(uint32(explainAfter.Milliseconds())),
	})
	return socket
}

func (d operatorDevnet) testTimelyTransfer(t *testing.T) {
	socket := d.startTransfer(t, client.TransferRequest{}, testChallenge, time.Hour)
	// If a block precedes the receipt, SAVED comes first, and the case needs another transfer.
	for socket.readResponse().GetUpdate().GetReceipt() == nil {
		socket = d.startTransfer(t, client.TransferRequest{}, testChallenge, time.Hour)
	}
	require.Equal(t, "CREDITED", describeResponse(socket.readResponse()))
}

func (d operatorDevnet) testUndeferredSave(t *testing.T) {
	require.Equal(t, "SAVED", describeResponse(d.startTransfer(t, client.TransferRequest{}, nil, time.Hour).readResponse()))
}

// readUntilSaved returns the batch of the SAVED update.
func (d operatorDevnet) readUntilSaved(t *testing.T, socket *testSocket) protocol.BatchID {
	for {
		if update := socket.readResponse().GetUpdate(); update.GetState() == stateSaved {
			return verifyTransferProof(t, d.file, update.GetProof()).Transaction.BatchID
		}
	}
}

func readEvidence(t *testing.T, socket *testSocket) (*proofrelayv1.WaitEvidence, *lightclient.Header) {
	for {
		response := socket.readResponse()
		require.True(t, response.GetHasMore(), response)
		if evidence := response.GetUpdate().GetEvidence(); evidence != nil {
			header, err := lightclient.DecodeHeader(evidence.GetHeader())
			require.NoError(t, err)
			return evidence, header
		}
	}
}

func (d operatorDevnet) testUndeliveredEvidence(t *testing.T) {
	_, header := readEvidence(t, d.startTransfer(t, client.TransferRequest{}, nil, 0))
	require.Positive(t, header.Height(), "a delay of 0 is answered at once")

	timeoutHeight := d.getOspreyHeight(t) + 8
	socket := d.startTransfer(t, client.TransferRequest{TimeoutHeight: timeoutHeight}, testChallenge, time.Second)
	batchID := d.readUntilSaved(t, socket)
	var provenHeights []uint64
	for len(provenHeights) == 0 || provenHeights[len(provenHeights)-1] < timeoutHeight {
		evidence, header := readEvidence(t, socket)
		require.Equal(t, "osprey", evidence.GetLedgerId())
		if len(evidence.GetReceiptProof()) == 0 {
			continue
		}
		require.NotContains(t, provenHeights, header.Height())
		provenHeights = append(provenHeights, header.Height())
		root := header.Trailer.ProtocolRoot
		require.NoError(t, lightclient.VerifyEntry(root, lightclient.Entry{Key: protocol.BuildReceiptKey(batchID)}, evidence.GetReceiptProof()))
		state := lightclient.Entry{Key: protocol.BuildReceiveStateKey(batchID.StreamID), Value: evidence.GetReceiveState()}
		require.NoError(t, lightclient.VerifyEntry(root, state, evidence.GetReceiveStateProof()))
	}
	require.Greater(t, len(provenHeights), 1)
}

func (d operatorDevnet) getOspreyHeight(t *testing.T) uint64 {
	return trust.FindTip(d.gateway.openSocket(t, "?tips=claims").readResponse().GetTips().GetTips(), "osprey").GetHeight()
}

func (d operatorDevnet) testStallEvidence(t *testing.T) {
	validators := d.ListValidators("osprey")
	// The others still answer, but are no quorum.
	for _, validator := range validators[:len(validators)/2] {
		require.NoError(t, validator.Signal(syscall.SIGKILL))
	}
	socket := d.startTransfer(t, client.TransferRequest{}, testChallenge, 0)
	d.readUntilSaved(t, socket)
	var signedTimeMs uint64
	for renewalCount := 0; renewalCount < 3; {
		evidence, header := readEvidence(t, socket)
		if len(evidence.GetConfirmations()) == 0 {
			continue
		}
		confirmation := d.verifyConfirmation(t, protocol.ComputeMerkleRoot(nil), evidence.GetConfirmations())
		if trust.FindTip(confirmation.GetTips(), "osprey").GetHeight() == header.Height() && confirmation.GetTimeMs() > signedTimeMs {
			signedTimeMs = confirmation.GetTimeMs()
			renewalCount++
		}
	}
}

// testHeldSubmission continues the stall of testStallEvidence.
func (d operatorDevnet) testHeldSubmission(t *testing.T) {
	osprey := d.wallet.Counterparty()
	var request client.TransferRequest
	request.Receiver = protocol.FormatAddress("kestrel", d.alice.PublicKey().Address())
	request.Denom = osprey.Config().Denoms[0].Name
	request.Amount = protocol.NewAmount(1000)
	signed, err := osprey.SignTransfer(t.Context(), d.alice, request)
	require.NoError(t, err)
	socket := d.gateway.openSocket(t, "")
	watch := func(query *proofrelayv1.WatchTransactionRequest) {
		query.LedgerId, query.Transaction, query.Until = "osprey", signed, stateSaved
		socket.sendRequest(&proofrelayv1.WalletRequest{Request: &proofrelayv1.WalletRequest_Watch{Watch: query}})
	}
	watch(new(proofrelayv1.WatchTransactionRequest))
	require.Equal(t, "unavailable", describeResponse(socket.readResponse()), "a watch without evidence fails")
	watch(&proofrelayv1.WatchTransactionRequest{ExplainAfterMs: new(uint32(0))})
	readEvidence(t, socket)
	readEvidence(t, socket)
	require.NoError(t, d.StartHost(""))
	response := socket.readResponse()
	for response.GetHasMore() {
		response = socket.readResponse()
	}
	require.GreaterOrEqual(t, response.GetUpdate().GetState(), stateSaved, response)
}

func TestHeaderSlotsRestoreTheSameProofs(t *testing.T) {
	t.Parallel()
	g, network := startCurrentGateway(t, Options{})
	network.setHeights(1, 24)
	g.waitForCoverage(newTestContext(t), t, func(ledger *proofrelayv1.LedgerCoverage) bool {
		return hasAllHistory(ledger) && ledger.GetRanges()[0].GetLastHeight() == 24
	})
	plain, compact := g.openSocket(t, ""), g.openSocket(t, "?headers=slots")
	var slots [8][]byte
	storedCount := 0
	const transferCount = 30
	for transferIndex := range uint32(transferCount) {
		for expected := plain.watchTransfer(transferIndex); ; expected = plain.readResponse() {
			var response *proofrelayv1.WalletResponse
			if expected.GetUpdate().GetState() == stateCredited {
				response = compact.watchTransfer(transferIndex)
			} else {
				response = compact.readResponse()
			}
			for _, slot := range response.GetHeaders() {
				require.NotContains(t, slots, slot.GetHeader())
				slots[slot.GetIndex()] = slot.GetHeader()
				storedCount++
			}
			proof, err := lightclient.DecodeTransferProof(response.GetUpdate().GetProof())
			require.NoError(t, err)
			require.Len(t, proof.Header, 1)
			proof.Header = slots[proof.Header[0]]
			proof.OutcomeHeader = slots[proof.OutcomeHeader[0]]
			require.Equal(t, expected.GetUpdate().GetProof(), proof.Encode())
			if !expected.GetHasMore() {
				break
			}
		}
	}
	require.Greater(t, storedCount, len(slots), "slots are reused")
	require.Less(t, storedCount, 2*transferCount)
	_, err := g.dialSocket(t, "?headers=all", nil)
	require.Error(t, err)
}
