package balancecheck

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
	"golang.org/x/sync/errgroup"
)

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
