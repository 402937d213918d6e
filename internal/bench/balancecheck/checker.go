// Package balancecheck verifies that balances agree with outcomes. For a sample of accounts it applies
// every payment, refund, fee and deposit to the genesis balances, and compares the result with
// the proven balances at the end of a run.
//
// It takes each transfer's fee from the block, which package tracker compares with the signed one. It derives refunds and
// settlement shares from the packets, so they do not depend on the ledger's SettlementsPaid event.
package balancecheck

import (
	"context"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/bench/violation"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// sampleGroupSize is the size of each part of a sample.
	sampleGroupSize  = 100
	queryConcurrency = 8
	pollInterval     = 50 * time.Millisecond
)

// Checker holds the expected balances of a sample on both ledgers.
type Checker struct {
	violations *violation.Log

	mutex   sync.Mutex
	ledgers [2]ledgerState
}

type ledgerState struct {
	id       string
	height   uint64
	accounts map[protocol.Address]*account
	// unsettled holds each batch until its payments are settled.
	unsettled map[protocol.BatchID]*sentBatch
	feeSplit  feeSplit
}

type account struct {
	balances         map[string]protocol.Amount
	lastChangeHeight uint64
}

type sentBatch struct {
	*protocol.BatchSent
	unsettledCount int
}

// New returns a checker for blocks from height 1 on.
func New(sample Sample, violations *violation.Log) *Checker {
	checker := &Checker{violations: violations}
	for index, ledger := range scenario.Ledgers {
		state := ledgerState{id: ledger.ID, accounts: map[protocol.Address]*account{}, unsettled: map[protocol.BatchID]*sentBatch{}}
		for address, isFunded := range sample {
			state.accounts[address] = &account{balances: map[string]protocol.Amount{}}
			for _, denom := range ledger.Denoms {
				if isFunded {
					state.accounts[address].balances[denom] = protocol.NewAmount(accounts.InitialBalance)
				}
			}
		}
		checker.ledgers[index] = state
	}
	return checker
}

// ConsumeBlock is a follower.Consumer.
func (c *Checker) ConsumeBlock(_ context.Context, block *follower.ObservedBlock) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	host := &c.ledgers[block.LedgerIndex]
	host.height = block.Height()
	if err := host.feeSplit.addBlock(block); err != nil {
		c.violations.Addf("P3", "%s block %d: %v", host.id, host.height, err)
	}
	transferFees := block.ListTransferFees()
	for index := 0; index < len(block.Events) && err == nil; index++ {
		switch event := block.Events[index].(type) {
		case *protocol.BatchSent:
			err = c.applySent(host, event, transferFees[event.Batch.BatchID])
		case *protocol.BatchReceived:
			err = host.applyReceived(protocol.Route{SourceID: c.ledgers[1-block.LedgerIndex].id, DestinationID: host.id}, event)
		case *protocol.BatchSettled:
			err = host.applySettled(event)
		default:
			c.applyLocalEvent(host, event)
		}
	}
	return err
}

// addAmounts ignores overflow: a supply fits the amount type, and a wrong sum fails the comparison.
func addAmounts(left, right protocol.Amount) protocol.Amount {
	sum, _ := left.Add(right)
	return sum
}

func (c *Checker) applySent(host *ledgerState, event *protocol.BatchSent, fees []protocol.Amount) error {
	batch := &sentBatch{BatchSent: event}
	err := event.Batch.ScanPackets(event.Packets, func(index int, packet protocol.Packet, _ []byte) {
		// The audit reports a packet that has no transaction.
		if !packet.IsCloseMarker() && index < len(fees) {
			batch.unsettledCount++
			c.debitAccount(host, packet.Sender, packet.Denom, addAmounts(packet.Amount, fees[index]))
		}
	})
	if batch.unsettledCount > 0 {
		host.unsettled[event.Batch.BatchID] = batch
	}
	return err
}

// applyLocalEvent applies the events that involve no packet.
func (c *Checker) applyLocalEvent(host *ledgerState, event protocol.Event) {
	switch event := event.(type) {
	case *protocol.SendsExecuted:
		for index := range event.Sends {
			send := &event.Sends[index]
			c.debitAccount(host, send.Sender, send.Denom, addAmounts(send.Amount, send.Fee))
			host.creditAccount(send.Receiver, send.Denom, send.Amount)
		}
	case *protocol.ChannelsChanged:
		for _, change := range event.Changes {
			if change.Kind == protocol.ChannelDeleted {
				host.creditAccount(change.Opener, change.Denom, change.Deposit)
			} else {
				c.debitAccount(host, change.Opener, change.Denom, addAmounts(change.Fee, change.Deposit))
			}
		}
	case *protocol.ValidatorFeesPaid:
		for _, payment := range event.Payments {
			host.creditAccount(payment.Receiver, payment.Denom, payment.Amount)
		}
	case *protocol.PaymentsRecorded:
		for index := range event.Payments {
			if payment := &event.Payments[index]; payment.Kind == protocol.OperationCancelPayment {
				c.debitAccount(host, payment.Sender, payment.Cancel.FeeDenom, payment.Cancel.Fee)
			}
		}
	case *protocol.DenomListed:
		host.creditAccount(event.Receiver, event.Denom, event.Supply)
	}
}

func (c *Checker) debitAccount(host *ledgerState, address protocol.Address, denom string, amount protocol.Amount) {
	payer := host.accounts[address]
	if payer == nil {
		return
	}
	remainder, ok := payer.balances[denom].Sub(amount)
	if !ok {
		c.violations.Addf("P3", "%s paid %s %s at height %d, but held only %s",
			protocol.FormatAddress(host.id, address), amount, denom, host.height, payer.balances[denom])
	}
	payer.balances[denom] = remainder
	payer.lastChangeHeight = host.height
}

func (l *ledgerState) creditAccount(address protocol.Address, denom string, amount protocol.Amount) {
	if receiver := l.accounts[address]; receiver != nil {
		receiver.balances[denom] = addAmounts(receiver.balances[denom], amount)
		receiver.lastChangeHeight = l.height
	}
}

func (l *ledgerState) applyReceived(inbound protocol.Route, event *protocol.BatchReceived) error {
	return event.Batch.ScanPackets(event.Packets, func(index int, packet protocol.Packet, _ []byte) {
		if event.Credited.IsSet(index) {
			denom := inbound.ConvertDenom(packet.Denom)
			l.creditAccount(packet.Receiver, denom, packet.Amount)
			l.creditAccount(event.FeeReceiver, denom, packet.Fee)
		}
	})
}

func (l *ledgerState) applySettled(event *protocol.BatchSettled) error {
	batch := l.unsettled[event.Batch.BatchID]
	if batch == nil {
		return nil // The audit reports it, unless the event settles no packet.
	}
	if batch.unsettledCount -= event.Acknowledged.Count() + event.Refunded.Count(); batch.unsettledCount <= 0 {
		delete(l.unsettled, event.Batch.BatchID)
	}
	return batch.Batch.ScanPackets(batch.Packets, func(index int, packet protocol.Packet, _ []byte) {
		if event.Refunded.IsSet(index) {
			l.creditAccount(packet.Sender, packet.Denom, addAmounts(packet.Amount, packet.Fee))
		}
		if event.Refunded.IsSet(index) || event.Acknowledged.IsSet(index) {
			l.creditAccount(event.FeeReceiver, packet.Denom, packet.Fee)
		}
	})
}
