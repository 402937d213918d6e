package client

import "context"

// TrackedPayment is the progress of one payment or cancellation, for a service that splits the payment loop among goroutines. One
// submits new payments at once, while another waits for the block of earlier ones. Only one call may have it at a time.
type TrackedPayment struct{ payment *payment }

// TrackPayment returns a payment that is not signed yet.
func (l *Ledger) TrackPayment(request TransferRequest) TrackedPayment {
	return TrackedPayment{l.newPayment(request)}
}

// TrackCancel returns a cancellation that is not signed yet. If a payment uses its ID first, its result has ErrPaymentConflict.
func (l *Ledger) TrackCancel(request CancelRequest) TrackedPayment {
	return TrackedPayment{l.newCancel(request)}
}

func unwrapPayments(tracked []TrackedPayment) []*payment {
	payments := make([]*payment, len(tracked))
	for index := range tracked {
		payments[index] = tracked[index].payment
	}
	return payments
}

// SubmitTracked signs and submits those of payments that are due, and waits for no block. It looks nothing up, so the caller
// should know that most IDs are unused. RunTrackedRound repeats whatever fails.
func (loop *PaymentLoop) SubmitTracked(ctx context.Context, payments []TrackedPayment) error {
	return loop.submitPayments(ctx, unwrapPayments(payments), StateSaved)
}

// RunTrackedRound is RunRound for payments.
func (loop *PaymentLoop) RunTrackedRound(ctx context.Context, payments []TrackedPayment, until State) ([]PaymentResult, error) {
	unwrapped := unwrapPayments(payments)
	err := loop.runRound(ctx, unwrapped, until)
	return listResults(unwrapped, until), err
}

// RefreshTransfers updates the proven statuses of included transfers of this ledger in place. Those that share a batch share
// its few requests. After an error, each status is still valid.
func (l *Ledger) RefreshTransfers(ctx context.Context, transfers []*Status) error {
	return l.refreshTransfers(ctx, transfers)
}
