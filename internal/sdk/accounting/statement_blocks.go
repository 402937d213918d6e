package accounting

import (
	"context"
	"errors"
	"fmt"
	"slices"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

const statementPageLength = 1000

// errNotIndexed means that too few gateways have indexed a whole range. Other endpoints may still serve its blocks.
var errNotIndexed = errors.New("the gateways have not indexed the range")

// blockSelector downloads the blocks of a range that can have rows of an address. No proof shows that an index
// is complete, so it skips a block only if a quorum of at least two operators has no row there.
type blockSelector struct {
	ledger     *chain.Ledger
	address    protocol.Address
	nextHeight uint64
	lastHeight uint64
	// usesIndexes is cleared for good once the operators give no quorum, so that a lost one delays only one page.
	usesIndexes bool
	// page holds the confirmed heights from nextHeight on.
	page heightPage
}

// heightPage is all that the client uses of a page of a gateway's rows.
type heightPage struct {
	// heights is strictly ascending.
	heights []uint64
	isLast  bool
}

// downloadNextBlocks advances nextHeight, past lastHeight if no block remains.
func (s *blockSelector) downloadNextBlocks(ctx context.Context) (blocks []*chain.EncodedBlock, err error) {
	if s.usesIndexes && len(s.page.heights) == 0 && !s.page.isLast {
		queryPage := func() (err error) {
			s.page, err = queryHeightPage(ctx, s.ledger, newStatementQuery(s.ledger, s.address, s.nextHeight, s.lastHeight))
			return err
		}
		err = remote.RetryQuery(ctx, queryPage)
		// Without validators, a scan would only add load to the same gateways.
		s.usesIndexes = err == nil || errors.Is(err, errNotIndexed) || s.ledger.Roster.ValidatorCount == 0
	}
	if !s.usesIndexes || errors.Is(err, errNotIndexed) {
		blocks, err = s.ledger.DownloadFinalizedBlocks(ctx, s.nextHeight, s.lastHeight-s.nextHeight+1, statementKinds)
		s.nextHeight += uint64(len(blocks))
		return blocks, err
	}
	heights := s.page.heights
	if err != nil || len(heights) == 0 {
		s.nextHeight = s.lastHeight + 1
		return nil, err
	}
	consecutiveCount := uint64(1)
	for consecutiveCount < uint64(len(heights)) && heights[consecutiveCount] == heights[0]+consecutiveCount {
		consecutiveCount++
	}
	blocks, err = s.ledger.DownloadFinalizedBlocks(ctx, heights[0], consecutiveCount, statementKinds)
	s.nextHeight = heights[0] + uint64(len(blocks))
	s.page.heights = heights[len(blocks):]
	return blocks, err
}

// queryHeightPage returns a page on which a quorum of gateways agrees.
func queryHeightPage(ctx context.Context, l *chain.Ledger, query *proofrelayv1.GetStatementRequest) (heightPage, error) {
	send := func(ctx context.Context, gateway *remote.Endpoint) (heightPage, error) {
		response, err := remote.GetStatementMethod.CallAt(ctx, gateway, query)
		if err != nil {
			return heightPage{}, err
		}
		return newHeightPage(query, response)
	}
	timing := remote.DefaultTiming
	timing.InitialCount = trust.ComputeQuorumSize(l.Roster.OperatorCount)
	unavailable := &remote.UnavailableError{Group: l.Group}
	tallies := make(map[string]trust.Tally)
	for answer := range endpoints.Ask(ctx, l.ListGatewaysInOrder(), timing, send) {
		if answer.Err != nil {
			unavailable.AddFailure(answer.Endpoint, answer.Err)
			if pruned, _ := unavailable.CountFailures(remote.IsOutOfRange); l.Roster.OperatorCount-pruned.OperatorCount < timing.InitialCount {
				return heightPage{}, errNotIndexed
			}
			continue
		}
		pageKey := fmt.Sprint(answer.Value)
		tally := tallies[pageKey]
		if tally.Add(answer.Endpoint.Party); l.Roster.IsQuorum(tally) {
			return answer.Value, nil
		}
		tallies[pageKey] = tally
	}
	if len(tallies) > 1 && ctx.Err() == nil {
		return heightPage{}, fmt.Errorf("%w: the gateways disagree about the statement", sdkerr.ErrUnavailable)
	}
	return heightPage{}, unavailable.SelectError(ctx)
}

func newStatementQuery(l *chain.Ledger, address protocol.Address, firstHeight, lastHeight uint64) *proofrelayv1.GetStatementRequest {
	return &proofrelayv1.GetStatementRequest{
		Address:     protocol.FormatAddress(l.ID(), address),
		FirstHeight: firstHeight,
		LastHeight:  lastHeight,
		Limit:       statementPageLength,
	}
}

func newHeightPage(query *proofrelayv1.GetStatementRequest, response *proofrelayv1.GetStatementResponse) (heightPage, error) {
	page := heightPage{isLast: response.GetNextCursor() == ""}
	switch rowCount := len(response.GetRows()); {
	case rowCount > statementPageLength:
		return page, fmt.Errorf("page has %d rows, expected at most %d", rowCount, statementPageLength)
	case rowCount == 0 && !page.isLast:
		return page, errors.New("page has a next_cursor but no rows")
	}
	minHeight := query.GetFirstHeight()
	for _, row := range response.GetRows() {
		if row.GetHeight() < minHeight || row.GetHeight() > query.GetLastHeight() {
			return page, fmt.Errorf("row has height %d, expected %d to %d", row.GetHeight(), minHeight, query.GetLastHeight())
		}
		minHeight = row.GetHeight()
		page.heights = append(page.heights, minHeight)
	}
	page.heights = slices.Compact(page.heights)
	return page, nil
}
