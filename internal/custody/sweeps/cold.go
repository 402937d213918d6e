package sweeps

import (
	"cmp"
	"context"
	"errors"

	"github.com/proofrelay/proofrelay/internal/custody/deposits"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// minHotFeeCount is the lowest value of MaxHotAmounts, in payment fees. A cancellation needs a fee on this ledger, and so does each
// withdrawal from the other if this is the home ledger.
const minHotFeeCount = 100

// SweepExcess moves the hot wallet's excess to the cold address after each Interval, until an error occurs.
func (s *Sweeper) SweepExcess(ctx context.Context) error {
	interval := max(s.Interval, s.getBlocksDuration(confirmationBlocks))
	return poll.RepeatStep(ctx, interval, func() (bool, error) {
		signed, err := s.signExcess(ctx)
		if err != nil {
			return false, err
		}
		return false, s.submitSweeps(ctx, signed)
	})
}

// signExcess signs at most one sweep, of a random denom among those with an excess. A second one with the next number
// could follow another replica's sweep of the same denom.
func (s *Sweeper) signExcess(ctx context.Context) ([]protocol.SignedTransaction, error) {
	// The client never returns a state below a height that it has verified, so the balances are not older than the sequence.
	sequence, err := s.Ledger.GetAccountSequence(ctx, s.HotAddress)
	if err != nil {
		return nil, err
	}
	// A withdrawal that executes between these two reads is subtracted twice, which only leaves more in the hot wallet.
	unpaid, feeCount, err := s.SumUnpaid(ctx, s.Ledger.ID())
	if err != nil {
		return nil, err
	}
	balances, err := s.Ledger.GetBalances(ctx, s.HotAddress)
	if err != nil {
		return nil, err
	}
	prices, err := s.getPrices(ctx)
	if err != nil {
		return nil, err
	}
	for denom, maxAmount := range s.MaxHotAmounts {
		if _, isListed := prices[denom]; !isListed {
			continue
		}
		fee, err := s.Ledger.GetPaymentFee(ctx, denom)
		if err != nil {
			return nil, err
		}
		if reserve, _ := fee.Mul(minHotFeeCount); reserve.Cmp(maxAmount) > 0 {
			maxAmount = reserve
		}
		fees, hasExcess := fee.Mul(feeCount)
		excess := balances.GetAmount(denom)
		for _, retained := range []protocol.Amount{maxAmount, unpaid[denom], fees} {
			if hasExcess {
				excess, hasExcess = excess.Sub(retained)
			}
		}
		if !hasExcess {
			continue
		}
		if signed, err := s.signColdSweep(ctx, protocol.Coin{Denom: denom, Amount: excess}, prices[denom], sequence); signed != nil || err != nil {
			return signed, err
		}
	}
	return nil, nil
}

// signColdSweep returns nothing if excess is not worth a sweep. It halves an amount that the signer refuses, which may have a limit
// per transaction. Later sweeps move the rest.
func (s *Sweeper) signColdSweep(ctx context.Context, excess protocol.Coin, p price, sequence uint64) (_ []protocol.SignedTransaction, refusal error) {
	for ; ; excess.Amount, _ = excess.Amount.DivMod(2) {
		request, ok := s.buildRequest(excess, p, s.ColdAddress, 0)
		if !ok {
			return nil, refusal
		}
		request.Sequence, request.Memo = &sequence, deposits.FormatColdMemo(s.ColdAddress)
		transaction, err := s.Ledger.SignSendWith(ctx, s.HotSigner, request)
		if !errors.Is(err, protocol.ErrSignerRefused) {
			return []protocol.SignedTransaction{transaction}, err
		}
		refusal = cmp.Or(refusal, err)
	}
}
