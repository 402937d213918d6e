package withdrawals

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/httpapi"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/protocol"
)

// Admission stores the IDs that the database lacks. It consults the ledgers before it applies any limit, so a withdrawal
// that is already paid is never refused. It holds no lock between its read and its write. Instead the write violates a
// constraint if another admission has meanwhile inserted one of the IDs or used up a daily limit, and admission
// then reads and decides again.

const (
	// maxOpenCount bounds the memory of a replica whose withdrawals cannot be paid.
	maxOpenCount = 500_000
	// readyTimeout is how long a request waits for the replica to become ready.
	readyTimeout      = 20 * time.Second
	readyPollInterval = 20 * time.Millisecond
	maxRetryDelay     = 10 * time.Millisecond
)

// request is a PUT or, without content, a DELETE.
type request struct {
	id      string
	content Content
	// deadline ends the wait for a ready session.
	deadline time.Time
}

// candidate is a request with what the ledgers and the policy say about it.
type candidate struct {
	*call[request, *Withdrawal]
	key string
	// row is what to insert, unless refusal is set. use is its transaction, or nil.
	row     *Withdrawal
	use     *use
	refusal error
	// isOpen means that nothing has used the ID.
	isOpen bool
}

// admitRequest waits for a ready session before it joins a batch, so that its wait does not depend on other requests.
func (s *Service) admitRequest(ctx context.Context, input request) (*Withdrawal, error) {
	for input.deadline = time.Now().Add(readyTimeout); ; {
		if _, err := s.getReadySession(); err == nil {
			return s.admissions.submitCall(ctx, input)
		} else if time.Now().After(input.deadline) || poll.Sleep(ctx, readyPollInterval) != nil {
			return nil, err
		}
	}
}

func (s *Service) admitRequests(ctx context.Context, calls []*call[request, *Withdrawal]) {
	deadline := slices.MinFunc(calls, func(left, right *call[request, *Withdrawal]) int {
		return left.input.deadline.Compare(right.input.deadline)
	}).input.deadline
	for {
		// A caller that has left has no answer, so its request need not take effect.
		calls = slices.DeleteFunc(slices.Clone(calls), func(c *call[request, *Withdrawal]) bool { return c.ctx.Err() != nil })
		current, err := s.getReadySession()
		if err == nil {
			if err = s.storeCandidates(ctx, current, s.buildCandidates(ctx, calls)); err == nil {
				return
			}
		}
		if len(calls) == 0 || time.Now().After(deadline) || poll.Sleep(ctx, readyPollInterval) != nil {
			for _, c := range calls {
				c.output, c.err = nil, err
			}
			return
		}
	}
}

func (s *Service) buildCandidates(ctx context.Context, calls []*call[request, *Withdrawal]) []*candidate {
	rows := make([]*Withdrawal, len(calls))
	getCancelTokens := sync.OnceValue(func() []token { return s.rankCancelTokens(ctx) })
	for index, c := range calls {
		row := &Withdrawal{ID: c.input.id, Content: c.input.content, Progress: Progress{State: StatePending}, acceptTime: time.Now()}
		if rows[index] = row; row.isEmpty() {
			row.Ledger, row.IsCancelRequested = selectCancelLedger(getCancelTokens(), nil), true
		}
	}
	candidates := make([]*candidate, len(calls))
	for index, result := range s.findUnstored(ctx, rows) {
		row, u := rows[index], result.use
		c := &candidate{call: calls[index], key: BuildKey(row.ID), row: row, isOpen: result.state == paytext.StateOpen}
		switch candidates[index] = c; {
		case result.state == paytext.StateReserved && row.isEmpty() && result.otherLedgerID != "":
			row.Ledger = result.otherLedgerID
		case result.err != nil:
			c.refusal = result.err
		case u == nil && row.isEmpty():
		case u == nil:
			c.refusal = s.checkNewContent(ctx, row.Content)
		case !row.isEmpty() && !u.isEmpty() && !u.isPaymentOf(row):
			c.refusal = newConflictError(row.ID, u.Content)
		case result.isDecided():
			c.use, row.Content, row.Progress, row.IsCancelRequested = u, u.Content, u.Progress, false
		default: // The ID is cancelled or refunded, which is final once its other slots are used too.
			row.Content, row.IsCancelRequested = Content{Ledger: u.Ledger}, true
		}
	}
	return candidates
}

func newConflictError(id string, known Content) error {
	return httpapi.Errorf(http.StatusConflict, httpapi.CodeConflict, "id %s already pays %s", protocol.QuoteText(id), known.describePayment())
}

func (s *Service) checkNewContent(ctx context.Context, content Content) error {
	_, err := s.payers[content.Ledger].ledger.GetMinimumFee(ctx, content.Denom)
	switch {
	case protocol.GetRejectionCode(err) == protocol.CodeUnknownDenom && !errors.Is(err, client.ErrUnavailable):
		return refusef("unknown_denom", "%v", err)
	case err != nil:
		return newUnavailableError(err)
	case content.Receiver == protocol.FormatAddress(content.Ledger, s.hotAddress):
		return refusef("receiver_not_allowed", "receiver %s is the hot wallet that pays, so the withdrawal would move nothing and be no deposit", content.Receiver)
	case s.tracker.countOpen() >= maxOpenCount:
		return newUnavailableError(fmt.Errorf("this replica has %d unfinished withdrawals", maxOpenCount))
	}
	return s.policy.checkContent(content)
}

// storeCandidates gives each candidate its row or its refusal, unless it fails.
func (s *Service) storeCandidates(ctx context.Context, current *session, candidates []*candidate) error {
	for {
		err := s.tryCandidates(ctx, current, candidates)
		if !errors.Is(err, database.ErrConstraint) {
			return err
		}
		if err := poll.Sleep(ctx, rand.N(maxRetryDelay)); err != nil {
			return err
		}
	}
}

func (s *Service) tryCandidates(ctx context.Context, current *session, candidates []*candidate) error {
	keys := make([]any, len(candidates))
	for index, c := range candidates {
		keys[index] = c.key
	}
	var read database.Batch
	// The baseline is loaded first, so that it is no newer than the totals.
	known := current.baseline.Load()
	totals := s.readAcceptedTotals(&read)
	stored, err := s.loadRows(ctx, &read, keys)
	if err != nil {
		return err
	}
	var inserted []*candidate
	for _, c := range candidates {
		if c.output, c.err = stored[c.key], nil; c.output != nil {
			continue
		}
		if c.err = c.refusal; c.err == nil && c.use == nil {
			c.err = totals.reserveAmount(known, c.row.Content)
		}
		if c.err == nil {
			c.output, stored[c.key], inserted = c.row, c.row, append(inserted, c)
		}
	}
	if len(inserted) == 0 {
		return nil
	}
	// Replicas that insert the same keys in the same order cannot deadlock.
	rows := make([]*Withdrawal, len(inserted))
	for index, c := range inserted {
		rows[index] = c.row
	}
	slices.SortFunc(rows, func(left, right *Withdrawal) int { return strings.Compare(BuildKey(left.ID), BuildKey(right.ID)) })
	return current.write(func(batch *database.Batch) {
		for _, row := range rows {
			row.owner = new(s.replicaID)
		}
		totals.writeAdditions(batch, known)
		batch.QueryList(nil, insertRows, listValues(rows))
	}, func() {
		for _, c := range inserted {
			switch added, p := s.tracker.addItem(c.row), s.payers[c.row.Ledger]; {
			case added == nil:
			case c.use != nil || c.isOpen:
				p.startItem(added, c.use)
			default:
				p.adoptItem(added)
			}
		}
	})
}
