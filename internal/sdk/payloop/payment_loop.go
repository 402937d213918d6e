package payloop

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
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
	// An external signer first gets firstExternalRequestSize, and then as many as it signs in targetSigningTime. However slow it
	// is, transactions are thus submitted long before they expire.
	firstExternalRequestSize = 8
	maxRequestGrowth         = 16
	targetSigningTime        = time.Second
	// maxBlindPayments is how many new payments are submitted without a lookup. More are often a repeated file, and
	// endpoints throttle the sender of many rejected transactions.
	maxBlindPayments = 64
)

// PaymentLoop is PayAll in steps, for a service whose payments arrive continuously. It is not safe for concurrent use.
type PaymentLoop struct {
	// OnSigned is that of PayAllOptions.
	OnSigned func(ctx context.Context, indexes []int, transactions []protocol.SignedTransaction) error
	// OnPrepared is OnSigned for the claims and cancels that a request needs if its ID has several payment IDs.
	OnPrepared func(ctx context.Context, indexes []int, transactions []protocol.SignedTransaction) error
	// Resolver is set by this module's own programs. Others leave it nil.
	Resolver *Resolver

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
	if err := loop.bindPayments(payments); err != nil {
		return err
	}
	for len(loop.selectPayments(payments, options.Until, stepFinish)) < len(payments) {
		var err error
		if len(payments) == 1 {
			err = loop.runSingleRound(ctx, payments, waitOptions)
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

// runSingleRound is runRound for one payment.
func (loop *PaymentLoop) runSingleRound(ctx context.Context, payments []*payment, options txwait.WaitOptions) error {
	if err := loop.resolvePayments(ctx, payments); err != nil {
		return err
	}
	switch step, _ := payments[0].decideStep(loop.ledger.GetKnownHeight(), options.Until); step {
	case stepSign, stepSubmit:
		return loop.runPushedRound(ctx, payments, options)
	case stepResolve:
		return loop.waitForNextBlock(ctx, payments)
	default:
		return loop.runRound(ctx, payments, options.Until)
	}
}

// runPushedRound follows one transaction of the only payment to its end.
func (loop *PaymentLoop) runPushedRound(ctx context.Context, payments []*payment, options txwait.WaitOptions) error {
	single := payments[0]
	if err := loop.signPayments(ctx, payments, loop.selectPayments(payments, options.Until, stepSign)); err != nil || single.signed == nil {
		return err
	}
	if err := loop.confirmSelections(ctx, payments, []int{0}); err != nil || !single.isSubmittable() {
		return err
	}
	if report := options.OnProgress; report != nil {
		options.OnProgress = func(status *txstatus.Status) {
			// Otherwise the payment continues with another transaction.
			if status.State != txstatus.StateNotIncluded && (single.text == nil || single.text.isConclusive(status)) {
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

func (p *payment) isSubmittable() bool {
	return p.signed != nil && p.failure == nil && !p.isUsed() && !p.needsResolution()
}

func (p *payment) discardTransaction() {
	p.signed = nil
	p.validUntilHeight, p.submitHeight = 0, 0
	p.rejection = nil
}

// runRound continues after an outage of the submissions, since an overloaded ledger still answers about earlier ones.
func (loop *PaymentLoop) runRound(ctx context.Context, payments []*payment, until txstatus.State) error {
	if err := loop.bindPayments(payments); err != nil {
		return err
	}
	resolveErr := loop.resolvePayments(ctx, payments)
	if resolveErr != nil && (!isRoundOutage(resolveErr) || protocol.GetRejectionCode(resolveErr) == protocol.CodeUpgradePending) {
		return resolveErr
	}
	isNew := func(p *payment) bool {
		return p.signed == nil && !p.isUsed() && p.status.UnusedHeight == 0 && p.failure == nil && !p.needsResolution()
	}
	needsEarlyLookup := func(p *payment) bool { return isNew(p) && p.rejection != nil }
	if unchecked := filterPayments(payments, isNew); len(unchecked) > maxBlindPayments || slices.ContainsFunc(unchecked, needsEarlyLookup) {
		// An ID that this lookup leaves undetermined is submitted.
		if err := loop.findPayments(ctx, unchecked); err != nil && !errors.Is(err, sdkerr.ErrUnavailable) {
			return err
		}
	}
	outage := cmp.Or(loop.submitPayments(ctx, payments, until), resolveErr)
	if outage != nil && (!isRoundOutage(outage) || protocol.GetRejectionCode(outage) == protocol.CodeUpgradePending) {
		return outage
	}
	unfinished := loop.selectPayments(payments, until, stepSign, stepSubmit, stepFind)
	transfers := loop.selectPayments(payments, until, stepRefresh)
	unresolved := loop.selectPayments(payments, until, stepResolve)
	if len(unfinished)+len(transfers)+len(unresolved) == 0 {
		return outage
	}
	blockErr := loop.waitForNextBlock(ctx, pickPayments(payments, slices.Concat(unfinished, transfers, unresolved)))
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
	awaitBlock := func(awaited *chain.Ledger, height uint64) {
		if lowest, isAwaited := knownHeights[awaited]; !isAwaited || height < lowest {
			knownHeights[awaited] = height
		}
	}
	for _, p := range payments {
		if p.needsResolution() {
			awaitBlock(source, cmp.Or(p.text.lookupHeight, source.Tracker.GetVerifiedHeight()))
			if loop.Resolver.Scope == paytext.ScopeExclusive {
				awaitBlock(destination, cmp.Or(p.text.otherLookupHeight, destination.Tracker.GetVerifiedHeight()))
			}
			continue
		}
		awaited, height := source, max(p.submitHeight, p.status.UnusedHeight)
		if p.status.State == txstatus.StateSaved && !p.status.Refundable {
			awaited, height = destination, p.status.DestinationHeight
		}
		if height == 0 || (p.isUsed() && awaited == source) {
			height = awaited.Tracker.GetVerifiedHeight()
		}
		awaitBlock(awaited, height)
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
	requestSize := paymentsPerRequest
	if _, isInMemory := loop.signer.(ed25519.PrivateKey); !isInMemory {
		requestSize = firstExternalRequestSize
	}
	for due := loop.selectPayments(payments, until, stepSign, stepSubmit); len(due) > 0; {
		indexes := due[:min(requestSize, len(due))]
		due = due[len(indexes):]
		startTime := time.Now()
		signErr := loop.signPayments(ctx, payments, slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return !isUnsigned(index) }))
		if signErr != nil && !isRoundOutage(signErr) {
			return signErr
		}
		requestSize = resizeRequest(len(indexes), time.Since(startTime))
		confirmErr := loop.confirmSelections(ctx, payments, indexes)
		if confirmErr != nil && !isRoundOutage(confirmErr) {
			return confirmErr
		}
		submitted := filterPayments(pickPayments(payments, indexes), (*payment).isSubmittable)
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
		if err = cmp.Or(err, signErr, confirmErr); err != nil || 2*overloadCount > len(rejections) {
			return err
		}
	}
	return nil
}

// resizeRequest returns the size of the next request, after signing size transactions has taken signingTime.
func resizeRequest(size int, signingTime time.Duration) int {
	return max(min(int(time.Duration(size)*targetSigningTime/max(signingTime, 1)), maxRequestGrowth*size, paymentsPerRequest), 1)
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

// Refusals is an error with which OnSigned refuses only the transactions of some requests, by their index, as a signer can.
type Refusals map[int]error

func (r Refusals) Error() string { return fmt.Sprintf("%d transactions are refused", len(r)) }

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
		err := loop.OnSigned(ctx, acceptedIndexes, accepted)
		vetoes, isPartial := errors.AsType[Refusals](err)
		if err != nil && !isPartial {
			return err
		}
		for position, index := range indexes {
			if veto := vetoes[index]; veto != nil {
				refusals[position], payments[index].rejection, payments[index].rejectionHeight = veto, veto, loop.ledger.GetKnownHeight()
			}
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
	ids := make([]protocol.PaymentID, len(payments))
	for index, p := range payments {
		ids[index] = p.id
	}
	findings, err := txquery.SearchPayments(ctx, loop.ledger, loop.Resolver.Sender, ids)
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
