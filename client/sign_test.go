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
	require.ErrorIs(t, err, client.ErrUnavailable, "valid_until_height has no such fallback")
}

func TestSigningNamesTheInvalidField(t *testing.T) {
	n := startNetwork(t)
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
