package chain

import (
	"cmp"
	"context"
	"math/bits"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// Each tip carries its endpoint's fee estimate, as a protocol.FeeClass. Nothing proves it, and whoever relays a transfer
// collects part of the fee. Two rules therefore bound a default fee:
//
//   - It follows the lowest estimate of a quorum, which includes an honest party. One liar thus costs nothing on an idle
//     ledger. Gateway operators sign their estimates with their tips. Only a client without those signatures asks a
//     quorum, and only if the first estimate is above the lowest fee.
//   - It never exceeds the caller's cap, nor the fee of protocol.MaxFeeClass, which is not unusual.

// DefaultMaxFeeMultiple is the default of PaymentRequest.MaxFeeMultiple.
const DefaultMaxFeeMultiple = 4

// EstimateFeeMultiple returns how many times its lowest fee a transaction pays by default. That is 1 unless demand
// exceeds the ledger's rate, and otherwise the power of two that the next block needs, but at most maxMultiple. Zero
// selects DefaultMaxFeeMultiple.
func (l *Ledger) EstimateFeeMultiple(ctx context.Context, maxMultiple uint64) (uint64, error) {
	tip, err := l.GetSigningTip(ctx)
	if err != nil {
		return 0, err
	}
	feeClass := min(tip.feeClass, protocol.FeeClass(bits.Len64(cmp.Or(maxMultiple, DefaultMaxFeeMultiple))-1))
	if feeClass > 0 && !tip.hasRelayedQuorum {
		feeClass = min(feeClass, l.confirmFeeClass(ctx))
	}
	return feeClass.Multiple(), ctx.Err()
}

// findLowestFeeClass returns the lowest of the estimates in answer and in its confirmations.
func (l *Ledger) findLowestFeeClass(answer *remote.TipAnswer) protocol.FeeClass {
	lowest := answer.GetFeeClass()
	for _, confirmation := range answer.Confirmations {
		lowest = min(lowest, trust.FindTip(confirmation.GetTips(), l.ID()).GetFeeClass())
	}
	return protocol.ConvertFeeClass(lowest)
}

// confirmedFeeClass is a result of confirmFeeClass.
type confirmedFeeClass struct {
	feeClass protocol.FeeClass
	expiry   bootclock.Time
}

// confirmFeeClass returns the lowest estimate of a quorum, or 0 without one. The result serves for one block interval.
func (l *Ledger) confirmFeeClass(ctx context.Context) protocol.FeeClass {
	if cached := l.tipCache.feeClass.Load(); cached != nil && bootclock.Now().Before(cached.expiry) {
		return cached.feeClass
	}
	confirmed := l.tipCache.queries.DoChan("fee", func() (any, error) {
		// Concurrent callers share the query, so it must outlive the context of any one of them.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), remote.RequestTimeout)
		defer cancel()
		cutoff := bootclock.Now()
		send := func(ctx context.Context, endpoint *remote.Endpoint) (*remote.TipAnswer, error) {
			return l.downloadTip(ctx, endpoint, cutoff)
		}
		lowest := protocol.MaxFeeClass
		err := remote.CollectQuorum(ctx, l.Group, remote.AwaitQuorum, send, func(_ *remote.Endpoint, answer *remote.TipAnswer) remote.QuorumAction {
			lowest = min(lowest, protocol.ConvertFeeClass(answer.GetFeeClass()))
			return remote.AwaitQuorum
		})
		if err != nil {
			lowest = 0
		}
		l.tipCache.feeClass.Store(&confirmedFeeClass{feeClass: lowest, expiry: bootclock.Now().Add(l.Schedule().BlockInterval)})
		return lowest, nil
	})
	select {
	case result := <-confirmed:
		return result.Val.(protocol.FeeClass)
	case <-ctx.Done():
		return 0
	}
}

// EstimateFee returns the default fee of a transaction that needs at least lowestFee. That is lowestFee times
// the result of EstimateFeeMultiple, or lowestFee if that overflows.
func (l *Ledger) EstimateFee(ctx context.Context, lowestFee protocol.Amount, maxMultiple uint64) (protocol.Amount, error) {
	multiple, err := l.EstimateFeeMultiple(ctx, maxMultiple)
	if raised, isInRange := lowestFee.Mul(multiple); err == nil && isInRange {
		return raised, nil
	}
	return lowestFee, err
}
