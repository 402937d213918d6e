package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// treasury is a 2-of-3 account.
type treasury struct {
	*protocol.MultisigAccount
	t    testing.TB
	host *ledgertest.Ledger
	keys []protocol.PrivateKey
}

func newTreasury(t testing.TB, host *ledgertest.Ledger) *treasury {
	account := &treasury{t: t, host: host}
	var publicKeys []protocol.PublicKey
	for index := range 3 {
		account.keys = append(account.keys, ledgertest.DeriveAccountKey(index))
		publicKeys = append(publicKeys, account.keys[index].PublicKey())
	}
	var err error
	account.MultisigAccount, err = protocol.NewMultisigAccount(2, publicKeys)
	require.NoError(t, err)
	return account
}

func newFundedTreasury(t testing.TB, host *ledgertest.Ledger) *treasury {
	account := newTreasury(t, host)
	send := &protocol.Send{Payment: host.BuildTransfer(1_000_000).Payment}
	send.Receiver = account.Address()
	require.Empty(t, host.CommitTransactions(host.SignOperation(0, send)).Skipped)
	return account
}

func (a *treasury) buildTransfer() *protocol.Transfer {
	transfer := a.host.BuildTransfer(transferAmount)
	transfer.Fee = protocol.NewAmount(2 * ledgertest.MinimumFee)
	transfer.Memo = "sweep"
	return transfer
}

func (a *treasury) signOperation(operation protocol.Operation, sequence *protocol.AccountSequence) protocol.SignedTransaction {
	transaction := a.host.BuildTransaction(operation)
	transaction.Sequence = sequence
	return a.signTransaction(transaction)
}

func (a *treasury) signTransaction(transaction *protocol.Transaction) protocol.SignedTransaction {
	transaction.Multisig = a.MultisigAccount
	var approvals []protocol.Approval
	for _, key := range a.keys[:a.Threshold] {
		approvals = append(approvals, protocol.Approval{PublicKey: key.PublicKey(), Signature: key.Sign(transaction.AppendSignedBytes(nil))})
	}
	signed, err := transaction.CombineSignatures(approvals)
	require.NoError(a.t, err)
	return signed
}

func TestMultisigAccountPaysOneMinimumFeePerSignatureAndGetsRefunds(t *testing.T) {
	f := newFixture(t)
	account := newFundedTreasury(t, f.Kestrel)
	transfer := account.buildTransfer()
	transfer.Fee = protocol.NewAmount(5)
	require.ErrorContains(t, requireSkipped(t, f.Kestrel, protocol.CodeFeeTooLow, account.signOperation(transfer, nil)), "each of 2 signatures")

	transfer = account.buildTransfer()
	transfer.TimeoutHeight = 1
	unsigned := f.Kestrel.BuildTransaction(transfer)
	f.Kestrel.CommitTransactions(account.signTransaction(unsigned))
	require.EqualValues(t, 1_000_000-106, f.Kestrel.GetBalance(account.Address(), nativeDenom))

	account.keys = account.keys[1:]
	require.Error(t, requireSkipped(t, f.Kestrel, protocol.CodeDuplicate, account.signTransaction(unsigned)), "other signers replay it")
	f.Osprey.CommitEmptyBlocks(1)
	f.RelayUntilIdle()
	require.EqualValues(t, 1_000_000-4, f.Kestrel.GetBalance(account.Address(), nativeDenom))
}

func TestAccountSequenceExecutesEachNumberOnceAndInOrder(t *testing.T) {
	host := newFixture(t).Kestrel
	account := newFundedTreasury(t, host)
	signNumber := func(number uint64) protocol.SignedTransaction {
		transaction := host.BuildTransaction(account.buildTransfer())
		transaction.Sequence = &protocol.AccountSequence{Number: number}
		transaction.ValidUntilHeight = 43_200 // one day
		return account.signTransaction(transaction)
	}
	first := signNumber(0)
	require.ErrorContains(t, requireSkipped(t, host, protocol.CodeWrongSequence, signNumber(1)), "next is 0")
	block := host.CommitTransactions(first, first, signNumber(0), signNumber(1), signNumber(3))
	require.Equal(t, 2, block.Counts.Transactions)
	require.EqualValues(t, 2, host.State().GetAccountSequence(account.Address()))

	host.CommitEmptyBlocks(int(host.Parameters.MaxValidityBlocks))
	require.Zero(t, host.State().ReplayIDCount())
	require.ErrorContains(t, requireSkipped(t, host, protocol.CodeWrongSequence, first), "check its status")
}

func TestSequencedTransactionHasAValidityWindow(t *testing.T) {
	const fiveDaysOfBlocks = 216_000
	host := newFixture(t).Kestrel
	account := newFundedTreasury(t, host)
	for number, mutate := range []func(*protocol.Transaction){
		func(transaction *protocol.Transaction) { transaction.Sequence.ValidFromHeight = host.Height() + 2 },
		func(transaction *protocol.Transaction) {
			transaction.ValidUntilHeight = host.Height() + 2 + fiveDaysOfBlocks
		},
	} {
		transaction := host.BuildTransaction(account.buildTransfer())
		transaction.Sequence = &protocol.AccountSequence{Number: uint64(number)}
		mutate(transaction)
		signed := account.signTransaction(transaction)
		require.ErrorContains(t, requireSkipped(t, host, protocol.CodeValidityTooLong, signed), "valid from height")
		require.Empty(t, host.CommitTransactions(signed).Skipped)
	}
}
