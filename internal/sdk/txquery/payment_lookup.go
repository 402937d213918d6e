package txquery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// paymentLookupWaitMs lets an endpoint reach a tip that may be only moments old.
	paymentLookupWaitMs = 2000
	// paymentIDRequestSize bounds the bytes of one ID and its height in a request.
	paymentIDRequestSize = protocol.PaymentIDSize + 12
)

// paymentHint is an unproven claim that the block at height used id.
type paymentHint struct {
	id     protocol.PaymentID
	height uint64
}

// paymentLookup runs the first two steps of a paymentSearch for as many IDs as one request holds.
type paymentLookup struct {
	*paymentSearch
	ids   []protocol.PaymentID
	tally *trust.PaymentTally
	// heightClaims has one entry per ID. No signature covers a height, so only a quorum of endpoints confirms one that
	// has no proof. agreedHeights has those by the index of their ID.
	heightClaims  []trust.Agreement[uint64]
	agreedHeights map[int]uint64
	// failedHints has the hints that no endpoint has proven, so that validators which repeat one cost no further
	// requests. Its value is true if a quorum answered that it lacks the payment.
	failedHints map[paymentHint]bool
	proofErr    error
}

// lookupAnswer has an endpoint's unverified lookups by the index of their first ID.
type lookupAnswer map[int][]*trust.PaymentLookup

// searchList asks one endpoint after another until each of ids has a result.
func (s *paymentSearch) searchList(ctx context.Context, ids []protocol.PaymentID) error {
	l := s.ledger
	required := protocol.PaymentAttestation{LedgerID: l.ID(), NetworkID: l.Identity().NetworkID, Sender: s.sender, Height: s.height, PaymentIDs: ids}
	lookup := &paymentLookup{
		paymentSearch: s, ids: ids, tally: trust.NewPaymentTally(required, s.attesters),
		heightClaims: slices.Repeat([]trust.Agreement[uint64]{{Roster: l.Roster}}, len(ids)), agreedHeights: make(map[int]uint64),
	}
	query := endpoints.Request[*remote.Endpoint, lookupAnswer]{Timing: remote.DefaultTiming, Send: remote.SkipUnreachable(lookup.downloadLookups)}
	if len(l.Gateways) == 0 {
		query.InitialCount = endpoints.CountOverOneThird(len(l.Validators))
	}
	err := remote.RetryQuery(ctx, func() error { return lookup.askEndpoints(ctx, query) })
	if err != nil && lookup.proofErr != nil && ctx.Err() == nil {
		return lookup.proofErr
	}
	return err
}

func (p *paymentLookup) askEndpoints(ctx context.Context, query endpoints.Request[*remote.Endpoint, lookupAnswer]) error {
	p.failedHints = make(map[paymentHint]bool)
	unavailable := &remote.UnavailableError{Group: p.ledger.Group}
	for answer := range endpoints.AskPool(ctx, p.ledger.Pool, query) {
		if answer.Err != nil {
			unavailable.AddFailure(answer.Endpoint, answer.Err)
			continue
		}
		for firstIndex, lookups := range answer.Value {
			valid := p.tally.AddLookups(firstIndex, lookups)
			p.countHeights(answer.Endpoint.Party, firstIndex, valid)
			for _, lookup := range valid {
				p.proofErr = cmp.Or(p.proveHints(ctx, p.listHints(firstIndex, lookup)), p.proofErr)
			}
		}
		if p.recordAttested() {
			return nil
		}
		cause := errors.New("its answer leaves a payment ID undetermined")
		for hint := range p.failedHints {
			if p.isRecent(hint.height) {
				cause = fmt.Errorf("%w: no endpoint serves the events of height %d yet", sdkerr.ErrLagging, hint.height)
				break
			}
		}
		unavailable.AddFailure(answer.Endpoint, cause)
	}
	return unavailable.SelectError(ctx)
}

// isRecent reports whether an honest endpoint may still have to index the block at height.
func (s *paymentSearch) isRecent(height uint64) bool { return height+1 >= s.height }

func (p *paymentLookup) downloadLookups(ctx context.Context, endpoint *remote.Endpoint) (lookupAnswer, error) {
	lookups := make(lookupAnswer)
	return lookups, remote.SendInParts(endpoint, len(p.ids), getPaymentIDSize, func(start, end int) error {
		query := &proofrelayv1.GetPaymentsRequest{Sender: p.sender[:], MinHeight: p.height, WaitMs: paymentLookupWaitMs}
		for index := start; index < end; index++ {
			query.PaymentIds = append(query.PaymentIds, p.ids[index][:])
		}
		response, err := remote.GetPaymentsMethod.CallAt(ctx, endpoint, query)
		lookups[start] = response.GetLookups()
		return err
	})
}

func getPaymentIDSize(int) int { return paymentIDRequestSize }

// countHeights counts the vote of party for each ID to which all its lookups give one height. An honest gateway
// forwards a false height too, but never without an honest validator's.
func (p *paymentLookup) countHeights(party trust.Party, firstIndex int, lookups []*trust.PaymentLookup) {
	if len(lookups) == 0 {
		return
	}
	for offset, use := range lookups[0].GetUses() {
		disagrees := func(other *trust.PaymentLookup) bool {
			uses := other.GetUses()
			return offset >= len(uses) || !uses[offset].GetUsed() || uses[offset].GetHeight() != use.GetHeight()
		}
		if index := firstIndex + offset; !slices.ContainsFunc(lookups, disagrees) && p.heightClaims[index].AddVote(party, use.GetHeight()) {
			p.agreedHeights[index] = use.GetHeight()
		}
	}
}

// listHints returns the claims of lookup that a block could prove, and that have not failed.
func (p *paymentLookup) listHints(firstIndex int, lookup *trust.PaymentLookup) (hints []paymentHint) {
	for offset, use := range lookup.GetUses() {
		hint := paymentHint{id: p.ids[firstIndex+offset], height: use.GetHeight()}
		if _, hasFailed := p.failedHints[hint]; use.GetUsed() && hint.height != 0 && !hasFailed {
			hints = append(hints, hint)
		}
	}
	return hints
}

// recordAttested records the results that have no proof, and reports whether every ID has a result.
func (p *paymentLookup) recordAttested() (isComplete bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isComplete = true
	for index, id := range p.ids {
		height, isAgreed := p.agreedHeights[index]
		isUsed := isAgreed && p.tally.IsUsed(index)
		switch {
		case p.findings[id].record != nil:
		case p.tally.IsUnused(index):
			p.findings[id] = PaymentFinding{Status: &txstatus.Status{State: txstatus.StateUnknown, PaymentID: id, UnusedHeight: p.height}}
		case isUsed && height == 0:
			p.findings[id] = PaymentFinding{Failure: fmt.Errorf("%w: %s", sdkerr.ErrUsedInGenesis, id)}
		case isUsed && !p.isRecent(height) && p.failedHints[paymentHint{id: id, height: height}]:
			p.findings[id] = PaymentFinding{Failure: fmt.Errorf("%w: no endpoint of %s serves height %d, which used payment ID %s",
				sdkerr.ErrPaymentUnproven, p.ledger.ID(), height, id)}
		default:
			isComplete = false
		}
	}
	return isComplete
}

// proveHints requests proofs until no endpoint proves any of the remaining hints, and adds those to p.failedHints.
func (p *paymentLookup) proveHints(ctx context.Context, hints []paymentHint) error {
	for hints = p.removeProven(hints); len(hints) > 0; hints = p.removeProven(hints) {
		query := endpoints.Request[*remote.Endpoint, struct{}]{Timing: remote.DefaultTiming, Send: p.newProofRequest(hints)}
		err := remote.DownloadInTurn(ctx, p.ledger.Group, query).Err
		if err == nil || p.proveFromMirrors(ctx, hints) {
			continue
		}
		var lacking trust.Tally
		if unavailable, ok := errors.AsType[*remote.UnavailableError](err); ok {
			lacking, _ = unavailable.CountFailures(func(failure error) bool { return connect.CodeOf(failure) == connect.CodeNotFound })
		}
		for _, hint := range hints {
			p.failedHints[hint] = p.ledger.HasQuorum(lacking)
		}
		return fmt.Errorf("a validator claims that payment ID %s was used at height %d, but no endpoint proves that, "+
			"so the payment may have been made: %w", hints[0].id, hints[0].height, err)
	}
	return nil
}

// proveFromMirrors reads the blocks of hints, and reports whether that has proven any. It stops at the first block that proves
// none, so a list of false hints costs one block. An endpoint's archive has no block that its API lacks.
func (s *paymentSearch) proveFromMirrors(ctx context.Context, hints []paymentHint) (hasProven bool) {
	for len(s.ledger.Config().Archives) > 0 && len(hints) > 0 {
		blocks, err := s.ledger.ReadArchivedPage(ctx, chain.PageQuery{
			FirstHeight: hints[0].height, MaxBlocks: 1, Kinds: []protocol.EventKind{protocol.EventPaymentsRecorded},
		})
		if err != nil {
			break
		}
		if block, err := chain.DecodeBlock(blocks[0]); err == nil {
			s.recordPayments(block)
		}
		remaining := s.removeProven(hints)
		if len(remaining) == len(hints) {
			break
		}
		hints, hasProven = remaining, true
	}
	return hasProven
}

// removeProven does not modify hints, which an abandoned request may still read.
func (s *paymentSearch) removeProven(hints []paymentHint) []paymentHint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(hints), func(hint paymentHint) bool { return s.findings[hint.id].record != nil })
}

// newProofRequest returns a request that succeeds if at least one of hints is proven afterwards.
func (s *paymentSearch) newProofRequest(hints []paymentHint) remote.Request[struct{}] {
	return func(ctx context.Context, endpoint *remote.Endpoint) (struct{}, error) {
		err := remote.SendInParts(endpoint, len(hints), getPaymentIDSize, func(start, end int) error {
			return s.downloadRecords(ctx, endpoint, hints[start:end])
		})
		if len(s.removeProven(hints)) < len(hints) {
			return struct{}{}, nil
		}
		// An endpoint is not at fault for another's false hint, so this error does not suspend it.
		return struct{}{}, cmp.Or(err, error(connect.NewWireError(connect.CodeNotFound, errors.New("its blocks lack the payments"))))
	}
}

func (s *paymentSearch) downloadRecords(ctx context.Context, endpoint *remote.Endpoint, hints []paymentHint) error {
	query := &proofrelayv1.GetPaymentEventsRequest{Sender: s.sender[:]}
	for index := range hints {
		query.PaymentIds = append(query.PaymentIds, hints[index].id[:])
		query.Heights = append(query.Heights, hints[index].height)
	}
	response, err := remote.GetPaymentEventsMethod.CallAt(ctx, endpoint, query)
	for _, message := range response.GetBlocks()[:min(len(response.GetBlocks()), len(hints))] {
		block, err := s.ledger.VerifyBlock(ctx, endpoint, message)
		if err != nil {
			return err
		}
		s.recordPayments(block)
	}
	return err
}

// recordPayments records each searched ID that block has an entry of s.sender for.
func (s *paymentSearch) recordPayments(block *chain.Block) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entryIndex := 0
	for _, event := range chain.SelectEvents[*protocol.PaymentsRecorded](block) {
		for _, record := range event.Payments {
			if finding, isSearched := s.findings[record.PaymentID]; isSearched && finding.record == nil && record.Sender == s.sender {
				s.findings[record.PaymentID] = PaymentFinding{record: new(record), height: block.Height(), entryIndex: entryIndex}
			}
			entryIndex++
		}
	}
}
