package mirror

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/protocol"
)

// changeBytes is about the stored size of a balance change.
const changeBytes = 128

// GetRangeBalances returns the balances of address before and after heights, which are indexed and have all fees. It
// computes them from the index, and from the first balance snapshot from the start of heights on or else the latest balances.
//
// A settlement whose batch is lost can only have added to a balance. Going back across it therefore gives an upper bound
// of the opening balances, and a bound of zero proves that it paid nothing to address.
func (l *Ledger) GetRangeBalances(
	ctx context.Context, address protocol.Address, heights eventlog.HeightRange,
) (opening, closing []protocol.Coin, err error) {
	proven, err := l.readSnapshotBalances(ctx, address, heights.First-1)
	if err != nil {
		if proven, err = l.GetBalances(ctx, address, heights.Last); err != nil {
			return nil, nil, err
		}
	}
	provenHeight := proven.Header.Height()
	if err := cmp.Or(l.WaitForIndex(ctx, provenHeight), admission.BeginRead(ctx)); err != nil {
		return nil, nil, err
	}
	balances := statement.NewBalances(proven.Coins)
	var errUnexplained error
	// moveBalances takes balances from after one height to after another.
	moveBalances := func(fromHeight, toHeight uint64) ([]protocol.Coin, error) {
		between := eventlog.HeightRange{First: min(fromHeight, toHeight) + 1, Last: max(fromHeight, toHeight)}
		// The copy is checked first, since it may finish during the read.
		errPending := l.CheckBatchesCopied(eventlog.HeightRange{Last: between.Last})
		sum, err := l.Index.SumChanges(address, between, func(changeCount int) error {
			// The sum can take seconds, so the reads that have queued meanwhile go first.
			admission.ChargeReadBytes(ctx, int64(changeCount)*changeBytes)
			admission.EndRead(ctx)
			return admission.BeginRead(ctx)
		})
		if toHeight > fromHeight {
			err = cmp.Or(err, sum.ErrUnexplained)
		} else if sum.ErrUnexplained != nil {
			errUnexplained = cmp.Or(errPending, sum.ErrUnexplained)
		}
		if errors.Is(err, eventlog.ErrPruned) {
			err = cmp.Or(errPending, err)
		}
		if err != nil {
			return nil, err
		}
		for denom, amount := range sum.Amounts {
			if toHeight > fromHeight {
				balances.ApplyChange(denom, amount)
			} else {
				balances.RevertChange(denom, amount)
			}
		}
		return balances.ListCoins()
	}
	if closing, err = moveBalances(provenHeight, heights.Last); err != nil {
		return nil, nil, err
	}
	if opening, err = moveBalances(heights.Last, heights.First-1); len(opening) > 0 && errUnexplained != nil {
		return nil, nil, errUnexplained
	}
	return opening, closing, err
}

// ReadStatementByBalances is Index.ReadStatement for a query with a start that has failed with eventlog.ErrPruned. It
// succeeds if GetRangeBalances proves that no row of the range is missing.
func (l *Ledger) ReadStatementByBalances(ctx context.Context, query index.StatementQuery) (*index.StatementPage, error) {
	query.SkipsUnexplained = true
	rangeQuery := query
	rangeQuery.Limit = 0
	page, err := l.Index.ReadStatement(rangeQuery)
	if err != nil || page.Heights.IsEmpty() {
		return page, err
	}
	admission.EndRead(ctx) // The upstream request must not hold a slot for reads.
	if _, _, err := l.GetRangeBalances(ctx, query.Address, page.Heights); err != nil {
		return nil, err
	}
	// The rows are read last, because the balances may include a refund whose batch was copied meanwhile.
	query.Heights, query.StartTime, query.EndTime = page.Heights, time.Time{}, time.Time{}
	return l.Index.ReadStatement(query)
}

// readSnapshotBalances returns the balances of address in the archive's first snapshot from minHeight on. They have no Proof.
func (l *Ledger) readSnapshotBalances(ctx context.Context, address protocol.Address, minHeight uint64) (Balances, error) {
	heights := l.Index.Archive.ListBalanceHeights()
	position, _ := slices.BinarySearch(heights, minHeight)
	if position == len(heights) {
		return Balances{}, archivestore.ErrNotStored
	}
	if err := admission.BeginRead(ctx); err != nil {
		return Balances{}, err
	}
	defer admission.EndRead(ctx)
	header, _, err := l.Index.ReadEvents(heights[position])
	if err != nil {
		return Balances{}, err
	}
	proven, err := archive.NewReader(archive.ReaderOptions{Sources: []archive.Source{l.Index.Archive}}).ReadBalances(ctx, header, []protocol.Address{address})
	if err != nil {
		return Balances{}, err
	}
	admission.EndRead(ctx) // The upstream request must not hold a slot for reads.
	parameters, err := l.GetRecentParameters(ctx)
	if err != nil {
		return Balances{}, err
	}
	return nameDenoms(upstream.BalanceProof{Header: &upstream.Header{Header: header}, Balances: proven[0]}, parameters)
}
