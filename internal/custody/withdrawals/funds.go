package withdrawals

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// reservations has what the submitted tasks of one ledger may cost. An item has at most one reservation, because a pool lets a
// cancellation use the funds of the payment that it replaces.
type reservations struct {
	mutex  sync.Mutex
	byItem map[*item]reservation
	totals amounts[string]
}

type reservation struct {
	owner *task
	denom string
	cost  *big.Int
}

// reserveCost replaces the reservation of the item of t, and reports whether balance covers all of that denom. Otherwise it reserves nothing.
func (r *reservations) reserveCost(t *task, denom string, cost, balance *big.Int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeItem(t.item)
	if new(big.Int).Add(r.totals.getTotal(denom), cost).Cmp(balance) > 0 {
		return false
	}
	r.byItem[t.item] = reservation{t, denom, cost}
	r.totals.addAmount(denom, cost)
	return true
}

func (r *reservations) releaseCost(t *task) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byItem[t.item].owner == t {
		r.removeItem(t.item)
	}
}

// removeItem needs the mutex.
func (r *reservations) removeItem(i *item) {
	if previous, isReserved := r.byItem[i]; isReserved {
		r.totals.addAmount(previous.denom, new(big.Int).Neg(previous.cost))
		delete(r.byItem, i)
	}
}

// reserveFunds returns the tasks that the balance covers, each with a new payment, and holds the others. Endpoints throttle a
// sender of many rejected transactions, so those are not signed.
func (p *payer) reserveFunds(ctx context.Context, tasks []*task) (funded []*task) {
	if len(tasks) == 0 {
		return nil
	}
	balances, balancesErr := p.ledger.GetBalances(ctx, p.hotAddress)
	for _, t := range tasks {
		err := balancesErr
		if err == nil {
			err = p.selectDenom(ctx, t, balances)
		}
		if err != nil {
			p.holdTask(t, err)
			continue
		}
		t.payment, funded = p.newPayment(t), append(funded, t)
	}
	return funded
}

// selectDenom sets the denom of t, and reserves its cost. A cancellation takes the first denom that covers its fee. After a failure, such
// as the signer's refusal, it continues with the next one.
func (p *payer) selectDenom(ctx context.Context, t *task, balances client.Balances) (failure error) {
	denoms, amount := []string{t.accepted.Denom}, convertAmount(t.accepted.Amount)
	if t.isCancel {
		denoms, amount = p.listFeeDenoms(balances), new(big.Int)
		if index := slices.Index(denoms, t.accepted.Denom); index > 0 {
			denoms[0], denoms[index] = denoms[index], denoms[0]
		}
		next := slices.Index(denoms, t.denom) + 1
		denoms = slices.Concat(denoms[next:], denoms[:next])
	}
	for _, denom := range denoms {
		fee, err := p.ledger.GetPaymentFee(ctx, denom)
		if err == nil && p.reservations.reserveCost(t, denom, new(big.Int).Add(amount, convertAmount(fee)), convertAmount(balances.GetAmount(denom))) {
			t.denom = denom
			return nil
		}
		failure = cmp.Or(failure, err)
	}
	return cmp.Or(failure, p.newFundsError())
}

func (p *payer) newFundsError() error {
	return fmt.Errorf("%s: the hot wallet has too little on ledger %s for the amount and its fee", protocol.CodeInsufficientFunds, p.ledger.ID())
}

// listFeeDenoms returns the denoms of balances. Those with a configured limit come first, because anyone can send the others.
func (p *payer) listFeeDenoms(balances client.Balances) []string {
	var listed, others []string
	for _, coin := range balances.Coins {
		if _, isListed := p.policy.limits[token{p.ledger.ID(), coin.Denom}]; isListed {
			listed = append(listed, coin.Denom)
		} else {
			others = append(others, coin.Denom)
		}
	}
	return append(listed, others...)
}
