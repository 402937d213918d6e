package withdrawals

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/payoutstore"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/protocol"
)

// Values of EarlierPayments.Program.
const (
	ProgramExchange = "exchange"
	ProgramPayout   = "payout"
	ProgramNone     = "none"
)

var programs = []string{ProgramExchange, ProgramPayout, ProgramNone}

// EarlierPayments describes what the hot wallet paid before payment IDs existed. It has no effect on a network that began at
// protocol version 4.
type EarlierPayments struct {
	// Program is the one of releases 0.1.0 to 0.3.0 that paid.
	Program string `toml:"program,omitempty"`
	// FirstHeights has payout.Options.FirstHeight by ledger ID.
	FirstHeights map[string]uint64 `toml:"first_heights,omitempty"`
}

// BuildStoreName returns the name of the payoutstore that has what program paid on a ledger. The programs index their payments differently.
func BuildStoreName(ledgerID, program string) string { return ledgerID + "/" + program }

// earlierSearch finds the payments without a payment ID on one ledger.
type earlierSearch struct {
	ledger     *client.Ledger
	mutex      sync.Mutex
	search     migrate.Search
	hasProgram bool
	// isPrepared means that search has its LastHeight and its functions.
	isPrepared bool
}

// newEarlierSearch returns nil if options rule out such a payment.
func newEarlierSearch(options Options, ledger *client.Ledger, sender protocol.PublicKey) (*earlierSearch, error) {
	config := options.Config.EarlierPayments
	for ledgerID := range config.FirstHeights {
		if _, err := options.Client.GetLedger(ledgerID); err != nil {
			return nil, fmt.Errorf("earlier_payments.first_heights: %w", err)
		}
	}
	if config.Program != "" && !slices.Contains(programs, config.Program) {
		return nil, fmt.Errorf("earlier_payments.program is %q, expected one of %q", config.Program, programs)
	}
	if options.IsNewKey || config.Program == ProgramNone {
		return nil, nil
	}
	return &earlierSearch{ledger: ledger, hasProgram: config.Program != "", search: migrate.Search{
		Ledger: chain.Unwrap(ledger), Sender: sender, Store: payoutstore.New(options.DB, BuildStoreName(ledger.ID(), config.Program)), FirstHeight: config.FirstHeights[ledger.ID()],
		IsMemoID: config.Program == ProgramExchange,
		OnHistory: func(height, lastHeight uint64) {
			options.Logger.Info("reading the payments of earlier releases", "ledger", ledger.ID(), "height", height, "last_height", lastHeight)
		},
	}}, nil
}

// prepareSearch gives the search the spellings of IDs that its program used.
func (e *earlierSearch) prepareSearch(ctx context.Context) error {
	firstHeight, err := payout.QueryFirstPaymentIDHeight(ctx, e.ledger)
	if err != nil {
		return err
	}
	if e.search.LastHeight = firstHeight - 1; e.search.LastHeight > 0 && !e.hasProgram {
		return fmt.Errorf("the network began before protocol version 4, so withdrawals.earlier_payments.program must be one of %q, "+
			"to name the program that paid from this key before", programs)
	}
	e.search.NormalizeID = func(id string) string { return id }
	e.search.ListPaymentIDs = func(id string) []string { return []string{id} }
	if !e.search.IsMemoID && e.search.LastHeight > 0 {
		ids, err := migrate.LoadDistinctIDs(e.search.Store, BuildKey)
		if err != nil {
			return err
		}
		// A backend does not rewrite its IDs as a spreadsheet does, so an equal payment with another ID is another withdrawal.
		e.search.NormalizeID, e.search.ListPaymentIDs, e.search.AllowRepeats = ids.NormalizeID, ids.ListPaymentIDs, true
	}
	e.isPrepared = true
	return nil
}

func (e *earlierSearch) findPayments(ctx context.Context, withdrawals []*Withdrawal) ([]migrate.Finding, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isPrepared {
		if err := e.prepareSearch(ctx); err != nil {
			return nil, err
		}
	}
	if e.search.LastHeight == 0 {
		return make([]migrate.Finding, len(withdrawals)), nil
	}
	converted := make([]migrate.Withdrawal, len(withdrawals))
	for index, w := range withdrawals {
		if converted[index] = migrate.Withdrawal(w.convertToPayout(w.ID)); e.search.IsMemoID {
			converted[index].Memo = w.ID
		}
	}
	findings, _, err := e.search.FindPayments(ctx, converted)
	return findings, err
}

// findEach returns one finding for each of withdrawals, also after a failure.
func (e *earlierSearch) findEach(ctx context.Context, withdrawals []*Withdrawal) []migrate.Finding {
	// A search attributes each payment to one withdrawal, so it gets each ID once.
	positions := make(map[string]int)
	var distinct []*Withdrawal
	for _, w := range withdrawals {
		if _, isListed := positions[w.ID]; !isListed {
			positions[w.ID], distinct = len(distinct), append(distinct, w)
		}
	}
	results, err := e.findPayments(ctx, distinct)
	findings := make([]migrate.Finding, len(withdrawals))
	for index, w := range withdrawals {
		if findings[index].Err = err; err == nil {
			findings[index] = results[positions[w.ID]]
		}
	}
	return findings
}
