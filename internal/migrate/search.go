package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/accounting"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// ErrUnattributedPayment is payout.ErrUnattributedPayment.
var ErrUnattributedPayment = errors.New("it may already be paid")

// ErrUpgradeRequired is payout.ErrUpgradeRequired.
var ErrUpgradeRequired = errors.New("withdrawals need protocol version 4 on both ledgers")

// QueryFirstPaymentIDHeight is payout.QueryFirstPaymentIDHeight.
func QueryFirstPaymentIDHeight(ctx context.Context, ledger *chain.Ledger) (uint64, error) {
	entry, err := ledger.GetStateEntry(ctx, protocol.BuildVersionKey())
	if err != nil {
		return 0, err
	}
	upgrade, err := protocol.DecodeUpgrade(entry.Value)
	if err != nil {
		return 0, err
	}
	if upgrade.Version < protocol.Version4 {
		return 0, fmt.Errorf("%w: %w, but ledger %s runs an earlier one; keep the earlier release until governance has upgraded it",
			sdkerr.ErrUnavailable, ErrUpgradeRequired, ledger.ID())
	}
	return protocol.GetFirstPaymentIDHeight(upgrade, ledger.Schedule().BlockInterval), nil
}

// Search finds the payments that earlier releases made from one account. payout.Options documents the fields that it shares.
type Search struct {
	Ledger *chain.Ledger
	Sender protocol.PublicKey
	Store  store.Store
	// LastHeight is the last height that accepts no payment IDs.
	LastHeight uint64
	// Validity is the length of the signing windows of the earlier releases. Zero selects client.DefaultValidity.
	Validity       time.Duration
	IsMemoID       bool
	NormalizeID    func(id string) string
	ListPaymentIDs func(id string) []string
	FirstHeight    uint64
	SkipHistory    bool
	AllowRepeats   bool
	OnHistory      func(height, lastHeight uint64)
	OnGap          func(firstHeight, lastHeight uint64)
	OnLongSearch   func(withdrawalCount, paymentCount int)

	// hasPaid caches a true result of hasEarlierPayments.
	hasPaid bool
}

// Finding is what earlier releases did for one withdrawal ID.
type Finding struct {
	// Records has the executed transactions. If none is saved or paid, and Err is nil, no other can ever execute.
	Records []Record
	// Err says why the finding is incomplete. It is nil if a record is paid.
	Err error
}

func (f *Finding) hasState(states ...State) bool {
	return slices.ContainsFunc(f.Records, func(record Record) bool { return slices.Contains(states, record.State) })
}

// ListUses returns f as evidence about a text on the ledger ledgerID. The Err of a saved transfer says why its outcome is unknown.
func (f *Finding) ListUses(ledgerID string) (uses []paytext.Use) {
	slot := paytext.Slot{LedgerID: ledgerID}
	// Decide takes the first of equal uses.
	for _, state := range slices.Backward(states) {
		for _, record := range f.Records {
			if use := (paytext.Use{Slot: slot, Kind: paytext.UsePaid, TransactionID: record.TransactionID}); record.State == state {
				if state == StateRefunded {
					use.Kind = paytext.UseRefunded
				} else if errors.Is(f.Err, sdkerr.ErrHistoryPruned) {
					use.Err = f.Err
				}
				uses = append(uses, use)
			}
		}
	}
	if f.Err != nil {
		uses = append(uses, paytext.Use{Slot: slot, Kind: paytext.UseUnknown, Err: f.Err})
	}
	return uses
}

// FindPayments returns one finding for each of withdrawals. If blocks could not be read, or are not finalized yet, historyErr
// says why, and it is also the Err of each finding that depends on them.
func (s *Search) FindPayments(ctx context.Context, withdrawals []Withdrawal) (findings []Finding, historyErr, err error) {
	tip, err := s.Ledger.GetTip(ctx)
	if err != nil {
		return nil, nil, err
	}
	if err := accounting.CheckStartHeight(s.Ledger, tip, "first_height", s.FirstHeight); err != nil {
		return nil, nil, err
	}
	searched := heightRange{max(s.FirstHeight, 1), min(s.LastHeight, tip.Height())}
	if !s.IsMemoID {
		// Only the example exchange, whose memos are IDs, paid on protocol version 1.
		searched.FirstHeight = max(searched.FirstHeight, tip.Trailer.ActivationHeight)
	}
	if s.SkipHistory {
		searched.FirstHeight = searched.LastHeight + 1
	}
	gaps, historyErr := s.readBlocks(ctx, searched)
	hasPaid, err := s.hasEarlierPayments()
	if late := (heightRange{max(searched.FirstHeight, s.LastHeight+1), tip.Height()}); err == nil && hasPaid && historyErr == nil && !s.SkipHistory {
		var lateGaps []heightRange
		if err = s.skipIdleBlocks(ctx, late); err == nil {
			lateGaps, historyErr = s.readBlocks(ctx, late)
		}
		gaps, searched.LastHeight = append(gaps, lateGaps...), tip.Height()
	}
	if err != nil {
		return nil, nil, err
	}
	// A caller with OnGap may continue despite unread blocks, so it must learn all that the other blocks show.
	isBestEffort := s.OnGap != nil && historyErr != nil
	if historyErr == nil && tip.Height() < s.LastHeight {
		historyErr = fmt.Errorf("%w: ledger %s is at height %d, and payments of earlier releases can execute until height %d",
			sdkerr.ErrUnavailable, s.Ledger.ID(), tip.Height(), s.LastHeight)
	}
	findings = make([]Finding, len(withdrawals))
	err = s.Store.Update(func(tx store.Transaction) error {
		// Another process, or a failover of the database, may have changed the store since readBlocks.
		unread, err := listUnreadRanges(tx, searched)
		if err != nil {
			return err
		}
		unread = slices.DeleteFunc(unread, func(heights heightRange) bool { return heights.isCoveredBy(gaps) })
		if len(unread) > 0 {
			historyErr = cmp.Or(historyErr, fmt.Errorf("%w: the store has lost block %d", sdkerr.ErrUnavailable, unread[0].FirstHeight))
		}
		return s.attributePayments(ctx, tx, withdrawals, findings, historyErr == nil || isBestEffort)
	})
	if err == nil {
		err = s.refreshFindings(ctx, findings, tip.Height())
	}
	if err != nil {
		return nil, nil, err
	}
	isHistoryNeeded := false
	for index := range findings {
		switch finding := &findings[index]; {
		case !finding.hasState(StateSaved, StatePaid) && historyErr != nil:
			finding.Err, isHistoryNeeded = historyErr, true
		case finding.hasState(StatePaid), len(finding.Records) > 0 && errors.Is(finding.Err, ErrUnattributedPayment):
			finding.Err = nil
		}
	}
	if !isHistoryNeeded {
		return findings, nil, nil
	}
	return findings, historyErr, nil
}

// refreshFindings gives each signed or saved record its proven state, and removes those that never executed. A record
// that stays signed is removed too, and sets the Err of its finding.
func (s *Search) refreshFindings(ctx context.Context, findings []Finding, tipHeight uint64) error {
	var records []*Record
	var owners []*Finding
	var references []txstatus.Reference
	for index := range findings {
		finding := &findings[index]
		for recordIndex := range finding.Records {
			record := &finding.Records[recordIndex]
			if record.State == StateRefunded || finding.hasState(StatePaid) {
				continue
			}
			reference := txstatus.Reference{ID: record.TransactionID}
			if record.State == StateSigned {
				var err error
				if reference, err = txstatus.NewReference(record.Transaction); err != nil {
					return fmt.Errorf("stored transaction of id %q: %w", record.ID, err)
				}
			}
			records, owners, references = append(records, record), append(owners, finding), append(references, reference)
		}
	}
	statuses, err := txquery.GetStatuses(ctx, s.Ledger, references)
	if err != nil {
		return err
	}
	executions := make(map[heightRange]rangeExecutions)
	for index, record := range records {
		switch status := statuses[index]; {
		case status.State == txstatus.StateNotIncluded:
		case status.Included.Height != 0:
			record.State = ConvertState(status.State)
			if errors.Is(status.Cause, sdkerr.ErrHistoryPruned) {
				owners[index].Err = status.Cause
			}
		case record.State == StateSigned:
			err := s.resolveSignedRecord(ctx, record, tipHeight, executions)
			owners[index].Err = cmp.Or(err, owners[index].Err)
		case status.HistoryIncomplete:
			owners[index].Err = cmp.Or(status.Cause, sdkerr.ErrHistoryPruned)
		}
	}
	for index := range findings {
		findings[index].Records = slices.DeleteFunc(findings[index].Records, func(record Record) bool { return record.State == StateSigned })
	}
	return ctx.Err()
}

// ConvertState takes the state of an executed send or transfer.
func ConvertState(state txstatus.State) State {
	switch state {
	case txstatus.StateCredited, txstatus.StateAcknowledged, txstatus.StateExecuted:
		return StatePaid
	case txstatus.StateRefunded:
		return StateRefunded
	default:
		return StateSaved
	}
}

// rangeExecutions holds the sender's payments in a range of heights by transaction ID, or why they are unknown.
type rangeExecutions struct {
	payments map[protocol.Hash]*payment
	err      error
}

// resolveSignedRecord searches the blocks that could execute the transaction of record. Only validators attest that it was
// not included, and they may have pruned blocks that a gateway retains. executions holds the ranges that were read before.
func (s *Search) resolveSignedRecord(ctx context.Context, record *Record, tipHeight uint64, executions map[heightRange]rangeExecutions) error {
	transaction, err := protocol.DecodeTransaction(record.Transaction)
	if err != nil {
		return err
	}
	if tipHeight < transaction.ValidUntilHeight {
		return fmt.Errorf("%w: transaction %s, which an earlier release signed for id %q, can execute until height %d",
			sdkerr.ErrUnavailable, record.TransactionID, record.ID, transaction.ValidUntilHeight)
	}
	heights := heightRange{transaction.GetFirstValidHeight(s.Ledger.Schedule().BlockInterval), transaction.ValidUntilHeight}
	executed, isRead := executions[heights]
	if !isRead {
		executed.payments = make(map[protocol.Hash]*payment)
		executed.err = s.readPayments(ctx, heights, func(payments []*payment, _ uint64) error {
			for _, payment := range payments {
				executed.payments[payment.TransactionID] = payment
			}
			return nil
		})
		executions[heights] = executed
	}
	if payment := executed.payments[record.TransactionID]; payment != nil {
		record.State = s.getInitialState(payment)
		return nil
	}
	return executed.err
}
