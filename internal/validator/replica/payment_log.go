package replica

import (
	"context"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/internal/validator/store/payments"
)

// A state commits only to the head of its payment log. So a state that this process has not computed, whether the
// genesis, a checkpoint or a snapshot, is used only after the stored log has been restored to that head.

// RestorePaymentLog downloads the payment records that the verified state of a snapshot has and the store lacks, from
// any peers, and returns that state with the index. No block may be finalized between it and InstallSnapshot.
func (r *Replica) RestorePaymentLog(ctx context.Context, state *ledger.State) (*ledger.State, error) {
	return r.restorePaymentLog(ctx, state, r.paymentPeers.FetchChunks)
}

func (r *Replica) restorePaymentLog(ctx context.Context, state *ledger.State, source payments.Source) (*ledger.State, error) {
	log := r.options.Store.GetPaymentLog()
	if err := log.Restore(ctx, state.GetPaymentLogHead(), source); err != nil {
		return nil, err
	}
	return state.WithPaymentIndex(log), nil
}

// recoverPaymentLog is RestorePaymentLog for the state of a local checkpoint.
func (r *Replica) recoverPaymentLog(ctx context.Context, state *ledger.State) (*ledger.State, error) {
	log := r.options.Store.GetPaymentLog()
	if err := log.Recover(ctx, state.GetPaymentLogHead(), r.paymentPeers.FetchChunks); err != nil {
		return nil, err
	}
	return state.WithPaymentIndex(log), nil
}

// readGenesisPayments is the payments.Source of the genesis state.
func (r *Replica) readGenesisPayments(_ context.Context, ranges []paymentlog.Range, accept func(paymentlog.Chunk) error) error {
	initial := r.options.Genesis.Host.PaymentLog
	for _, requested := range ranges {
		chunk, err := initial.ReadChunk(requested)
		if err == nil {
			err = accept(chunk)
		}
		if err != nil {
			return fmt.Errorf("payment_log file %s of the genesis: %w", initial.File, err)
		}
	}
	return nil
}

func (r *Replica) maintainPaymentLog(ctx context.Context) error {
	return r.options.Store.GetPaymentLog().Run(ctx, r.paymentPeers.FetchChunks)
}
