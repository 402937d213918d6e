package client

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math/big"
	"slices"
	"time"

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
	// fails unless the rows lead exactly from these balances to the proven ones.
	Opening *Balances
}

// Statement describes all changes of one account's balances from FirstHeight to LastHeight. Opening plus the
// rows equals Closing. Both are computed backward from the balances that a header proves at ProvenHeight, so
// Closing itself is proven if that is LastHeight. Each row is derived from the verified events of its block.
type Statement struct {
	FirstHeight  uint64
	LastHeight   uint64
	ProvenHeight uint64
	// Opening and Closing have the nonzero balances, sorted by denom.
	Opening  []protocol.Coin
	Closing  []protocol.Coin
	RowCount int
	// OmitsVersion1Fees is set if the range starts in blocks of protocol version 1, which do not record all fees.
	// Opening is then unknown and nil. So is Closing if such blocks lie between LastHeight and ProvenHeight.
	OmitsVersion1Fees bool
	// OmitsPrunedBlocks is set if the request has an open start, and the endpoints claim to lack blocks before
	// FirstHeight. Whether those have rows cannot be determined.
	OmitsPrunedBlocks bool

	ledger  *Ledger
	address protocol.Address
	// cachedRows has the first maxCachedStatementRows rows.
	cachedRows []StatementRow
}

// StatementRow is one change of one balance.
type StatementRow struct {
	Height uint64
	// Time is when the validators voted for the block.
	Time time.Time
	// Kind is deposit, withdrawal, fee, refund, delivery_fee_income, settlement_fee_income, validator_fee_income,
	// channel_deposit, channel_deposit_return or listed_supply.
	Kind  string
	Denom string
	// Change is in base units, and negative for a debit.
	Change *big.Int
	// TransactionID is a transaction of TransactionLedgerID. Both are zero for fee income, and for a cross-ledger
	// deposit whose source block no endpoint serves.
	TransactionID       protocol.Hash
	TransactionLedgerID string
	// Counterparty is the other party of a payment, as an address of its own ledger.
	Counterparty string
	// Memo is the sender's text. Escape it before display.
	Memo string
}

// GetStatement returns the statement of address. It needs a gateway. An open start selects the first height
// of protocol version 2 that the gateways have indexed, and an open end the latest one.
//
// With two or more gateways it downloads the blocks in which a quorum of them has rows. With one, it downloads
// every block from the start of the range to the tip.
func (l *Ledger) GetStatement(
	ctx context.Context, address protocol.Address, request StatementRequest,
) (*Statement, error) {
	if len(l.gateways) == 0 {
		return nil, fmt.Errorf("a statement needs a gateway's index, but %w", ErrNoGateway)
	}
	proven, err := l.GetBalances(ctx, address)
	if err != nil {
		return nil, err
	}
	current, err := l.confirmSigningState(ctx, getReuseCutoff())
	if err != nil {
		return nil, err
	}
	statement := &Statement{ProvenHeight: proven.Height, ledger: l, address: address}
	err = retryOnLag(ctx, func() error { return statement.resolveRange(ctx, request, current.activationHeight) })
	if err != nil {
		return nil, err
	}
	hasAllFeesFrom := func(height uint64) bool {
		return height > proven.Height || (current.activationHeight != 0 && height >= current.activationHeight)
	}
	balances := newRunningBalances(proven.Coins)
	for row, err := range l.listStatementRows(ctx, address, statement.LastHeight+1, proven.Height) {
		if err != nil {
			return nil, err
		}
		balances.revertRow(row)
	}
	if hasAllFeesFrom(statement.LastHeight + 1) {
		if statement.Closing, err = balances.listCoins(); err != nil {
			return nil, err
		}
	}
	for row, err := range l.listStatementRows(ctx, address, statement.FirstHeight, statement.LastHeight) {
		if err != nil {
			return nil, err
		}
		balances.revertRow(row)
		if statement.RowCount++; statement.RowCount <= maxCachedStatementRows {
			statement.cachedRows = append(statement.cachedRows, row)
		}
	}
	statement.OmitsVersion1Fees = !hasAllFeesFrom(statement.FirstHeight)
	if err := statement.setOpening(balances, request.Opening); err != nil {
		return nil, err
	}
	return statement, nil
}

// setOpening fails if balances differ from expected, which may be nil.
func (s *Statement) setOpening(balances runningBalances, expected *Balances) (err error) {
	if s.OmitsVersion1Fees && expected == nil {
		return nil
	}
	if s.Opening, err = balances.listCoins(); err != nil || expected == nil {
		return err
	}
	expectedCoins, err := newRunningBalances(expected.Coins).listCoins()
	if err == nil && !slices.Equal(s.Opening, expectedCoins) {
		err = fmt.Errorf("the gateways' rows lead back to %v at height %d, expected %v",
			s.Opening, expected.Height, expectedCoins)
	}
	return err
}

// Rows yields the rows in the order of their execution, one page in memory at a time. An error ends it.
func (s *Statement) Rows(ctx context.Context) iter.Seq2[StatementRow, error] {
	if len(s.cachedRows) < s.RowCount {
		return s.ledger.listStatementRows(ctx, s.address, s.FirstHeight, s.LastHeight)
	}
	return func(yield func(StatementRow, error) bool) {
		for _, row := range s.cachedRows {
			if !yield(row, nil) {
				return
			}
		}
	}
}

// runningBalances maps denoms to amounts, which are negative only if rows are wrong.
type runningBalances map[string]*big.Int

func newRunningBalances(coins []protocol.Coin) runningBalances {
	balances := make(runningBalances)
	for _, coin := range coins {
		balances[coin.Denom], _ = new(big.Int).SetString(coin.Amount.String(), 10)
	}
	return balances
}

func (b runningBalances) revertRow(row StatementRow) {
	if b[row.Denom] == nil {
		b[row.Denom] = new(big.Int)
	}
	b[row.Denom].Sub(b[row.Denom], row.Change)
}

func (b runningBalances) listCoins() (coins []protocol.Coin, err error) {
	for _, denom := range slices.Sorted(maps.Keys(b)) {
		var amount protocol.Amount
		if err := amount.UnmarshalText([]byte(b[denom].String())); err != nil {
			return nil, fmt.Errorf("the gateways' rows imply a balance of %s %q", b[denom], denom)
		}
		if !amount.IsZero() {
			coins = append(coins, protocol.Coin{Denom: denom, Amount: amount})
		}
	}
	return coins, nil
}
