package mirror

import (
	"context"
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Balances is the proven balances of one account.
type Balances struct {
	upstream.BalanceProof
	Coins []protocol.Coin
}

// GetBalances returns the balances of address at the latest height, which is at least minHeight.
func (l *Ledger) GetBalances(ctx context.Context, address protocol.Address, minHeight uint64) (Balances, error) {
	var balances Balances
	done := make(chan error, 1)
	l.RequestBalances(ctx, address, minHeight, func(proven Balances, err error) {
		balances = proven
		done <- err
	})
	select {
	case err := <-done:
		return balances, err
	case <-ctx.Done():
		return Balances{}, context.Cause(ctx)
	}
}

// RequestBalances is GetBalances without blocking. It calls deliver once, on another goroutine, which deliver must not block.
func (l *Ledger) RequestBalances(ctx context.Context, address protocol.Address, minHeight uint64, deliver func(Balances, error)) {
	tipHeight := l.Source.GetTipHeight()
	if tipHeight < max(minHeight, 1) {
		go func() {
			if _, err := l.WaitForHeight(ctx, minHeight); err != nil {
				deliver(Balances{}, err)
			} else {
				l.RequestBalances(ctx, address, minHeight, deliver)
			}
		}()
		return
	}
	l.Source.RequestBalances(caller.FromContext(ctx).Address, address, tipHeight, func(proof upstream.BalanceProof, err error) {
		if err != nil {
			deliver(Balances{}, err)
			return
		}
		// Denoms are only appended, so any list that has them will do.
		if balances, err := nameDenoms(proof, l.parameters.Load()); err == nil {
			deliver(balances, nil)
			return
		}
		go func() {
			if parameters, err := l.GetParameters(ctx, proof.Header.Height()); err != nil {
				deliver(Balances{}, err)
			} else {
				deliver(nameDenoms(proof, parameters))
			}
		}()
	})
}

// nameDenoms fails if parameters, which may be nil, lack a denom of proof.
func nameDenoms(proof upstream.BalanceProof, parameters *Parameters) (Balances, error) {
	isUnknown := func(balance lightclient.Balance) bool {
		return parameters == nil || int(balance.DenomIndex) >= len(parameters.Decoded.Denoms)
	}
	if slices.ContainsFunc(proof.Balances, isUnknown) {
		return Balances{}, errors.New("the network file lacks a denom of the ledger")
	}
	balances := Balances{BalanceProof: proof, Coins: make([]protocol.Coin, len(proof.Balances))}
	for index, balance := range proof.Balances {
		balances.Coins[index] = protocol.Coin{Denom: parameters.Decoded.Denoms[balance.DenomIndex].Name, Amount: balance.Amount}
	}
	return balances, nil
}
