package paytext

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// UseKind says what has used a slot.
type UseKind string

const (
	// UseUnknown means that the slot could not be read.
	UseUnknown UseKind = "unknown"
	// UseUnproven means that a quorum attests a use, and that no block shows it.
	UseUnproven UseKind = "unproven"
	// UseNone means that the slot is unused up to Use.Height.
	UseNone UseKind = "none"
	// UseClaim names the slot Use.Target.
	UseClaim UseKind = "claim"
	// UseCancelled is a cancel.
	UseCancelled UseKind = "cancelled"
	// UseRefunded is a refunded transfer.
	UseRefunded UseKind = "refunded"
	// UsePaid is a send, or a transfer that is not known to be refunded.
	UsePaid UseKind = "paid"
)

// Use is what is known about one slot, or about a payment of a release without payment IDs. The latter has no PaymentID.
type Use struct {
	Slot
	Kind UseKind
	// Height is that of the transaction or, with UseNone, of the attestation.
	Height        uint64
	Target        Slot
	TransactionID protocol.Hash
	// Status is nil for a slot that was not determined, and for a payment without a payment ID.
	Status *txstatus.Status
	// Err is set with UseUnknown and UseUnproven.
	Err error
}

// NewUse converts the result of a lookup of slot. status is nil if that has failed with err.
func NewUse(slot Slot, status *txstatus.Status, err error) Use {
	switch {
	case status == nil && sdkerr.IsUnprovenUse(err):
		return Use{Slot: slot, Kind: UseUnproven, Err: err}
	case status == nil:
		return Use{Slot: slot, Kind: UseUnknown, Err: err}
	case status.Included.Height == 0:
		return Use{Slot: slot, Kind: UseNone, Height: status.UnusedHeight, Status: status}
	}
	use := Use{Slot: slot, Kind: UsePaid, Height: status.Included.Height, TransactionID: status.ID, Status: status}
	packet := &status.Packet
	switch target, isClaim := parseClaim(packet.Sender, packet.Receiver, packet.Amount, packet.Memo); {
	case isClaim && status.Kind == protocol.OperationSend:
		use.Kind, use.Target = UseClaim, target
	case status.State == txstatus.StateCancelled:
		use.Kind = UseCancelled
	case status.State == txstatus.StateRefunded:
		use.Kind = UseRefunded
	}
	return use
}

// Scope is how far the uniqueness of a text reaches for one program.
type Scope string

const (
	// ScopeLedger reads only the paying ledger. The SDKs have it, and it is the default.
	ScopeLedger Scope = ""
	// ScopeBoth also reads the other ledger, but pays without it if that does not answer. Commands with --id have it.
	ScopeBoth Scope = "both"
	// ScopeExclusive needs both ledgers, and claims the text on the home ledger. payout and the custody service have it.
	ScopeExclusive Scope = "exclusive"
)

// Evidence is all that a program knows about one text.
type Evidence struct {
	Scope Scope
	// SignsNormalized means that the program pays in the slot of Normalized, and so must claim that of Exact.
	SignsNormalized bool
	// Home is needed only with ScopeExclusive. HomeOwn must be known before the slots are read, and HomeUndecided afterwards.
	Home Home
	// ValidityBlocks is the longest validity of a transaction without an account sequence, on the paying ledger.
	ValidityBlocks uint64

	// Exact and Normalized are on the paying ledger. They are equal if the spellings are.
	Exact      Use
	Normalized Use
	// OtherExact and OtherNormalized are zero with ScopeLedger.
	OtherExact      Use
	OtherNormalized Use
	// Earlier has the payments without a payment ID, and a UseUnknown for any other fact that could not be read.
	Earlier []Use
}

// ListUses returns each distinct slot, with those of the paying ledger first, and then e.Earlier.
func (e *Evidence) ListUses() []*Use {
	uses := []*Use{&e.Exact, &e.Normalized}
	if e.Scope != ScopeLedger {
		uses = append(uses, &e.OtherExact, &e.OtherNormalized)
	}
	uses = slices.CompactFunc(uses, func(left, right *Use) bool { return left.Slot == right.Slot })
	for index := range e.Earlier {
		uses = append(uses, &e.Earlier[index])
	}
	return uses
}

// State is the state of a text.
type State string

const (
	// StateOpen means that no transaction has paid or ended the text. A pending one still may.
	StateOpen State = "open"
	// StatePaid includes a transfer in flight.
	StatePaid State = "paid"
	// StateUnknown means that something which could not be read may have paid the text.
	StateUnknown State = "unknown"
	// StateReserved means that a claim names an open slot in which this program does not pay.
	StateReserved State = "reserved"
	// StateClosing means that the text is cancelled or refunded in one slot, but can still be paid in another.
	StateClosing State = "closing"
	// StateCancelled is final: the text is not paid, and no slot is left in which it could be.
	StateCancelled State = "cancelled"
	// StateRefunded is StateCancelled after a refunded transfer.
	StateRefunded State = "refunded"
)

// Verdict is the result of Decide.
type Verdict struct {
	State State
	// Use is the payment, the refund, the cancel, the claim or the unread slot that decides State. It is nil in StateOpen.
	Use *Use
	// IsAmbiguous means that Use has the normalized spelling, and that nothing ties it to the exact one. It is either that of
	// release 0.4.0 for this text, or that of an SDK for another text.
	IsAmbiguous bool
	// Err explains StateUnknown and StateReserved. In StateOpen, it says why the other ledger was not read.
	Err error
	// OpenSlots has the slots that a cancel of the text must use.
	OpenSlots []Slot

	// In StateOpen, the program may sign its payment for Target once Claims is empty and NeedsHome is false.
	Target Slot
	// Claims has the slots that it must first claim for Target.
	Claims []Slot
	// NeedsHome means that the key has no home ledger yet.
	NeedsHome bool
}

// IsPayable reports whether the payment may be signed for v.Target now.
func (v *Verdict) IsPayable() bool { return v.State == StateOpen && len(v.Claims) == 0 && !v.NeedsHome }

// Decide returns the state of a text. Among several payments it prefers one that isMatch accepts. isMatch may be nil.
func Decide(e *Evidence, isMatch func(*Use) bool) Verdict {
	uses := e.ListUses()
	isUnread := func(use *Use) bool { return use.Kind == UseUnknown || use.Kind == UseUnproven }
	if payment := findUse(uses, func(use *Use) bool { return use.Kind == UsePaid && (isMatch == nil || isMatch(use)) }); payment != nil {
		return e.newVerdict(StatePaid, payment)
	}
	if payment := findKind(uses, UsePaid); payment != nil && !isUnread(&e.Exact) && !isUnread(&e.Normalized) {
		return e.newVerdict(StatePaid, payment)
	}
	end := cmp.Or(findKind(uses, UseRefunded), findKind(uses, UseCancelled))
	reserving, cyclic := e.followClaims(uses)
	isOptional := func(use *Use) bool {
		return e.Scope == ScopeBoth && end == nil && reserving == nil && (use == &e.OtherExact || use == &e.OtherNormalized)
	}
	unread := cmp.Or(findKind(uses, UseUnproven), findUse(uses, func(use *Use) bool { return isUnread(use) && !isOptional(use) }))
	if end == nil && cyclic != nil {
		end = convertToCancel(*cyclic)
	}
	var verdict Verdict
	switch open := e.listOpenSlots(); {
	case unread != nil:
		verdict = Verdict{State: StateUnknown, Use: unread, Err: unread.Err}
	case reserving != nil:
		return Verdict{State: StateReserved, Use: reserving, Err: fmt.Errorf("%w: transaction %s has reserved it for payment ID %s of ledger %s",
			sdkerr.ErrPaymentConflict, reserving.TransactionID, reserving.Target.PaymentID, reserving.Target.LedgerID)}
	case end == nil:
		verdict = e.planPayment()
		if skipped := findKind(uses, UseUnknown); skipped != nil {
			verdict.Err = skipped.Err
		}
	case len(open) > 0:
		verdict = e.newVerdict(StateClosing, end)
	case end.Kind == UseRefunded:
		return e.newVerdict(StateRefunded, end)
	default:
		return e.newVerdict(StateCancelled, end)
	}
	verdict.OpenSlots = e.listOpenSlots()
	return verdict
}

func findUse(uses []*Use, isSelected func(*Use) bool) *Use {
	if index := slices.IndexFunc(uses, isSelected); index >= 0 {
		return uses[index]
	}
	return nil
}

func findKind(uses []*Use, kind UseKind) *Use {
	return findUse(uses, func(use *Use) bool { return use.Kind == kind })
}

func (e *Evidence) newVerdict(state State, use *Use) Verdict {
	isAmbiguous := use == &e.Normalized && e.Exact.Kind != UseClaim && !e.SignsNormalized
	return Verdict{State: state, Use: use, IsAmbiguous: isAmbiguous}
}

// followClaims returns a claim whose chain ends in a slot that may be open, other than the normalized one of the paying ledger.
// It also returns a claim whose chain never ends, which two payers cause if each claims the text on the other's ledger.
func (e *Evidence) followClaims(uses []*Use) (reserving, cyclic *Use) {
	starts := []*Use{&e.Exact, &e.Normalized}
	if e.Scope == ScopeExclusive {
		starts = append(starts, &e.OtherNormalized)
	}
	for _, claim := range starts {
		for stepCount := 0; claim.Kind == UseClaim; stepCount++ {
			next := findUse(uses, func(use *Use) bool { return use.Slot == claim.Target })
			if next == nil || next.Kind == UseUnknown || (next.Kind == UseNone && next.Slot != e.Normalized.Slot) {
				return claim, nil
			}
			if claim = next; stepCount == len(uses) {
				cyclic = &e.Normalized
				break
			}
		}
	}
	return nil, cyclic
}

func convertToCancel(claim Use) *Use {
	if claim.Kind = UseCancelled; claim.Status != nil {
		claim.Status = new(*claim.Status)
		claim.Status.State = txstatus.StateCancelled
	}
	return &claim
}

// listOpenSlots returns the slots in which the text can still be paid from the paying ledger or, with ScopeExclusive, by any
// program with that scope.
func (e *Evidence) listOpenSlots() (open []Slot) {
	if e.Exact.Kind == UseNone {
		open = append(open, e.Exact.Slot)
	}
	// Once the exact slot has ended, nobody can claim it. Only a transaction that release 0.4.0 signed before can then pay the text.
	hasExpired := !e.SignsNormalized && (e.Exact.Kind == UseCancelled || e.Exact.Kind == UseRefunded) &&
		e.Normalized.Height >= e.Exact.Height+e.ValidityBlocks
	if e.Normalized.Kind == UseNone && e.Normalized.Slot != e.Exact.Slot && !hasExpired {
		open = append(open, e.Normalized.Slot)
	}
	if e.needsOtherSlot() {
		open = append(open, e.OtherNormalized.Slot)
	}
	return open
}

func (e *Evidence) needsOtherSlot() bool {
	return e.Scope == ScopeExclusive && e.Home == HomeOther && e.OtherNormalized.Kind == UseNone
}

func (e *Evidence) planPayment() Verdict {
	verdict := Verdict{State: StateOpen, Target: e.Exact.Slot}
	if e.SignsNormalized || e.Exact.Kind == UseClaim {
		verdict.Target = e.Normalized.Slot
	}
	if verdict.Target != e.Exact.Slot && e.Exact.Kind == UseNone {
		verdict.Claims = append(verdict.Claims, e.Exact.Slot)
	}
	if e.needsOtherSlot() {
		verdict.Claims = append(verdict.Claims, e.OtherNormalized.Slot)
	}
	verdict.NeedsHome = e.Scope == ScopeExclusive && e.Home != HomeOwn && e.Home != HomeOther
	return verdict
}
