package txquery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// A search by payment ID has three steps.
//
//  1. Validators sign which IDs are used. An ID is unused once more than a third of the voting power has signed that
//     at the tip's height or later.
//  2. A claim that an ID is used names a height, and is only a hint. Any endpoint or mirror that has that block can prove it with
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
)

// FindPayments returns, for each of any number of ids, the proven status of the one transaction of sender that used
// it. If none has, the status is in StateUnknown, and its UnusedHeight is at least every height that the client has
// verified before the call. A transaction that is already signed may still use such an ID, so only CancelPayment rules
// out a payment.
//
// The result always has one entry per ID. With an error, the entries that could not be determined are nil. Only
// ErrUsedInGenesis is final.
func FindPayments(ctx context.Context, l *chain.Ledger, sender protocol.Address, ids []protocol.PaymentID) ([]*txstatus.Status, error) {
	findings, err := SearchPayments(ctx, l, sender, ids)
	statuses := make([]*txstatus.Status, len(ids))
	for index, id := range ids {
		finding := findings[id]
		if err = cmp.Or(err, finding.Failure); finding.Status != nil {
			statuses[index] = new(*finding.Status)
		}
	}
	return statuses, err
}

// SearchPayments returns the findings so far also with an error.
func SearchPayments(
	ctx context.Context, l *chain.Ledger, sender protocol.Address, ids []protocol.PaymentID,
) (map[protocol.PaymentID]PaymentFinding, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	if slices.Contains(ids, protocol.PaymentID{}) {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "payment_ids", "", "an ID must not be zero")
	}
	search, err := newPaymentSearch(ctx, l, sender, ids)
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
	return findings, cmp.Or(remote.RetryQuery(ctx, func() error { return search.addStatuses(ctx, findings) }), err)
}

// paymentSearch is the state of one call of FindPayments.
type paymentSearch struct {
	ledger *chain.Ledger
	sender protocol.Address
	// ids has no duplicates, and findings has a fixed key for each.
	ids      []protocol.PaymentID
	findings map[protocol.PaymentID]PaymentFinding
	// height is the tip, and attesters is the validator set that follows it.
	height    uint64
	attesters protocol.ValidatorSet
	// mutex guards findings. One event proves IDs of several lists.
	mutex sync.Mutex
}

// PaymentFinding is what a search has determined about one payment ID.
type PaymentFinding struct {
	// record is the proven entry of the transaction that used the ID at height, or nil. entryIndex orders it within that block.
	record     *protocol.RecordedPayment
	height     uint64
	entryIndex int
	// Status is nil while the ID is undetermined.
	Status *txstatus.Status
	// Failure matches ErrUsedInGenesis or ErrPaymentUnproven, and excludes the other fields.
	Failure error
}

func newPaymentSearch(ctx context.Context, l *chain.Ledger, sender protocol.Address, ids []protocol.PaymentID) (*paymentSearch, error) {
	if err := l.CheckPaymentIDs(ctx); err != nil {
		return nil, err
	}
	startTime := bootclock.Now()
	tip, err := l.GetTip(ctx)
	if err != nil {
		return nil, err
	}
	current, err := l.ConfirmSigningState(ctx, startTime)
	if err != nil {
		return nil, err
	}
	search := &paymentSearch{ledger: l, sender: sender, height: tip.Height(), findings: make(map[protocol.PaymentID]PaymentFinding, len(ids))}
	for _, id := range ids {
		if _, isListed := search.findings[id]; !isListed {
			search.findings[id] = PaymentFinding{}
			search.ids = append(search.ids, id)
		}
	}
	if search.attesters = l.Tracker.FindSet(current.ValidatorsHash); search.attesters == nil {
		search.attesters, err = remote.QueryAny(ctx, l.Group, remote.DefaultTiming, func(ctx context.Context, endpoint *remote.Endpoint) (protocol.ValidatorSet, error) {
			return l.Tracker.ResolveSet(current.ValidatorsHash, remote.ListSetChanges(ctx, endpoint))
		})
	}
	return search, err
}

// addStatuses queries the transactions of the proven records in findings that have no status yet.
func (s *paymentSearch) addStatuses(ctx context.Context, findings map[protocol.PaymentID]PaymentFinding) error {
	used := slices.DeleteFunc(slices.Collect(maps.Values(findings)), func(finding PaymentFinding) bool {
		return finding.record == nil || finding.Status != nil
	})
	// Neighbors in a block share the proof of their inclusion.
	slices.SortFunc(used, func(left, right PaymentFinding) int {
		return cmp.Or(cmp.Compare(left.height, right.height), cmp.Compare(left.entryIndex, right.entryIndex))
	})
	references := make([]txstatus.Reference, len(used))
	for index, finding := range used {
		references[index] = txstatus.NewIncludedReference(finding.record.TransactionID, finding.height)
	}
	statuses, err := GetStatuses(ctx, s.ledger, references)
	for index, status := range statuses {
		finding := used[index]
		record := finding.record
		if status.Included.Height == 0 {
			cause := sdkerr.ErrUnavailable
			if s.isRecent(finding.height) {
				cause = sdkerr.ErrLagging
			}
			err = fmt.Errorf("%w: transaction %s used payment ID %s at height %d, but no endpoint shows its payment",
				cause, status.ID, record.PaymentID, finding.height)
			continue
		}
		txstatus.SetRecord(status, record)
		finding.Status = status
		findings[record.PaymentID] = finding
	}
	return err
}
