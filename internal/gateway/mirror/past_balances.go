package mirror

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/protocol"
)

// changeBytes is about the stored size of a balance change.
const changeBytes = 128

// GetRangeBalances returns the balances of address before and after heights, which are indexed and have all fees. It
// computes them from the index, and from the first balance snapshot from the start of heights on or else the latest balances.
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
	// moveBalances takes balances from after one height to after another.
	moveBalances := func(fromHeight, toHeight uint64) ([]protocol.Coin, error) {
		between := eventlog.HeightRange{First: min(fromHeight, toHeight) + 1, Last: max(fromHeight, toHeight)}
		// The copy is checked first, since it may finish during the read.
		errPending := l.CheckBatchesCopied(eventlog.HeightRange{Last: between.Last})
		sums, changeCount, err := l.Index.SumChanges(ctx, address, between)
		if admission.ChargeReadBytes(ctx, int64(changeCount)*changeBytes); errors.Is(err, eventlog.ErrPruned) {
			err = cmp.Or(errPending, err)
		}
		if err != nil {
			return nil, err
		}
		for denom, sum := range sums {
			if toHeight > fromHeight {
				balances.ApplyChange(denom, sum)
			} else {
				balances.RevertChange(denom, sum)
			}
		}
		return balances.ListCoins()
	}
	if closing, err = moveBalances(provenHeight, heights.Last); err != nil {
		return nil, nil, err
	}
	opening, err = moveBalances(heights.Last, heights.First-1)
	return opening, closing, err
}

// readSnapshotBalances returns the balances of address in the archive's first snapshot from minHeight on. They have no Proof.
func (l *Ledger) readSnapshotBalances(ctx context.Context, address protocol.Address, minHeight uint64) (Balances, error) {
	heights := l.Index.Archive.ListBalanceHeights()
	position, _ := slices.BinarySearch(heights, minHeight)
	if position == len(heights) {
		return Balances{}, archivestore.ErrNotStored
	}
	header, _, err := l.Index.ReadEvents(heights[position])
	if err != nil {
		return Balances{}, err
	}
	proven, err := archive.NewReader(archive.ReaderOptions{Sources: []archive.Source{l.Index.Archive}}).ReadBalances(ctx, header, []protocol.Address{address})
	if err != nil {
		return Balances{}, err
	}
	parameters, err := l.GetRecentParameters(ctx)
	if err != nil {
		return Balances{}, err
	}
	return nameDenoms(upstream.BalanceProof{Header: &upstream.Header{Header: header}, Balances: proven[0]}, parameters)
}
