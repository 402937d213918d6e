package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// listPaymentOperations returns one operation of each kind that can use a payment ID.
func listPaymentOperations(host *ledgertest.Ledger) []protocol.Operation {
	return []protocol.Operation{host.BuildPayment(5), &protocol.Send{Payment: host.BuildPayment(6).Payment}, host.BuildCancel()}
}

func TestSenderAndPaymentIDExecuteOnceWhateverTheOtherFields(t *testing.T) {
	for winnerIndex := range 3 {
		host := newFixture(t).Kestrel
		operations := listPaymentOperations(host)
		transactions := []protocol.SignedTransaction{host.SignPayment(0, "17", operations[winnerIndex])}
		for _, operation := range operations {
			transactions = append(transactions, host.SignPayment(0, "17", operation))
		}
		block := host.CommitTransactions(transactions...)
		require.Len(t, block.Skipped, len(operations))
		for _, skipped := range block.Skipped {
			require.Equal(t, protocol.CodePaymentIDUsed, protocol.GetRejectionCode(skipped.Reason))
		}
		recorded := ledgertest.DecodeEvents[*protocol.PaymentsRecorded](t, block)[0].Payments
		require.Len(t, recorded, 1)
		require.Equal(t, transactions[0].ID(), recorded[0].TransactionID)
		_ = requireSkipped(t, host, protocol.CodeDuplicate, transactions[0])

		host.CommitEmptyBlocks(int(host.Parameters.MaxValidityBlocks) + 1)
		for _, operation := range operations {
			_ = requireSkipped(t, host, protocol.CodePaymentIDUsed, host.SignPayment(0, "17", operation))
		}
		require.Empty(t, host.CommitTransactions(host.SignPayment(1, "17", operations[0]), host.SignPayment(0, "18", operations[0])).Skipped)
		height, found := host.State().FindPayment(senderAddress, protocol.DerivePaymentID("17"))
		require.True(t, found)
		require.EqualValues(t, 1, height)
	}
}

func TestSkippedTransactionAndAbandonedBlockUseNoPaymentID(t *testing.T) {
	host := newFixture(t).Kestrel
	host.CommitTransactions(host.SignPayment(0, "17", host.BuildPayment(5)))
	host.Rewind(0)
	block := host.CommitTransactions(
		host.SignPayment(0, "17", host.BuildPayment(ledgertest.InitialBalance)), host.SignPayment(0, "17", host.BuildPayment(5)))
	require.Len(t, block.Skipped, 1)
	require.Equal(t, protocol.CodeInsufficientFunds, protocol.GetRejectionCode(block.Skipped[0].Reason))
	require.Len(t, block.PaymentRecords, 1)
}

func TestRefundedPaymentIDStaysUsed(t *testing.T) {
	f := newFixture(t)
	transfer := f.Kestrel.BuildPayment(transferAmount)
	transfer.TimeoutHeight = 1
	f.Kestrel.CommitTransactions(f.Kestrel.SignPayment(0, "17", transfer))
	f.Osprey.CommitEmptyBlocks(1)
	require.Equal(t, 1, f.Kestrel.CommitRelays(f.fetchTimeout(f.getFirstBatchID())).Counts.RefundedPackets)
	_ = requireSkipped(t, f.Kestrel, protocol.CodePaymentIDUsed, f.Kestrel.SignPayment(0, "17", f.Kestrel.BuildPayment(transferAmount)))
}

func TestCancelPaysOnlyItsFeeAndWorksDuringAPause(t *testing.T) {
	host := newFixture(t).Kestrel
	host.UpdateDenom(nativeDenom, func(denom *protocol.DenomParameters) { denom.Paused = true })
	cancel := host.SignPayment(0, "17", host.BuildCancel())
	block := host.CommitTransactions(cancel)
	require.Equal(t, []protocol.RecordedPayment{{
		Sender: senderAddress, PaymentID: protocol.DerivePaymentID("17"), TransactionID: cancel.ID(),
		Kind: protocol.OperationCancelPayment, Cancel: *host.BuildCancel(),
	}}, ledgertest.DecodeEvents[*protocol.PaymentsRecorded](t, block)[0].Payments)
	require.EqualValues(t, ledgertest.InitialBalance-ledgertest.PaymentFee, host.GetBalance(senderAddress, nativeDenom))
	require.Equal(t, host.GetBlock(0).GetSupply(nativeDenom).Total, block.GetSupply(nativeDenom).Total)
}

func TestPaymentIDCostsOneMoreMinimumFee(t *testing.T) {
	host := newFixture(t).Kestrel
	account := newFundedTreasury(t, host)
	for minimumFee, sign := range map[uint64]func(*protocol.Transaction) protocol.SignedTransaction{
		2 * ledgertest.MinimumFee: func(transaction *protocol.Transaction) protocol.SignedTransaction {
			return transaction.Sign(ledgertest.DeriveAccountKey(0))
		},
		3 * ledgertest.MinimumFee: account.signTransaction,
	} {
		signWithFee := func(fee uint64) protocol.SignedTransaction {
			transfer := host.BuildTransfer(5)
			transfer.Fee = protocol.NewAmount(fee)
			transaction := host.BuildTransaction(transfer)
			transaction.PaymentID = protocol.DerivePaymentID("17")
			return sign(transaction)
		}
		_ = requireSkipped(t, host, protocol.CodeFeeTooLow, signWithFee(minimumFee-1))
		require.Empty(t, host.CommitTransactions(signWithFee(minimumFee)).Skipped)
		_ = requireSkipped(t, host, protocol.CodePaymentIDUsed, signWithFee(minimumFee))
	}
}

func TestUpgradedLedgerAcceptsPaymentIDsOnlyAfterAnnouncedPaymentsHaveExpired(t *testing.T) {
	host := newFixtureAt(t, protocol.Version3).Kestrel
	signAnnouncement := func() protocol.SignedTransaction {
		send := &protocol.Send{Payment: host.BuildTransfer(1).Payment}
		send.Receiver, send.Memo = senderAddress, protocol.AnnouncementMemoPrefix+"0/0"
		return host.SignOperation(0, send)
	}
	host.CommitGovernance(*host.BuildUpgrade())
	_, err := host.State().Execute(buildBlock(host, []protocol.SignedTransaction{host.SignPayment(0, "17", host.BuildPayment(5))}))
	require.Error(t, err, "release 0.3.0 cannot decode the block")
	require.Empty(t, host.CommitTransactions(signAnnouncement()).Skipped)
	require.Equal(t, protocol.Version4, host.State().Version())
	// No transaction that the last block of version 3 could have executed is valid above this height.
	lastAnnouncedHeight := host.Height() + host.Parameters.MaxValidityBlocks

	_ = requireSkipped(t, host, protocol.CodeUnauthorized, signAnnouncement())
	for host.Height() < lastAnnouncedHeight {
		_ = requireSkipped(t, host, protocol.CodeUpgradePending, host.SignPayment(0, "17", host.BuildPayment(5)))
	}
	require.Empty(t, host.CommitTransactions(host.SignPayment(0, "17", host.BuildPayment(5))).Skipped)
}

func TestRestoredStateFindsPaymentIDsInItsIndex(t *testing.T) {
	host := newFixture(t).Kestrel
	for _, identifier := range []string{"a", "b", "c"} {
		host.CommitTransactions(host.SignPayment(0, identifier, host.BuildPayment(5)), host.SignPayment(0, "a", host.BuildCancel()))
	}
	// The index is ahead of each restored state, as it is while a validator replays its blocks.
	for height := range host.Height() {
		next := host.GetBlock(height + 1)
		result, err := restoreState(t, host, height).WithPaymentIndex(host.BuildPaymentIndex()).Execute(next.Block)
		require.NoError(t, err)
		require.Equal(t, next.Trailer, result.Trailer)
		require.Equal(t, next.State.GetPaymentLogHead(), result.State.GetPaymentLogHead())
	}
}

func TestPaymentEventsDoNotDependOnHowExecutionIsDivided(t *testing.T) {
	host := newFixture(t).Kestrel
	block := &ledger.Block{Proposer: ledgertest.ProposerAddress}
	for range 3 {
		block.Bundles = append(block.Bundles, host.BuildBundle(signRepeatedly(700, func() protocol.SignedTransaction {
			return signNewPayment(host)
		})...))
	}
	stepwise := executeInSteps(t, host.State(), block)
	committed := host.CommitBlock(block)
	require.Equal(t, committed.Trailer, stepwise.Trailer)
	require.Len(t, ledgertest.DecodeEvents[*protocol.PaymentsRecorded](t, committed), 3)
}

// signNewPayment returns a transfer of account 2 with an unused payment ID.
func signNewPayment(host *ledgertest.Ledger) protocol.SignedTransaction {
	transaction := host.BuildTransaction(host.BuildPayment(1))
	transaction.PaymentID = protocol.PaymentID(transaction.Nonce)
	return transaction.Sign(ledgertest.DeriveAccountKey(2))
}
