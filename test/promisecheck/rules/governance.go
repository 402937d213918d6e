package rules

import (
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

func (l *ledger) isVersion4(height uint64) bool {
	return !l.StartsAtVersion3 || l.activationHeight != 0 && height >= l.activationHeight
}

// checkGovernance requires that exactly the executed proposals change the governance sequence and the validator set.
func (l *ledger) checkGovernance() {
	// The header after an update carries the new set.
	var sequence, announcedPower uint64
	for _, block := range l.Blocks {
		l.assert(SetFollowsGovernance, block.NextPower == announcedPower,
			"header %d gives the next validators power %d, expected %d (0 is no change)", block.Height, block.NextPower, announcedPower)
		l.countCase(caseSetChange, block.NextPower != 0)
		announcedPower = 0
		for _, inclusion := range block.Inclusions {
			if transaction := l.Transactions[inclusion.ID]; transaction != nil && transaction.Kind == wire.KindGovernance {
				l.checkProposal(block.Height, transaction, sequence)
				announcedPower = transaction.Proposal.Power
				sequence++
			}
		}
		l.assert(ProposalIsValid, block.GovernanceSequence == sequence,
			"height %d has governance sequence %d after %d operations", block.Height, block.GovernanceSequence, sequence)
	}
}

func (l *ledger) checkProposal(height uint64, transaction *record.Transaction, expectedSequence uint64) {
	proposal := transaction.Proposal
	l.assert(ProposalIsValid, proposal.Sequence == expectedSequence && height <= proposal.ValidUntilHeight && 3*transaction.ApprovalCount > 2*len(l.Validators),
		"height %d executed %+v with %d approvals at governance sequence %d", height, proposal, transaction.ApprovalCount, expectedSequence)
	if proposal.Action == wire.ActionUpgrade {
		l.activationHeight = height + wire.ActivationDelay
	}
}
