// Package sweeps moves deposits from derived addresses to the hot wallet, and the hot wallet's excess to a cold address.
//
// Each deposit event is a task of an events.Queue. A task sends the address's proven balance to the hot wallet, and runs again
// until a proof shows that nothing worth sweeping is left. No transaction is stored. A repeated sweep can only fail for lack
// of funds or move funds to where they belong, so replicas, kills and restores need no further care.
//
// A repeated sweep to the cold address would empty the hot wallet, so that one has an account sequence. The sequence is read
// before the balance, and the ledger executes at most one transaction per number. A sweep that executes has therefore been
// computed from a balance that includes every earlier one.
package sweeps

import (
	"cmp"
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/deposits"
	"github.com/proofrelay/proofrelay/internal/custody/events"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// defaultMinFeeMultiple keeps the fee of a sweep at or below a hundredth of the balance.
	defaultMinFeeMultiple = 100
	// remainderAmount stays at a swept address, so that its balance shows a database which has lost it that it had deposits.
	remainderAmount = 1
	tasksPerClaim   = 5000
	// A lease lasts this long, plus the blocks for which submitSweeps may wait.
	baseLease = 5 * time.Second
	// A sweep is checked after confirmationBlocks, and expires after validityBlocks.
	confirmationBlocks = 3
	validityBlocks     = 10
)

// Sweeper sweeps on one ledger.
type Sweeper struct {
	DB         *database.DB
	Ledger     *client.Ledger
	Logger     *slog.Logger
	HotAddress protocol.Address
	// Interval separates two passes.
	Interval time.Duration
	// MinAmounts has, by denom, the lowest balance that is swept. The default is defaultMinFeeMultiple times the fee.
	MinAmounts map[string]protocol.Amount

	// Seed is needed by SweepDeposits.
	Seed *deposits.Seed

	// The remaining fields are needed by SweepExcess.
	HotSigner   crypto.Signer
	ColdAddress protocol.Address
	// MaxHotAmounts has, by denom, what stays in the hot wallet beside the result of SumUnpaid. Other denoms are not moved.
	MaxHotAmounts map[string]protocol.Amount
	// SumUnpaid returns what the accepted withdrawals still need: amounts by denom, and a number of payment fees.
	SumUnpaid func(ctx context.Context, ledgerID string) (amounts map[string]protocol.Amount, feeCount uint64, _ error)
}

// GetQueue returns the queue of the deposits that are not swept yet.
func (s *Sweeper) GetQueue() events.Queue {
	topic := deposits.FormatSweepTopic(s.Ledger.ID())
	return events.Queue{DB: s.DB, Name: topic, Topic: topic, Lease: baseLease + s.getBlocksDuration(confirmationBlocks)}
}

// SweepDeposits runs a pass after each Interval, until an error occurs.
func (s *Sweeper) SweepDeposits(ctx context.Context) error {
	return poll.RepeatStep(ctx, s.Interval, func() (bool, error) { return false, s.runPass(ctx) })
}

// runPass ends once it has reached the events that were appended during it, so that a stream of deposits does not prolong it.
func (s *Sweeper) runPass(ctx context.Context) error {
	queue, startTime := s.GetQueue(), time.Now()
	// submitTimes has the addresses whose proven balance may not reflect their sweep yet.
	submitTimes := make(map[protocol.Address]time.Time)
	for {
		tasks, hasWork, err := queue.ClaimTasks(ctx, tasksPerClaim)
		if err != nil || !hasWork {
			return err
		}
		for _, task := range tasks {
			task.RetryDelay = max(s.Interval, s.getBlocksDuration(confirmationBlocks))
		}
		if err := errors.Join(s.runTasks(ctx, tasks, submitTimes), queue.ReleaseTasks(ctx, tasks)); err != nil {
			return err
		}
		if len(tasks) > 0 && len(tasks) < tasksPerClaim && tasks[len(tasks)-1].Timestamp.After(startTime) {
			return nil
		}
	}
}

func (s *Sweeper) getBlocksDuration(blockCount int) time.Duration {
	return time.Duration(blockCount) * s.Ledger.Schedule().BlockInterval
}

// account is a derived address with the task of its latest deposit.
type account struct {
	key     protocol.PrivateKey
	address protocol.Address
	task    *events.Task
}

// selectAccounts completes the tasks of addresses whose key the seed does not give, and all but one task of each other address.
func (s *Sweeper) selectAccounts(tasks []*events.Task) (accounts []account, _ error) {
	candidates, failures := make([]account, len(tasks)), make([]error, len(tasks))
	parallel.ForEach(len(tasks), func(index int) {
		var deposit deposits.Payment
		data, _ := tasks[index].Data.(json.RawMessage)
		failures[index] = json.Unmarshal(data, &deposit)
		key := s.Seed.DeriveKey(deposit.CustomerID)
		if address := key.Address(); deposit.Address == protocol.FormatAddress(s.Ledger.ID(), address) {
			candidates[index] = account{key, address, tasks[index]}
		}
	})
	if err := cmp.Or(failures...); err != nil {
		return nil, err
	}
	indexes := make(map[protocol.Address]int)
	for index, candidate := range candidates {
		switch earlierIndex, isListed := indexes[candidate.address]; {
		case candidate.task == nil:
			tasks[index].RetryDelay = 0
		case !isListed:
			indexes[candidate.address], accounts = len(accounts), append(accounts, candidate)
		case candidate.task.Height > accounts[earlierIndex].task.Height:
			accounts[earlierIndex].task.RetryDelay, accounts[earlierIndex] = 0, candidate
		default:
			candidate.task.RetryDelay = 0
		}
	}
	return accounts, nil
}

// runTasks clears the RetryDelay of each task that is complete.
func (s *Sweeper) runTasks(ctx context.Context, tasks []*events.Task, submitTimes map[protocol.Address]time.Time) error {
	accounts, err := s.selectAccounts(tasks)
	for address, submitTime := range submitTimes {
		if time.Since(submitTime) > s.getBlocksDuration(confirmationBlocks) {
			delete(submitTimes, address)
		}
	}
	accounts = slices.DeleteFunc(accounts, func(a account) bool { return !submitTimes[a.address].IsZero() })
	if err != nil || len(accounts) == 0 {
		return err
	}
	addresses := make([]protocol.Address, len(accounts))
	for index, a := range accounts {
		addresses[index] = a.address
	}
	balances, err := s.Ledger.GetManyBalances(ctx, addresses)
	if err != nil {
		return err
	}
	prices, err := s.getPrices(ctx)
	if err != nil {
		return err
	}
	signed, failures := make([][]protocol.SignedTransaction, len(accounts)), make([]error, len(accounts))
	parallel.ForEach(len(accounts), func(index int) {
		signed[index], failures[index] = s.signSweeps(ctx, accounts[index], balances[index], prices)
	})
	err = s.submitSweeps(ctx, slices.Concat(signed...))
	for index, a := range accounts {
		if len(signed[index]) > 0 {
			submitTimes[a.address] = time.Now()
		}
	}
	return cmp.Or(err, cmp.Or(failures...))
}

// price has what a sweep of one denom pays, and the lowest balance that is worth it.
type price struct{ fee, minAmount protocol.Amount }

// getPrices uses the minimum fee, so sweeps yield to withdrawals and other payments while blocks are full.
func (s *Sweeper) getPrices(ctx context.Context) (map[string]price, error) {
	parameters, err := s.Ledger.GetParameters(ctx)
	if err != nil {
		return nil, err
	}
	prices := make(map[string]price)
	for _, denom := range parameters.Denoms {
		minAmount, isConfigured := s.MinAmounts[denom.Name]
		if !isConfigured {
			minAmount, _ = denom.MinimumFee.Mul(defaultMinFeeMultiple)
		}
		prices[denom.Name] = price{denom.MinimumFee, minAmount}
	}
	for _, amounts := range []map[string]protocol.Amount{s.MinAmounts, s.MaxHotAmounts} {
		for denom := range amounts {
			if parameters.FindDenom(denom) == nil {
				s.Logger.Warn("[sweep] names a denom that the ledger does not list", "ledger", s.Ledger.ID(), "denom", denom)
			}
		}
	}
	return prices, nil
}

// buildRequest returns the send that spends all of coin but remainder. ok is false if that is not worth its fee.
func (s *Sweeper) buildRequest(coin protocol.Coin, p price, receiver protocol.Address, remainder uint64) (_ client.PaymentRequest, ok bool) {
	amount, ok := coin.Amount.Sub(p.fee)
	if ok {
		amount, ok = amount.Sub(protocol.NewAmount(remainder))
	}
	return client.PaymentRequest{
		Receiver: protocol.FormatAddress(s.Ledger.ID(), receiver), Denom: coin.Denom, Amount: amount, Fee: p.fee,
		Validity: min(s.getBlocksDuration(validityBlocks), protocol.MaxValidity),
	}, ok && !amount.IsZero() && coin.Amount.Cmp(p.minAmount) >= 0
}

// signSweeps completes the task of a if balances includes its deposit and has nothing to sweep.
func (s *Sweeper) signSweeps(
	ctx context.Context, a account, balances client.Balances, prices map[string]price,
) (signed []protocol.SignedTransaction, _ error) {
	for _, coin := range balances.Coins {
		p, isListed := prices[coin.Denom]
		if !isListed {
			return nil, fmt.Errorf("%w: the parameters of ledger %s lack denom %s", client.ErrUnavailable, s.Ledger.ID(), coin.Denom)
		}
		if request, ok := s.buildRequest(coin, p, s.HotAddress, remainderAmount); ok {
			request.Memo = s.Seed.FormatSweepMemo(a.address, s.HotAddress)
			transaction, err := s.Ledger.SignSend(ctx, a.key, request)
			if err != nil {
				return nil, err
			}
			signed = append(signed, transaction)
		}
	}
	if len(signed) == 0 && balances.Height >= a.task.Height {
		a.task.RetryDelay = 0
	}
	return signed, nil
}

// submitSweeps repeats, for some blocks, what the ledger refuses as overloaded, so the ledger's capacity paces a pass.
func (s *Sweeper) submitSweeps(ctx context.Context, signed []protocol.SignedTransaction) error {
	for attempt := 1; len(signed) > 0; attempt++ {
		rejections, err := s.Ledger.Submit(ctx, signed...)
		if err != nil {
			return err
		}
		var overloaded []protocol.SignedTransaction
		var refusals []error
		for index, rejection := range rejections {
			if errors.Is(rejection, client.ErrUnavailable) && attempt < confirmationBlocks {
				overloaded = append(overloaded, signed[index])
			} else if rejection != nil {
				refusals = append(refusals, rejection)
			}
		}
		if len(refusals) > 0 { // Another replica's sweep is the usual cause.
			s.Logger.Info("sweeps were refused, and are checked again", "ledger", s.Ledger.ID(), "count", len(refusals), "first_cause", refusals[0])
		}
		if signed = overloaded; len(signed) > 0 {
			if err := poll.Sleep(ctx, s.getBlocksDuration(1)); err != nil {
				return err
			}
		}
	}
	return nil
}
