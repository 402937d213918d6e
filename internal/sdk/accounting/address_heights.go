package accounting

import (
	"context"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

// ListAddressHeights returns the first heights of a range at which address has rows, in ascending order, and whether those are all.
// No proof shows that an index is complete, so it fails unless a quorum of at least two gateway operators agrees.
func ListAddressHeights(
	ctx context.Context, l *chain.Ledger, address protocol.Address, firstHeight, lastHeight uint64,
) (heights []uint64, isComplete bool, _ error) {
	if l.Roster.OperatorCount < 2 {
		return nil, false, errNotIndexed
	}
	page, err := queryHeightPage(ctx, l, newStatementQuery(l, address, firstHeight, lastHeight))
	return page.heights, page.isLast, err
}
