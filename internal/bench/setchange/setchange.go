// Package setchange applies the scenario key validator_set_changes. One block can announce only one change, so each takes
// at least one block interval.
package setchange

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// Every replacementPeriod-th change replaces a member.
	replacementPeriod = 10
	// basePower is large, so that the changes keep the number of validators that may fail.
	basePower        = 1_000_000
	proposalValidity = time.Hour
)

// CountSpareValidators returns how many processes outside the genesis set a ledger needs for changeCount changes.
func CountSpareValidators(changeCount int) int { return min(changeCount/replacementPeriod, 1) }

// buildSet returns the set after changeCount changes. Each adds one to the power of the next member. The last member and
// the spare validator, which is the last of processes, take turns.
func buildSet(processes []*devnet.Process, memberCount, changeCount int) (protocol.ValidatorSet, error) {
	members := make([]protocol.Validator, memberCount)
	for index := range members {
		members[index] = protocol.Validator{PublicKey: processes[index].PublicKey, Power: 1}
		if changeCount > 0 {
			members[index].Power = uint64(basePower + (changeCount+memberCount-1-index)/memberCount)
		}
	}
	if changeCount/replacementPeriod%2 == 1 {
		members[memberCount-1].PublicKey = processes[memberCount].PublicKey
	}
	return protocol.NewValidatorSet(members)
}

// Apply submits the changes that ledger lacks, each in a block of its own. It must be the ledger's only governance so far.
func Apply(ctx context.Context, network *devnet.Devnet, ledger *client.Ledger, changeCount int) error {
	tip, summary, err := ledger.GetSummary(ctx)
	if err != nil {
		return err
	}
	processes := network.ListValidators(ledger.ID())
	memberCount := len(ledger.GetValidators(tip))
	for sequence := int(summary.GovernanceSequence); sequence < changeCount; sequence++ {
		operation := &protocol.Governance{NetworkID: tip.Trailer.NetworkID, Sequence: uint64(sequence), Action: protocol.ActionUpdateValidators}
		approvers, err := buildSet(processes, memberCount, sequence)
		if err == nil {
			operation.Validators, err = buildSet(processes, memberCount, sequence+1)
		}
		if err == nil {
			err = executeOperation(ctx, network, ledger, operation, approvers)
		}
		if err != nil {
			return fmt.Errorf("validator set change %d of %s: %w", sequence+1, ledger.ID(), err)
		}
		if (sequence+1)%replacementPeriod == 0 {
			slog.Info("changed the validator set", "ledger", ledger.ID(), "changes", sequence+1)
		}
	}
	return nil
}

func executeOperation(
	ctx context.Context, network *devnet.Devnet, ledger *client.Ledger, operation *protocol.Governance, approvers protocol.ValidatorSet,
) (err error) {
	if operation.ValidUntilHeight, err = ledger.GetProposalExpiry(ctx, proposalValidity); err != nil {
		return err
	}
	if err := network.ApproveOperation(ledger.ID(), operation, approvers); err != nil {
		return err
	}
	signed, err := ledger.SignOperation(ctx, protocol.GeneratePrivateKey(), operation, 0)
	if err == nil {
		_, err = ledger.SubmitAndWait(ctx, signed, client.WaitOptions{})
	}
	return err
}

// Observer collects the changes from verified blocks, so that every load machine gets the same checkpoint.
type Observer struct {
	mutex sync.Mutex
	// checkpoints has, by ledger index, the state after each change.
	checkpoints [2][]client.LedgerCheckpoint
	// relayedHeights holds each ledger's latest height that the other ledger has verified.
	relayedHeights [2]uint64
}

// ConsumeBlock is a follower.Consumer.
func (o *Observer) ConsumeBlock(_ context.Context, block *follower.ObservedBlock) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.relayedHeights[1-block.LedgerIndex] = block.Summary.ClientHeight
	if header := block.Header; header.ChangesValidators() {
		checkpoint := client.LedgerCheckpoint{Height: header.Height(), SetChainHash: header.Trailer.SetChainHash, Validators: header.NextValidators}
		o.checkpoints[block.LedgerIndex] = append(o.checkpoints[block.LedgerIndex], checkpoint)
	}
	return nil
}

// HasRelayedChanges reports whether each ledger has verified changeCount changes of the other, which must be positive.
func (o *Observer) HasRelayedChanges(changeCount int) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for index, checkpoints := range o.checkpoints {
		if len(checkpoints) < changeCount || o.relayedHeights[index] < checkpoints[changeCount-1].Height {
			return false
		}
	}
	return true
}

// GetCheckpoints returns, by ledger index, what `network refresh` stored just before the latest change. It returns
// nil if that was the first change.
func (o *Observer) GetCheckpoints() (checkpoints []client.LedgerCheckpoint) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if slices.ContainsFunc(o.checkpoints[:], func(all []client.LedgerCheckpoint) bool { return len(all) < 2 }) {
		return nil
	}
	for _, all := range o.checkpoints {
		checkpoints = append(checkpoints, all[len(all)-2])
	}
	return checkpoints
}
