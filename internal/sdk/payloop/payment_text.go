package payloop

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txbuild"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// The other steps of the loop concern one payment ID. stepResolve selects that ID among the slots of the request's text, and
// decides what its result means for the text. It follows paytext.Decide, and adds no rule of its own.

// maxEvidenceAge is the age from which a text is looked up again before a submission, as after a slow signer or an outage.
const maxEvidenceAge = time.Second

// textProgress is what the loop knows about the text of one request.
type textProgress struct {
	text string
	// request is nil for a cancel.
	request *txbuild.TransferRequest
	// cancel has, for a payment, the fee settings of its auxiliary transactions.
	cancel txbuild.CancelRequest

	// isBound means that the loop has set hasOneSlot, which says that no other slot matters unless this one has a claim.
	isBound, hasOneSlot bool
	// isSelected means that the payment's id is the slot in which the text is, or may be, paid.
	isSelected bool
	// isEnded means that the payment's cancel or refund is the result for the whole text.
	isEnded bool
	// needsOtherLedger means that the text has no verdict without the other ledger, so that its lookup must not time out.
	needsOtherLedger bool
	// identifier is the spelling of the selected slot.
	identifier string
	// lookupTime is the end of the latest lookup, or zero.
	lookupTime bootclock.Time
	// lookupHeight and otherLookupHeight are the heights at which it found a slot unused on each ledger, or 0.
	lookupHeight, otherLookupHeight uint64
	// auxiliaries has the claims and cancels that the text still needs.
	auxiliaries map[auxiliaryKey]*payment
}

// needsResolution reports whether the next step of p is stepResolve.
func (p *payment) needsResolution() bool {
	t := p.text
	return t != nil && p.failure == nil && (!t.isSelected || (!t.isEnded && !t.isConclusive(p.status)))
}

// isConclusive reports whether status, which is that of one slot, is also true of the text.
func (t *textProgress) isConclusive(status *txstatus.Status) bool {
	switch paytext.NewUse(paytext.Slot{}, status, nil).Kind {
	case paytext.UseClaim:
		return false
	case paytext.UseCancelled, paytext.UseRefunded:
		return t.hasOneSlot
	default:
		return true
	}
}

// bindPayments prepares new payments for the loop's Resolver, which it creates if there is none.
func (loop *PaymentLoop) bindPayments(payments []*payment) error {
	if loop.Resolver == nil {
		publicKey, err := protocol.GetSignerKey(loop.signer)
		if err != nil {
			return err
		}
		loop.Resolver = &Resolver{Ledger: loop.ledger, Sender: publicKey.Address()}
	}
	for _, p := range payments {
		if t := p.text; t != nil && !t.isBound {
			hasOneSpelling := loop.Resolver.normalizeID(t.text) == t.text
			t.isBound, t.hasOneSlot = true, hasOneSpelling && loop.Resolver.Scope == paytext.ScopeLedger
			// A cancel of the only spelling is right whatever the other ledger shows.
			t.isSelected = t.hasOneSlot || (hasOneSpelling && t.request == nil && t.cancel.FeeDenom != "")
		}
	}
	return nil
}

// resolvePayments runs stepResolve for those of payments that need it, and waits for no block.
func (loop *PaymentLoop) resolvePayments(ctx context.Context, payments []*payment) error {
	var indexes, newCancels []int
	for index, p := range payments {
		switch {
		case !p.needsResolution():
		case p.text.request == nil && p.text.lookupTime.IsZero() && loop.Resolver.Scope != paytext.ScopeLedger:
			newCancels = append(newCancels, index)
		default:
			indexes = append(indexes, index)
		}
	}
	// A cancel races its payment, so it is submitted before the other ledger is asked.
	if err := loop.resolveInScope(ctx, payments, newCancels, paytext.ScopeLedger); err != nil && !isRoundOutage(err) {
		return err
	}
	indexes = append(indexes, slices.DeleteFunc(newCancels, func(index int) bool { return !payments[index].needsResolution() })...)
	return loop.resolveInScope(ctx, payments, indexes, loop.Resolver.Scope)
}

// confirmSelections repeats the lookups of those payments at indexes that are signed, and whose evidence is too old for a submission.
func (loop *PaymentLoop) confirmSelections(ctx context.Context, payments []*payment, indexes []int) error {
	stale := slices.DeleteFunc(slices.Clone(indexes), func(index int) bool {
		p := payments[index]
		return p.text == nil || p.text.request == nil || p.signed == nil || p.text.hasOneSlot || bootclock.Since(p.text.lookupTime) < maxEvidenceAge
	})
	if len(stale) == 0 {
		return nil
	}
	return loop.resolveInScope(ctx, payments, stale, loop.Resolver.Scope)
}

func (loop *PaymentLoop) resolveInScope(ctx context.Context, payments []*payment, indexes []int, scope paytext.Scope) error {
	if len(indexes) == 0 {
		return nil
	}
	texts := make([]string, len(indexes))
	var otherTimeout time.Duration
	for position, index := range indexes {
		t := payments[index].text
		if texts[position] = t.text; scope == paytext.ScopeBoth && t.request != nil && !t.needsOtherLedger {
			otherTimeout = otherLedgerTimeout
		}
	}
	evidence := loop.Resolver.findEvidence(ctx, texts, scope, otherTimeout)
	if ctx.Err() != nil {
		for _, index := range indexes {
			payments[index].text.isSelected = false
		}
		return ctx.Err()
	}
	var outage error
	plan := auxiliaryPlan{loop: loop, payments: payments}
	for position, index := range indexes {
		p, e := payments[index], &evidence[position]
		verdict := paytext.Decide(e, func(use *paytext.Use) bool {
			return use.LedgerID == loop.ledger.ID() && (p.text.request == nil || p.content == txstatus.GetContent(use.Status))
		})
		p.text.lookupTime, p.text.isSelected = bootclock.Now(), false
		p.text.lookupHeight, p.text.otherLookupHeight = getUnusedHeight(&e.Exact, &e.Normalized), getUnusedHeight(&e.OtherNormalized)
		if scope == loop.Resolver.Scope || verdict.State == paytext.StatePaid {
			outage = cmp.Or(outage, loop.applyVerdict(p, e, verdict))
		}
		plan.addPayment(index, e, verdict)
	}
	return cmp.Or(plan.submitTransactions(ctx), outage)
}

func getUnusedHeight(uses ...*paytext.Use) uint64 {
	for _, use := range uses {
		if use.Kind == paytext.UseNone {
			return use.Height
		}
	}
	return 0
}

// applyVerdict ends p, or selects its slot, or leaves it unresolved. It returns the outage that causes the latter, if any.
func (loop *PaymentLoop) applyVerdict(p *payment, e *paytext.Evidence, verdict paytext.Verdict) error {
	t, use := p.text, verdict.Use
	switch {
	case verdict.State == paytext.StateUnknown && use.Kind == paytext.UseUnproven, verdict.State == paytext.StateReserved:
		p.status, p.failure = &txstatus.Status{State: txstatus.StateUnknown, PaymentID: p.id}, verdict.Err
	case verdict.State == paytext.StateUnknown:
		t.needsOtherLedger = t.needsOtherLedger || use.LedgerID != loop.ledger.ID()
		return verdict.Err
	case verdict.IsAmbiguous && loop.Resolver.Scope == paytext.ScopeLedger && (t.request != nil || use.Kind != paytext.UseCancelled):
		p.status, p.failure = new(*use.Status), newAmbiguityError(t.text, use)
	case verdict.State == paytext.StateClosing:
	case verdict.State == paytext.StateOpen:
		if t.request != nil && verdict.IsPayable() {
			loop.selectSlot(p, e, verdict)
		}
	case use.LedgerID != loop.ledger.ID():
		p.status = &txstatus.Status{State: txstatus.StateUnknown, PaymentID: p.id}
		p.failure = fmt.Errorf("%w: transaction %s of ledger %s", sdkerr.ErrPaymentConflict, use.TransactionID, use.LedgerID)
	default:
		p.id, p.status = use.PaymentID, new(*use.Status)
		t.isSelected, t.isEnded = true, verdict.State != paytext.StatePaid
	}
	return nil
}

func (loop *PaymentLoop) selectSlot(p *payment, e *paytext.Evidence, verdict paytext.Verdict) {
	t, target := p.text, &e.Exact
	if t.identifier = t.text; verdict.Target != e.Exact.Slot {
		t.identifier, target = loop.Resolver.normalizeID(t.text), &e.Normalized
	}
	if p.id != target.PaymentID || p.isUsed() {
		p.discardTransaction()
		p.id, p.status = target.PaymentID, new(*target.Status)
	}
	t.isSelected, p.status.UnusedHeight = true, target.Height
	if report := loop.Resolver.OnSkipped; verdict.Err != nil && report != nil && !errors.Is(verdict.Err, context.Canceled) {
		report(verdict.Err)
	}
}
