package payloop

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txbuild"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// An auxiliary transaction uses a slot and pays nobody: a claim, the cancel of one of a text's slots, or the proposal of a home
// ledger. Each is a payment of its own, which the loop signs and submits as any other. The next lookup of the text shows its result.

type auxiliaryKey struct {
	paytext.Slot
	isClaim bool
}

// auxiliaryPlan collects the auxiliary transactions of one round.
type auxiliaryPlan struct {
	loop     *PaymentLoop
	payments []*payment
	// own and other are for the paying ledger and for the other one.
	own, other auxiliaryList
	// homeIndexes has those of payments that wait for a home ledger.
	homeIndexes []int
}

type auxiliaryList struct {
	payments []*payment
	// ownerIndexes has the index of the request that needs each of payments.
	ownerIndexes []int
}

// addPayment adds what verdict requires for the request at index, and fails that request if a ledger has rejected any of it.
func (plan *auxiliaryPlan) addPayment(index int, e *paytext.Evidence, verdict paytext.Verdict) {
	p := plan.payments[index]
	t, slots, isClaim := p.text, verdict.OpenSlots, false
	switch {
	case p.failure != nil || t.isSelected:
		slots = nil
	case t.request == nil || verdict.State == paytext.StateClosing:
	case verdict.State == paytext.StateOpen:
		if slots, isClaim = verdict.Claims, true; verdict.NeedsHome {
			plan.homeIndexes = append(plan.homeIndexes, index)
		}
	default:
		return
	}
	previous := t.auxiliaries
	t.auxiliaries = nil
	for _, use := range e.ListUses() {
		if !slices.Contains(slots, use.Slot) {
			continue
		}
		l, list := plan.loop.ledger, &plan.own
		if use.LedgerID != l.ID() {
			l, list = l.Counterparty(), &plan.other
		}
		key := auxiliaryKey{use.Slot, isClaim}
		auxiliary := previous[key]
		if auxiliary == nil || (auxiliary.lackedFunds(use.Height) && hasAcceptedTransaction(previous)) {
			auxiliary = plan.loop.newAuxiliary(l, t, key, verdict.Target)
		}
		if err := auxiliary.checkAuxiliary(l, use.Height); err != nil {
			if p.failure = err; isClaim || l != plan.loop.ledger {
				p.failure = fmt.Errorf("reserve id %q on ledger %s: %w", t.text, l.ID(), err)
			}
			p.status = &txstatus.Status{State: txstatus.StateUnknown, PaymentID: p.id}
			return
		}
		if t.auxiliaries == nil {
			t.auxiliaries = make(map[auxiliaryKey]*payment, len(slots))
		}
		t.auxiliaries[key] = auxiliary
		list.payments, list.ownerIndexes = append(list.payments, auxiliary), append(list.ownerIndexes, index)
	}
}

// lackedFunds reports whether p was rejected for its sender's balance, before the block at unusedHeight.
func (p *payment) lackedFunds(unusedHeight uint64) bool {
	return protocol.GetRejectionCode(p.rejection) == protocol.CodeInsufficientFunds && unusedHeight >= p.rejectionHeight
}

// hasAcceptedTransaction reports whether one of auxiliaries may replace, or have replaced, a pending payment, which frees its funds.
func hasAcceptedTransaction(auxiliaries map[auxiliaryKey]*payment) bool {
	for _, auxiliary := range auxiliaries {
		if auxiliary.submitHeight != 0 && auxiliary.rejection == nil {
			return true
		}
	}
	return false
}

// checkAuxiliary returns the error that ends p, whose slot on l is unused at unusedHeight. A refusal first selects another denom.
func (p *payment) checkAuxiliary(l *chain.Ledger, unusedHeight uint64) error {
	p.status.UnusedHeight = unusedHeight
	_, err := p.decideStep(l.GetKnownHeight(), txstatus.StateSaved)
	isDenomRefused := errors.Is(err, protocol.ErrSignerRefused) || protocol.GetRejectionCode(err) == protocol.CodeInsufficientFunds
	if !isDenomRefused || p.feeDenoms == nil || p.feeDenoms.selected == "" {
		return err
	}
	p.feeDenoms.refused, p.feeDenoms.selected = append(p.feeDenoms.refused, p.feeDenoms.selected), ""
	p.feeDenoms.firstRefusal = cmp.Or(p.feeDenoms.firstRefusal, err)
	p.discardTransaction()
	return nil
}

// feeDenoms has the denoms in which an auxiliary transaction has been built.
type feeDenoms struct {
	selected     string
	refused      []string
	firstRefusal error
}

// newAuxiliary returns the transaction of t for key on l. A claim names target.
func (loop *PaymentLoop) newAuxiliary(l *chain.Ledger, t *textProgress, key auxiliaryKey, target paytext.Slot) *payment {
	identifier := t.text
	if key.PaymentID != protocol.DerivePaymentID(identifier) {
		identifier = loop.Resolver.normalizeID(t.text)
	}
	cancel := t.cancel
	cancel.ID, cancel.ExactID = identifier, true
	if t.request == nil && l == loop.ledger && cancel.FeeDenom != "" {
		return newCancel(l, cancel)
	}
	if l != loop.ledger {
		cancel.FeeDenom = loop.ledger.Route().ConvertDenom(cancel.FeeDenom)
	}
	claimMemo := ""
	if key.isClaim {
		claimMemo = paytext.FormatClaimMemo(target)
	}
	return loop.Resolver.newFundedAuxiliary(l, cancel, claimMemo)
}

// newFundedAuxiliary returns a claim with claimMemo or, if that is empty, a cancel. It pays the default fee, in request.FeeDenom if
// the balance covers that.
func (r *Resolver) newFundedAuxiliary(l *chain.Ledger, request txbuild.CancelRequest, claimMemo string) *payment {
	request.Fee, request.ExactID = protocol.Amount{}, true
	auxiliary := newCancel(l, request)
	auxiliary.feeDenoms = new(feeDenoms)
	auxiliary.build = func(ctx context.Context) (_ *protocol.Transaction, err error) {
		funded, amount := request, protocol.Amount{}
		if claimMemo != "" {
			amount = paytext.ClaimAmount
		}
		if funded.FeeDenom, err = r.selectFeeDenom(ctx, l, request, amount, auxiliary.feeDenoms); err != nil {
			return nil, err
		}
		auxiliary.feeDenoms.selected = funded.FeeDenom
		if claimMemo == "" {
			return txbuild.BuildCancel(ctx, l, funded)
		}
		return txbuild.BuildPayment(ctx, l, txbuild.TransferRequest{PaymentRequest: txbuild.PaymentRequest{
			ID: funded.ID, Receiver: protocol.FormatAddress(l.ID(), r.Sender), Denom: funded.FeeDenom, Amount: amount, Memo: claimMemo,
			MaxFeeMultiple: funded.MaxFeeMultiple,
		}})
	}
	return auxiliary
}

// selectFeeDenom returns request.FeeDenom if the sender can pay amount and the default fee in it, and otherwise the first such denom.
func (r *Resolver) selectFeeDenom(
	ctx context.Context, l *chain.Ledger, request txbuild.CancelRequest, amount protocol.Amount, tried *feeDenoms,
) (string, error) {
	balances, err := r.getRecentBalances(ctx, l)
	if err != nil {
		return "", err
	}
	for _, coin := range slices.Concat([]protocol.Coin{{Denom: request.FeeDenom, Amount: balances.GetAmount(request.FeeDenom)}}, balances.Coins) {
		if coin.Amount.IsZero() || slices.Contains(tried.refused, coin.Denom) {
			continue
		}
		fee, err := txbuild.GetDefaultPaymentFee(ctx, l, coin.Denom, request.MaxFeeMultiple)
		if cost, isInRange := fee.Add(amount); err != nil || (isInRange && cost.Cmp(coin.Amount) <= 0) {
			return coin.Denom, err
		}
	}
	return "", cmp.Or[error](tried.firstRefusal,
		protocol.Rejectf(protocol.CodeInsufficientFunds, "sender", protocol.FormatAddress(l.ID(), r.Sender), "cannot pay a fee in any denom"))
}

// recentBalances is a result of getRecentBalances.
type recentBalances struct {
	chain.Balances
	ledger    *chain.Ledger
	queryTime bootclock.Time
}

// getRecentBalances lets the auxiliary transactions of a long list share one query.
func (r *Resolver) getRecentBalances(ctx context.Context, l *chain.Ledger) (chain.Balances, error) {
	if recent := r.balances.Load(); recent != nil && recent.ledger == l && bootclock.Since(recent.queryTime) < maxEvidenceAge {
		return recent.Balances, nil
	}
	balances, err := l.GetBalances(ctx, r.Sender)
	if err == nil {
		r.balances.Store(&recentBalances{Balances: balances, ledger: l, queryTime: bootclock.Now()})
	}
	return balances, err
}

func (plan *auxiliaryPlan) submitTransactions(ctx context.Context) error {
	loop := plan.loop
	return cmp.Or(plan.submitList(ctx, loop.ledger, plan.own), plan.proposeHome(ctx), plan.submitList(ctx, loop.ledger.Counterparty(), plan.other))
}

func (plan *auxiliaryPlan) submitList(ctx context.Context, l *chain.Ledger, list auxiliaryList) error {
	if len(list.payments) == 0 {
		return nil
	}
	loop := plan.loop
	auxiliaryLoop := &PaymentLoop{ledger: l, signer: loop.signer, Resolver: loop.Resolver}
	auxiliaryLoop.OnSigned = func(ctx context.Context, positions []int, transactions []protocol.SignedTransaction) error {
		if loop.OnPrepared == nil {
			return nil
		}
		indexes := make([]int, len(positions))
		for offset, position := range positions {
			indexes[offset] = list.ownerIndexes[position]
		}
		return loop.OnPrepared(ctx, indexes, transactions)
	}
	err := auxiliaryLoop.submitPayments(ctx, list.payments, txstatus.StateSaved)
	for _, auxiliary := range list.payments {
		if errors.Is(auxiliary.rejection, sdkerr.ErrUnavailable) {
			return cmp.Or(err, auxiliary.rejection)
		}
	}
	return err
}

// proposeHome uses paytext.HomeIdentifier on the paying ledger, if a payment waits for a home ledger.
func (plan *auxiliaryPlan) proposeHome(ctx context.Context) error {
	l, r := plan.loop.ledger, plan.loop.Resolver
	if len(plan.homeIndexes) == 0 || r.isProposalUsed.Load() {
		return nil
	}
	r.proposalMutex.Lock()
	defer r.proposalMutex.Unlock()
	if r.proposal == nil {
		request := plan.payments[plan.homeIndexes[0]].text.cancel
		request.ID = paytext.HomeIdentifier
		r.proposal = r.newFundedAuxiliary(l, request, "")
	}
	if err := r.proposal.checkAuxiliary(l, r.proposalUnusedHeight.Load()); err != nil {
		for _, index := range plan.homeIndexes {
			plan.payments[index].failure = fmt.Errorf("make %s the key's home ledger: %w", l.ID(), err)
		}
		r.proposal = nil
		return nil
	}
	r.hasProposal.Store(true)
	return plan.submitList(ctx, l, auxiliaryList{payments: []*payment{r.proposal}, ownerIndexes: plan.homeIndexes[:1]})
}
