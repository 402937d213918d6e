package payout

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// otherLedgerPrefix starts the tables of a store that describe the ledger which does not pay.
const otherLedgerPrefix = "other_ledger/"

// earlierSearch finds the payments that releases without payment IDs have made from one ledger.
type earlierSearch struct {
	options Options
	sender  protocol.PublicKey
	isOther bool
	// lastHeight is the last height that accepts no payment IDs. It is known once hasLastHeight is set.
	lastHeight    uint64
	hasLastHeight bool
}

func newOtherSearch(options Options, sender protocol.PublicKey) *earlierSearch {
	options.Ledger, options.Store = options.Ledger.Counterparty(), store.WithPrefix(options.Store, otherLedgerPrefix)
	options.FirstHeight, options.OnGap = 0, nil
	return &earlierSearch{options: options, sender: sender, isOther: true}
}

func (s *earlierSearch) queryLastHeight(ctx context.Context) error {
	if s.hasLastHeight {
		return nil
	}
	firstHeight, err := QueryFirstPaymentIDHeight(ctx, s.options.Ledger)
	if err == nil && s.isOther && firstHeight > 1 && s.options.PrepareOtherSearch != nil {
		err = s.options.PrepareOtherSearch(&s.options)
	}
	if err == nil {
		s.lastHeight, s.hasLastHeight = firstHeight-1, true
	}
	return err
}

// entryError is a failure of the search that concerns one withdrawal.
type entryError struct{ error }

func (e entryError) Unwrap() error { return e.error }

// findPayments returns one finding per withdrawal.
func (s *earlierSearch) findPayments(ctx context.Context, withdrawals []migrate.Withdrawal) []migrate.Finding {
	findings, historyErr, err := make([]migrate.Finding, len(withdrawals)), error(nil), s.queryLastHeight(ctx)
	if o := s.options; err == nil && s.lastHeight > 0 {
		search := migrate.Search{
			Ledger: chain.Unwrap(o.Ledger), Sender: s.sender, Store: o.Store, LastHeight: s.lastHeight, Validity: o.Window.Validity,
			IsMemoID: o.IsMemoID, NormalizeID: o.NormalizeID, ListPaymentIDs: o.ListPaymentIDs, FirstHeight: o.FirstHeight,
			SkipHistory: o.SkipHistory, AllowRepeats: o.AllowRepeats, OnHistory: o.OnHistory, OnGap: o.OnGap, OnLongSearch: o.OnLongSearch,
		}
		findings, historyErr, err = search.FindPayments(ctx, withdrawals)
	}
	if err != nil {
		findings, historyErr = slices.Repeat([]migrate.Finding{{Err: err}}, len(withdrawals)), err
	}
	for index := range findings {
		switch finding := &findings[index]; {
		case finding.Err == nil:
		case !errors.Is(finding.Err, historyErr):
			finding.Err = entryError{finding.Err}
		case s.isOther:
			finding.Err = fmt.Errorf("search ledger %s for the new ids: %w", s.options.Ledger.ID(), finding.Err)
		}
	}
	return findings
}

// addEarlierPayments completes the evidence of each of entries that is not known to be paid. It returns the records by transaction ID.
func (p *Payer) addEarlierPayments(ctx context.Context, entries []*Entry, evidence []paytext.Evidence) map[protocol.Hash]migrate.Record {
	records := make(map[protocol.Hash]migrate.Record)
	for _, search := range p.earlier {
		var indexes []int
		var withdrawals []migrate.Withdrawal
		for index, entry := range entries {
			if entry.searched != entry.Withdrawal && paytext.Decide(&evidence[index], nil).State != paytext.StatePaid {
				indexes, withdrawals = append(indexes, index), append(withdrawals, migrate.Withdrawal(entry.Withdrawal))
			}
		}
		if len(indexes) == 0 {
			break
		}
		for position, finding := range search.findPayments(ctx, withdrawals) {
			e := &evidence[indexes[position]]
			e.Earlier = append(e.Earlier, finding.ListUses(search.options.Ledger.ID())...)
			for _, record := range finding.Records {
				if records[record.TransactionID].State != migrate.StatePaid {
					records[record.TransactionID] = record
				}
			}
		}
	}
	for index, entry := range entries {
		if e := &evidence[index]; len(e.Earlier) == 0 && paytext.Decide(e, nil).State != paytext.StatePaid {
			entry.searched = entry.Withdrawal
		}
	}
	return records
}
