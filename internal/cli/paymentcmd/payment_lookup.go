package paymentcmd

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/tracking"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/payloop"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// PaymentLookup gathers what both ledgers and the earlier releases show about the value of --id.
type PaymentLookup struct {
	App        *console.Application
	Ledger     *client.Ledger
	Identifier string
	Sender     protocol.Address
	// PublicKey is that of Sender, or nil if it is not known. IsShared means that Sender is a k-of-n account, from which
	// neither payout nor the custody service can pay.
	PublicKey *protocol.PublicKey
	IsShared  bool
	// SkipHistory is set by --history ignore.
	SkipHistory bool

	// unpaidLedgers has those on which no earlier release has used the ID. isNewNetwork means that none can have.
	unpaidLedgers []*client.Ledger
	isNewNetwork  bool
}

func newPaymentLookup(app *console.Application, ledger *client.Ledger, signer crypto.Signer, identifier string, skipHistory bool) *PaymentLookup {
	publicKey := console.GetPublicKey(signer)
	return &PaymentLookup{App: app, Ledger: ledger, Identifier: identifier, Sender: publicKey.Address(), PublicKey: &publicKey, SkipHistory: skipHistory}
}

func (l *PaymentLookup) newResolver() *payloop.Resolver {
	resolver := &payloop.Resolver{Ledger: chain.Unwrap(l.Ledger), Sender: l.Sender, Scope: paytext.ScopeBoth}
	if l.IsShared {
		resolver.NormalizeID = func(text string) string { return text }
	}
	return resolver
}

func (l *PaymentLookup) newLoop(signer crypto.Signer) *client.PaymentLoop {
	loop := l.Ledger.NewPaymentLoop(signer)
	loop.Resolver = l.newResolver()
	loop.Resolver.OnSkipped = l.printSkipped
	return loop
}

func (l *PaymentLookup) printSkipped(cause error) {
	l.App.PrintProgress("Ledger %s was not searched for the ID: %v", l.Ledger.Counterparty().ID(), cause)
}

// PaymentResult is the state of the text of one ID.
type PaymentResult struct {
	// Ledger has Status, which is that of the transaction that decides State, if there is one.
	Ledger     *client.Ledger
	Status     *client.Status
	State      paytext.State
	identifier string
	// Err is set if State is undetermined. It has the exit code.
	Err error
}

// IsUsed reports whether a block has included the transaction that decides the state.
func (r PaymentResult) IsUsed() bool { return r.Status.Included.Height != 0 }

// NewUnknownResult returns the result for an identifier about which no endpoint has answered.
func NewUnknownResult(ledger *client.Ledger, identifier string, cause error) PaymentResult {
	status := &client.Status{State: client.StateUnknown, PaymentID: protocol.DerivePaymentID(identifier), Cause: cause}
	return PaymentResult{Ledger: ledger, identifier: identifier, Status: status, State: paytext.StateUnknown, Err: cause}
}

// findEvidence also returns the refusal of a paying ledger that accepts no payment IDs yet.
func (l *PaymentLookup) findEvidence(ctx context.Context) (_ *paytext.Evidence, inactiveErr error) {
	evidence := l.newResolver().FindEvidence(ctx, []string{l.Identifier})
	inactiveErr = payloop.ClearInactiveSlots(evidence)
	e := &evidence[0]
	if state := paytext.Decide(e, nil).State; state != paytext.StatePaid {
		e.Earlier = l.findEarlierUses(ctx, state != paytext.StateOpen)
	}
	return e, inactiveErr
}

// FindResult returns the state of the ID for a payer on l.Ledger. Among several payments it prefers that of request, which may be nil.
func (l *PaymentLookup) FindResult(ctx context.Context, request *client.TransferRequest) PaymentResult {
	evidence, inactiveErr := l.findEvidence(ctx)
	result := l.newResult(l.Ledger, evidence, request)
	if result.State == paytext.StateOpen && inactiveErr != nil {
		return NewUnknownResult(l.Ledger, l.Identifier, inactiveErr)
	}
	return result
}

// FindOnEitherLedger is FindResult for a caller that does not know the paying ledger. It returns one result per ledger if the ID is open.
func (l *PaymentLookup) FindOnEitherLedger(ctx context.Context) []PaymentResult {
	first, inactiveErr := l.findEvidence(ctx)
	second := *first
	second.Exact, second.Normalized, second.OtherExact, second.OtherNormalized = first.OtherExact, first.OtherNormalized, first.Exact, first.Normalized
	second.ValidityBlocks = protocol.GetMaxValidityBlocks(l.Ledger.Counterparty().Schedule().BlockInterval)
	results := []PaymentResult{l.newResult(l.Ledger, first, nil), l.newResult(l.Ledger.Counterparty(), &second, nil)}
	for _, state := range []paytext.State{paytext.StatePaid, paytext.StateUnknown, paytext.StateRefunded, paytext.StateCancelled, paytext.StateClosing} {
		if index := slices.IndexFunc(results, func(result PaymentResult) bool { return result.State == state }); index >= 0 {
			if other := results[1-index]; state != paytext.StateClosing && results[index].IsUsed() && other.State == paytext.StateClosing {
				return []PaymentResult{l.confirmEnd(ctx, results[index], []*paytext.Evidence{first, &second}[1-index].Exact.Height)}
			}
			return results[index : index+1]
		}
	}
	open := slices.DeleteFunc(slices.Clone(results), func(result PaymentResult) bool {
		return result.State != paytext.StateOpen || result.Status.UnusedHeight == 0
	})
	if len(open) == 0 {
		return []PaymentResult{NewUnknownResult(l.Ledger, l.Identifier, cmp.Or(inactiveErr, results[0].Err, results[1].Err))}
	}
	return open
}

// confirmEnd returns end, a cancel or a refund on one ledger, unless a payment that was signed before it can still execute on the
// other ledger, where the ID is unused up to unusedHeight. No lookup sees such a payment.
func (l *PaymentLookup) confirmEnd(ctx context.Context, end PaymentResult, unusedHeight uint64) PaymentResult {
	other := end.Ledger.Counterparty()
	if validityBlocks := protocol.GetMaxValidityBlocks(other.Schedule().BlockInterval); unusedHeight > validityBlocks {
		// Whatever was signed before this block has expired.
		header, err := other.GetHeader(ctx, unusedHeight-validityBlocks)
		if err == nil && header.Time().After(end.Status.Included.Time) {
			return end
		}
	}
	if balances, err := other.GetBalances(ctx, l.Sender); err == nil && len(balances.Coins) == 0 {
		return end
	}
	result := NewUnknownResult(end.Ledger, l.Identifier, fmt.Errorf(
		"the ID is %s on ledger %s, but a payment from ledger %s may be pending for up to %s; pass the paying ledger as --ledger",
		end.State, end.Ledger.ID(), other.ID(), protocol.MaxValidity))
	result.State, result.Err = paytext.StateClosing, console.NewExitError(console.ExitUndetermined, result.Err)
	return result
}

func (l *PaymentLookup) newResult(ledger *client.Ledger, evidence *paytext.Evidence, request *client.TransferRequest) PaymentResult {
	verdict := paytext.Decide(evidence, func(use *paytext.Use) bool {
		return request == nil || (use.LedgerID == ledger.ID() && ledger.MatchPayment(use.Status, *request))
	})
	result := NewUnknownResult(ledger, l.Identifier, verdict.Err)
	switch use := verdict.Use; verdict.State {
	case paytext.StateUnknown:
	case paytext.StateOpen:
		result.Err, result.Status.Cause, result.Status.PaymentID = nil, nil, verdict.Target.PaymentID
		if result.Status.UnusedHeight = evidence.Exact.Height; verdict.Target != evidence.Exact.Slot {
			result.Status.UnusedHeight = evidence.Normalized.Height
		}
		if verdict.Err != nil && ledger == l.Ledger {
			l.printSkipped(verdict.Err)
		}
	case paytext.StateReserved:
		result.Err = fmt.Errorf("%w; finish that run of payout or the custody service, or run status or cancel with --ledger %s", verdict.Err, use.Target.LedgerID)
	case paytext.StateClosing:
		result.Status.Cause = payloop.NewClosingError(verdict)
		result.Err = console.NewExitError(console.ExitUndetermined, result.Status.Cause)
	default:
		if result.Status = use.Status; use.LedgerID != ledger.ID() {
			result.Ledger = ledger.Counterparty()
		}
	}
	result.State = verdict.State
	result.selectSpelling()
	return result
}

// selectSpelling sets the identifier to the spelling that has the payment ID of the status.
func (r *PaymentResult) selectSpelling() {
	if normalized := paytext.NormalizeID(r.identifier); r.Status.PaymentID == protocol.DerivePaymentID(normalized) {
		r.identifier = normalized
	}
}

// RetryOutages calls attempt until it ends without an outage. It reports each outage to onRetry.
func RetryOutages(ctx context.Context, onRetry func(cause error), attempt func() error) error {
	for {
		err := attempt()
		if !IsOutage(err) || errors.Is(err, client.ErrPaymentUnproven) || ctx.Err() != nil {
			return err
		}
		onRetry(err)
		if err := poll.Sleep(ctx, tracking.DisseminationDelay); err != nil {
			return err
		}
	}
}

// IsOutage reports whether err may end without any action. A ledger that does not accept payment IDs yet is no outage.
func IsOutage(err error) bool {
	return errors.Is(err, client.ErrUnavailable) && protocol.GetRejectionCode(err) == ""
}

// ResolveSignedStatus replaces the result of a query or a wait for transaction, if that is a claim, a cancel or a refund of its payment
// ID. Those do not show that the ID's text is unpaid. A file lacks that text, so only a claim reveals its other spelling.
func ResolveSignedStatus(
	ctx context.Context, ledger *client.Ledger, transaction *protocol.Transaction, status *client.Status, err error,
) (*client.Status, error) {
	if transaction == nil || transaction.PaymentID.IsZero() || status == nil || (err != nil && !errors.Is(err, client.ErrPaymentConflict)) {
		return status, err
	}
	use := paytext.NewUse(paytext.Slot{}, cmp.Or(status.Winner, status), nil)
	if use.Kind == paytext.UsePaid || use.Kind == paytext.UseNone {
		return status, err
	}
	resolver := &payloop.Resolver{Ledger: chain.Unwrap(ledger), Sender: transaction.Sender(), Scope: paytext.ScopeBoth}
	evidence := resolver.FindSlots(ctx, transaction.PaymentID, cmp.Or(use.Target.PaymentID, transaction.PaymentID))
	unknown := &client.Status{ID: status.ID, State: client.StateUnknown, PaymentID: transaction.PaymentID}
	switch verdict := paytext.Decide(&evidence, nil); {
	case verdict.State == paytext.StateOpen:
		unknown.Cause = fmt.Errorf("transaction %s has reserved the ID for payout or the custody service, which may still pay it; run status or cancel with --id", use.TransactionID)
	case verdict.State == paytext.StateClosing:
		unknown.Cause = payloop.NewClosingError(verdict)
	case verdict.Err != nil:
		unknown.Cause = verdict.Err
		return unknown, verdict.Err
	case verdict.State == paytext.StatePaid && verdict.Use.LedgerID != ledger.ID():
		unknown.Cause = fmt.Errorf("%w: transaction %s of ledger %s", client.ErrPaymentConflict, verdict.Use.TransactionID, verdict.Use.LedgerID)
		return unknown, unknown.Cause
	case use.Kind != paytext.UseClaim:
		return status, err
	default:
		return txstatus.DescribeLoser(status.ID, transaction, verdict.Use.Status), nil
	}
	return unknown, console.NewExitError(console.ExitUndetermined, unknown.Cause)
}
