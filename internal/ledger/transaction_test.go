package ledger_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

const maxAmountText = "115792089237316195423570985008687907853269984665640564039457584007913129639935"

var maxAmount, _ = protocol.ParseAmount("amount", maxAmountText)

// invalidTransfer changes one field of a valid transfer.
type invalidTransfer struct {
	code         protocol.Code
	field, value string
	mutate       func(transaction *protocol.Transaction, transfer *protocol.Transfer)
}

func (c invalidTransfer) signTransaction(host *ledgertest.Ledger) protocol.SignedTransaction {
	transfer := host.BuildTransfer(100)
	transaction := host.BuildTransaction(transfer)
	c.mutate(transaction, transfer)
	return transaction.Sign(ledgertest.DeriveAccountKey(0))
}

func (c invalidTransfer) requireRejection(t *testing.T, err error) {
	var rejection *protocol.Rejection
	require.ErrorAs(t, err, &rejection)
	require.Equal(t, protocol.Rejection{Code: c.code, Field: c.field, Value: c.value, Reason: rejection.Reason}, *rejection)
}

func TestPrepareRejectsInvalidFields(t *testing.T) {
	for name, testCase := range map[string]invalidTransfer{
		"other ledger": {protocol.CodeWrongLedger, "ledger_id", "osprey",
			func(transaction *protocol.Transaction, _ *protocol.Transfer) { transaction.LedgerID = "osprey" }},
		"zero amount": {protocol.CodeInvalidField, "amount", "0",
			func(_ *protocol.Transaction, transfer *protocol.Transfer) { transfer.Amount = protocol.Amount{} }},
		"amount plus fee overflows": {protocol.CodeInvalidField, "amount", maxAmountText,
			func(_ *protocol.Transaction, transfer *protocol.Transfer) { transfer.Amount = maxAmount }},
		"oversized memo": {protocol.CodeMalformed, "memo", "",
			func(_ *protocol.Transaction, transfer *protocol.Transfer) { transfer.Memo = strings.Repeat("m", 257) }},
		"memo has U+0000": {protocol.CodeInvalidField, "memo", "a\x00",
			func(_ *protocol.Transaction, transfer *protocol.Transfer) { transfer.Memo = "a\x00" }},
		"memo is not UTF-8": {protocol.CodeInvalidField, "memo", "\xff",
			func(_ *protocol.Transaction, transfer *protocol.Transfer) { transfer.Memo = "\xff" }},
	} {
		t.Run(name, func(t *testing.T) {
			host := newFixture(t).Kestrel
			transaction := testCase.signTransaction(host)
			_, err := host.Parameters.PrepareTransaction(transaction)
			testCase.requireRejection(t, err)
			_, err = host.Parameters.PrepareBundle(protocol.EncodeBundle([][]byte{host.SignOperation(0, host.BuildTransfer(1)), transaction}))
			testCase.requireRejection(t, err)
		})
	}
}

func TestExecutionSkipsInapplicableTransactions(t *testing.T) {
	for name, testCase := range map[string]invalidTransfer{
		"fee exceeds the rest of the balance": {protocol.CodeInsufficientFunds, "amount", "999999998",
			func(_ *protocol.Transaction, transfer *protocol.Transfer) {
				transfer.Amount = protocol.NewAmount(999_999_998)
			}},
		"timeout at the light client's height": {protocol.CodeTimeoutPassed, "timeout_height", "5",
			func(_ *protocol.Transaction, transfer *protocol.Transfer) { transfer.TimeoutHeight = 5 }},
		"counterparty's name of a denom": {protocol.CodeUnknownDenom, "denom", "uosp",
			func(_ *protocol.Transaction, transfer *protocol.Transfer) { transfer.Denom = "uosp" }},
		"voucher of a native denom": {protocol.CodeUnknownDenom, "denom", voucherDenom,
			func(_ *protocol.Transaction, transfer *protocol.Transfer) { transfer.Denom = voucherDenom }},
		"fee below the minimum": {protocol.CodeFeeTooLow, "fee", "2",
			func(_ *protocol.Transaction, transfer *protocol.Transfer) { transfer.Fee = protocol.NewAmount(2) }},
		"free channel": {protocol.CodeFeeTooLow, "fee", "0", func(transaction *protocol.Transaction, _ *protocol.Transfer) {
			transaction.Operation = &protocol.OpenChannel{FeeDenom: nativeDenom}
		}},
		"unknown fee denom": {protocol.CodeUnknownDenom, "fee_denom", "ueur", func(transaction *protocol.Transaction, _ *protocol.Transfer) {
			transaction.Operation = &protocol.OpenChannel{FeeDenom: "ueur"}
		}},
		"timeout more than 30 days ahead": {protocol.CodeTimeoutTooFar, "timeout_height", "216006",
			func(_ *protocol.Transaction, transfer *protocol.Transfer) { transfer.TimeoutHeight = 216_006 }},
		"unknown channel": {protocol.CodeUnknownChannel, "channel_id", "1",
			func(_ *protocol.Transaction, transfer *protocol.Transfer) { transfer.ChannelID = 1 }},
		"expired": {protocol.CodeExpired, "valid_until_height", "1",
			func(transaction *protocol.Transaction, _ *protocol.Transfer) { transaction.ValidUntilHeight = 1 }},
		"valid for more than 150 blocks": {protocol.CodeValidityTooLong, "valid_until_height", "153",
			func(transaction *protocol.Transaction, _ *protocol.Transfer) { transaction.ValidUntilHeight = 153 }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Osprey.CommitEmptyBlocks(5)
			f.Kestrel.CommitRelays(f.Kestrel.FetchHeader(5))
			testCase.requireRejection(t, requireSkipped(t, f.Kestrel, testCase.code, testCase.signTransaction(f.Kestrel)))
		})
	}
}

func TestTransferAtEveryLimitIsAccepted(t *testing.T) {
	host := newFixture(t).Kestrel
	transfer := host.BuildTransfer(ledgertest.InitialBalance - ledgertest.MinimumFee)
	transfer.Memo = strings.Repeat("m", protocol.MaxMemoSize)
	transfer.TimeoutHeight = host.Parameters.MaxTimeoutBlocks
	transaction := host.BuildTransaction(transfer)
	transaction.ValidUntilHeight = 1 + host.Parameters.MaxValidityBlocks
	require.Empty(t, host.CommitTransactions(transaction.Sign(ledgertest.DeriveAccountKey(0))).Skipped)
	require.Zero(t, host.GetBalance(senderAddress, nativeDenom))
}

func TestTransactionExecutesOnceInItsValidityWindow(t *testing.T) {
	host := newFixture(t).Kestrel
	unsigned := host.BuildTransaction(host.BuildTransfer(1))
	unsigned.ValidUntilHeight = 3
	transaction := unsigned.Sign(ledgertest.DeriveAccountKey(0))

	block := host.CommitBlock(&ledger.Block{Bundles: []*ledger.Bundle{host.BuildBundle(transaction, transaction), host.BuildBundle(transaction)}})
	require.Equal(t, 1, block.Counts.Transactions)
	for range 2 {
		require.ErrorContains(t, requireSkipped(t, host, protocol.CodeDuplicate, transaction), transaction.ID().String())
	}
	require.Zero(t, host.State().ReplayIDCount())
	require.ErrorContains(t, requireSkipped(t, host, protocol.CodeExpired, transaction), "block height 4")
}

func TestSkippedTransactionCanSucceedLater(t *testing.T) {
	host := newFixture(t).Kestrel
	funding := host.SignOperation(0, &protocol.Send{Payment: host.BuildTransfer(1000).Payment})
	overdraft := host.SignOperation(1, host.BuildTransfer(ledgertest.InitialBalance))
	opening := host.SignOperation(2, buildOpenChannel(host))
	transfer := host.BuildTransfer(1)
	transfer.ChannelID = 1
	onNewChannel := host.SignOperation(2, transfer)

	// A credit and a channel become usable in the block after the one that creates them.
	require.Len(t, host.CommitTransactions(funding, overdraft, opening, onNewChannel).Skipped, 2)
	require.Empty(t, host.CommitTransactions(overdraft, onNewChannel).Skipped)
}

func TestSendersTransactionsAreChargedInOrder(t *testing.T) {
	host := newFixture(t).Kestrel
	var transactions []protocol.SignedTransaction
	for _, percent := range []uint64{60, 50, 30} {
		transactions = append(transactions, host.SignOperation(0, host.BuildTransfer(ledgertest.InitialBalance/100*percent)))
	}
	skipped := host.CommitTransactions(transactions...).Skipped
	require.Len(t, skipped, 1)
	require.Equal(t, transactions[1].ID(), skipped[0].ID)
}

func TestCreditedVouchersAreSpendableInSameBlockOnlyInVersion1(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		block := f.Osprey.BuildRelayBlock(f.fetchDelivery(f.sendBatch(0, 1000)))
		transfer := f.Osprey.BuildTransfer(transferAmount - ledgertest.MinimumFee)
		transfer.Denom = voucherDenom
		block.Bundles = append(block.Bundles, f.Osprey.BuildBundle(f.Osprey.SignOperation(1, transfer)))
		require.Equal(t, f.Osprey.State().Version() == protocol.Version1, len(f.Osprey.CommitBlock(block).Skipped) == 0)
	})
}

func TestRelayMessagesCannotFailATransactionOfTheirBlock(t *testing.T) {
	f := newFixture(t)
	channelID := f.openOrderedChannel(false)
	expired := f.sendBatch(channelID, 1)
	f.Osprey.CommitEmptyBlocks(5)
	transfer := f.Kestrel.BuildTransfer(1)
	transfer.TimeoutHeight = 5
	bundle := f.Kestrel.BuildBundle(f.Kestrel.SignOperation(0, transfer), signTransfer(f.Kestrel, channelID))
	for _, relay := range []*ledger.Relay{f.fetchTimeout(expired), buildEvidence(f.Kestrel)} {
		block := f.Kestrel.BuildRelayBlock(relay)
		block.Bundles = []*ledger.Bundle{bundle}
		require.Equal(t, 2, executeInSteps(t, f.Kestrel.State(), block).Counts.SentPackets)
	}
}

func TestPreparedTransferRetainsNoHeapObject(t *testing.T) {
	const transferCount = 20_000
	host := newFixture(t).Kestrel
	transfer := host.BuildTransfer(1)
	transfer.Memo = "order 7"
	encoded := host.SignOperation(0, transfer)
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	runtime.GC() // The second collection empties every sync.Pool.
	before := measureHeap()
	transactions := make([]ledger.Transaction, transferCount)
	for index := range transactions {
		transactions[index], _ = host.Parameters.PrepareTransaction(encoded)
	}
	require.LessOrEqual(t, (measureHeap()-before)/transferCount, int64(190))
	require.Equal(t, transfer.BuildPacket(senderAddress), transactions[transferCount-1].BuildPacket())
}
