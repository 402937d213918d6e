package accounting

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/big"
	"slices"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/prooffile"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxCachedStatementRows bounds the memory of a Statement. A longer one downloads its rows a second time.
const maxCachedStatementRows = 100_000

// StatementRequest selects a range of blocks. Each zero field leaves that end open.
type StatementRequest struct {
	// FirstHeight and LastHeight are inclusive.
	FirstHeight uint64
	LastHeight  uint64
	// StartTime is inclusive, and EndTime exclusive.
	StartTime time.Time
	EndTime   time.Time
	// Opening is an earlier result of GetBalances. If set, it replaces FirstHeight and StartTime, and GetStatement
	// fails unless the rows lead exactly from these balances to the proven ones, which are then never from before the range's end.
	Opening *chain.Balances
	// Proven, if set, replaces the current balances, so no block above its height is read. It is a result of
	// Ledger.VerifyBalanceProof that has every address, from the end of the range or later. An open end then selects its height.
	Proven *prooffile.VerifiedBalances
	// TrustOperators selects CompletenessQuorum for one address, if there are two or more gateway operators. It downloads
	// only the blocks in which they have rows.
	TrustOperators bool
	// TrustIndex selects CompletenessGateway for one address. It downloads kilobytes per row instead of blocks.
	TrustIndex bool
}

// Completeness is the evidence that a statement lacks no row. Its opening balance has no other.
type Completeness string

// Kinds of Completeness. With each, every listed row is proven, except that a quorum may have to confirm the packets of a
// settlement whose saving block no endpoint serves: see Statement.HasUnprovenBatch.
const (
	// CompletenessProven means that every block was read.
	CompletenessProven Completeness = "proven"
	// CompletenessQuorum means that a block was skipped only if a quorum of gateway operators has no row in it.
	CompletenessQuorum Completeness = "quorum"
	// CompletenessGateway means that one gateway chose the rows, and their order within a block.
	CompletenessGateway Completeness = "gateway"
)

// Statement describes all changes of accounts' balances from FirstHeight to LastHeight. Opening plus the
// rows equals Closing. Both are computed from the balances that a header proves at ProvenHeight, so Closing itself
// is proven if that is LastHeight. Those are the current ones, or an archive's snapshot within or after the range.
// Each row is derived from the verified events of its block.
type Statement struct {
	FirstHeight  uint64
	LastHeight   uint64
	ProvenHeight uint64
	Completeness Completeness
	// Opening and Closing have the nonzero totals of all accounts, sorted by denom.
	Opening []protocol.Coin
	Closing []protocol.Coin
	// AccountOpenings and AccountClosings have the parts of those of each account that held anything.
	AccountOpenings, AccountClosings map[protocol.Address][]protocol.Coin
	RowCount                         int
	// OmitsVersion1Fees is set if the range starts in blocks of protocol version 1, which do not record all fees.
	// Opening is then unknown and nil. So is Closing if such blocks lie between LastHeight and ProvenHeight.
	OmitsVersion1Fees bool
	// ActivationHeight is the first height after the blocks of version 1, or 0 if the ledger still has that version.
	ActivationHeight uint64
	// OmitsPrunedBlocks is set if the request has an open start, and the endpoints claim to lack blocks before
	// FirstHeight. Whether those have rows cannot be determined.
	OmitsPrunedBlocks bool

	// latestHeight is that of a verified block which determines the range. It is at least ProvenHeight.
	latestHeight uint64

	ledger    *chain.Ledger
	addresses []protocol.Address
	// cachedRows has the first maxCachedStatementRows rows.
	cachedRows []StatementRow
	// hasUnprovenBatch is atomic, because concurrent calls of Rows can set it.
	hasUnprovenBatch atomic.Bool
	unknown          unknownSettlements
}

// HasUnprovenBatch reports whether a quorum, and no proof, confirmed the packets of a settlement. Its refunds and fees, or
// their absence, and the balances that are computed across it then rest on that quorum. An iteration of Rows can make it true.
func (s *Statement) HasUnprovenBatch() bool { return s.hasUnprovenBatch.Load() }

// StatementRow is one change of one balance.
type StatementRow struct {
	Address protocol.Address
	Height  uint64
	// Time is when the validators voted for the block, as the next header records it. For the latest block, it is
	// one endpoint's view of those votes.
	Time time.Time
	// Kind is deposit, withdrawal, fee, refund, delivery_fee_income, settlement_fee_income, validator_fee_income,
	// channel_deposit, channel_deposit_return or listed_supply.
	Kind  string
	Denom string
	// Change is in base units, and negative for a debit.
	Change *big.Int
	// TransactionID is a transaction of TransactionLedgerID. Both are zero for fee income, and for a cross-ledger
	// deposit or a refund whose source block no endpoint serves.
	TransactionID       protocol.Hash
	TransactionLedgerID string
	// Counterparty is the other party of a payment, as an address of its own ledger.
	Counterparty string
	// Memo is the sender's text. Escape it before display.
	Memo string
	// DepositID is the Deposit.ID of a row whose Kind is deposit.
	DepositID string
}

// GetStatement returns the statement of address. It needs a gateway. An open start selects the first height
// from which the endpoints together have every block, and an open end the latest one. A range that ends in the
// future is rejected. For a time that has just passed, it waits for up to two blocks.
//
// By default it downloads every block of the range, so nobody can omit a row. Unless an archive has a balance snapshot within it, which every month has, it
// continues to the next snapshot, to the tip, or to request.Proven.
//
// A settlement from before protocol version 4 whose batch nobody serves gives ErrHistoryPruned, unless the opening balances
// are zero or are request.Opening, and so prove that it paid nothing to address.
func GetStatement(
	ctx context.Context, l *chain.Ledger, address protocol.Address, request StatementRequest,
) (*Statement, error) {
	if len(l.Gateways) == 0 {
		return nil, fmt.Errorf("a statement needs a gateway's index, but %w", sdkerr.ErrNoGateway)
	}
	return GetCombinedStatement(ctx, l, []protocol.Address{address}, request)
}

// GetCombinedStatement is GetStatement for distinct addresses. It reads every block once, however
// many there are, and needs no gateway. request.Opening then has their totals.
func GetCombinedStatement(
	ctx context.Context, l *chain.Ledger, addresses []protocol.Address, request StatementRequest,
) (*Statement, error) {
	result := &Statement{Completeness: CompletenessProven, ledger: l, addresses: slices.Clone(addresses)}
	switch {
	case len(addresses) == 1 && request.TrustIndex && l.Roster.OperatorCount > 0:
		result.Completeness = CompletenessGateway
	case len(addresses) == 1 && request.TrustOperators && l.Roster.OperatorCount > 1:
		result.Completeness = CompletenessQuorum
	}
	selected, err := request.selectRange()
	if err != nil {
		return nil, err
	}
	result.unknown.isCollecting = !hasOpenStart(selected)
	balances, err := result.computeClosing(ctx, selected, request)
	if err != nil {
		return nil, err
	}
	if balances, err = result.computeOpening(ctx, balances, hasOpenStart(selected)); err != nil {
		return nil, result.suggestStart(ctx, selected, err)
	}
	err = result.setOpening(balances, request.Opening)
	isOpeningKnown := err == nil && !result.OmitsVersion1Fees && (request.Opening != nil || len(result.Opening) == 0)
	if err = cmp.Or(result.unknown.finishCollecting(isOpeningKnown), err); err != nil {
		return nil, err
	}
	return result, nil
}

// GetPastBalances returns the balances of distinct addresses after the block at lastHeight or, if that is 0, after the last
// block before endTime. It proves them from the next balance snapshot or the current balances, and every block between.
func GetPastBalances(ctx context.Context, l *chain.Ledger, addresses []protocol.Address, lastHeight uint64, endTime time.Time) ([]chain.Balances, error) {
	result := &Statement{Completeness: CompletenessProven, ledger: l, addresses: slices.Clone(addresses)}
	request := StatementRequest{LastHeight: lastHeight, EndTime: endTime}
	selected, err := request.selectRange()
	if err == nil {
		_, err = result.computeClosing(ctx, selected, request)
	}
	if err != nil {
		return nil, err
	}
	if !result.hasAllFeesFrom(result.LastHeight+1) || result.HasUnprovenBatch() {
		return nil, fmt.Errorf("%w: the blocks after height %d do not prove every fee and refund", sdkerr.ErrHistoryPruned, result.LastHeight)
	}
	balances := make([]chain.Balances, len(addresses))
	for index, address := range addresses {
		balances[index] = chain.Balances{Height: result.LastHeight, Coins: result.AccountClosings[address]}
	}
	return balances, nil
}

// selectProvenBalances is queryProvenBalances for the balances of a file.
func (s *Statement) selectProvenBalances(proven *prooffile.VerifiedBalances) (statement.AccountBalances, error) {
	if proven.LedgerID != s.ledger.ID() {
		return nil, protocol.Rejectf(protocol.CodeWrongLedger, "balances", proven.LedgerID, "expected those of ledger %s", s.ledger.ID())
	}
	s.ProvenHeight = proven.Height
	balances := make(statement.AccountBalances, len(s.addresses))
	for _, address := range s.addresses {
		index, isFound := slices.BinarySearchFunc(proven.Addresses, address, func(left, right protocol.Address) int { return bytes.Compare(left[:], right[:]) })
		if !isFound {
			return nil, protocol.Rejectf(protocol.CodeInvalidField, "balances", protocol.FormatAddress(s.ledger.ID(), address), "is not among their addresses")
		}
		balances[address] = statement.NewBalances(proven.Balances[index].Coins)
	}
	return balances, nil
}

// queryProvenBalances also sets ProvenHeight, which is at least latestHeight.
func (s *Statement) queryProvenBalances(ctx context.Context) (_ statement.AccountBalances, err error) {
	proven := make([]chain.Balances, 1)
	// GetManyBalances makes an endpoint keep a state, which can take seconds.
	if len(s.addresses) == 1 {
		proven[0], err = s.ledger.GetBalances(ctx, s.addresses[0])
	} else {
		proven, err = s.ledger.GetManyBalances(ctx, s.addresses)
	}
	if err != nil {
		return nil, err
	}
	if s.ProvenHeight = proven[0].Height; s.ProvenHeight < s.latestHeight {
		return nil, fmt.Errorf("%w: the balances have height %d, expected at least %d", sdkerr.ErrUnavailable, s.ProvenHeight, s.latestHeight)
	}
	balances := make(statement.AccountBalances, len(proven))
	for index, address := range s.addresses {
		balances[address] = statement.NewBalances(proven[index].Coins)
	}
	return balances, nil
}

func hasOpenStart(selected statement.Range) bool {
	return selected.FirstHeight == 0 && selected.StartTime.IsZero()
}

// computeClosing sets the heights, and returns the balances at LastHeight or ProvenHeight, whichever is lower. It sets Closing
// if that is LastHeight, and otherwise revertRows does. selected is the range of request.
func (s *Statement) computeClosing(
	ctx context.Context, selected statement.Range, request StatementRequest,
) (balances statement.AccountBalances, err error) {
	proven := request.Proven
	if len(s.addresses) == 0 {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "addresses", "", "expected at least one")
	}
	if s.latestHeight, err = waitForRangeEnd(ctx, s.ledger, selected); err != nil {
		return nil, err
	}
	if proven != nil {
		balances, err = s.selectProvenBalances(proven)
	} else {
		balances, err = s.queryProvenBalances(ctx)
	}
	if err != nil {
		return nil, err
	}
	current, err := s.ledger.ConfirmSigningState(ctx, chain.GetReuseCutoff())
	if err != nil {
		return nil, err
	}
	if s.latestHeight = max(s.latestHeight, s.ProvenHeight); proven != nil {
		s.latestHeight = max(s.latestHeight, current.Height)
	}
	s.ActivationHeight = current.ActivationHeight
	if err := s.resolveRange(ctx, selected); err != nil {
		return nil, err
	}
	minSnapshotHeight := s.FirstHeight - 1
	// With an open start, computeOpening may still raise FirstHeight. request.Opening checks only the rows up to ProvenHeight.
	if hasOpenStart(selected) || request.Opening != nil {
		minSnapshotHeight = s.LastHeight
	}
	if proven == nil {
		if snapshot := s.findSnapshotBalances(ctx, minSnapshotHeight); snapshot != nil {
			balances = snapshot
		}
	}
	if s.ProvenHeight < s.LastHeight {
		return balances, nil
	}
	for row, err := range s.listRows(ctx, s.LastHeight+1, s.ProvenHeight) {
		if err != nil {
			return nil, err
		}
		balances[row.Address].RevertChange(row.Denom, row.Change)
	}
	if s.hasAllFeesFrom(s.LastHeight + 1) {
		s.Closing, s.AccountClosings, err = balances.ListCoins()
	}
	return balances, err
}

// GetBlockTime returns the time that a row at height has, or the genesis time for height 0.
func (s *Statement) GetBlockTime(ctx context.Context, height uint64) (time.Time, error) {
	if height == 0 {
		return s.ledger.Schedule().GenesisTime.UTC(), nil
	}
	header, err := s.ledger.GetHeader(ctx, min(height+1, s.latestHeight))
	if err != nil {
		return time.Time{}, err
	}
	blockTime := header.Time()
	if header.Height() == height {
		blockTime = header.CommitTime()
	}
	return blockTime.Truncate(time.Millisecond).UTC(), nil
}

func (s *Statement) hasAllFeesFrom(height uint64) bool {
	return height > s.ProvenHeight || (s.ActivationHeight != 0 && height >= s.ActivationHeight)
}

// computeOpening applies revertRows to a copy of closing. It moves an open start past each block whose rows are unknown.
func (s *Statement) computeOpening(
	ctx context.Context, closing statement.AccountBalances, hasOpenStart bool,
) (statement.AccountBalances, error) {
	for {
		balances := closing.Clone()
		err := s.revertRows(ctx, balances)
		if err == nil || !hasOpenStart {
			return balances, err
		}
		if err := s.skipUnknownRows(ctx, err); err != nil {
			return nil, err
		}
		s.OmitsPrunedBlocks = true
		s.RowCount = 0
		s.cachedRows = nil
	}
}

// revertRows takes balances, a result of computeClosing, back to before FirstHeight. The rows above ProvenHeight lead
// forward to Closing instead.
func (s *Statement) revertRows(ctx context.Context, balances statement.AccountBalances) (err error) {
	var closing statement.AccountBalances
	if s.ProvenHeight < s.LastHeight {
		closing = balances.Clone()
	}
	for row, err := range s.listRows(ctx, s.FirstHeight, s.LastHeight) {
		if err != nil {
			return err
		}
		if row.Height > s.ProvenHeight {
			closing[row.Address].ApplyChange(row.Denom, row.Change)
		} else {
			balances[row.Address].RevertChange(row.Denom, row.Change)
		}
		if s.RowCount++; s.RowCount <= maxCachedStatementRows {
			s.cachedRows = append(s.cachedRows, row)
		}
	}
	s.OmitsVersion1Fees = !s.hasAllFeesFrom(s.FirstHeight)
	if closing != nil {
		s.Closing, s.AccountClosings, err = closing.ListCoins()
	}
	return err
}

// setOpening fails if the totals of balances differ from expected, which may be nil.
func (s *Statement) setOpening(balances statement.AccountBalances, expected *chain.Balances) (err error) {
	if s.OmitsVersion1Fees && expected == nil {
		return nil
	}
	if s.Opening, s.AccountOpenings, err = balances.ListCoins(); err != nil || expected == nil {
		return err
	}
	expectedCoins, err := statement.NewBalances(expected.Coins).ListCoins()
	if err == nil && !slices.Equal(s.Opening, expectedCoins) {
		err = fmt.Errorf("the gateways' rows lead back to %v at height %d, expected %v",
			s.Opening, expected.Height, expectedCoins)
	}
	return err
}

// Rows yields the rows in the order of their execution, one page in memory at a time. An error ends it.
func (s *Statement) Rows(ctx context.Context) iter.Seq2[StatementRow, error] {
	if len(s.cachedRows) < s.RowCount {
		return s.listRows(ctx, s.FirstHeight, s.LastHeight)
	}
	return func(yield func(StatementRow, error) bool) {
		for _, row := range s.cachedRows {
			if !yield(row, nil) {
				return
			}
		}
	}
}
