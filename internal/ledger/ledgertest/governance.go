package ledgertest

import (
	"cmp"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

// Approve makes governance the next operation, approved by every current validator, and returns it. By default it
// expires with a transaction of BuildTransaction.
func (l *Ledger) Approve(governance *protocol.Governance) *protocol.Governance {
	governance.NetworkID = l.GetSigningNetworkID()
	governance.Sequence = l.State().GovernanceSequence()
	governance.Approvals = nil
	if l.State().Version() >= protocol.Version3 {
		governance.ValidUntilHeight = cmp.Or(governance.ValidUntilHeight, l.Height()+l.Parameters.MaxValidityBlocks)
	}
	for _, validator := range l.State().Validators() {
		governance.Approvals = append(governance.Approvals, governance.SignApproval(l.ID, l.GetValidatorKey(validator.PublicKey)))
	}
	return governance
}

// BuildGovernance returns an approved ActionUpdateValidators or ActionRecoverClient.
func (l *Ledger) BuildGovernance(action protocol.GovernanceAction, validators protocol.ValidatorSet, height uint64) *protocol.Governance {
	return l.Approve(&protocol.Governance{Action: action, Validators: validators, Height: height})
}

// BuildUpgrade returns an approved ActionUpgrade to the next version, at the earliest height.
func (l *Ledger) BuildUpgrade() *protocol.Governance {
	return l.Approve(&protocol.Governance{
		Action:           protocol.ActionUpgrade,
		Version:          l.State().Version() + 1,
		UpgradeNetworkID: l.Parameters.NetworkID,
	})
}

// CommitGovernance approves governance and commits a block that executes it.
func (l *Ledger) CommitGovernance(governance protocol.Governance) *FinalizedBlock {
	l.t.Helper()
	block := l.CommitTransactions(l.SignOperation(0, l.Approve(&governance)))
	require.Empty(l.t, block.Skipped)
	return block
}

// Upgrade commits three blocks, of which the last is the ledger's first of the next version.
func (l *Ledger) Upgrade() {
	l.t.Helper()
	l.CommitGovernance(*l.BuildUpgrade())
	l.CommitEmptyBlocks(2)
}

// CommitLatestHeader commits a block with the counterparty's latest header, which must not be verified yet.
func (l *Ledger) CommitLatestHeader() *FinalizedBlock {
	l.t.Helper()
	return l.CommitRelays(l.FetchHeader(l.Counterparty.Height()))
}

// Upgrade upgrades both ledgers and relays a header each way, after which they accept transfers again.
func (p *Pair) Upgrade() {
	p.Kestrel.t.Helper()
	p.Kestrel.Upgrade()
	p.Osprey.Upgrade()
	p.Kestrel.CommitLatestHeader()
	p.Osprey.CommitLatestHeader()
}

// UpdateDenom commits a block that changes the parameters of a listed denom as edit does.
func (l *Ledger) UpdateDenom(name string, edit func(*protocol.DenomParameters)) {
	l.t.Helper()
	denom := *l.State().LedgerParameters().FindDenom(name)
	edit(&denom)
	l.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateDenom, Denom: denom})
}
