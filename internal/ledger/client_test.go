package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// replaceValidators returns the height of the header that announces the change.
func replaceValidators(host *ledgertest.Ledger, validators protocol.ValidatorSet) (changeHeight uint64) {
	host.CommitTransactions(host.SignOperation(0, host.BuildGovernance(protocol.ActionUpdateValidators, validators, 0)))
	host.CommitEmptyBlocks(2)
	return host.Height() - 1
}

func TestClientFollowsSetChangesOneAtATime(t *testing.T) {
	f := newFixture(t)
	firstChange := replaceValidators(f.Kestrel, f.Kestrel.DeriveValidators(10, 4))
	secondChange := replaceValidators(f.Kestrel, f.Kestrel.DeriveValidators(20, 7))
	requireInvalidBlock(t, f.Osprey, lightclient.ErrUntrustedValidators, f.Osprey.FetchHeader(secondChange))

	f.Osprey.CommitRelays(f.Osprey.FetchHeader(firstChange), f.Osprey.FetchHeader(secondChange))
	require.Equal(t, f.Kestrel.State().Validators(), f.Osprey.State().Client().Validators())
}

func TestLateRelayerFinishesTransfersAfterBothSetsAreReplaced(t *testing.T) {
	f := newFixture(t)
	f.sendBatch(0, 1000, 2)
	for _, host := range []*ledgertest.Ledger{f.Kestrel, f.Osprey} {
		replaceValidators(host, host.DeriveValidators(10, 4))
		replaceValidators(host, host.DeriveValidators(20, 4))
	}
	f.RelayUntilIdle()
	require.EqualValues(t, transferAmount, f.Osprey.GetBalance(receiverAddress, voucherDenom))
	require.Zero(t, f.Kestrel.State().Channels().LiveCounts())
}

func TestRetiredSetCanNeitherProveNorFreeze(t *testing.T) {
	f := newFixture(t)
	changeHeight := replaceValidators(f.Kestrel, f.Kestrel.DeriveValidators(10, 4))
	oldHeader := f.Osprey.FetchHeader(1)
	require.NoError(t, oldHeader.VerifyHeaders(f.Osprey.State().Client().Validators()), "a cached verification must not outlive the set")
	f.Osprey.CommitRelays(f.Osprey.FetchHeader(changeHeight))

	requireInvalidBlock(t, f.Osprey, lightclient.ErrUntrustedValidators, oldHeader)
	requireInvalidBlock(t, f.Osprey, lightclient.ErrUntrustedValidators, buildEvidence(f.Osprey))
}

func TestHeaderBelowLatestHeightDoesNotChangeSet(t *testing.T) {
	f := newFixture(t)
	original := f.Kestrel.State().Validators()
	firstChange := replaceValidators(f.Kestrel, f.Kestrel.DeriveValidators(10, 4))
	replaceValidators(f.Kestrel, original)

	f.Osprey.CommitRelays(f.Osprey.FetchHeader(f.Kestrel.Height()))
	f.Osprey.CommitRelays(f.Osprey.FetchHeader(firstChange))
	require.Equal(t, original, f.Osprey.State().Client().Validators())
	require.Equal(t, f.Kestrel.Height(), f.Osprey.State().Client().LatestHeight())
}

func TestClientKeepsNewestHeights(t *testing.T) {
	f := newFixture(t)
	id := f.sendBatch(0, 1000)
	oldDelivery := f.fetchDelivery(id)
	f.Kestrel.CommitEmptyBlocks(counterparty.RetainedHeightCount)
	for height := uint64(1); height <= counterparty.RetainedHeightCount; height++ {
		f.Osprey.CommitRelays(f.Osprey.FetchHeader(height))
	}
	requireNoEffect(t, f.Osprey, counterparty.ErrKnownHeight, f.Osprey.FetchHeader(1))
	require.Equal(t, counterparty.RetainedHeightCount-1, f.Osprey.State().Client().CountNewerHeights(1))

	newest := f.Osprey.FetchHeader(f.Kestrel.Height())
	_, err := f.Osprey.State().Execute(f.Osprey.BuildRelayBlock(newest, oldDelivery))
	require.NoError(t, err, "a height is removed only after the block that displaces it")

	f.Osprey.CommitRelays(newest)
	requireInvalidBlock(t, f.Osprey, counterparty.ErrStaleHeight, oldDelivery)
	requireNoEffect(t, f.Osprey, counterparty.ErrStaleHeight, f.Osprey.FetchHeader(1))
	require.Equal(t, 1, f.Osprey.CommitRelays(f.fetchDelivery(id)).Counts.CreditedPackets)
}

func TestGovernanceNeedsQuorumOfCurrentSet(t *testing.T) {
	for name, mutate := range map[string]func(host *ledgertest.Ledger, governance *protocol.Governance){
		"exactly two thirds": func(_ *ledgertest.Ledger, governance *protocol.Governance) {
			governance.Approvals = governance.Approvals[:2]
		},
		"repeated approver": func(_ *ledgertest.Ledger, governance *protocol.Governance) {
			governance.Approvals[2] = governance.Approvals[0]
		},
		"approver from the proposed set": func(host *ledgertest.Ledger, governance *protocol.Governance) {
			governance.Approvals[2] = governance.SignApproval(host.ID, host.GetValidatorKey(governance.Validators[0].PublicKey))
		},
		"approval for the other ledger": func(host *ledgertest.Ledger, governance *protocol.Governance) {
			governance.Approvals[2] = governance.SignApproval("osprey", host.GetValidatorKey(governance.Approvals[2].PublicKey))
		},
		"changed action": func(_ *ledgertest.Ledger, governance *protocol.Governance) {
			governance.Action = protocol.ActionFreezeClient
		},
		"changed expiry": func(_ *ledgertest.Ledger, governance *protocol.Governance) { governance.ValidUntilHeight++ },
		"changed power":  func(_ *ledgertest.Ledger, governance *protocol.Governance) { governance.Validators[0].Power++ },
	} {
		t.Run(name, func(t *testing.T) {
			host := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 3}).Kestrel
			governance := host.BuildGovernance(protocol.ActionUpdateValidators, host.DeriveValidators(10, 4), 0)
			mutate(host, governance)
			require.ErrorContains(t, requireSkipped(t, host, protocol.CodeUnauthorized, host.SignOperation(0, governance)), "approvals")
		})
	}
}

func TestGovernanceApprovalsCannotBeReplayed(t *testing.T) {
	const unfundedAccountIndex = 100
	host := newFixture(t).Kestrel
	governance := host.Approve(&protocol.Governance{Action: protocol.ActionFreezeClient})
	block := host.CommitTransactions(host.SignOperation(unfundedAccountIndex, governance), host.SignOperation(unfundedAccountIndex, governance))
	require.Equal(t, 1, block.Counts.Transactions)
	require.ErrorContains(t, requireSkipped(t, host, protocol.CodeInvalidField, host.SignOperation(0, governance)), "expected governance sequence 1")
}
