package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/audit"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

// rule names a row of the table in README.md. Package audit reports P2 to P4 under those names.
type rule string

const (
	ruleSettlement       rule = "P1"
	ruleOneOutcome       rule = "P2"
	ruleProgress         rule = "P5"
	ruleOncePerID        rule = "once-per-id"
	ruleClaim            rule = "claim"
	ruleAgreement        rule = "agreement"
	ruleServerExit       rule = "server-exit"
	ruleInclusion        rule = "inclusion"
	ruleRejectedProposal rule = "rejected-proposal"
	ruleLatency          rule = "latency"
	ruleCopy             rule = "copy"
	ruleRequestCount     rule = "request-count"
	ruleLongOutage       rule = "long-outage"
)

// checkRecord runs after all customers and faults have ended.
func (c *cluster) checkRecord() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*settlementTimeout)
	defer cancel()
	sdk := c.openClient(c.plan.prunesEverywhere())
	for _, check := range []func(context.Context, *client.Client) error{
		c.waitForSettlement, c.waitForPayments, c.checkBalances, c.checkPayments, c.auditHistory,
	} {
		if err := retryWhileUnavailable(ctx, func() error { return check(ctx, sdk) }); err != nil {
			c.recorder.reportViolation(ruleProgress, "the final state is unreadable: %v", err)
			return
		}
	}
	for _, s := range c.recorder.sessions {
		for _, recorded := range s.transfers {
			c.checkOutcome(recorded)
			c.checkInclusion(recorded)
		}
		c.checkLatency(s)
		c.checkCopy(s)
		c.checkRequestCount(s)
	}
	if c.plan.extraDuration > 0 {
		c.checkLongOutage()
	}
}

func (c *cluster) listTransfers(sourceIndex int) (transfers []*transfer) {
	for _, s := range c.recorder.sessions {
		if s.sourceIndex == sourceIndex {
			transfers = append(transfers, s.transfers...)
		}
	}
	return transfers
}

// waitForSettlement sets the status of every transfer, and updates it until none is in flight or settlementTimeout has passed.
func (c *cluster) waitForSettlement(ctx context.Context, sdk *client.Client) error {
	deadline := time.Now().Add(settlementTimeout)
	for sourceIndex, source := range sdk.Ledgers() {
		for pending := c.listTransfers(sourceIndex); ; time.Sleep(blockIntervals[0]) {
			if err := updateStatuses(ctx, source, pending); err != nil {
				return err
			}
			pending = slices.DeleteFunc(pending, func(t *transfer) bool { return t.status.State.IsFinal() || t.status.State == client.StateUnknown })
			if len(pending) == 0 || time.Now().After(deadline) {
				break
			}
		}
	}
	time.Sleep(time.Second) // Every validator finalizes the last settlement.
	return nil
}

func updateStatuses(ctx context.Context, source *client.Ledger, transfers []*transfer) error {
	var references []client.Reference
	for _, recorded := range transfers {
		references = append(references, mustSucceed(client.NewReference(recorded.signed)))
	}
	statuses, err := source.GetStatuses(ctx, references)
	for index, status := range statuses {
		transfers[index].status = status
	}
	return err
}

func isCredited(state client.State) bool {
	return state == client.StateCredited || state == client.StateAcknowledged
}

func (c *cluster) checkOutcome(recorded *transfer) {
	s := recorded.session
	state := recorded.status.State
	switch {
	case !state.IsFinal() && state != client.StateUnknown:
		c.recorder.reportSessionViolation(ruleSettlement, s, "has transfer %.8s in state %s, expected a final one", recorded.status.ID, state)
	case s.outcome != "" && s.outcome != state && (!isCredited(s.outcome) || !isCredited(state)):
		c.recorder.reportSessionViolation(ruleOneOutcome, s, "saw state %s, but the final state is %s", s.outcome, state)
	case s.outcome != "" && !s.kind.mayExpire() && !isCredited(state):
		c.recorder.reportSessionViolation(ruleProgress, s, "ended in state %s, although no fault outlasts its validity or its timeout", state)
	case recorded.status.Included.Height > 0 && len(recorded.admissions) == 0 && !c.plan.hasFault(s.submitOffset, s.endOffset, nil):
		panic(fmt.Sprintf("validatorProbe missed the admission of transfer %s", recorded.status.ID))
	}
}

// checkBalances compares every customer's and receiver's proven balance with the states of their transfers.
func (c *cluster) checkBalances(ctx context.Context, sdk *client.Client) error {
	for sourceIndex, source := range sdk.Ledgers() {
		transfers := c.listTransfers(sourceIndex)
		var senders, receivers []protocol.Address
		for _, recorded := range transfers {
			senders = append(senders, c.plan.deriveKey(recorded.session.name).Address())
			receivers = append(receivers, recorded.receiver)
		}
		senderBalances, senderErr := source.GetManyBalances(ctx, senders)
		receiverBalances, receiverErr := source.Counterparty().GetManyBalances(ctx, receivers)
		if err := errors.Join(senderErr, receiverErr); err != nil {
			return err
		}
		for index, recorded := range transfers {
			if recorded == recorded.session.transfers[0] {
				recorded.session.checkSenderBalance(senderBalances[index])
			}
			recorded.session.checkReceiverBalance(receiverBalances[index], recorded.status.State)
		}
	}
	return nil
}

func (s *session) checkSenderBalance(balances client.Balances) {
	const fee = devnet.DefaultMinimumFee
	expected := uint64(initialBalance)
	for _, recorded := range s.transfers {
		if recorded.status.State == client.StateRefunded {
			expected -= fee - fee/3 // The delivery share is refunded.
		} else if recorded.status.Included.Height > 0 {
			expected -= transferAmount + fee
		}
	}
	if actual := balances.GetAmount(getNativeDenom(s.source)); actual != protocol.NewAmount(expected) {
		s.cluster.recorder.reportSessionViolation(ruleOneOutcome, s, "has balance %s at height %d, expected %d", actual, balances.Height, expected)
	}
}

func (s *session) checkReceiverBalance(balances client.Balances, state client.State) {
	var expected protocol.Amount
	if isCredited(state) {
		expected = protocol.NewAmount(transferAmount)
	}
	if actual := balances.GetAmount(s.source.Route().ConvertDenom(getNativeDenom(s.source))); actual != expected {
		s.cluster.recorder.reportSessionViolation(ruleOneOutcome, s, "has a transfer in state %s whose receiver has %s at height %d, expected %s",
			state, actual, balances.Height, expected)
	}
}

func (c *cluster) auditHistory(ctx context.Context, sdk *client.Client) error {
	report, err := audit.Run(ctx, sdk)
	if err != nil {
		return err
	}
	for _, found := range report.Violations {
		c.recorder.reportViolation(rule(found.Promise), "%s", found)
	}
	for sourceIndex, ledger := range report.Ledgers {
		saved := slices.DeleteFunc(c.listTransfers(sourceIndex), func(t *transfer) bool { return t.status.Included.Height == 0 })
		payments := slices.DeleteFunc(slices.Clone(c.executions[sourceIndex]), func(e *execution) bool { return e.Operation.Kind() != protocol.OperationTransfer })
		if report.HistoryPruned || ledger.SentPackets != len(saved)+len(payments) || ledger.PendingPackets > 0 {
			c.recorder.reportViolation(ruleSettlement, "the audit of %s from height %d has %d sent and %d pending packets, expected %d and 0",
				ledger.LedgerID, ledger.FirstHeight, ledger.SentPackets, ledger.PendingPackets, len(saved)+len(payments))
		}
	}
	return nil
}
