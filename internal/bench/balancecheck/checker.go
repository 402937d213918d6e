// Package balancecheck verifies that balances agree with outcomes. For a sample of accounts it applies
// every saved, credited and refunded packet to the genesis balances, and compares the result with
// the proven balances at the end of a run.
//
// It assumes that every transfer pays the same fee and that sampled accounts make no other payments.
package balancecheck

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/bench/violation"
	"github.com/proofrelay/proofrelay/internal/bench/workload"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// sampleGroupSize is the size of each part of a sample.
	sampleGroupSize  = 100
	queryConcurrency = 8
	pollInterval     = 50 * time.Millisecond
)

// Sample maps each address to check to whether it is funded in genesis.
type Sample map[protocol.Address]bool

// SelectSample returns the hottest accounts, accounts drawn at random, and the senders and receivers
// of the first transfers of load, which include first-time receivers.
func SelectSample(funded *accounts.Set, load *workload.Workload) Sample {
	sample := make(Sample)
	addAccount := func(index uint64) { sample[funded.GetAddress(index)] = index < funded.Count() }
	for index := range min(sampleGroupSize, funded.Count()) {
		addAccount(index)
		addAccount(rand.Uint64N(funded.Count()))
	}
	transferCount := 0
	for transfer, err := range load.Transfers {
		if transferCount++; err != nil || transferCount > sampleGroupSize {
			break // The load generator reports the error.
		}
		addAccount(transfer.Sender)
		addAccount(transfer.Receiver)
		if transfer.FirstTimeReceiver != (protocol.Address{}) {
			sample[transfer.FirstTimeReceiver] = false
		}
	}
	return sample
}

// Checker holds the expected balances of a sample on both ledgers.
type Checker struct {
	fee        protocol.Amount
	violations *violation.Log

	mutex   sync.Mutex
	ledgers [2]ledgerState
}

type ledgerState struct {
	id       string
	height   uint64
	accounts map[protocol.Address]*account
	// unsettled holds the sampled senders' packets by batch, each until it is settled.
	unsettled map[protocol.BatchID][]sentPacket
}

type account struct {
	balances         map[string]protocol.Amount
	lastChangeHeight uint64
}

type sentPacket struct {
	index  int
	sender *account
	refund protocol.Coin
}

// New returns a checker for blocks from height 1 on.
func New(sample Sample, fee protocol.Amount, violations *violation.Log) *Checker {
	checker := &Checker{fee: fee, violations: violations}
	for index, ledger := range scenario.Ledgers {
		state := ledgerState{id: ledger.ID, accounts: map[protocol.Address]*account{}, unsettled: map[protocol.BatchID][]sentPacket{}}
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
func (c *Checker) ConsumeBlock(_ context.Context, block *follower.Block) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	host := &c.ledgers[block.LedgerIndex]
	host.height = block.Height()
	for index := 0; index < len(block.Events) && err == nil; index++ {
		switch event := block.Events[index].(type) {
		case *protocol.BatchSent:
			err = c.applySent(host, event)
		case *protocol.BatchReceived:
			err = host.applyReceived(protocol.Route{SourceID: c.ledgers[1-block.LedgerIndex].id, DestinationID: host.id}, event)
		case *protocol.BatchSettled:
			host.applySettled(event)
		}
	}
	return err
}

// addAmounts ignores overflow: a supply fits the amount type, and a wrong sum fails the comparison.
func addAmounts(left, right protocol.Amount) protocol.Amount {
	sum, _ := left.Add(right)
	return sum
}

func (c *Checker) applySent(host *ledgerState, event *protocol.BatchSent) error {
	return event.Batch.ScanPackets(event.Packets, func(index int, packet protocol.Packet, _ []byte) {
		sender := host.accounts[packet.Sender]
		if sender == nil {
			return
		}
		remainder, ok := sender.balances[packet.Denom].Sub(addAmounts(packet.Amount, c.fee))
		if !ok {
			c.violations.Addf("P3", "%s sent %s %s at height %d, but held only %s",
				protocol.FormatAddress(host.id, packet.Sender), packet.Amount, packet.Denom, host.height, sender.balances[packet.Denom])
		}
		sender.balances[packet.Denom], sender.lastChangeHeight = remainder, host.height
		refund := protocol.Coin{Denom: packet.Denom, Amount: addAmounts(packet.Amount, packet.Fee)}
		host.unsettled[event.Batch.BatchID] = append(host.unsettled[event.Batch.BatchID], sentPacket{index: index, sender: sender, refund: refund})
	})
}

func (l *ledgerState) creditAccount(receiver *account, coin protocol.Coin) {
	receiver.balances[coin.Denom], receiver.lastChangeHeight = addAmounts(receiver.balances[coin.Denom], coin.Amount), l.height
}

func (l *ledgerState) applyReceived(inbound protocol.Route, event *protocol.BatchReceived) error {
	return event.Batch.ScanPackets(event.Packets, func(index int, packet protocol.Packet, _ []byte) {
		if receiver := l.accounts[packet.Receiver]; receiver != nil && event.Credited.IsSet(index) {
			l.creditAccount(receiver, protocol.Coin{Denom: inbound.ConvertDenom(packet.Denom), Amount: packet.Amount})
		}
	})
}

func (l *ledgerState) applySettled(event *protocol.BatchSettled) {
	packets := l.unsettled[event.Batch.BatchID]
	remaining := packets[:0]
	for _, packet := range packets {
		if event.Refunded.IsSet(packet.index) {
			l.creditAccount(packet.sender, packet.refund)
		} else if !event.Acknowledged.IsSet(packet.index) {
			remaining = append(remaining, packet)
		}
	}
	if l.unsettled[event.Batch.BatchID] = remaining; len(remaining) == 0 {
		delete(l.unsettled, event.Batch.BatchID)
	}
}

// VerifyBalances queries each sampled account on both ledgers, records a violation for each wrong
// balance, and returns the number of accounts compared. Blocks must still be arriving.
func (c *Checker) VerifyBalances(ctx context.Context, ledgers [2]*client.Ledger) (int, error) {
	var comparedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(queryConcurrency)
	for ledgerIndex, ledger := range ledgers {
		for address := range c.ledgers[ledgerIndex].accounts {
			group.Go(func() error {
				actual, err := ledger.GetBalances(ctx, address)
				if err == nil {
					err = poll.WaitUntil(ctx, pollInterval, func() bool { return c.getHeight(ledgerIndex) >= actual.Height })
				}
				if err != nil {
					return fmt.Errorf("check the balances of %s: %w", protocol.FormatAddress(ledger.ID(), address), err)
				}
				if c.compareBalances(ledgerIndex, address, actual) {
					comparedCount.Add(1)
				}
				return nil
			})
		}
	}
	err := group.Wait()
	return int(comparedCount.Load()), err
}

func (c *Checker) getHeight(ledgerIndex int) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ledgers[ledgerIndex].height
}

// compareBalances returns false if the account has changed since actual was proven.
func (c *Checker) compareBalances(ledgerIndex int, address protocol.Address, actual client.Balances) (wasCompared bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	expected := c.ledgers[ledgerIndex].accounts[address]
	if expected.lastChangeHeight > actual.Height {
		return false
	}
	for _, coin := range actual.Coins {
		if _, ok := expected.balances[coin.Denom]; !ok {
			expected.balances[coin.Denom] = protocol.Amount{}
		}
	}
	for denom, amount := range expected.balances {
		if actual.GetAmount(denom) != amount {
			c.violations.Addf("P2", "%s holds %s %s at height %d, but its transfers, credits and refunds sum to %s",
				protocol.FormatAddress(c.ledgers[ledgerIndex].id, address), actual.GetAmount(denom), denom, actual.Height, amount)
		}
	}
	return true
}
