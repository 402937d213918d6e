package wallet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/tracker"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// retryDelay precedes the repetition of a call that returned client.ErrUnavailable.
const retryDelay = time.Second

// wallet is one customer's use of the SDK, from its first connection to its last.
type wallet struct {
	job            *Job
	source         *client.Ledger
	priority       *resultPriority
	dropOnOverload bool
	// identifier is the payment's ID, if the job has one.
	identifier string
	// storeSignature takes the place of the durable record that the manual asks for before a submission.
	storeSignature func(*tracker.WalletSignature)
	result         tracker.WalletResult
	// executedID is the transaction of the wallet's verified outcome, or zero.
	executedID protocol.Hash
}

// run fills w.result.
func (w *wallet) run(ctx context.Context) {
	status, err := w.sendTransfer(ctx)
	w.result.VerifiedAt = time.Now()
	if code := protocol.GetRejectionCode(err); code != "" {
		w.result.Outcome = tracker.Outcome{Kind: tracker.OutcomeRejected}
		w.result.Rejection = code
		return
	}
	if err == nil {
		err = w.recordStatus(status)
	}
	if err == nil {
		w.executedID = status.ID
		w.priority.recordResult()
		w.priority.yieldToResults()
		err = w.checkReceiverBalance(ctx, status)
	}
	if err != nil {
		w.result.Error = err.Error()
	}
}

func (w *wallet) retryWhileUnavailable(ctx context.Context, call func() error) error {
	for {
		err := call()
		if !errors.Is(err, client.ErrUnavailable) {
			return err
		}
		w.result.WasRetried = true
		if poll.Sleep(ctx, retryDelay) != nil {
			return err
		}
	}
}

func (w *wallet) sendTransfer(ctx context.Context) (status *client.Status, err error) {
	request, err := w.buildRequest()
	if err != nil {
		return nil, err
	}
	key := accounts.DeriveKey(w.job.Sender)
	if w.job.HasPaymentID {
		return w.makePayment(ctx, reportingSigner{Signer: key.Signer(), report: w.reportTransaction}, request)
	}
	var signed protocol.SignedTransaction
	err = w.retryWhileUnavailable(ctx, func() (err error) {
		signed, err = w.source.SignTransfer(ctx, key, request)
		if w.dropOnOverload && errors.Is(err, client.ErrOverloaded) {
			// Nothing is signed, so this rejection is final.
			return protocol.Rejectf(tracker.ReasonOverloaded, "wallet", w.job.WalletID, "%v", err)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := w.reportTransaction(signed); err != nil {
		return nil, err
	}
	err = w.retryWhileUnavailable(ctx, func() (err error) {
		status, err = w.source.SubmitAndWait(ctx, signed, client.WaitOptions{Until: client.StateCredited})
		return err
	})
	return status, err
}

func (w *wallet) reportTransaction(signed protocol.SignedTransaction) error {
	transaction, err := protocol.DecodeTransaction(signed)
	if err != nil {
		return err
	}
	w.storeSignature(&tracker.WalletSignature{
		ID:               signed.ID(),
		SignedAt:         time.Now(),
		ValidUntilHeight: transaction.ValidUntilHeight,
		TimeoutHeight:    transaction.Operation.(*protocol.Transfer).TimeoutHeight,
		HasPaymentID:     w.job.HasPaymentID,
	})
	return nil
}

func (w *wallet) buildRequest() (client.TransferRequest, error) {
	amount, amountErr := protocol.ParseAmount("amount", w.job.Amount)
	fee, feeErr := protocol.ParseAmount("fee", w.job.Fee)
	receiver := protocol.FormatAddress(w.source.Counterparty().ID(), w.job.Receiver)
	return client.TransferRequest{
		PaymentRequest: client.PaymentRequest{
			ID: w.identifier, Receiver: receiver, Denom: w.job.Denom, Amount: amount, Fee: fee,
			ConfirmUnusual: true, // The scenario chooses the fee.
		},
		ChannelID: w.job.ChannelID,
		Timeout:   w.job.Timeout,
	}, errors.Join(amountErr, feeErr)
}

func (w *wallet) recordStatus(status *client.Status) error {
	switch status.State {
	case client.StateCredited, client.StateAcknowledged:
		w.result.Outcome = tracker.Outcome{Kind: tracker.OutcomeCredited, Height: status.Credited.Height}
	case client.StateRefunded:
		w.result.Outcome = tracker.Outcome{Kind: tracker.OutcomeRefunded, Height: status.Settled.Height}
	case client.StateNotIncluded:
		w.result.Outcome = tracker.Outcome{Kind: tracker.OutcomeNotIncluded}
	default:
		return fmt.Errorf("the wait for transaction %s returned the state %s and no error", status.ID, status.State)
	}
	return nil
}

// checkReceiverBalance reads the balance once, and requires that it agrees with status.
func (w *wallet) checkReceiverBalance(ctx context.Context, status *client.Status) error {
	var balances client.Balances
	err := w.retryWhileUnavailable(ctx, func() (err error) {
		balances, err = w.source.Counterparty().GetBalances(ctx, w.job.Receiver)
		return err
	})
	if err != nil {
		return fmt.Errorf("read the receiver's balance: %w", err)
	}
	expected := "0"
	if w.result.Outcome.Kind == tracker.OutcomeCredited {
		expected = w.job.Amount
	}
	actual := balances.GetAmount(w.source.Route().ConvertDenom(w.job.Denom))
	if balances.Height < status.Credited.Height || (w.job.IsFirstTimeReceiver && actual.String() != expected) {
		return fmt.Errorf("the receiver's balance is %s at height %d, but transaction %s of %s is %s (credit height %d)",
			actual, balances.Height, status.ID, w.job.Amount, status.State, status.Credited.Height)
	}
	return nil
}
