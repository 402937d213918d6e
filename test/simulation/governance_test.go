package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// retryInterval is the delay before a caller repeats a call that failed with client.ErrUnavailable.
const retryInterval = time.Second

func retryWhileUnavailable(ctx context.Context, call func() error) error {
	for {
		if err := call(); !errors.Is(err, client.ErrUnavailable) || poll.Sleep(ctx, retryInterval) != nil {
			return err
		}
	}
}

// operateLedger runs operation at offset, or after the ledger's previous operation.
func (c *cluster) operateLedger(ctx context.Context, ledgerIndex int, offset time.Duration, description string, operation func(*client.Ledger) error) {
	c.sleepUntil(offset)
	c.governanceMutexes[ledgerIndex].Lock()
	defer c.governanceMutexes[ledgerIndex].Unlock()
	sdk := c.openClient(false)
	defer sdk.Close()
	c.recorder.recordEvent("%s begins: %s", ledgerIDs[ledgerIndex], description)
	if err := retryWhileUnavailable(ctx, func() error { return operation(sdk.Ledgers()[ledgerIndex]) }); err != nil {
		c.recorder.reportViolation(ruleProgress, "%s of %s failed: %v", description, ledgerIDs[ledgerIndex], err)
	}
	c.recorder.recordEvent("%s ends: %s", ledgerIDs[ledgerIndex], description)
}

func (c *cluster) executeOperation(ctx context.Context, ledger *client.Ledger, operation protocol.Operation) (*client.Status, error) {
	var signed protocol.SignedTransaction
	err := retryWhileUnavailable(ctx, func() (err error) {
		signed, err = ledger.SignOperation(ctx, c.plan.deriveKey("alice"), operation, 0, client.ConfirmUnusual)
		return err
	})
	if err != nil {
		return nil, err
	}
	status, err := ledger.SubmitAndWait(ctx, signed, client.WaitOptions{})
	if err == nil && status.State != client.StateExecuted {
		err = fmt.Errorf("state is %s, expected %s", status.State, client.StateExecuted)
	}
	return status, err
}

func (c *cluster) openOrderedChannel(ctx context.Context, ledgerIndex int) {
	c.operateLedger(ctx, ledgerIndex, blockIntervals[1]+time.Second, "opening of a channel", func(ledger *client.Ledger) error {
		status, err := c.executeOperation(ctx, ledger, &protocol.OpenChannel{
			Ordered: true, Shared: true, FeeDenom: getNativeDenom(ledger), Fee: protocol.NewAmount(initialBalance),
		})
		if err == nil {
			c.orderedChannelIDs[ledgerIndex] = status.ChannelID
		}
		return err
	})
}

func (c *cluster) upgradeLedger(ctx context.Context, ledgerIndex int) {
	c.operateLedger(ctx, ledgerIndex, c.plan.upgradeOffset, "upgrade", func(ledger *client.Ledger) error {
		return c.devnet.UpgradeLedger(ctx, ledger)
	})
}

// changeValidatorSet returns once the new set has signed a block.
func (c *cluster) changeValidatorSet(ctx context.Context, change *setChange) {
	var keys []protocol.PrivateKey
	var members []protocol.Validator
	for index, power := range change.powers {
		keys = append(keys, c.plan.deriveKey(getValidatorName(change.ledgerIndex, index)))
		if power > 0 {
			members = append(members, protocol.Validator{PublicKey: keys[index].PublicKey(), Power: power})
		}
	}
	c.operateLedger(ctx, change.ledgerIndex, change.offset, fmt.Sprint("set change to powers ", change.powers), func(ledger *client.Ledger) error {
		tip, summary, err := ledger.GetSummary(ctx)
		if err != nil {
			return err
		}
		operation := &protocol.Governance{
			NetworkID: c.networkFile.NetworkID, Sequence: summary.GovernanceSequence,
			Action: protocol.ActionUpdateValidators, Validators: mustSucceed(protocol.NewValidatorSet(members)),
		}
		if operation.ValidUntilHeight, err = ledger.GetProposalExpiry(ctx, time.Hour); err != nil {
			return err
		}
		for _, key := range keys {
			if ledger.GetValidators(tip).GetPower(key.PublicKey()) > 0 {
				operation.Approvals = append(operation.Approvals, operation.SignApproval(ledger.ID(), key))
			}
		}
		status, err := c.executeOperation(ctx, ledger, operation)
		if err == nil {
			_, err = ledger.WaitForBlock(ctx, status.Included.Height+2)
		}
		return err
	})
	change.endOffset = c.recorder.getOffset()
}
