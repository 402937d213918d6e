package client_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestUnusualFeeExceedsBothTheAmountAndAThousandLowestFees(t *testing.T) {
	for name, test := range map[string]struct {
		minimumFee, amount, maxUsualFee uint64
		envelope                        protocol.Transaction
	}{
		"small amount":     {minimumFee: 3, amount: 1, maxUsualFee: 3000},
		"large amount":     {minimumFee: 3, amount: 5000, maxUsualFee: 5000},
		"minimum fee of 0": {amount: 1, maxUsualFee: 1000},
		"payment ID":       {minimumFee: 3, amount: 1, maxUsualFee: 6000, envelope: protocol.Transaction{PaymentID: protocol.DerivePaymentID("a")}},
		"k-of-n account":   {minimumFee: 3, amount: 1, maxUsualFee: 9000, envelope: protocol.Transaction{Multisig: &protocol.MultisigAccount{Threshold: 3}}},
	} {
		checkFee := func(fee uint64) error {
			payment := protocol.Payment{Receiver: receiver, Denom: "uusd", Amount: protocol.NewAmount(test.amount), Fee: protocol.NewAmount(fee)}
			test.envelope.Operation = &protocol.Send{Payment: payment}
			return client.CheckUnusualOffline(&test.envelope, protocol.NewAmount(test.minimumFee))
		}
		require.NoError(t, checkFee(test.maxUsualFee), name)
		require.ErrorIs(t, checkFee(test.maxUsualFee+1), client.ErrUnusual, name)
	}
}

func TestEverySigningPathNeedsAConfirmationOfAnEvidentMistake(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	ledger, highFee := n.kestrel.sdk, protocol.NewAmount(2_000_000)
	account, err := protocol.NewMultisigAccount(1, []protocol.PublicKey{senderKey.PublicKey()})
	require.NoError(t, err)
	signAll := func(isConfirmed bool, address protocol.Address, fee protocol.Amount) map[string]error {
		send := client.PaymentRequest{
			Receiver: protocol.FormatAddress("kestrel", address), Denom: "uusd", Amount: protocol.NewAmount(5), Fee: fee, ConfirmUnusual: isConfirmed,
		}
		transfer := client.TransferRequest{PaymentRequest: send}
		transfer.Receiver = protocol.FormatAddress("osprey", address)
		operation := &protocol.Send{Payment: protocol.Payment{Receiver: address, Denom: send.Denom, Amount: send.Amount, Fee: fee}}
		var options []client.SignOption
		if isConfirmed {
			options = append(options, client.ConfirmUnusual)
		}
		errs := make(map[string]error)
		_, errs["SignSend"] = ledger.SignSend(n.ctx, senderKey, send)
		_, errs["SignTransferWith"] = ledger.SignTransferWith(n.ctx, senderKey.Signer(), transfer)
		_, errs["BuildSend"] = ledger.BuildSend(n.ctx, send)
		_, errs["BuildTransfer"] = ledger.BuildTransfer(n.ctx, transfer)
		_, errs["BuildPayment"] = ledger.BuildPayment(n.ctx, transfer)
		_, errs["SignOperation"] = ledger.SignOperation(n.ctx, senderKey, operation, 0, options...)
		_, errs["BuildMultisigTransaction"] = ledger.BuildMultisigTransaction(n.ctx, account, operation, client.MultisigOptions{ConfirmUnusual: isConfirmed})
		if fee == highFee {
			_, errs["OpenChannel"] = ledger.SignOperationWith(n.ctx, senderKey.Signer(), &protocol.OpenChannel{FeeDenom: "uusd", Fee: fee}, 0, options...)
		}
		return errs
	}
	for address, fee := range map[protocol.Address]protocol.Amount{receiver: highFee, {}: protocol.NewAmount(30)} {
		for path, err := range signAll(false, address, fee) {
			require.ErrorIs(t, err, client.ErrUnusual, path)
			require.Equal(t, protocol.CodeInvalidField, protocol.GetRejectionCode(err), path)
		}
		for path, err := range signAll(true, address, fee) {
			require.NoError(t, err, path)
		}
	}
}

func TestVoucherHasTheDisplayUnitOfItsHomeLedgerOrNone(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.UpdateDenom("uusd", func(denom *protocol.DenomParameters) { denom.Symbol, denom.Decimals = "USD", 2 })
	n.Osprey.UpdateDenom("kestrel/uusd", func(denom *protocol.DenomParameters) { denom.Symbol, denom.Decimals = "USD", 6 })
	n.publishFirstBlocks()
	amount := protocol.NewAmount(150_000)
	require.Equal(t, "1500 USD", n.kestrel.sdk.GetDisplayUnits(n.ctx, "uusd").FormatAmount(amount, "uusd"))
	require.Equal(t, "1500 USD", n.osprey.sdk.GetDisplayUnits(n.ctx).FormatAmount(amount, "kestrel/uusd"))

	injectFault(n.kestrel.validators, failWithCode(connect.CodeUnavailable))
	n.openClient()
	require.Equal(t, "150000 kestrel/uusd", n.osprey.sdk.GetDisplayUnits(n.ctx).FormatCoin(amount, "kestrel/uusd"))
}
