package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// windowBlockCount is client.DefaultValidity in blocks of Kestrel.
const windowBlockCount = 60

// signInWindow signs a transfer with a new client, which knows nothing of earlier calls.
func (n *testNetwork) signInWindow(paymentID string) (protocol.SignedTransaction, error) {
	n.publishBlocks()
	n.openClient()
	window, err := n.kestrel.sdk.GetSigningWindow(n.ctx, client.WindowOptions{})
	if err != nil {
		return nil, err
	}
	transaction, err := window.BuildTransfer(n.ctx, paymentID, newTransferRequest().PaymentRequest)
	if err != nil {
		return nil, err
	}
	return transaction.Sign(senderKey), nil
}

func (n *testNetwork) mustSignInWindow(paymentID string) protocol.SignedTransaction {
	n.t.Helper()
	signed, err := n.signInWindow(paymentID)
	require.NoError(n.t, err)
	return signed
}

func (n *testNetwork) commitRestOfFirstWindow() {
	n.Kestrel.CommitEmptyBlocks(int(windowBlockCount + 1 - n.Kestrel.Height()))
}

func TestPaymentHasOneUnexpiredTransactionAtATime(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	first := n.mustSignInWindow("17")
	require.NotEqual(t, first.ID(), n.mustSignInWindow("18").ID())
	for range 3 {
		n.Osprey.CommitEmptyBlocks(3)
		n.Kestrel.CommitLatestHeader()
		n.Kestrel.CommitEmptyBlocks(17)
		require.Equal(t, first, n.mustSignInWindow("17"))
	}

	n.commitRestOfFirstWindow()
	second := n.mustSignInWindow("17")
	require.Equal(t, n.Kestrel.Height(), n.newReference(first).ValidUntilHeight)
	require.Len(t, n.Kestrel.CommitTransactions(first, second).Skipped, 1)
	n.RelayUntilIdle()
	require.EqualValues(t, 7, n.Osprey.GetBalance(receiver, "kestrel/uusd"))
}

func TestLoweredFeeClosesTheSigningWindow(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	parameters, err := n.kestrel.sdk.GetParameters(n.ctx)
	require.NoError(t, err)
	denom := *parameters.FindDenom("uusd")
	denom.MinimumFee, _ = denom.MinimumFee.DivMod(2)
	n.Kestrel.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateDenom, Denom: denom})
	_, err = n.signInWindow("17")
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "resumes at height 61")

	n.commitRestOfFirstWindow()
	transaction, err := protocol.DecodeTransaction(n.mustSignInWindow("17"))
	require.NoError(t, err)
	require.Equal(t, denom.MinimumFee, transaction.Operation.(*protocol.Transfer).Fee)
}

func TestActivationClosesTheSigningWindow(t *testing.T) {
	n := startVersion1Network(t)
	n.publishFirstBlocks()
	// The second window starts with the governance operation, so only the version changes within it.
	n.Kestrel.CommitEmptyBlocks(windowBlockCount - 1)
	n.Kestrel.Upgrade()
	_, err := n.signInWindow("17")
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "resumes at height 121")
}

func TestStallThatUsesUpTheTimeoutClosesTheSigningWindow(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	n.Osprey.CommitEmptyBlocks(50)
	_, err := n.signInWindow("17")
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "stall")

	n.Kestrel.CommitLatestHeader()
	n.commitRestOfFirstWindow()
	n.mustSignInWindow("17")
}

func TestPrunedBlocksOnlyDelaySigning(t *testing.T) {
	n := startNetwork(t)
	n.Osprey.CommitEmptyBlocks(1)
	n.Kestrel.CommitLatestHeader()
	pruneHistory(n.kestrel.validators, 1)
	n.publishFirstBlocks()
	_, err := n.signInWindow("17")
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "the endpoints lack blocks")

	n.commitRestOfFirstWindow()
	n.mustSignInWindow("17")
}

func TestPrunedLightClientHeightOnlyDelaysSigning(t *testing.T) {
	n := startNetwork(t)
	n.Osprey.CommitEmptyBlocks(1)
	n.Kestrel.CommitLatestHeader()
	n.Osprey.CommitEmptyBlocks(2)
	pruneHistory(n.osprey.validators, 2)
	_, err := n.signInWindow("17")
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "needs a relayer")

	n.Kestrel.CommitLatestHeader()
	n.commitRestOfFirstWindow()
	n.mustSignInWindow("17")
}

func TestWindowRefusesADenomOnlyByConfirmedParameters(t *testing.T) {
	n := startNetwork(t)
	n.commitTogether(n.signTransfer(7))
	n.publishBlocks()
	window, err := n.kestrel.sdk.GetSigningWindow(n.ctx, client.WindowOptions{})
	require.NoError(t, err)
	request := client.PaymentRequest{Receiver: protocol.FormatAddress("kestrel", receiver), Denom: "ueur", Amount: protocol.NewAmount(1)}
	_, err = window.BuildSend(n.ctx, "1", request)
	require.Equal(t, protocol.CodeUnknownDenom, protocol.GetRejectionCode(err))
	window.AddConfirmedDenom("ueur")
	_, err = window.BuildSend(n.ctx, "1", request)
	require.ErrorIs(t, err, client.ErrUnavailable)
}
