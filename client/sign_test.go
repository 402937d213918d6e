package client_test

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func newTransferRequest() client.TransferRequest {
	return client.TransferRequest{PaymentRequest: client.PaymentRequest{
		Receiver: protocol.FormatAddress("osprey", receiver), Denom: "uusd", Amount: protocol.NewAmount(7),
	}}
}

func signDefaultTransfer(n *testNetwork) (protocol.Transaction, *protocol.Transfer) {
	signed, err := n.kestrel.sdk.SignTransfer(n.ctx, senderKey, newTransferRequest())
	require.NoError(n.t, err)
	require.True(n.t, senderKey.PublicKey().Verify(signed.SignedBytes(), signed.Signature()))
	transaction, err := protocol.DecodeTransaction(signed)
	require.NoError(n.t, err)
	return transaction, transaction.Operation.(*protocol.Transfer)
}

func TestHeightsCountFromTheVerifiedTips(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(3)
	n.Osprey.CommitEmptyBlocks(20) // Kestrel's light client stays at height 0.
	n.publishBlocks()

	transaction, transfer := signDefaultTransfer(n)
	require.EqualValues(t, 3+client.DefaultValidity/(2*time.Second), transaction.ValidUntilHeight)
	require.EqualValues(t, 21+client.DefaultTimeout/(12*time.Second), transfer.TimeoutHeight)
	require.Equal(t, protocol.NewAmount(ledgertest.MinimumFee), transfer.Fee)
	repeated, _ := signDefaultTransfer(n)
	require.NotEqual(t, transaction.Nonce, repeated.Nonce)
	require.Empty(t, listPooled(n.kestrel.validators...))
}

func TestTimeoutCountsFromTheSlotWhileTheDestinationIsUnreachable(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(1)
	n.Osprey.CommitEmptyBlocks(1)
	n.publishBlocks()
	injectFault(n.osprey.validators[1:], failWithCode(connect.CodeUnavailable))

	schedule := n.osprey.sdk.Schedule()
	earliest := time.Now().Add(client.DefaultTimeout)
	_, transfer := signDefaultTransfer(n)
	latest := time.Now().Add(client.DefaultTimeout + schedule.BlockInterval)
	require.WithinRange(t, schedule.GetSlotTime(transfer.TimeoutHeight), earliest, latest)

	payment := client.PaymentRequest{Receiver: protocol.FormatAddress("osprey", receiver), Denom: "uosp", Amount: protocol.NewAmount(7)}
	_, err := n.osprey.sdk.SignSend(n.ctx, senderKey, payment)
	require.NoError(t, err, "the tip of one validator suffices to sign")
	injectFault(n.osprey.validators, failWithCode(connect.CodeUnavailable))
	n.openClient()
	_, err = n.osprey.sdk.SignSend(n.ctx, senderKey, payment)
	require.ErrorIs(t, err, client.ErrUnavailable, "valid_until_height has no such fallback")
}

func TestSigningNamesTheInvalidField(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	for field, edit := range map[string]func(*client.TransferRequest){
		"receiver": func(request *client.TransferRequest) { request.Receiver = protocol.FormatAddress("kestrel", receiver) },
		"denom":    func(request *client.TransferRequest) { request.Denom = "uosp" },
		"amount":   func(request *client.TransferRequest) { request.Amount = protocol.Amount{} },
		"fee":      func(request *client.TransferRequest) { request.Fee = protocol.NewAmount(1) },
		"memo":     func(request *client.TransferRequest) { request.Memo = strings.Repeat("m", protocol.MaxMemoSize+1) },
		"validity": func(request *client.TransferRequest) { request.Validity = protocol.MaxValidity + 1 },
		"timeout":  func(request *client.TransferRequest) { request.Timeout = -time.Second },
	} {
		request := newTransferRequest()
		edit(&request)
		_, err := n.kestrel.sdk.SignTransfer(n.ctx, senderKey, request)
		var rejection *protocol.Rejection
		require.ErrorAs(t, err, &rejection)
		require.Equal(t, field, rejection.Field)
	}
}

func TestSigningRefusesATransferThatTheDestinationWouldDecline(t *testing.T) {
	n := startNetwork(t)
	request := newTransferRequest()
	inflow, _ := request.Amount.Add(protocol.NewAmount(1))
	signWith := func(isPaused bool, maxInflow protocol.Amount) error {
		n.Osprey.UpdateDenom("kestrel/"+request.Denom, func(denom *protocol.DenomParameters) {
			denom.Paused = isPaused
			denom.FlowLimit = protocol.FlowLimit{WindowSeconds: 60, MaxInflow: maxInflow}
		})
		n.Kestrel.CommitEmptyBlocks(1)
		n.publishBlocks()
		n.openClient()
		_, err := n.kestrel.sdk.SignTransfer(n.ctx, senderKey, request)
		return err
	}
	require.Equal(t, protocol.CodeDenomPaused, protocol.GetRejectionCode(signWith(true, inflow)))
	require.Equal(t, protocol.CodeFlowLimitExceeded, protocol.GetRejectionCode(signWith(false, request.Amount)))
	require.NoError(t, signWith(false, inflow))
}

func TestSigningAndBalancesUseTheProvenDenoms(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.CommitGovernance(protocol.Governance{
		Action: protocol.ActionListDenom, Denom: protocol.DenomParameters{Name: "ueur", MinimumFee: protocol.NewAmount(30)},
		Supply: protocol.NewAmount(5000), SupplyReceiver: senderKey.Address(),
	})
	n.publishFirstBlocks()
	injectFault(n.kestrel.validators[:1], corruptField("value"))
	balances, err := n.kestrel.sdk.GetBalances(n.ctx, senderKey.Address())
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(5000), balances.GetAmount("ueur"))

	request := newTransferRequest()
	request.Denom = "ueur"
	_, err = n.kestrel.sdk.SignTransfer(n.ctx, senderKey, request)
	require.ErrorContains(t, err, `denom "kestrel/ueur": ledger osprey has not listed it`)

	n.Osprey.CommitGovernance(protocol.Governance{
		Action: protocol.ActionListDenom, Denom: protocol.DenomParameters{Name: "kestrel/ueur", MinimumFee: protocol.NewAmount(3)},
	})
	n.publishBlocks()
	n.openClient()
	signed, err := n.kestrel.sdk.SignTransferWith(n.ctx, senderKey.Signer(), request)
	require.NoError(t, err)
	require.True(t, signed.VerifySignatures())
	references := n.commitTogether(signed)
	n.RelayUntilIdle()
	require.Equal(t, protocol.NewAmount(30), n.requireStates(references, client.StateAcknowledged)[0].Fee)
}

func TestMultisigCeremonyMayOutlastTheOrdinaryValidity(t *testing.T) {
	n := startNetwork(t)
	keys := []protocol.PrivateKey{protocol.GeneratePrivateKey(), protocol.GeneratePrivateKey(), protocol.GeneratePrivateKey()}
	account, err := protocol.NewMultisigAccount(2, []protocol.PublicKey{keys[0].PublicKey(), keys[1].PublicKey(), keys[2].PublicKey()})
	require.NoError(t, err)
	n.publishFirstBlocks()
	funding, err := n.kestrel.sdk.SignSendWith(n.ctx, senderKey.Signer(), client.PaymentRequest{
		Receiver: protocol.FormatAddress("kestrel", account.Address()), Denom: "uusd", Amount: protocol.NewAmount(100),
	})
	require.NoError(t, err)
	n.commitTogether(funding)

	transfer, err := n.kestrel.sdk.BuildTransfer(n.ctx, newTransferRequest())
	require.NoError(t, err)
	transaction, err := n.kestrel.sdk.BuildMultisigTransaction(n.ctx, account, transfer, client.MultisigOptions{Sequenced: true})
	require.NoError(t, err)
	_, err = client.SignPartial(transaction, senderKey.Signer())
	require.Equal(t, protocol.CodeUnauthorized, protocol.GetRejectionCode(err))
	var approvals []protocol.Approval
	for _, key := range keys[1:] {
		received, err := protocol.DecodeUnsignedTransaction(transaction.AppendSignedBytes(nil))
		require.NoError(t, err)
		approval, err := client.SignPartial(&received, key.Signer())
		require.NoError(t, err)
		approvals = append(approvals, approval)
	}
	signed, err := transaction.CombineSignatures(approvals)
	require.NoError(t, err)

	n.Kestrel.CommitEmptyBlocks(int(n.Kestrel.Parameters.MaxValidityBlocks) + 1)
	n.requireStates(n.commitTogether(signed), client.StateSaved)
	sequence, err := n.kestrel.sdk.GetAccountSequence(n.ctx, account.Address())
	require.NoError(t, err)
	require.EqualValues(t, 1, sequence)
}
