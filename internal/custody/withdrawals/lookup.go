package withdrawals

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/httpapi"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/protocol"
)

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

// finding is what the ledgers show about one withdrawal ID.
type finding struct {
	// uses has several entries only if another program has used the ID too.
	uses []*use
	// err means that there may be further uses.
	err error
}

// selectUse returns the payment of content, or else any payment, or else a cancellation. It returns nil without an error only
// if no transaction has used the ID.
func (f *finding) selectUse(w *Withdrawal) (*use, error) {
	if index := slices.IndexFunc(f.uses, func(u *use) bool { return u.isPaymentOf(w) }); index >= 0 {
		return f.uses[index], nil
	}
	if index := slices.IndexFunc(f.uses, func(u *use) bool { return !u.isEmpty() }); index >= 0 && (f.err == nil || w.isEmpty()) {
		return f.uses[index], nil
	}
	if f.err != nil || len(f.uses) == 0 {
		return nil, f.err
	}
	return f.uses[0], nil
}

// finder looks withdrawals up on both ledgers.
type finder struct {
	ledgers [2]*client.Ledger
	sender  protocol.Address
	// earlier has nil entries if no earlier release has paid from the hot wallet.
	earlier [2]*earlierSearch
}

func newFinder(options Options, publicKey protocol.PublicKey) (f *finder, err error) {
	f = &finder{ledgers: options.Client.Ledgers(), sender: publicKey.Address()}
	for index, ledger := range f.ledgers {
		if f.earlier[index], err = newEarlierSearch(options, ledger, publicKey); err != nil {
			return nil, err
		}
	}
	return f, nil
}

// findUses returns one finding for each of withdrawals, of which it needs the ID and, if it is known, the content.
func (f *finder) findUses(ctx context.Context, withdrawals []*Withdrawal) []finding {
	var byLedger [2][]finding
	var group sync.WaitGroup
	for index, ledger := range f.ledgers {
		group.Go(func() {
			byLedger[index] = f.findPaymentIDs(ctx, ledger, withdrawals)
			if f.earlier[index] != nil {
				f.earlier[index].addUses(ctx, withdrawals, byLedger[index])
			}
		})
	}
	group.Wait()
	findings := byLedger[0]
	for index, other := range byLedger[1] {
		findings[index] = finding{append(findings[index].uses, other.uses...), cmp.Or(findings[index].err, other.err)}
	}
	return findings
}

// findPaymentIDs looks up the key of each withdrawal. The SDK and `proofrelay transfer --id` derive a payment ID from the exact
// spelling, so it looks that up too.
func (f *finder) findPaymentIDs(ctx context.Context, ledger *client.Ledger, withdrawals []*Withdrawal) []finding {
	var ids []protocol.PaymentID
	var owners []int
	for index, w := range withdrawals {
		for _, text := range slices.Compact([]string{BuildKey(w.ID), w.ID}) {
			ids, owners = append(ids, protocol.DerivePaymentID(text)), append(owners, index)
		}
	}
	statuses, err := ledger.FindPayments(ctx, f.sender, ids)
	findings := make([]finding, len(withdrawals))
	for index, status := range statuses {
		failure := err
		if status == nil && errors.Is(err, client.ErrUsedInGenesis) {
			// The error of a list is that of its first undetermined ID, and this one is final.
			single, singleErr := ledger.FindPayments(ctx, f.sender, ids[index:index+1])
			status, failure = single[0], singleErr
		}
		switch finding := &findings[owners[index]]; {
		case status == nil:
			finding.err = convertLookupError(ledger, failure)
		case status.Included.Height != 0:
			finding.uses = append(finding.uses, newUse(ledger, status))
		}
	}
	return findings
}

func convertLookupError(ledger *client.Ledger, err error) error {
	if errors.Is(err, client.ErrUsedInGenesis) || errors.Is(err, migrate.ErrUnattributedPayment) {
		return httpapi.Errorf(http.StatusConflict, httpapi.CodeConflict, "ledger %s: %v", ledger.ID(), err)
	}
	return newUnavailableError(fmt.Errorf("look up the ID on ledger %s: %w", ledger.ID(), err))
}

func newUnavailableError(cause error) error {
	return httpapi.Errorf(http.StatusServiceUnavailable, httpapi.CodeUnavailable, "%v", cause)
}

// lookUpUnknownIDs answers for IDs that the database lacks. It stores nothing.
func (s *Service) lookUpUnknownIDs(ctx context.Context, calls []*call[string, *Withdrawal]) {
	withdrawals := make([]*Withdrawal, len(calls))
	for index, c := range calls {
		withdrawals[index] = &Withdrawal{ID: c.input}
	}
	for index, finding := range s.finder.findUses(ctx, withdrawals) {
		c := calls[index]
		switch u, err := finding.selectUse(withdrawals[index]); {
		case err != nil:
			c.err = err
		case u == nil:
			c.err = httpapi.Errorf(http.StatusNotFound, httpapi.CodeNotFound, "neither the database nor a finalized block has withdrawal %s, "+
				"but it may still be paid; repeat its PUT, or DELETE it to rule out a payment", protocol.QuoteText(c.input))
		default:
			c.output = &Withdrawal{ID: c.input, Content: u.Content, Progress: u.Progress}
		}
	}
}
