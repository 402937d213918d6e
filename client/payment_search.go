package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// A search by payment ID has three steps.
//
//  1. Validators sign which IDs are used. An ID is unused once more than a third of the voting power has signed that
//     at the tip's height or later.
//  2. A claim that an ID is used names a height, and is only a hint. Any endpoint that has that block can prove it with
//     the block's PaymentsRecorded event, which names the transaction.
//  3. The ordinary status query of that transaction proves its payment and its outcome.
//
// An ID without either result stays undetermined, and the search asks the next endpoint. A false claim therefore costs
// one failed request to each endpoint, and never decides a result.

const (
	// maxConcurrentSearches bounds the lists of IDs that one call looks up at a time.
	maxConcurrentSearches = 4
	// maxAnswerUses keeps a gateway's answer with the lookups of all validators within apicodec.FixedOverheadBytes.
	maxAnswerUses = 48 << 10
	// paymentLookupWaitMs lets an endpoint reach a tip that may be only moments old.
	paymentLookupWaitMs = 2000
	// paymentIDRequestSize bounds the bytes of one ID and its height in a request.
	paymentIDRequestSize = protocol.PaymentIDSize + 12
)

// FindPayment is FindPayments for one identifier, as in PaymentRequest.ID.
func (l *Ledger) FindPayment(ctx context.Context, sender protocol.Address, identifier string) (*Status, error) {
	id, err := DerivePaymentID(identifier)
	if err != nil {
		return nil, err
	}
	statuses, err := l.FindPayments(ctx, sender, []protocol.PaymentID{id})
	return statuses[0], err
}

// FindPayments returns, for each of any number of ids, the proven status of the one transaction of sender that used
// it. If none has, the status is in StateUnknown, and its UnusedHeight is at least every height that the client has
// verified before the call. A transaction that is already signed may still use such an ID, so only CancelPayment rules
// out a payment.
//
// The result always has one entry per ID. With an error, the entries that could not be determined are nil.
func (l *Ledger) FindPayments(ctx context.Context, sender protocol.Address, ids []protocol.PaymentID) ([]*Status, error) {
	findings, err := l.searchPayments(ctx, sender, ids)
	statuses := make([]*Status, len(ids))
	for index, id := range ids {
		switch finding := findings[id]; {
		case finding.status != nil:
			statuses[index] = new(*finding.status)
		case finding.isUsedInGenesis && !errors.Is(err, ErrUsedInGenesis):
			err = fmt.Errorf("%w: %s", ErrUsedInGenesis, id)
		}
	}
	return statuses, err
}

// searchPayments returns the findings so far also with an error.
func (l *Ledger) searchPayments(
	ctx context.Context, sender protocol.Address, ids []protocol.PaymentID,
) (map[protocol.PaymentID]paymentFinding, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	if slices.Contains(ids, protocol.PaymentID{}) {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "payment_ids", "", "an ID must not be zero")
	}
	search, err := l.newPaymentSearch(ctx, sender, ids)
	if err != nil {
		return nil, err
	}
	// One list that stays undetermined must not cancel the others.
	var group errgroup.Group
	group.SetLimit(maxConcurrentSearches)
	listLength := min(protocol.MaxPaymentLookups, maxAnswerUses/len(search.attesters))
	for list := range slices.Chunk(search.ids, listLength) {
		group.Go(func() error { return search.searchList(ctx, list) })
	}
	err = group.Wait()
	// Abandoned requests may still add records to the original.
	search.mutex.Lock()
	findings := maps.Clone(search.findings)
	search.mutex.Unlock()
	return findings, cmp.Or(l.addStatuses(ctx, findings), err)
}

// paymentSearch is the state of one call of FindPayments.
type paymentSearch struct {
	ledger *Ledger
	sender protocol.Address
	// ids has no duplicates, and findings has a fixed key for each.
	ids      []protocol.PaymentID
	findings map[protocol.PaymentID]paymentFinding
	// height is the tip, and attesters is the validator set that follows it.
	height    uint64
	attesters protocol.ValidatorSet
	// mutex guards findings. One event proves IDs of several lists.
	mutex sync.Mutex
}

type paymentFinding struct {
	// record is the proven entry of the transaction that used the ID at height, or nil. entryIndex orders it within that block.
	record     *protocol.RecordedPayment
	height     uint64
	entryIndex int
	// status is nil while the ID is undetermined.
	status *Status
	// isUsedInGenesis excludes the other fields.
	isUsedInGenesis bool
}

// paymentHint is an unproven claim that the block at height used id.
type paymentHint struct {
	id     protocol.PaymentID
	height uint64
}

func (l *Ledger) newPaymentSearch(ctx context.Context, sender protocol.Address, ids []protocol.PaymentID) (*paymentSearch, error) {
	if err := l.CheckPaymentIDs(ctx); err != nil {
		return nil, err
	}
	startTime := bootclock.Now()
	tip, err := l.GetTip(ctx)
	if err != nil {
		return nil, err
	}
	current, err := l.confirmSigningState(ctx, startTime)
	if err != nil {
		return nil, err
	}
	search := &paymentSearch{ledger: l, sender: sender, height: tip.Height(), findings: make(map[protocol.PaymentID]paymentFinding, len(ids))}
	for _, id := range ids {
		if _, isListed := search.findings[id]; !isListed {
			search.findings[id] = paymentFinding{}
			search.ids = append(search.ids, id)
		}
	}
	if search.attesters = l.tracker.FindSet(current.ValidatorsHash); search.attesters == nil {
		search.attesters, err = queryAny(ctx, l, defaultTiming, func(ctx context.Context, endpoint *Endpoint) (protocol.ValidatorSet, error) {
			return l.tracker.ResolveSet(current.ValidatorsHash, listSetChanges(ctx, endpoint))
		})
	}
	return search, err
}

// searchList asks one endpoint after another until each of ids is proven to be used or attested to be unused.
func (s *paymentSearch) searchList(ctx context.Context, ids []protocol.PaymentID) error {
	l := s.ledger
	tally := trust.NewPaymentTally(protocol.PaymentAttestation{
		LedgerID: l.ID(), NetworkID: l.identity.NetworkID, Sender: s.sender, Height: s.height, PaymentIDs: ids,
	}, s.attesters)
	query := endpoints.Request[*Endpoint, map[int][]*trust.PaymentLookup]{Timing: defaultTiming, Send: skipUnreachable(s.newLookupRequest(ids))}
	if len(l.gateways) == 0 {
		query.InitialCount = endpoints.CountOverOneThird(len(l.validators))
	}
	// failedHints has the hints that no endpoint has proven, so that validators which repeat one cost no further requests.
	failedHints := make(map[paymentHint]bool)
	// The signature of a lookup does not cover its heights, so a use in the genesis needs a quorum of endpoints too.
	genesisClaims := make([]trust.Tally, len(ids))
	var proofErr error
	err := retryQuery(ctx, func() error {
		unavailable := &unavailableError{ledger: l}
		for answer := range endpoints.AskPool(ctx, l.pool, query) {
			if answer.Err != nil {
				unavailable.addFailure(answer.Endpoint, answer.Err)
				continue
			}
			for firstIndex, lookups := range answer.Value {
				for _, lookup := range tally.AddLookups(firstIndex, lookups) {
					for index, use := range lookup.GetUses() {
						if use.GetUsed() && use.GetHeight() == 0 {
							genesisClaims[firstIndex+index].Add(answer.Endpoint.party)
						}
					}
					proofErr = cmp.Or(s.proveHints(ctx, listHints(ids[firstIndex:], lookup, failedHints), failedHints), proofErr)
				}
			}
			if s.recordAttested(ids, tally, genesisClaims) {
				return nil
			}
			unavailable.addFailure(answer.Endpoint, errors.New("its answer leaves a payment ID undetermined"))
		}
		return unavailable.selectError(ctx)
	})
	if err != nil && proofErr != nil && ctx.Err() == nil {
		return proofErr
	}
	return err
}

// newLookupRequest returns a request whose answer has the unverified lookups by the index of their first ID.
func (s *paymentSearch) newLookupRequest(ids []protocol.PaymentID) request[map[int][]*trust.PaymentLookup] {
	getSize := func(int) int { return paymentIDRequestSize }
	return func(ctx context.Context, endpoint *Endpoint) (map[int][]*trust.PaymentLookup, error) {
		lookups := make(map[int][]*trust.PaymentLookup)
		return lookups, sendInParts(endpoint, len(ids), getSize, func(start, end int) error {
			query := &proofrelayv1.GetPaymentsRequest{Sender: s.sender[:], MinHeight: s.height, WaitMs: paymentLookupWaitMs}
			for index := start; index < end; index++ {
				query.PaymentIds = append(query.PaymentIds, ids[index][:])
			}
			response, err := getPaymentsMethod.callAt(ctx, endpoint, query)
			lookups[start] = response.GetLookups()
			return err
		})
	}
}

// listHints returns the claims of lookup, which is about the first of ids, except excluded ones.
func listHints(ids []protocol.PaymentID, lookup *trust.PaymentLookup, excluded map[paymentHint]bool) (hints []paymentHint) {
	for index, use := range lookup.GetUses() {
		if hint := (paymentHint{id: ids[index], height: use.GetHeight()}); use.GetUsed() && hint.height != 0 && !excluded[hint] {
			hints = append(hints, hint)
		}
	}
	return hints
}

// recordAttested records the results that have no proof, and reports whether all ids are determined.
func (s *paymentSearch) recordAttested(ids []protocol.PaymentID, tally *trust.PaymentTally, genesisClaims []trust.Tally) (isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isComplete = true
	for index, id := range ids {
		switch {
		case s.findings[id].record != nil:
		case tally.IsUnused(index):
			s.findings[id] = paymentFinding{status: &Status{State: StateUnknown, PaymentID: id, UnusedHeight: s.height}}
		case tally.IsUsed(index) && s.ledger.isQuorum(genesisClaims[index]):
			s.findings[id] = paymentFinding{isUsedInGenesis: true}
		default:
			isComplete = false
		}
	}
	return isComplete
}

// proveHints requests proofs until no endpoint proves any of the remaining hints, and adds those to failedHints.
func (s *paymentSearch) proveHints(ctx context.Context, hints []paymentHint, failedHints map[paymentHint]bool) error {
	for hints = s.removeProven(hints); len(hints) > 0; hints = s.removeProven(hints) {
		query := endpoints.Request[*Endpoint, struct{}]{Timing: defaultTiming, Send: s.newProofRequest(hints)}
		if err := downloadInTurn(ctx, s.ledger, query).Err; err != nil {
			for _, hint := range hints {
				failedHints[hint] = true
			}
			return fmt.Errorf("a validator claims that payment ID %s was used at height %d, but no endpoint proves that, "+
				"so the payment may have been made: %w", hints[0].id, hints[0].height, err)
		}
	}
	return nil
}

// removeProven does not modify hints, which an abandoned request may still read.
func (s *paymentSearch) removeProven(hints []paymentHint) []paymentHint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(hints), func(hint paymentHint) bool { return s.findings[hint.id].record != nil })
}

// newProofRequest returns a request that succeeds if at least one of hints is proven afterwards.
func (s *paymentSearch) newProofRequest(hints []paymentHint) request[struct{}] {
	getSize := func(int) int { return paymentIDRequestSize }
	return func(ctx context.Context, endpoint *Endpoint) (struct{}, error) {
		err := sendInParts(endpoint, len(hints), getSize, func(start, end int) error {
			return s.downloadRecords(ctx, endpoint, hints[start:end])
		})
		if len(s.removeProven(hints)) < len(hints) {
			return struct{}{}, nil
		}
		// An endpoint is not at fault for another's false hint, so this error does not suspend it.
		return struct{}{}, cmp.Or(err, error(connect.NewWireError(connect.CodeNotFound, errors.New("its blocks lack the payments"))))
	}
}

func (s *paymentSearch) downloadRecords(ctx context.Context, endpoint *Endpoint, hints []paymentHint) error {
	query := &proofrelayv1.GetPaymentEventsRequest{Sender: s.sender[:]}
	for index := range hints {
		query.PaymentIds = append(query.PaymentIds, hints[index].id[:])
		query.Heights = append(query.Heights, hints[index].height)
	}
	response, err := getPaymentEventsMethod.callAt(ctx, endpoint, query)
	for _, message := range response.GetBlocks()[:min(len(response.GetBlocks()), len(hints))] {
		block, err := s.ledger.verifyBlock(ctx, endpoint, message)
		if err != nil {
			return err
		}
		s.recordPayments(block)
	}
	return err
}

// recordPayments records each searched ID that block has an entry of s.sender for.
func (s *paymentSearch) recordPayments(block *Block) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entryIndex := 0
	for _, event := range selectEvents[*protocol.PaymentsRecorded](block) {
		for _, record := range event.Payments {
			if finding, isSearched := s.findings[record.PaymentID]; isSearched && finding.record == nil && record.Sender == s.sender {
				s.findings[record.PaymentID] = paymentFinding{record: new(record), height: block.Height(), entryIndex: entryIndex}
			}
			entryIndex++
		}
	}
}

// addStatuses queries the transactions of the proven records in findings.
func (l *Ledger) addStatuses(ctx context.Context, findings map[protocol.PaymentID]paymentFinding) error {
	used := slices.DeleteFunc(slices.Collect(maps.Values(findings)), func(finding paymentFinding) bool { return finding.record == nil })
	// Neighbors in a block share the proof of their inclusion.
	slices.SortFunc(used, func(left, right paymentFinding) int {
		return cmp.Or(cmp.Compare(left.height, right.height), cmp.Compare(left.entryIndex, right.entryIndex))
	})
	references := make([]Reference, len(used))
	for index, finding := range used {
		references[index].ID = finding.record.TransactionID
	}
	statuses, err := l.GetStatuses(ctx, references)
	for index, status := range statuses {
		finding := used[index]
		record := finding.record
		if status.Included.Height == 0 {
			err = fmt.Errorf("%w: transaction %s used payment ID %s at height %d, but no endpoint shows its payment",
				ErrUnavailable, status.ID, record.PaymentID, finding.height)
			continue
		}
		status.setRecord(record)
		finding.status = status
		findings[record.PaymentID] = finding
	}
	return err
}
