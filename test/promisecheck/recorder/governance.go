package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/cluster"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// proposalValidity is longer than any run.
const proposalValidity = 24 * time.Hour

// buildGovernance returns a new transaction with proposal and the approvals of approvalCount validators.
func (l *ledger) buildGovernance(proposal wire.Proposal, approvalCount int) draft {
	var keys []wire.Key
	for _, validator := range l.validators[:approvalCount] {
		keys = append(keys, validator.Key)
	}
	d := l.drawTransfer()
	d.Kind = wire.KindGovernance
	d.Payment = wire.Payment{}
	d.Proposal = proposal
	d.ApprovalCount = approvalCount
	d.ApprovedProposal = l.ApproveProposal(proposal, keys)
	return d
}

func (l *ledger) getQuorumSize() int { return 2*len(l.validators)/3 + 1 }

// changeValidatorSets replaces the validator set at least once, and again every few blocks until done is closed.
func (l *ledger) changeValidatorSets(ctx context.Context, done <-chan struct{}) error {
	// A proposal that expires at height 1 is invalid only once that block exists.
	if err := l.waitForHeight(ctx, 1); err != nil {
		return err
	}
	for {
		proposal := wire.Proposal{Action: wire.ActionUpdateValidators, ValidUntilHeight: uint64(proposalValidity / l.BlockInterval)}
		l.withLock(func() { proposal.Sequence = l.governanceSequence })
		proposal.Power = proposal.Sequence + 2
		if err := l.submitInvalidProposals(ctx, proposal); err != nil {
			return err
		}
		_, block, err := l.executeDraft(ctx, func() draft { return l.buildGovernance(proposal, l.getQuorumSize()) })
		if err != nil {
			return err
		}
		select {
		case <-done:
			// The relayers stop next, and the checker's own uploads carry no set change.
			return l.counterparty.waitForClientHeight(ctx, block.Height+1)
		case <-time.After(rand.N(8 * l.BlockInterval)):
		}
	}
}

func (l *ledger) waitForClientHeight(ctx context.Context, height uint64) error {
	return l.waitUntil(ctx, func() error {
		if !l.hasBlock(0, func(block *wire.Block) bool { return block.ClientHeight >= height }) {
			return fmt.Errorf("the light client has not reached the set change at height %d", height)
		}
		return nil
	})
}

// submitInvalidProposals gives a block the chance to execute next with too few approvals or after its expiry, or
// to execute its predecessor again.
func (l *ledger) submitInvalidProposals(ctx context.Context, next wire.Proposal) error {
	height := l.getHeight()
	expired := next
	expired.ValidUntilHeight = height
	drafts := []draft{l.buildGovernance(next, l.getQuorumSize()-1), l.buildGovernance(expired, l.getQuorumSize())}
	if next.Sequence > 0 {
		previous := next
		previous.Sequence--
		previous.Power--
		drafts = append(drafts, l.buildGovernance(previous, l.getQuorumSize()))
	}
	for _, d := range drafts {
		var request submitRequest
		request.addTransaction(l.signDraft(d))
		l.submitRequest(ctx, request)
	}
	return l.waitForHeight(ctx, height+2)
}

// upgradeNetwork replaces the binary of one process at a time, and activates version 4 on both ledgers.
func (r *run) upgradeNetwork(ctx context.Context) error {
	r.Logger.Info("replacing the binaries")
	if err := r.cluster.ReplacePreviousBinary(); err != nil {
		return err
	}
	killProcesses(r.relayers[1:])
	if err := startProcesses(r.relayers[1:]); err != nil {
		return err
	}
	if err := r.forEachLedger(ctx, (*ledger).restartInTurn); err != nil {
		return err
	}
	for index, gateway := range slices.Backward(r.ledgers[0].gateways) {
		gateway.Kill()
		if err := r.restartGateway(index); err != nil {
			return err
		}
	}
	r.relayers[0].Kill()
	if err := r.relayers[0].Start(); err != nil {
		return err
	}
	r.hasCurrentBinaries.Store(true)
	return r.forEachLedger(ctx, (*ledger).activateVersion4)
}

func (l *ledger) restartInTurn(ctx context.Context) error {
	for _, validator := range l.validators {
		validator.Kill()
		if err := l.restartValidators(fault{targets: []*cluster.Endpoint{validator}}); err != nil {
			return err
		}
		if err := l.waitForNewBlock(ctx); err != nil {
			return err
		}
	}
	return nil
}

// activateVersion4 returns once the ledger accepts payment IDs, which takes longer than one progress timeout.
func (l *ledger) activateVersion4(ctx context.Context) error {
	l.run.Logger.Info("activating version 4 on " + l.ID)
	_, block, err := l.executeDraft(ctx, func() draft {
		proposal := wire.Proposal{Action: wire.ActionUpgrade, ValidUntilHeight: uint64(proposalValidity / l.BlockInterval)}
		return l.buildGovernance(proposal, l.getQuorumSize())
	})
	for err == nil && l.getHeight() < block.Height+wire.ActivationDelay+uint64(maxValidity/l.BlockInterval) {
		err = l.waitForHeight(ctx, l.getHeight()+1)
	}
	return err
}
