package withdrawals

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/payloop"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/protocol"
)

// A payer moves the tasks of one ledger through four loops, so that a new withdrawal never waits for the block of an older one:
//
//	checkHeld -> submitTasks -> followInclusions -> followOutcomes
//
// A new withdrawal enters at submitTasks. One that is adopted from another replica, or that cannot be paid now, is held, and is
// looked up on the ledgers before it is signed. No failure ends a withdrawal: only the proof of the transaction that used its
// ID does. A cancellation is a second task of the same item, so that it need not wait for the block of the payment.

const (
	heldPollInterval = 100 * time.Millisecond
	minHoldDelay     = time.Second
	maxHoldDelay     = 16 * time.Second
	stallInterval    = 3 * time.Second
	// blockTimeout ends a wait for a block, so that a query that has failed is repeated on a halted ledger too.
	blockTimeout = 5 * time.Second
)

// task is one attempt to use an item's ID. One loop has it at a time.
type task struct {
	*item
	isCancel bool

	// A held task is due once it has reached dueTime and dueHeight.
	dueTime   time.Time
	dueHeight uint64
	holdDelay time.Duration
	// mayBePooled means that another replica may have submitted a transaction that the next block executes.
	mayBePooled bool
	// limitFailure is why the daily limit holds the task. Such a task is also due once that has ended.
	limitFailure error

	payment client.TrackedPayment
	// denom is that of the latest payment, which for a cancellation is the denom of its fee.
	denom string
	// refusedTokens has the fees in which the signer has refused the cancellation.
	refusedTokens []token
	// hasExecutedCancel is set once a lookup has shown a cancellation.
	hasExecutedCancel bool
	// isFollower is set in the task that follows the transfer which used the ID. status is that of the transfer, if it has a payment ID.
	isFollower bool
	status     *client.Status
}

// recordRefusal adds the denom of a cancellation to refusedTokens if err is the signer's refusal.
func (t *task) recordRefusal(ledgerID string, err error) {
	if fee := (token{ledgerID, t.denom}); t.isCancel && errors.Is(err, protocol.ErrSignerRefused) && !slices.Contains(t.refusedTokens, fee) {
		t.refusedTokens = append(t.refusedTokens, fee)
	}
}

type payer struct {
	*Service
	ledger                           *client.Ledger
	held, unsigned, submitted, saved *queue
	reservations                     reservations
	lease                            lease
}

func newPayer(s *Service, ledger *client.Ledger) *payer {
	return &payer{
		Service: s, ledger: ledger, held: newQueue(), unsigned: newQueue(), submitted: newQueue(), saved: newQueue(),
		reservations: reservations{byItem: make(map[*item]reservation), totals: make(amounts[string])},
	}
}

// startItem takes an item that admission has just looked up. u is nil if its ID was unused.
func (p *payer) startItem(i *item, u *use) {
	if t := (&task{item: i, isCancel: i.isCancelRequested.Load()}); u != nil {
		p.applyUse(t, u)
	} else {
		i.hasNoEarlierPayment.Store(true)
		p.releaseTask(t)
	}
}

func (p *payer) adoptItem(i *item) {
	isCancel := i.isCancelRequested.Load()
	p.held.pushTasks(&task{item: i, isCancel: isCancel, mayBePooled: !isCancel})
}

// cancelItem replaces the payment's task by that of a cancellation, once. That races the payment, so it waits for no lookup.
func (p *payer) cancelItem(i *item) {
	switch t := (&task{item: i, isCancel: true}); {
	case i.isCancelRequested.Swap(true):
	case i.hasNoEarlierPayment.Load():
		p.releaseTask(t)
	default:
		p.held.pushTasks(t)
	}
}

// isObsolete reports whether another task, or another replica, is now responsible for the ID of t.
func (p *payer) isObsolete(t *task) bool {
	state := p.tracker.getState(t.item)
	if t.isRemoved.Load() || state.isFinal() {
		return true
	}
	return !t.isFollower && (state == StateSaved || (t.isCancelRequested.Load() && !t.isCancel))
}

// applyUse records the transaction that decides the ID of t, and follows it if it is a transfer without an outcome.
func (p *payer) applyUse(t *task, u *use) {
	progress := u.Progress
	if accepted := &t.accepted; !u.isEmpty() && !accepted.isEmpty() && !u.isPaymentOf(accepted) {
		progress.State = StateConflict
		p.Logger.Error("another payment has used the ID of a withdrawal", "id", t.accepted.ID, "payment", u.describePayment())
	}
	previous := p.tracker.setProgress(t.item, u.Content, progress)
	switch t.isFollower = t.isFollower || previous == StatePending; {
	case progress.State != StateSaved || !t.isFollower:
	case u.status == nil:
		t.dueTime = time.Now().Add(maxHoldDelay) // Only a lookup follows the transfer of an earlier release.
		p.held.pushTasks(t)
	default:
		t.status = u.status
		p.payers[u.Ledger].saved.pushTasks(t)
	}
}

// holdTask retries t after a growing delay.
func (p *payer) holdTask(t *task, reason error) {
	if t.holdDelay == 0 {
		p.Logger.Warn("a withdrawal is waiting", "id", t.accepted.ID, "reason", reason)
	}
	t.holdDelay = min(max(2*t.holdDelay, minHoldDelay), maxHoldDelay)
	t.dueTime = time.Now().Add(t.holdDelay)
	p.setWaitingReason(t, reason)
	p.held.pushTasks(t)
}

// setWaitingReason removes the reason if it is nil.
func (p *payer) setWaitingReason(t *task, reason error) {
	progress := Progress{State: StatePending}
	if reason != nil {
		progress.WaitingReason = protocol.EscapeText(reason.Error())
	}
	p.tracker.setProgress(t.item, t.accepted.Content, progress)
}

func (p *payer) checkHeld(ctx context.Context) (err error) {
	var tasks []*task
	var known *baseline
	for {
		if tasks, err = p.held.takeTasks(ctx, tasks); err != nil {
			return err
		}
		var tipHeight uint64
		if slices.ContainsFunc(tasks, func(t *task) bool { return t.mayBePooled || t.dueHeight != 0 }) {
			if tip, err := p.ledger.GetTip(ctx); err == nil {
				tipHeight = tip.Height()
			}
		}
		var due []*task
		now, previous := time.Now(), known
		if current, err := p.getSession(); err == nil {
			known = current.baseline.Load()
		}
		tasks = slices.DeleteFunc(tasks, func(t *task) bool {
			isDue := (!now.Before(t.dueTime) || (t.limitFailure != nil && known != previous && p.checkDailyLimit(t) == nil)) && tipHeight >= t.dueHeight
			if isDue && !t.isRemoved.Load() {
				due = append(due, t)
			}
			return isDue
		})
		p.checkTasks(ctx, due, tipHeight)
		if err := poll.Sleep(ctx, heldPollInterval); err != nil {
			return err
		}
	}
}

// checkTasks looks tasks up, and passes on those whose ID is unused.
func (p *payer) checkTasks(ctx context.Context, tasks []*task, tipHeight uint64) {
	if len(tasks) == 0 {
		return
	}
	rows := make([]*Withdrawal, len(tasks))
	for index, t := range tasks {
		rows[index] = &t.accepted
	}
	getCancelTokens := sync.OnceValue(func() []token { return p.rankCancelTokens(ctx) })
	findings := p.finder.findUses(ctx, p.ledger.ID(), rows)
	for index, t := range tasks {
		// An earlier refusal may have ended, so only a later one lets the cancellation skip a ledger.
		if use := findings[index].use; use != nil && use.isEmpty() && !t.hasExecutedCancel {
			t.hasExecutedCancel, t.refusedTokens = true, nil
		}
	}
	p.confirmCancellations(ctx, findings, func(index int) cancelSearch {
		return cancelSearch{row: rows[index], mayBeSigned: !rows[index].isEmpty(), refusedTokens: tasks[index].refusedTokens}
	})
	for index, result := range findings {
		t := tasks[index]
		t.dueHeight, t.limitFailure = 0, nil
		if result.state == paytext.StateOpen {
			t.hasNoEarlierPayment.Store(true)
		}
		switch {
		case result.isDecided():
			p.applyUse(t, result.use)
		case result.state == paytext.StateReserved && t.isCancel && result.otherLedgerID != "":
			p.payers[result.otherLedgerID].releaseTask(t)
		case result.err != nil:
			p.holdTask(t, result.err)
		case result.cancelLedgerID != "" && !p.isObsolete(t):
			t.isCancel = true
			t.isCancelRequested.Store(true)
			p.payers[result.cancelLedgerID].releaseTask(t)
		case result.state == paytext.StateClosing && (t.isCancel || t.isFollower):
			t.isCancel = true
			p.releaseTask(t)
		case result.state == paytext.StateClosing && p.tracker.getState(t.item) == StatePending:
			p.cancelItem(t.item)
		case t.accepted.isEmpty():
			p.payers[selectCancelLedger(getCancelTokens(), t.refusedTokens)].releaseTask(t)
		case t.mayBePooled:
			// Endpoints throttle a sender that replaces many pooled transactions.
			t.mayBePooled, t.dueHeight = false, tipHeight+1
			p.held.pushTasks(t)
		default:
			p.releaseTask(t)
		}
	}
}

// releaseTask passes on a task whose ID is unused.
func (p *payer) releaseTask(t *task) {
	if p.isObsolete(t) {
		return
	}
	if t.limitFailure = p.checkDailyLimit(t); t.limitFailure != nil {
		p.holdTask(t, t.limitFailure)
		return
	}
	p.unsigned.pushTasks(t)
}

func (p *payer) submitTasks(ctx context.Context) error {
	// A failure can take as long as the signer's timeout, so new tasks show the previous one meanwhile.
	var failure error
	for {
		tasks, err := p.unsigned.takeTasks(ctx, nil)
		if err != nil {
			return err
		}
		tasks = p.reserveFunds(ctx, slices.DeleteFunc(tasks, p.isObsolete))
		for _, t := range tasks {
			p.setWaitingReason(t, failure)
		}
		loop, payments := p.newLoop(tasks)
		stopReports := p.reportStalls(ctx, tasks)
		// followInclusions repeats what fails here.
		failure = loop.SubmitTracked(ctx, payments)
		if stopReports(); failure != nil && ctx.Err() == nil {
			p.Logger.Warn("retrying the submission of withdrawals", "ledger", p.ledger.ID(), "error", failure)
		}
		for _, t := range tasks {
			p.setWaitingReason(t, failure)
		}
		p.submitted.pushTasks(tasks...)
	}
}

var errStalled = errors.New("the signer or the ledger is slow to answer")

// reportStalls gives tasks, and those that are queued behind them, a waiting reason after each stallInterval, until stop returns.
func (p *payer) reportStalls(ctx context.Context, tasks []*task) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for poll.Sleep(ctx, stallInterval) == nil {
			for _, t := range slices.Concat(tasks, p.unsigned.listTasks()) {
				p.setWaitingReason(t, errStalled)
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func (p *payer) newPayment(t *task) client.TrackedPayment {
	config, w := p.Config, &t.accepted
	if t.isCancel {
		return p.ledger.TrackCancel(client.CancelRequest{ID: w.ID, FeeDenom: t.denom, MaxFeeMultiple: config.MaxFeeMultiple})
	}
	return p.ledger.TrackPayment(client.TransferRequest{
		PaymentRequest: client.PaymentRequest{
			ID: w.ID, Receiver: w.Receiver, Denom: w.Denom, Amount: w.Amount, Memo: w.Memo,
			Validity: config.Validity.Duration, MaxFeeMultiple: config.MaxFeeMultiple,
		},
		Timeout: config.Timeout.Duration,
	})
}

// newLoop returns a loop that submits a new transaction only if the database still has its row, and the daily limit permits it.
func (p *payer) newLoop(tasks []*task) (*client.PaymentLoop, []client.TrackedPayment) {
	payments := make([]client.TrackedPayment, len(tasks))
	for index, t := range tasks {
		payments[index] = t.payment
	}
	loop := p.ledger.NewPaymentLoop(p.Signer)
	loop.Resolver = p.finder.resolvers[p.ledger.ID()]
	loop.OnPrepared = func(_ context.Context, indexes []int, _ []protocol.SignedTransaction) error {
		err := p.confirmSession()
		if err == nil && slices.ContainsFunc(indexes, func(index int) bool { return tasks[index].isRemoved.Load() }) {
			err = fmt.Errorf("%w: this replica no longer has one of the withdrawals", client.ErrUnavailable)
		}
		return err
	}
	loop.OnSigned = func(ctx context.Context, indexes []int, transactions []protocol.SignedTransaction) error {
		if err := loop.OnPrepared(ctx, indexes, transactions); err != nil {
			return err
		}
		signed := make([]*task, len(indexes))
		for position, index := range indexes {
			signed[position] = tasks[index]
		}
		if err := p.checkSignedPayments(ctx, signed, transactions); err != nil {
			return fmt.Errorf("%w: %w", client.ErrUnavailable, err)
		}
		refusals := make(payloop.Refusals)
		for _, index := range indexes {
			if t := tasks[index]; t.limitFailure != nil {
				refusals[index] = t.limitFailure
			} else if p.isObsolete(t) { // A slow signer gives a cancellation time to arrive.
				refusals[index] = errors.New("the withdrawal is being cancelled")
			}
		}
		if len(refusals) == 0 {
			return nil
		}
		return refusals
	}
	return loop, payments
}

func (p *payer) followInclusions(ctx context.Context) (err error) {
	var tasks []*task
	var backoff endpoints.Backoff
	for {
		if tasks, err = p.submitted.takeTasks(ctx, tasks); err != nil {
			return err
		}
		tasks = slices.DeleteFunc(tasks, func(t *task) bool {
			isObsolete, isHeld := p.isObsolete(t), t.limitFailure != nil
			if isObsolete || isHeld {
				p.reservations.releaseCost(t)
			}
			if isHeld && !isObsolete {
				p.holdTask(t, t.limitFailure)
			}
			return isObsolete || isHeld
		})
		loop, payments := p.newLoop(tasks)
		results, err := loop.RunTrackedRound(ctx, payments, client.StateSaved)
		var unfinished []*task
		for index, result := range results {
			t := tasks[index]
			if !result.IsDone {
				unfinished = append(unfinished, t)
				if result.Status.State == client.StatePending {
					p.setWaitingReason(t, nil)
				} else if err != nil { // No endpoint has accepted a transaction.
					p.setWaitingReason(t, err)
				}
				continue
			}
			switch p.reservations.releaseCost(t); {
			case result.Status.Included.Height == 0:
				t.recordRefusal(p.ledger.ID(), result.Err)
				p.holdTask(t, result.Err)
			case t.hasNoEarlierPayment.Load() && result.Status.State != client.StateCancelled:
				p.applyUse(t, newUse(p.ledger, result.Status))
			default:
				p.held.pushTasks(t)
			}
		}
		tasks = unfinished
		p.delayAfterFailure(ctx, &backoff, err)
	}
}

func (p *payer) delayAfterFailure(ctx context.Context, backoff *endpoints.Backoff, err error) {
	if err == nil {
		backoff.RecordSuccess()
	} else if ctx.Err() == nil {
		p.Logger.Warn("retrying a round of withdrawals", "ledger", p.ledger.ID(), "error", err)
		_ = poll.Sleep(ctx, backoff.RecordFailure(endpoints.MaxOutageBackoff)) // The caller notices the end of ctx.
	}
}

func (p *payer) followOutcomes(ctx context.Context) (err error) {
	var tasks []*task
	var backoff endpoints.Backoff
	// knownHeights has blocks that the latest query has covered.
	knownHeights := make(map[*client.Ledger]uint64)
	for {
		if len(tasks) > 0 {
			p.awaitChange(ctx, knownHeights)
		}
		if tasks, err = p.saved.takeTasks(ctx, tasks); err != nil {
			return err
		}
		transfers := make([]*client.Status, len(tasks))
		for index, t := range tasks {
			transfers[index] = t.status
		}
		err := p.ledger.RefreshTransfers(ctx, transfers)
		tasks = slices.DeleteFunc(tasks, func(t *task) bool {
			switch {
			case t.status.State == client.StateRefunded: // It is final only if no other slot has paid the ID, or still can.
				p.held.pushTasks(t)
			case t.status.State.HasReached(client.StateCredited):
				p.applyUse(t, newUse(p.ledger, t.status))
			default:
				return t.isRemoved.Load()
			}
			return true
		})
		p.delayAfterFailure(ctx, &backoff, err)
	}
}

// awaitChange returns when either ledger has a block above knownHeights, which it updates, or a task arrives.
func (p *payer) awaitChange(ctx context.Context, knownHeights map[*client.Ledger]uint64) {
	ctx, cancel := context.WithTimeout(ctx, blockTimeout)
	defer cancel()
	ledgers := p.Client.Ledgers()
	var heights [len(ledgers)]uint64
	var group sync.WaitGroup
	for index, ledger := range ledgers {
		group.Go(func() {
			if header, err := ledger.WaitForBlock(ctx, knownHeights[ledger]); err == nil {
				heights[index] = header.Height()
				cancel()
			} else if !errors.Is(err, ctx.Err()) {
				p.Logger.Warn("cannot follow a ledger", "ledger", ledger.ID(), "error", err)
			}
		})
	}
	select {
	case <-p.saved.signal:
		cancel()
	case <-ctx.Done():
	}
	group.Wait()
	for index, ledger := range ledgers {
		knownHeights[ledger] = max(knownHeights[ledger], heights[index])
	}
}
