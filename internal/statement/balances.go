package statement

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// Balances maps denoms to amounts, which are negative only if rows are wrong.
type Balances map[string]*big.Int

// NewBalances returns balances of coins.
func NewBalances(coins []protocol.Coin) Balances {
	balances := make(Balances)
	for _, coin := range coins {
		balances[coin.Denom], _ = new(big.Int).SetString(coin.Amount.String(), 10)
	}
	return balances
}

// RevertChange undoes a signed change of denom.
func (b Balances) RevertChange(denom string, change *big.Int) {
	if b[denom] == nil {
		b[denom] = new(big.Int)
	}
	b[denom].Sub(b[denom], change)
}

// ApplyChange adds a signed change of denom.
func (b Balances) ApplyChange(denom string, change *big.Int) {
	b.RevertChange(denom, new(big.Int).Neg(change))
}

// ListCoins returns the nonzero balances, sorted by denom.
func (b Balances) ListCoins() (coins []protocol.Coin, err error) {
	for _, denom := range slices.Sorted(maps.Keys(b)) {
		var amount protocol.Amount
		if err := amount.UnmarshalText([]byte(b[denom].String())); err != nil {
			return nil, fmt.Errorf("the gateways' rows imply a balance of %s %q", b[denom], denom)
		}
		if !amount.IsZero() {
			coins = append(coins, protocol.Coin{Denom: denom, Amount: amount})
		}
	}
	return coins, nil
}

// AccountBalances holds the balances of several accounts.
type AccountBalances map[protocol.Address]Balances

// Clone returns a deep copy.
func (a AccountBalances) Clone() AccountBalances {
	cloned := make(AccountBalances, len(a))
	for address, balances := range a {
		cloned[address] = make(Balances, len(balances))
		for denom, amount := range balances {
			cloned[address][denom] = new(big.Int).Set(amount)
		}
	}
	return cloned
}

// ListCoins returns the totals, and the coins of each account that has any.
func (a AccountBalances) ListCoins() (totals []protocol.Coin, byAddress map[protocol.Address][]protocol.Coin, err error) {
	sums := make(Balances)
	byAddress = make(map[protocol.Address][]protocol.Coin)
	for address, balances := range a {
		coins, err := balances.ListCoins()
		if err != nil {
			return nil, nil, err
		}
		if len(coins) > 0 {
			byAddress[address] = coins
		}
		for denom, amount := range balances {
			sum := cmp.Or(sums[denom], new(big.Int))
			sums[denom] = sum.Add(sum, amount)
		}
	}
	totals, err = sums.ListCoins()
	return totals, byAddress, err
}
