package txquery

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// GetStatus returns the verified status of a transaction of this ledger. If another transaction has used its payment
// ID, and reference has more than an ID, the result is the status of that one, or StateConflict if it pays something else.
func GetStatus(ctx context.Context, l *chain.Ledger, reference txstatus.Reference) (*txstatus.Status, error) {
	statuses, err := GetStatuses(ctx, l, []txstatus.Reference{reference})
	if err != nil {
		return nil, err
	}
	return statuses[0], nil
}

// GetStatuses returns the status of each of references, in order. Included transactions that share
// a batch share its few requests. Each other transaction costs a request to most endpoints.
func GetStatuses(ctx context.Context, l *chain.Ledger, references []txstatus.Reference) ([]*txstatus.Status, error) {
	statuses, err := getInclusions(ctx, l, references)
	if err != nil {
		return nil, err
	}
	transfers := slices.DeleteFunc(slices.Clone(statuses), func(status *txstatus.Status) bool { return status.State != txstatus.StateSaved })
	if err := RefreshTransfers(ctx, l, transfers); err != nil {
		return nil, err
	}
	return statuses, nil
}

// RefreshTransfers updates the proven statuses of included transfers of this ledger in place. Those that share a batch share
// its few requests. After an error, each status is still valid.
func RefreshTransfers(ctx context.Context, l *chain.Ledger, transfers []*txstatus.Status) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for _, batch := range txstatus.GroupByBatch(transfers) {
		group.Go(func() error { return RefreshBatch(ctx, l, batch) })
	}
	return group.Wait()
}

// FindStatus returns the status of a transaction whose ledger is not known, and that ledger. The
// ledger is nil if the status is StateUnknown on both, and unproven until the transaction is included.
func FindStatus(ctx context.Context, c *chain.Client, id protocol.Hash) (*txstatus.Status, *chain.Ledger, error) {
	best := &txstatus.Status{ID: id, State: txstatus.StateUnknown}
	var bestLedger *chain.Ledger
	var failures error
	for _, ledger := range c.Ledgers() {
		status, err := GetStatus(ctx, ledger, txstatus.Reference{ID: id})
		switch {
		case err != nil:
			failures = errors.Join(failures, err)
		case status.Included.Height != 0:
			return status, ledger, nil
		case status.State == txstatus.StatePending || status.LastFailure != nil:
			best = status
			bestLedger = ledger
		default:
			best.HistoryIncomplete = best.HistoryIncomplete || status.HistoryIncomplete
			best.Cause = cmp.Or(best.Cause, status.Cause)
		}
	}
	if failures != nil && bestLedger == nil {
		return nil, nil, failures
	}
	return best, bestLedger, nil
}

// DecodeReference returns the transaction of reference, or nil if that has only an ID. It fails if the transaction
// was signed for another ledger or network.
func DecodeReference(l *chain.Ledger, reference txstatus.Reference) (*protocol.Transaction, error) {
	return txstatus.DecodeTransaction(reference), CheckReference(l, reference)
}

// CheckReference fails if reference was signed for another ledger or network, where it may have been executed.
func CheckReference(l *chain.Ledger, reference txstatus.Reference) error {
	switch transaction := txstatus.DecodeTransaction(reference); {
	case transaction == nil:
		return nil
	case transaction.LedgerID != l.ID():
		return protocol.Rejectf(protocol.CodeWrongLedger, "ledger_id", transaction.LedgerID, "the query is to ledger %q",
			l.ID())
	case transaction.Version() == protocol.Version1 && l.Identity().GenesisVersion >= protocol.Version2:
		return protocol.Rejectf(protocol.CodeWrongNetwork, "id", reference.ID,
			"was signed for protocol version 1, which network %s never ran", l.Identity().NetworkID)
	case transaction.Version() == protocol.Version1 || transaction.NetworkID == l.Identity().NetworkID:
		return nil
	case l.Identity().NetworkID.IsZero():
		return sdkerr.ErrNetworkFileOutdated
	default:
		return protocol.Rejectf(protocol.CodeWrongNetwork, "network_id", transaction.NetworkID,
			"the query is to network %s", l.Identity().NetworkID)
	}
}

// addWinners replaces the status of each of references that has lost its payment ID. It must follow the queries that
// gave statuses, so that StateNotIncluded stands only for an ID that was still unused after the expiry.
func addWinners(ctx context.Context, l *chain.Ledger, references []txstatus.Reference, statuses []*txstatus.Status) error {
	indexesBySender := make(map[protocol.Address][]int)
	transactions := make(map[int]*protocol.Transaction)
	for index, reference := range references {
		if !txstatus.HasSignedBytes(reference) {
			continue
		}
		if transaction := txstatus.DecodePayment(reference); transaction != nil {
			if statuses[index].PaymentID = transaction.PaymentID; statuses[index].Included.Height == 0 {
				transactions[index] = transaction
				indexesBySender[transaction.Sender()] = append(indexesBySender[transaction.Sender()], index)
			}
		}
	}
	for sender, indexes := range indexesBySender {
		ids := make([]protocol.PaymentID, len(indexes))
		for position, index := range indexes {
			ids[position] = transactions[index].PaymentID
		}
		found, err := FindPayments(ctx, l, sender, ids)
		for position, index := range indexes {
			switch status := found[position]; {
			case status != nil && status.Included.Height != 0:
				statuses[index] = txstatus.DescribeLoser(references[index].ID, transactions[index], status)
			case status != nil:
				statuses[index].UnusedHeight = status.UnusedHeight
				if status.UnusedHeight >= transactions[index].ValidUntilHeight {
					txstatus.SetState(statuses[index], txstatus.StateNotIncluded)
				}
			case protocol.GetRejectionCode(err) == protocol.CodeUpgradePending: // No ID is used yet.
			case statuses[index].State == txstatus.StateNotIncluded || !errors.Is(err, sdkerr.ErrUnavailable):
				return err
			}
		}
	}
	return nil
}
