// Package payout pays a list of withdrawals exactly once, although the process can be killed at any
// instruction.
//
// Two rules give that. A signed transaction is synced to the journal before it is submitted, so the
// journal knows every transaction that can pay. It is replaced only after a proof that it never will.
// A rejection, a timeout and an unknown status are no such proof.
//
// The journal itself can be lost or old. Rows are therefore signed only in a client.SigningWindow, after a search
// of all earlier blocks.
package payout

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

const retryInterval = time.Second

// Options describes one run.
type Options struct {
	Ledger      *client.Ledger
	Key         protocol.PrivateKey
	JournalPath string
	History     HistoryMode
	// Window must be equal in all runs for one sender, so the command has no flag for it.
	Window client.WindowOptions
	// OnProgress receives every entry before the first round and after each, with the outage that ended the
	// round early, or nil.
	OnProgress func(entries []*Entry, outage error)
}

// payer advances all entries together, in one round per block.
type payer struct {
	Options
	journal *journal
	entries []*Entry
	history senderHistory
}

// Run returns one entry per withdrawal once each is final or has a Failure. It waits through outages. After
// an error it returns the entries as far as they came, or none if this run signed and submitted nothing.
func Run(ctx context.Context, withdrawals []Withdrawal, options Options) (_ []*Entry, err error) {
	p := &payer{Options: options}
	networkID := p.Ledger.Identity().NetworkID
	if networkID.IsZero() {
		return nil, client.ErrNetworkFileOutdated
	}
	if p.journal, err = openJournal(p.JournalPath, networkID, protocol.FormatAddress(p.Ledger.ID(), p.Key.Address())); err != nil {
		return nil, fmt.Errorf("journal %s: %w", p.JournalPath, err)
	}
	defer func() { err = errors.Join(err, p.journal.database.Close()) }()
	if p.entries, err = p.journal.loadEntries(withdrawals); err != nil {
		return nil, fmt.Errorf("journal %s: %w", p.JournalPath, err)
	}
	if err := p.initializeHistory(ctx); err != nil {
		return nil, err
	}
	if err := p.reconcileWithHistory(ctx, p.history.nextHeight); err != nil {
		return nil, err
	}
	if err := p.checkFunds(ctx); err != nil {
		return nil, err
	}
	return p.entries, p.runRounds(ctx)
}

func (p *payer) runRounds(ctx context.Context) error {
	p.OnProgress(p.entries, nil)
	for len(p.selectEntries(StateUnsigned, StateSigned, StateSaved)) > 0 {
		err := p.runRound(ctx)
		if err != nil && !errors.Is(err, client.ErrUnavailable) {
			return err
		}
		if p.OnProgress(p.entries, err); err == nil {
			continue
		}
		if err := poll.Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
	return nil
}

// checkFunds refuses a list that the sender cannot pay, before part of it is paid.
func (p *payer) checkFunds(ctx context.Context) error {
	unsigned := p.selectEntries(StateUnsigned)
	if len(unsigned) == 0 {
		return nil
	}
	parameters, err := p.Ledger.GetParameters(ctx)
	if err != nil {
		return err
	}
	totals, err := sumCosts(unsigned, parameters)
	if err != nil {
		return err
	}
	balances, err := p.Ledger.GetBalances(ctx, p.Key.Address())
	if err != nil {
		return err
	}
	for denom, total := range totals {
		if balance := balances.GetAmount(denom); balance.Cmp(total) < 0 {
			return protocol.Rejectf(protocol.CodeInsufficientFunds, "amount", total,
				"is the total of the unpaid rows with their fees, but the sender has %s %s", balance, denom)
		}
	}
	return nil
}

// sumCosts returns the amounts and minimum fees of entries, by denom.
func sumCosts(entries []*Entry, parameters *protocol.LedgerParameters) (map[string]protocol.Amount, error) {
	totals := make(map[string]protocol.Amount)
	for _, entry := range entries {
		denom := parameters.FindDenom(entry.Denom)
		if denom == nil {
			return nil, protocol.Rejectf(protocol.CodeUnknownDenom, "denom", entry.Denom, "of id %q is not on the paying ledger",
				entry.ID)
		}
		for _, amount := range []protocol.Amount{entry.Amount, denom.MinimumFee} {
			var ok bool
			if totals[entry.Denom], ok = totals[entry.Denom].Add(amount); !ok {
				return nil, protocol.Rejectf(protocol.CodeInsufficientFunds, "amount", entry.Amount, "of id %q overflows the total",
					entry.ID)
			}
		}
	}
	return totals, nil
}
