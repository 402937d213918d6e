package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func signSequenced(host *ledgertest.Ledger, number uint64) protocol.SignedTransaction {
	transfer := host.BuildTransfer(transferAmount)
	transfer.Memo = "sequenced"
	transaction := host.BuildTransaction(transfer)
	transaction.Sequence = &protocol.AccountSequence{Number: number, ValidFromHeight: host.Height()}
	return transaction.Sign(ledgertest.DeriveAccountKey(0))
}

func signFreeze(host *ledgertest.Ledger, validUntilHeight uint64) protocol.SignedTransaction {
	return host.SignOperation(0, host.Approve(&protocol.Governance{Action: protocol.ActionFreezeClient, ValidUntilHeight: validUntilHeight}))
}

func TestSingleKeyExecutesEachSequenceOnceAndInOrder(t *testing.T) {
	f := newFixture(t)
	host := f.Kestrel
	first := signSequenced(host, 0)
	require.ErrorContains(t, requireSkipped(t, host, protocol.CodeWrongSequence, signSequenced(host, 1)), "next is 0")
	block := host.CommitTransactions(first, first, signSequenced(host, 0), signTransfer(host, 0), signSequenced(host, 1), signSequenced(host, 3))
	require.Equal(t, 3, block.Counts.Transactions)
	require.EqualValues(t, 2, host.State().GetAccountSequence(senderAddress))
	require.ErrorContains(t, requireSkipped(t, host, protocol.CodeWrongSequence, first), "check its status")

	sent := ledgertest.DecodeEvents[*protocol.BatchSent](t, block)[0]
	packets, err := sent.Batch.DecodePackets(sent.Packets)
	require.NoError(t, err)
	require.Equal(t, "sequenced", packets[0].Memo)
	f.RelayUntilIdle()
	require.EqualValues(t, 3*transferAmount, f.Osprey.GetBalance(receiverAddress, voucherDenom))
}

func TestRepackedBundleKeepsConsecutiveSequences(t *testing.T) {
	host := newFixture(t).Kestrel
	limits := protocol.LedgerLimits{MaxTransactionsPerSecond: 1, ChannelDepositMultiplier: 1}
	host.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateLimits, Limits: limits})
	bundle := host.BuildBundle(signSequenced(host, 0), signSequenced(host, 1), signSequenced(host, 2))
	host.CommitProposal(&ledger.Block{Bundles: []*ledger.Bundle{bundle}}, ledger.ProposalOptions{})
	require.EqualValues(t, 2, host.State().GetAccountSequence(senderAddress))
}

func TestProposalExecutesOnlyWithinSevenDaysBeforeItsExpiry(t *testing.T) {
	const sevenDaysOfBlocks = 302_400
	host := newFixture(t).Kestrel
	early := signFreeze(host, 2+sevenDaysOfBlocks)
	require.ErrorContains(t, requireSkipped(t, host, protocol.CodeInvalidField, early), "expires more than 302400 blocks")
	require.Empty(t, host.CommitTransactions(early).Skipped)
	require.ErrorContains(t, requireSkipped(t, host, protocol.CodeInvalidField, signFreeze(host, host.Height())), "proposal expired")
	require.Empty(t, host.CommitTransactions(signFreeze(host, host.Height()+1)).Skipped)
}

func TestAbandonedRecoveryCannotRestoreARetiredSet(t *testing.T) {
	f := newFixture(t)
	f.Osprey.CommitEmptyBlocks(1)
	recovery := f.Kestrel.BuildGovernance(protocol.ActionRecoverClient, f.Osprey.State().Validators(), f.Osprey.Height())
	f.Osprey.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateValidators, Validators: f.Osprey.DeriveValidators(4, 4)})
	f.Osprey.CommitEmptyBlocks(1)
	f.Kestrel.CommitLatestHeader()

	// Anyone who saw the approvals can carry them in a new transaction.
	replayRecovery := func(expectedCode protocol.Code) error {
		return requireSkipped(t, f.Kestrel, expectedCode, f.Kestrel.BuildTransaction(recovery).Sign(protocol.GeneratePrivateKey()))
	}
	require.ErrorContains(t, replayRecovery(protocol.CodeInvalidField), "is not frozen")
	f.Kestrel.CommitEmptyBlocks(int(f.Kestrel.Parameters.MaxValidityBlocks))
	f.Osprey.CommitEmptyBlocks(1)
	forkHeight := f.Osprey.Height()
	f.Kestrel.CommitRelays(f.Kestrel.PrepareEvidence(f.Osprey.GetBlock(forkHeight).Header, f.Osprey.ForgeHeader(forkHeight, protocol.Trailer{})))
	require.ErrorContains(t, replayRecovery(protocol.CodeInvalidField), "proposal expired")
	recovery.ValidUntilHeight = f.Kestrel.Height() + 10
	require.ErrorContains(t, replayRecovery(protocol.CodeUnauthorized), "signature does not match")
	require.Equal(t, f.Osprey.State().Validators(), f.Kestrel.State().Client().Validators())
}

func TestRecoverySeesTheEarlierGovernanceOfItsBlock(t *testing.T) {
	f := newFixture(t)
	host := f.Kestrel
	var transactions []protocol.SignedTransaction
	for sequence, action := range []protocol.GovernanceAction{protocol.ActionFreezeClient, protocol.ActionRecoverClient, protocol.ActionRecoverClient} {
		governance := host.BuildGovernance(action, f.Osprey.State().Validators(), 0)
		governance.Sequence = uint64(sequence)
		for index, approval := range governance.Approvals {
			governance.Approvals[index] = governance.SignApproval(host.ID, host.GetValidatorKey(approval.PublicKey))
		}
		transactions = append(transactions, host.SignOperation(0, governance))
	}
	block := host.CommitTransactions(transactions...)
	require.Len(t, block.Skipped, 1)
	require.Equal(t, transactions[2].ID(), block.Skipped[0].ID)
	require.False(t, host.State().Client().IsFrozen())
}

// The previous release cannot decode such a block, so skipping the transaction would split the validators.
func TestVersion2BlockCannotHoldAVersion3Encoding(t *testing.T) {
	host := newFixtureAt(t, protocol.Version2).Kestrel
	for _, transaction := range []protocol.SignedTransaction{signSequenced(host, 0), signFreeze(host, 10)} {
		block := &ledger.Block{Bundles: []*ledger.Bundle{host.BuildBundle(signTransfer(host, 0), signTransfer(host, 0), transaction)}}
		_, err := host.State().Execute(block)
		require.Equal(t, protocol.CodeUpgradePending, protocol.GetRejectionCode(err))
		require.Len(t, host.State().Propose(block, ledger.ProposalOptions{}).Block.Bundles[0].Transactions, 2)
	}
}

func TestUpgradeToVersion3KeepsTransactionsAndTheTrailerActivationHeight(t *testing.T) {
	f := newVersion1Fixture(t)
	f.Upgrade()
	host := f.Kestrel
	version2Height := host.State().ActivationHeight()
	transfer := signTransfer(host, 0)
	f.sendBatch(0, 1000)
	host.CommitGovernance(*host.BuildUpgrade())
	proposalWithoutExpiry := signFreeze(host, 0)
	host.CommitEmptyBlocks(1)
	require.Nil(t, host.State().Channels().GetEntry(protocol.BuildVersionKey()))

	block := host.CommitTransactions(transfer, signSequenced(host, 0))
	require.Empty(t, block.Skipped)
	require.Equal(t, version2Height, block.Trailer.ActivationHeight)
	upgrade, err := protocol.DecodeUpgrade(block.State.Channels().GetEntry(protocol.BuildVersionKey()))
	require.NoError(t, err)
	require.Equal(t, protocol.Upgrade{Version: protocol.Version3, ActivationHeight: host.Height()}, upgrade)
	require.ErrorContains(t, requireSkipped(t, host, protocol.CodeObsoleteVersion, proposalWithoutExpiry), "needs valid_until_height")
	f.RelayUntilIdle()
	require.EqualValues(t, 3*transferAmount, f.Osprey.GetBalance(receiverAddress, voucherDenom))
	requireEverySnapshotContinues(t, host)
}
