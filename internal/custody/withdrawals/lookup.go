package withdrawals

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/httpapi"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/payloop"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/protocol"
)

// paytext.Decide says what the ledgers show about an ID. This file only gathers its evidence, and converts its verdict to a row.

// use is a proven transaction that has a withdrawal's ID.
type use struct {
	Content
	Progress
	// status is nil for a payment of a release without payment IDs.
	status *client.Status
}

// newUse takes the status of an included transaction of ledger.
func newUse(ledger *client.Ledger, status *client.Status) *use {
	u := &use{
		Content:  Content{Ledger: ledger.ID()},
		Progress: Progress{State: StateCancelled, TransactionID: status.ID, SavedHeight: status.Included.Height, Fee: status.Fee, savedLedgerID: ledger.ID()},
		status:   status,
	}
	if status.State == client.StateCancelled {
		return u
	}
	if status.Kind == protocol.OperationTransfer {
		ledger = ledger.Counterparty()
	}
	u.State = State(migrate.ConvertState(status.State))
	u.Receiver = protocol.FormatAddress(ledger.ID(), status.Packet.Receiver)
	u.Denom, u.Amount, u.Memo = status.Packet.Denom, status.Packet.Amount, status.Packet.Memo
	return u
}

// isPaymentOf reports whether u pays w. The service uses no channel but the default one.
func (u *use) isPaymentOf(w *Withdrawal) bool {
	return !u.isEmpty() && u.satisfies(w.ID, w.Content) && (u.status == nil || u.status.ChannelID == 0)
}

// finding is the verdict about one withdrawal's ID, for one paying ledger.
type finding struct {
	state paytext.State
	// use is the payment, the refund or the cancellation. It is set in paytext.StateClosing too, which is not final.
	use *use
	// otherLedgerID names the other ledger if that has the cancellation of paytext.StateClosing, or the open slot of paytext.StateReserved.
	otherLedgerID string
	// cancelLedgerID is set by confirmCancellations, to the ledger that must cancel the ID next.
	cancelLedgerID string
	// err is set in paytext.StateUnknown and paytext.StateReserved, and has the status of a response.
	err error
}

// isDecided reports whether use is true of the whole ID.
func (f *finding) isDecided() bool { return f.use != nil && f.state != paytext.StateClosing }

// finder looks withdrawals up on both ledgers.
type finder struct {
	ledgers   map[string]*client.Ledger
	resolvers map[string]*payloop.Resolver
	// earlier is empty if no earlier release has paid from the hot wallet.
	earlier []*earlierSearch
}

func newFinder(options Options, publicKey protocol.PublicKey) (*finder, error) {
	f := &finder{ledgers: make(map[string]*client.Ledger), resolvers: make(map[string]*payloop.Resolver)}
	for _, ledger := range options.Client.Ledgers() {
		f.ledgers[ledger.ID()] = ledger
		f.resolvers[ledger.ID()] = &payloop.Resolver{
			Ledger: chain.Unwrap(ledger), Sender: publicKey.Address(), NormalizeID: BuildKey, Scope: paytext.ScopeExclusive,
		}
		search, err := newEarlierSearch(options, ledger, publicKey)
		if err != nil {
			return nil, err
		} else if search != nil {
			f.earlier = append(f.earlier, search)
		}
	}
	return f, nil
}

// findUses returns one finding for each of withdrawals, of which it needs the ID and, if it is known, the content.
func (f *finder) findUses(ctx context.Context, ledgerID string, withdrawals []*Withdrawal) []finding {
	if len(withdrawals) == 0 {
		return nil
	}
	ids := make([]string, len(withdrawals))
	for index, w := range withdrawals {
		ids[index] = w.ID
	}
	earlier := make([][]migrate.Finding, len(f.earlier))
	var group sync.WaitGroup
	for index, search := range f.earlier {
		group.Go(func() { earlier[index] = search.findEach(ctx, withdrawals) })
	}
	evidence := f.resolvers[ledgerID].FindEvidence(ctx, ids)
	group.Wait()
	findings := make([]finding, len(withdrawals))
	for index, w := range withdrawals {
		e := &evidence[index]
		var records []migrate.Record
		for searchIndex, search := range f.earlier {
			result := &earlier[searchIndex][index]
			e.Earlier, records = append(e.Earlier, result.ListUses(search.ledger.ID())...), append(records, result.Records...)
		}
		verdict := paytext.Decide(e, func(candidate *paytext.Use) bool {
			return w.isEmpty() || f.convertUse(candidate, records).isPaymentOf(w)
		})
		findings[index] = f.convertVerdict(ledgerID, verdict, records)
	}
	return findings
}

// convertUse takes a transaction that is no claim. records has it if it has no payment ID.
func (f *finder) convertUse(source *paytext.Use, records []migrate.Record) *use {
	if source.Status != nil {
		return newUse(f.ledgers[source.LedgerID], source.Status)
	}
	u := &use{Content: Content{Ledger: source.LedgerID}, Progress: Progress{TransactionID: source.TransactionID}}
	for _, record := range records {
		if record.TransactionID == source.TransactionID {
			u.Receiver, u.Denom, u.Amount, u.Memo = migrate.NormalizeAddress(record.Receiver), record.Denom, record.Amount, record.Memo
			u.State = State(record.State)
		}
	}
	return u
}

func (f *finder) convertVerdict(ledgerID string, verdict paytext.Verdict, records []migrate.Record) finding {
	result := finding{state: verdict.State}
	switch verdict.State {
	case paytext.StateOpen:
	case paytext.StateUnknown:
		result.err = convertLookupError(verdict.Err)
	case paytext.StateReserved:
		result.err = convertLookupError(verdict.Err)
		result.otherLedgerID = verdict.Use.Target.LedgerID
	default:
		result.use = f.convertUse(verdict.Use, records)
		if verdict.State == paytext.StateClosing {
			result.otherLedgerID = verdict.Use.LedgerID
		}
	}
	if result.otherLedgerID == ledgerID || f.ledgers[result.otherLedgerID] == nil {
		result.otherLedgerID = ""
	}
	return result
}

// findUnstored is findUses for withdrawals that have no row, each of which names its paying ledger. No transaction of this service
// pays them, so a refund or a cancellation that is final for the other ledger needs no transaction on theirs.
func (f *finder) findUnstored(ctx context.Context, withdrawals []*Withdrawal) []finding {
	findings := make([]finding, len(withdrawals))
	findGrouped := func(getLedgerID func(index int) string, applyResult func(index int, result finding)) {
		indexes, groups := make(map[string][]int), make(map[string][]*Withdrawal)
		for index, w := range withdrawals {
			if ledgerID := getLedgerID(index); ledgerID != "" {
				indexes[ledgerID], groups[ledgerID] = append(indexes[ledgerID], index), append(groups[ledgerID], w)
			}
		}
		var lookups sync.WaitGroup
		for ledgerID, group := range groups {
			lookups.Go(func() {
				for position, result := range f.findUses(ctx, ledgerID, group) {
					applyResult(indexes[ledgerID][position], result)
				}
			})
		}
		lookups.Wait()
	}
	findGrouped(func(index int) string { return withdrawals[index].Ledger }, func(index int, result finding) { findings[index] = result })
	findGrouped(func(index int) string { return findings[index].otherLedgerID }, func(index int, result finding) {
		if result.isDecided() {
			findings[index] = result
		}
	})
	return findings
}

func convertLookupError(err error) error {
	if errors.Is(err, client.ErrUsedInGenesis) || errors.Is(err, migrate.ErrUnattributedPayment) || errors.Is(err, client.ErrPaymentConflict) {
		return httpapi.Errorf(http.StatusConflict, httpapi.CodeConflict, "%v", err)
	}
	return newUnavailableError(fmt.Errorf("look up the ID: %w", err))
}

func newUnavailableError(cause error) error {
	return httpapi.Errorf(http.StatusServiceUnavailable, httpapi.CodeUnavailable, "%v", cause)
}

// lookUpUnknownIDs answers for IDs that the database lacks. It stores nothing.
func (s *Service) lookUpUnknownIDs(ctx context.Context, calls []*call[string, *Withdrawal]) {
	withdrawals := make([]*Withdrawal, len(calls))
	for index, c := range calls {
		withdrawals[index] = &Withdrawal{ID: c.input, Content: Content{Ledger: s.policy.ledgerIDs[0]}}
	}
	for index, result := range s.findUnstored(ctx, withdrawals) {
		switch c := calls[index]; {
		case result.isDecided():
			c.output = &Withdrawal{ID: c.input, Content: result.use.Content, Progress: result.use.Progress}
		case result.state == paytext.StateUnknown:
			c.err = result.err
		default:
			c.err = httpapi.Errorf(http.StatusNotFound, httpapi.CodeNotFound, "neither the database nor a finalized block has the outcome of withdrawal %s, "+
				"which may still be paid; repeat its PUT, or DELETE it to rule out a payment", protocol.QuoteText(c.input))
		}
	}
}
