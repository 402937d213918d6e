package payloop

import (
	"cmp"
	"context"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/txbuild"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
)

// TrackedPayment is the progress of one payment or cancellation, for a service that splits the payment loop among goroutines. One
// submits new payments at once, while another waits for the block of earlier ones. Only one call may have it at a time.
type TrackedPayment struct{ payment *payment }

// TrackPayment returns a payment that is not signed yet.
func TrackPayment(l *chain.Ledger, request txbuild.TransferRequest) TrackedPayment {
	return TrackedPayment{newPayment(l, request)}
}

// TrackCancel returns a cancellation that is not signed yet. If a payment uses its ID first, its result has ErrPaymentConflict.
func TrackCancel(l *chain.Ledger, request txbuild.CancelRequest) TrackedPayment {
	return TrackedPayment{newCancel(l, request)}
}

func unwrapPayments(tracked []TrackedPayment) []*payment {
	payments := make([]*payment, len(tracked))
	for index := range tracked {
		payments[index] = tracked[index].payment
	}
	return payments
}

// SubmitTracked signs and submits those of payments that are due, and waits for no block. It looks up only texts with several
// slots, so the caller should know that most IDs are unused. RunTrackedRound repeats whatever fails.
func (loop *PaymentLoop) SubmitTracked(ctx context.Context, payments []TrackedPayment) error {
	unwrapped := unwrapPayments(payments)
	if err := loop.bindPayments(unwrapped); err != nil {
		return err
	}
	outage := loop.resolvePayments(ctx, unwrapped)
	if outage != nil && !isRoundOutage(outage) {
		return outage
	}
	return cmp.Or(loop.submitPayments(ctx, unwrapped, txstatus.StateSaved), outage)
}

// RunTrackedRound is RunRound for payments.
func (loop *PaymentLoop) RunTrackedRound(ctx context.Context, payments []TrackedPayment, until txstatus.State) ([]PaymentResult, error) {
	unwrapped := unwrapPayments(payments)
	err := loop.runRound(ctx, unwrapped, until)
	return listResults(unwrapped, until), err
}
