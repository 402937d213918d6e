package payloop

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// otherLedgerTimeout is how long a payment with paytext.ScopeBoth waits for the other ledger before it continues without it.
const otherLedgerTimeout = 5 * time.Second

// Resolver reads the evidence about the texts of one sender's IDs, for one paying ledger. It is safe for concurrent use.
type Resolver struct {
	Ledger *chain.Ledger
	Sender protocol.Address
	Scope  paytext.Scope
	// NormalizeID, if set, returns the spelling under which the program pays a text. Otherwise the program pays under the
	// exact spelling, and looks up that of paytext.NormalizeID too.
	NormalizeID func(text string) string
	// OnSkipped, if set, is told why a payment with paytext.ScopeBoth continues without the other ledger.
	OnSkipped func(cause error)

	balances atomic.Pointer[recentBalances]
	// home is nil while it is paytext.HomeUndecided.
	home atomic.Pointer[paytext.Home]
	// proposalMutex guards proposal, which is the transaction that uses paytext.HomeIdentifier on Ledger.
	proposalMutex sync.Mutex
	proposal      *payment
	// hasProposal means that such a transaction may be pending, and isProposalUsed that one has executed.
	hasProposal, isProposalUsed atomic.Bool
	// proposalUnusedHeight is the latest height at which none had.
	proposalUnusedHeight atomic.Uint64
	// proposalTimeBound is the time of a block after one that has executed, if the block of that is not served.
	proposalTimeBound atomic.Pointer[time.Time]
}

func (r *Resolver) normalizeID(text string) string {
	if r.NormalizeID != nil {
		return r.NormalizeID(text)
	}
	return cmp.Or(paytext.NormalizeID(text), text)
}

// FindEvidence looks up the slots of each of texts, which must be valid identifiers. A failure is recorded in the slots that it concerns.
func (r *Resolver) FindEvidence(ctx context.Context, texts []string) []paytext.Evidence {
	return r.findEvidence(ctx, texts, r.Scope, 0)
}

// findEvidence waits for the other ledger for otherTimeout, unless that is 0.
func (r *Resolver) findEvidence(ctx context.Context, texts []string, scope paytext.Scope, otherTimeout time.Duration) []paytext.Evidence {
	if len(texts) == 0 {
		return nil
	}
	ids := make([]protocol.PaymentID, 0, 2*len(texts))
	for _, text := range texts {
		ids = append(ids, protocol.DerivePaymentID(text), protocol.DerivePaymentID(r.normalizeID(text)))
	}
	return r.findSlots(ctx, ids, scope, otherTimeout)
}

// FindSlots is FindEvidence for a text of which only the payment IDs are known.
func (r *Resolver) FindSlots(ctx context.Context, exact, normalized protocol.PaymentID) paytext.Evidence {
	return r.findSlots(ctx, []protocol.PaymentID{exact, normalized}, r.Scope, 0)[0]
}

// findSlots takes the exact and the normalized payment ID of each text in turn.
func (r *Resolver) findSlots(ctx context.Context, ids []protocol.PaymentID, scope paytext.Scope, otherTimeout time.Duration) []paytext.Evidence {
	evidence := make([]paytext.Evidence, len(ids)/2)
	home, homeErr := paytext.HomeUndecided, error(nil)
	if scope == paytext.ScopeExclusive {
		home, homeErr = r.findHome(ctx)
	}
	otherCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var own, other []paytext.Use
	var group sync.WaitGroup
	if scope != paytext.ScopeLedger {
		group.Go(func() { other = r.findOtherUses(otherCtx, ids, otherTimeout) })
	}
	own = findUses(ctx, r.Ledger, r.Sender, ids)
	isPaid := true
	for index := range evidence {
		isPaid = isPaid && (own[2*index].Kind == paytext.UsePaid || own[2*index+1].Kind == paytext.UsePaid)
	}
	if isPaid {
		cancel() // The other ledger cannot change any verdict, and may be unreachable.
	}
	group.Wait()
	if scope == paytext.ScopeExclusive && home == paytext.HomeUndecided && homeErr == nil && !isPaid {
		var latest paytext.Home
		if latest, homeErr = r.findHome(ctx); latest == paytext.HomeOwn {
			return r.findSlots(ctx, ids, scope, otherTimeout)
		}
		home = latest
	}
	for index := range evidence {
		e := &evidence[index]
		*e = paytext.Evidence{
			Scope: scope, SignsNormalized: r.NormalizeID != nil, Home: home, Exact: own[2*index], Normalized: own[2*index+1],
			ValidityBlocks: protocol.GetMaxValidityBlocks(r.Ledger.Schedule().BlockInterval),
		}
		if other != nil {
			e.OtherExact, e.OtherNormalized = other[2*index], other[2*index+1]
		}
		if homeErr != nil {
			e.Earlier = []paytext.Use{{Kind: paytext.UseUnknown, Err: homeErr}}
		}
	}
	return evidence
}

func (r *Resolver) findOtherUses(ctx context.Context, ids []protocol.PaymentID, timeout time.Duration) []paytext.Use {
	if timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	other := r.Ledger.Counterparty()
	uses := findUses(ctx, other, r.Sender, ids)
	for index := range uses {
		switch use := &uses[index]; {
		case protocol.GetRejectionCode(use.Err) == protocol.CodeUpgradePending: // Such a ledger has used no ID.
			use.Kind, use.Err = paytext.UseNone, nil
		case use.Kind == paytext.UseUnknown && timeout != 0 && ctx.Err() != nil:
			use.Err = fmt.Errorf("%w: %s has not answered within %s", sdkerr.ErrUnavailable, other.ID(), timeout)
		}
	}
	return uses
}

// ClearInactiveSlots marks the slots of a paying ledger that accepts no payment IDs yet as unused, and returns that ledger's refusal.
// A reader can then already report what earlier releases have paid.
func ClearInactiveSlots(evidence []paytext.Evidence) (refusal error) {
	isInactive := func(use paytext.Use) bool { return protocol.GetRejectionCode(use.Err) == protocol.CodeUpgradePending }
	for index := range evidence {
		e := &evidence[index]
		for _, use := range e.ListUses() {
			if isInactive(*use) {
				refusal = use.Err
			}
		}
		if e.Earlier = slices.DeleteFunc(e.Earlier, isInactive); isInactive(e.Exact) {
			e.Exact, e.Normalized = paytext.Use{Slot: e.Exact.Slot, Kind: paytext.UseNone}, paytext.Use{Slot: e.Normalized.Slot, Kind: paytext.UseNone}
		}
	}
	return refusal
}

// findUses returns one result for each of ids.
func findUses(ctx context.Context, l *chain.Ledger, sender protocol.Address, ids []protocol.PaymentID) []paytext.Use {
	findings, err := txquery.SearchPayments(ctx, l, sender, ids)
	uses := make([]paytext.Use, len(ids))
	for index, id := range ids {
		finding := findings[id]
		uses[index] = paytext.NewUse(paytext.Slot{LedgerID: l.ID(), PaymentID: id}, finding.Status, cmp.Or(finding.Failure, err))
	}
	return uses
}

// FindHome returns the ID of the key's home ledger, or of the only one that can still become it. It is empty if neither has been proposed.
func (r *Resolver) FindHome(ctx context.Context) (ledgerID string, _ error) {
	switch home, err := r.findHome(ctx); {
	case home == paytext.HomeOther:
		return r.Ledger.Counterparty().ID(), nil
	case home == paytext.HomeOwn || (err == nil && r.isProposalUsed.Load()):
		return r.Ledger.ID(), nil
	default:
		return "", err
	}
}

// IsHome reports whether Ledger is known to be the home ledger. It makes no request.
func (r *Resolver) IsHome() bool {
	home := r.home.Load()
	return home != nil && *home == paytext.HomeOwn
}

// SetHome restores a true result of IsHome, which is final.
func (r *Resolver) SetHome() { r.home.Store(new(paytext.HomeOwn)) }

// IsProposed reports whether Ledger is known to have used paytext.HomeIdentifier.
func (r *Resolver) IsProposed() bool { return r.isProposalUsed.Load() }

// findHome makes no request once the home ledger is decided.
func (r *Resolver) findHome(ctx context.Context) (paytext.Home, error) {
	if home := r.home.Load(); home != nil {
		return *home, nil
	}
	own, ownUse, err := r.findHomeRecord(ctx, r.Ledger)
	if err != nil {
		return paytext.HomeUndecided, err
	}
	if own.IsUsed {
		r.isProposalUsed.Store(true)
	} else {
		r.proposalUnusedHeight.Store(ownUse.Height)
	}
	other, _, err := r.findHomeRecord(ctx, r.Ledger.Counterparty())
	if err != nil {
		return paytext.HomeUndecided, err
	}
	home := paytext.DecideHome(own, other)
	// A pending proposal may still get the earlier block time, and the result then changes.
	if home != paytext.HomeUndecided && (own.IsUsed || !r.hasProposal.Load()) {
		r.home.Store(&home)
	}
	return home, nil
}

func (r *Resolver) findHomeRecord(ctx context.Context, l *chain.Ledger) (paytext.HomeRecord, paytext.Use, error) {
	record := paytext.HomeRecord{LedgerID: l.ID()}
	// The lookup's attestation is at the height of this header or later.
	header, err := l.GetTip(ctx)
	if err != nil {
		return record, paytext.Use{}, err
	}
	use := findUses(ctx, l, r.Sender, []protocol.PaymentID{protocol.DerivePaymentID(paytext.HomeIdentifier)})[0]
	switch use.Kind {
	case paytext.UseUnknown:
		return record, use, use.Err
	case paytext.UseNone:
		record.Time = header.Time()
		return record, use, nil
	case paytext.UseUnproven:
		// The first bound is kept, so that the other ledger's time passes it.
		if header, err = l.GetTip(ctx); err == nil && l == r.Ledger {
			r.proposalTimeBound.CompareAndSwap(nil, new(header.Time()))
			record.Time = *r.proposalTimeBound.Load()
		}
		record.IsUpperBound = true
	default:
		if header, err = l.GetHeader(ctx, use.Height); err == nil {
			record.Time = header.Time()
		}
	}
	record.IsUsed = true
	return record, use, err
}

// FindPayment returns the proven status of the payment that sender has made for identifier, as in PaymentRequest.ID, or of its
// cancel. It also finds the payment of payout or the custody service, which sign another spelling. If there is none, the status is
// in StateUnknown. A transaction that is already signed may still pay then, so only CancelPayment rules out a payment.
//
// The errors are those of FindPayments, and ErrPaymentConflict in the cases that PaymentRequest.ExactID describes.
func FindPayment(ctx context.Context, l *chain.Ledger, sender protocol.Address, identifier string) (*txstatus.Status, error) {
	if _, err := txstatus.DerivePaymentID(identifier); err != nil {
		return nil, err
	}
	evidence := (&Resolver{Ledger: l, Sender: sender}).FindEvidence(ctx, []string{identifier})[0]
	switch verdict := paytext.Decide(&evidence, nil); {
	case verdict.IsAmbiguous && verdict.Use.Kind != paytext.UseCancelled:
		return verdict.Use.Status, newAmbiguityError(identifier, verdict.Use)
	case verdict.State == paytext.StateOpen:
		uses := evidence.ListUses()
		return uses[slices.IndexFunc(uses, func(use *paytext.Use) bool { return use.Slot == verdict.Target })].Status, nil
	case verdict.State == paytext.StateClosing:
		return &txstatus.Status{State: txstatus.StateUnknown, PaymentID: evidence.Exact.PaymentID, Cause: NewClosingError(verdict)}, nil
	case verdict.Err != nil:
		return nil, verdict.Err
	default:
		return verdict.Use.Status, nil
	}
}

func newAmbiguityError(text string, use *paytext.Use) error {
	return fmt.Errorf("%w: transaction %s has used the ID %q, which is also how payout and the custody service spell %q; "+
		"if IDs that differ only in spelling are different payments, set ExactID",
		sdkerr.ErrPaymentConflict, use.TransactionID, paytext.NormalizeID(text), text)
}

// NewClosingError explains paytext.StateClosing to a reader, which cannot use the open slots.
func NewClosingError(verdict paytext.Verdict) error {
	open := verdict.OpenSlots[0]
	return fmt.Errorf("transaction %s of ledger %s is %s, but the same ID can still be paid as payment ID %s of ledger %s; cancel the ID there to rule that out",
		verdict.Use.TransactionID, verdict.Use.LedgerID, describeEnd(verdict.Use), open.PaymentID, open.LedgerID)
}

func describeEnd(use *paytext.Use) string {
	if use.Kind == paytext.UseRefunded {
		return "refunded"
	}
	return "a cancel"
}
