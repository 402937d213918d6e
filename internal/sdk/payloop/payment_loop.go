package payloop

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txbuild"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/sdk/txwait"
	"github.com/proofrelay/proofrelay/internal/waitrule"
	"github.com/proofrelay/proofrelay/protocol"
)

// The payment loop runs rounds. In each, decideStep says what a payment needs, and the loop does that for all of them
// together: it signs, submits, waits for a block, looks up the IDs and queries the outcomes. A single payment replaces
// the last four by SubmitAndWait, so that a gateway pushes its result. The loop stores nothing, because the ledger
// refuses a second transaction with one ID.

const (
	// paymentsPerRequest is how many transactions are signed and then submitted together.
	paymentsPerRequest = 2048
	// maxBlindPayments is how many new payments are submitted without a lookup. More are often a repeated file, and
	// endpoints throttle the sender of many rejected transactions.
	maxBlindPayments = 64
)

// PaymentLoop is PayAll in steps, for a service whose payments arrive continuously. It is not safe for concurrent use.
type PaymentLoop struct {
	// OnSigned is that of PayAllOptions.
	OnSigned func(ctx context.Context, indexes []int, transactions []protocol.SignedTransaction) error

	ledger    *chain.Ledger
	submitter *txwait.Submitter
	signer    crypto.Signer
	// unfinished has the payments of the previous RunRound that were not done.
	unfinished map[txbuild.TransferRequest]*payment
}

// NewPaymentLoop returns a loop that pays from the account of signer.
func NewPaymentLoop(submitter *txwait.Submitter, signer crypto.Signer) *PaymentLoop {
	return &PaymentLoop{ledger: submitter.Ledger, submitter: submitter, signer: signer}
}

// RunRound advances requests for about one block, and returns one result for each, also with an error. Pass a request
// again until it IsDone. An error that matches ErrUnavailable or protocol.ErrSignerUnavailable is an outage. ctx may
// interrupt a round at any time.
func (loop *PaymentLoop) RunRound(ctx context.Context, requests []txbuild.TransferRequest, until txstatus.State) ([]PaymentResult, error) {
	payments := make([]*payment, len(requests))
	for index, request := range requests {
		if payments[index] = loop.unfinished[request]; payments[index] == nil {
			payments[index] = newPayment(loop.ledger, request)
		}
	}
	err := loop.runRound(ctx, payments, until)
	results := listResults(payments, until)
	loop.unfinished = make(map[txbuild.TransferRequest]*payment)
	for index, result := range results {
		if !result.IsDone {
			loop.unfinished[requests[index]] = payments[index]
		}
	}
	return results, err
}

func (loop *PaymentLoop) completeOne(ctx context.Context, single *payment, options txwait.WaitOptions) (*txstatus.Status, error) {
	payments := []*payment{single}
	var lastOutage error
	recordOutage := func(_ []PaymentResult, outage error) {
		lastOutage = outage
		txwait.ReportRetry(options, outage)
	}
	err := loop.completeAll(ctx, payments, PayAllOptions{Until: options.Until, OnProgress: recordOutage}, options)
	result := listResults(payments, options.Until)[0]
	if result.IsDone {
		return result.Status, result.Err
	}
	result.Status.Cause = cmp.Or(result.Status.Cause, lastOutage)
	return result.Status, err
}

// completeAll runs rounds until all payments are done. waitOptions apply if there is only one.
func (loop *PaymentLoop) completeAll(ctx context.Context, payments []*payment, options PayAllOptions, waitOptions txwait.WaitOptions) error {
	var backoff endpoints.Backoff
	for len(loop.selectPayments(payments, options.Until, stepFinish)) < len(payments) {
		var err error
		if len(payments) == 1 && len(loop.selectPayments(payments, options.Until, stepSign, stepSubmit)) == 1 {
			err = loop.runPushedRound(ctx, payments, waitOptions)
		} else {
			err = loop.runRound(ctx, payments, options.Until)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil && (!errors.Is(err, sdkerr.ErrUnavailable) || protocol.GetRejectionCode(err) == protocol.CodeUpgradePending) {
			return err
		}
		if options.OnProgress != nil {
			options.OnProgress(listResults(payments, options.Until), err)
		}
		if err == nil {
			backoff.RecordSuccess()
		} else if err := remote.SleepFor(ctx, backoff.RecordFailure(endpoints.MaxOutageBackoff)); err != nil {
			return err
		}
	}
	return nil
}

// selectPayments returns the indexes of the payments whose next step is one of steps.
func (loop *PaymentLoop) selectPayments(payments []*payment, until txstatus.State, steps ...paymentStep) (indexes []int) {
	height := loop.ledger.GetKnownHeight()
	for index, p := range payments {
		if step, _ := p.decideStep(height, until); slices.Contains(steps, step) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// runPushedRound follows one transaction of the only payment to its end.
func (loop *PaymentLoop) runPushedRound(ctx context.Context, payments []*payment, options txwait.WaitOptions) error {
	single := payments[0]
	if err := loop.signPayments(ctx, payments, loop.selectPayments(payments, options.Until, stepSign)); err != nil || single.signed == nil {
		return err
	}
	if report := options.OnProgress; report != nil {
		options.OnProgress = func(status *txstatus.Status) {
			if status.State != txstatus.StateNotIncluded { // The payment continues with another transaction.
				report(status)
			}
		}
	}
	status, err := loop.submitter.SubmitAndWait(ctx, single.signed, options)
	switch {
	case status.State == txstatus.StateNotIncluded && loop.ledger.GetKnownHeight() < single.validUntilHeight:
		loop.recordSubmission(single, protocol.Rejectf(protocol.CodeWrongSequence, "sequence", "", "another transaction has used it"))
	case status.State == txstatus.StateNotIncluded, sdkerr.IsHistoryMissing(err) && status.Included.Height == 0:
		single.discardTransaction() // Whatever became of it, the next one is safe.
	case sdkerr.IsUnprovenUse(err), txstatus.IsOutcomeLost(status):
		single.status, single.failure = status, err
	case protocol.GetRejectionCode(err) != "" && status.Included.Height == 0:
		loop.recordSubmission(single, err)
	default:
		single.status = status
		if !errors.Is(err, sdkerr.ErrPaymentConflict) {
			return err
		}
	}
	return nil
}

func (p *payment) discardTransaction() {
	p.signed = nil
	p.validUntilHeight, p.submitHeight = 0, 0
	p.rejection = nil
}

// runRound continues after an outage of the submissions, since an overloaded ledger still answers about earlier ones.
func (loop *PaymentLoop) runRound(ctx context.Context, payments []*payment, until txstatus.State) error {
	isNew := func(p *payment) bool {
		return p.signed == nil && !p.isUsed() && p.status.UnusedHeight == 0 && p.failure == nil
	}
	needsEarlyLookup := func(p *payment) bool { return isNew(p) && p.rejection != nil }
	if unchecked := filterPayments(payments, isNew); len(unchecked) > maxBlindPayments || slices.ContainsFunc(unchecked, needsEarlyLookup) {
		// An ID that this lookup leaves undetermined is submitted.
		if err := loop.findPayments(ctx, unchecked); err != nil && !errors.Is(err, sdkerr.ErrUnavailable) {
			return err
		}
	}
	outage := loop.submitPayments(ctx, payments, until)
	if outage != nil && (!isRoundOutage(outage) || protocol.GetRejectionCode(outage) == protocol.CodeUpgradePending) {
		return outage
	}
	unfinished := loop.selectPayments(payments, until, stepSign, stepSubmit, stepFind)
	transfers := loop.selectPayments(payments, until, stepRefresh)
	if len(unfinished)+len(transfers) == 0 {
		return outage
	}
	blockErr := loop.waitForNextBlock(ctx, pickPayments(payments, slices.Concat(unfinished, transfers)))
	findErr := loop.findPayments(ctx, pickPayments(payments, unfinished))
	refreshErr := loop.refreshPayments(ctx, pickPayments(payments, transfers))
	for _, err := range []error{blockErr, findErr, refreshErr} {
		if err != nil && !errors.Is(err, sdkerr.ErrUnavailable) {
			return err
		}
	}
	return cmp.Or(outage, blockErr, findErr, refreshErr)
}

func filterPayments(payments []*payment, isSelected func(*payment) bool) []*payment {
	return slices.DeleteFunc(slices.Clone(payments), func(p *payment) bool { return !isSelected(p) })
}

func pickPayments(payments []*payment, indexes []int) []*payment {
	picked := make([]*payment, len(indexes))
	for position, index := range indexes {
		picked[position] = payments[index]
	}
	return picked
}

// waitForNextBlock waits until either ledger has a block that can change the status of one of payments. It also returns
// nil if that is overdue, since a wait for the destination would not notice a refund.
func (loop *PaymentLoop) waitForNextBlock(ctx context.Context, payments []*payment) error {
	source, destination := loop.ledger, loop.ledger.Counterparty()
	knownHeights := make(map[*chain.Ledger]uint64)
	for _, p := range payments {
		awaited, height := source, max(p.submitHeight, p.status.UnusedHeight)
		if p.status.State == txstatus.StateSaved && !p.status.Refundable {
			awaited, height = destination, p.status.DestinationHeight
		}
		if height == 0 || (p.isUsed() && awaited == source) {
			height = awaited.Tracker.GetVerifiedHeight()
		}
		if lowest, isAwaited := knownHeights[awaited]; !isAwaited || height < lowest {
			knownHeights[awaited] = height
		}
	}
	waitCtx, cancel := context.WithTimeout(ctx, 2*max(source.Schedule().BlockInterval, destination.Schedule().BlockInterval)+waitrule.OverdueDelay)
	defer cancel()
	results := make(chan error, len(knownHeights))
	for awaited, height := range knownHeights {
		go func() {
			_, err := awaited.WaitForBlock(waitCtx, height)
			results <- err
		}()
	}
	if err := <-results; waitCtx.Err() == nil {
		return err
	}
	return ctx.Err()
}

// submitPayments signs and submits what is due, in order. It stops after a request of which the ledger refuses most as
// overloaded, so the ledger's capacity paces a long list.
func (loop *PaymentLoop) submitPayments(ctx context.Context, payments []*payment, until txstatus.State) error {
	unsigned := loop.selectPayments(payments, until, stepSign)
	isUnsigned := func(index int) bool {
		_, isFound := slices.BinarySearch(unsigned, index)
		return isFound
	}
	for indexes := range slices.Chunk(loop.selectPayments(payments, until, stepSign, stepSubmit), paymentsPerRequest) {
		signErr := loop.signPayments(ctx, payments, slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return !isUnsigned(index) }))
		if signErr != nil && !isRoundOutage(signErr) {
			return signErr
		}
		submitted := filterPayments(pickPayments(payments, indexes), func(p *payment) bool { return p.signed != nil })
		transactions := make([]protocol.SignedTransaction, len(submitted))
		for index, p := range submitted {
			transactions[index] = p.signed
		}
		rejections, err := loop.ledger.Submit(ctx, transactions...)
		overloadCount := 0
		for index, rejection := range rejections {
			loop.recordSubmission(submitted[index], rejection)
			if errors.Is(rejection, sdkerr.ErrUnavailable) {
				overloadCount++
			}
		}
		if err = cmp.Or(err, signErr); err != nil || 2*overloadCount > len(rejections) {
			return err
		}
	}
	return nil
}

func (loop *PaymentLoop) recordSubmission(p *payment, rejection error) {
	p.submitHeight = loop.ledger.GetKnownHeight()
	p.rejection = rejection
	// The cause of a rejection may be a pooled transaction with the same ID, which the next block executes.
	p.rejectionHeight = p.submitHeight + 1
	if rejection == nil {
		p.status = &txstatus.Status{ID: p.signed.ID(), State: txstatus.StatePending, PaymentID: p.id, UnusedHeight: p.status.UnusedHeight}
	}
}

// signPayments replaces the transactions of the payments at indexes. A payment that cannot be signed is left without one.
func (loop *PaymentLoop) signPayments(ctx context.Context, payments []*payment, indexes []int) error {
	if len(indexes) == 0 {
		return nil
	}
	ctx = chain.WithCallStart(ctx)
	var outage error
	var builtIndexes []int
	var built []*protocol.Transaction
	for _, index := range indexes {
		p := payments[index]
		p.discardTransaction()
		if outage != nil {
			continue
		}
		switch transaction, err := p.build(ctx); {
		case err == nil:
			builtIndexes, built = append(builtIndexes, index), append(built, transaction)
		case protocol.GetRejectionCode(err) == "" || errors.Is(err, sdkerr.ErrUnavailable):
			outage = err
		default:
			p.rejection, p.rejectionHeight = err, loop.ledger.GetKnownHeight()
		}
	}
	return cmp.Or(loop.signBuilt(ctx, payments, builtIndexes, built), outage)
}

// signBuilt gives the payments at indexes their signed transactions, or the signer's refusal as their rejection.
func (loop *PaymentLoop) signBuilt(ctx context.Context, payments []*payment, indexes []int, built []*protocol.Transaction) error {
	signed, refusals, err := txbuild.SignTransactions(ctx, loop.signer, built)
	if err != nil {
		return err
	}
	var acceptedIndexes []int
	var accepted []protocol.SignedTransaction
	for position, index := range indexes {
		if refusals[position] == nil {
			acceptedIndexes, accepted = append(acceptedIndexes, index), append(accepted, signed[position])
		} else {
			payments[index].rejection, payments[index].rejectionHeight = refusals[position], loop.ledger.GetKnownHeight()
		}
	}
	if loop.OnSigned != nil && len(accepted) > 0 {
		if err := loop.OnSigned(ctx, acceptedIndexes, accepted); err != nil {
			return err
		}
	}
	for position, index := range indexes {
		if refusals[position] == nil {
			payments[index].signed, payments[index].validUntilHeight = signed[position], built[position].ValidUntilHeight
		}
	}
	return nil
}

// isRoundOutage reports whether a round continues after err. Payments in flight need no signer.
func isRoundOutage(err error) bool {
	return errors.Is(err, sdkerr.ErrUnavailable) || errors.Is(err, protocol.ErrSignerUnavailable)
}

func (loop *PaymentLoop) findPayments(ctx context.Context, payments []*payment) error {
	publicKey, err := protocol.GetSignerKey(loop.signer)
	if err != nil {
		return err
	}
	ids := make([]protocol.PaymentID, len(payments))
	for index, p := range payments {
		ids[index] = p.id
	}
	findings, err := txquery.SearchPayments(ctx, loop.ledger, publicKey.Address(), ids)
	for _, p := range payments {
		switch finding := findings[p.id]; {
		case finding.Failure != nil:
			p.failure = finding.Failure
		case finding.Status == nil:
		case finding.Status.Included.Height != 0:
			p.status = new(*finding.Status)
		default:
			p.status.UnusedHeight = finding.Status.UnusedHeight
		}
	}
	return err
}

func (loop *PaymentLoop) refreshPayments(ctx context.Context, payments []*payment) error {
	transfers := make([]*txstatus.Status, len(payments))
	for index, p := range payments {
		transfers[index] = p.status
	}
	err := txquery.RefreshTransfers(ctx, loop.ledger, transfers)
	for _, p := range payments {
		if txstatus.IsOutcomeLost(p.status) {
			p.failure = p.status.Cause
		}
	}
	return err
}
