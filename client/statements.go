package client

import (
	"context"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/accounting"
	"github.com/proofrelay/proofrelay/protocol"
)

// StatementRequest selects a range of blocks. Each zero field leaves that end open.
//
//	type StatementRequest struct {
//		// FirstHeight and LastHeight are inclusive.
//		FirstHeight uint64
//		LastHeight  uint64
//		// StartTime is inclusive, and EndTime exclusive.
//		StartTime time.Time
//		EndTime   time.Time
//		// Opening is an earlier result of GetBalances. If set, it replaces FirstHeight and StartTime, and GetStatement
//		// fails unless the rows lead exactly from these balances to the proven ones, which are then never from before the range's end.
//		Opening *Balances
//		// Proven, if set, replaces the current balances, so no block above its height is read. It is a result of
//		// Ledger.VerifyBalanceProof that has every address, from the end of the range or later. An open end then selects its height.
//		Proven *VerifiedBalances
//		// TrustOperators selects CompletenessQuorum for one address, if there are two or more gateway operators. It downloads
//		// only the blocks in which they have rows.
//		TrustOperators bool
//		// TrustIndex selects CompletenessGateway for one address. It downloads kilobytes per row instead of blocks.
//		TrustIndex bool
//	}
type StatementRequest = accounting.StatementRequest

// Completeness is the evidence that a statement lacks no row. Its opening balance has no other.
//
//	type Completeness string
type Completeness = accounting.Completeness

// Kinds of Completeness. With each, every listed row is proven, except that a quorum may have to confirm the packets of a
// settlement whose saving block no endpoint serves: see Statement.HasUnprovenBatch.
const (
	// CompletenessProven means that every block was read.
	// Its value is "proven".
	CompletenessProven Completeness = accounting.CompletenessProven
	// CompletenessQuorum means that a block was skipped only if a quorum of gateway operators has no row in it.
	// Its value is "quorum".
	CompletenessQuorum Completeness = accounting.CompletenessQuorum
	// CompletenessGateway means that one gateway chose the rows, and their order within a block.
	// Its value is "gateway".
	CompletenessGateway Completeness = accounting.CompletenessGateway
)

// Statement describes all changes of accounts' balances from FirstHeight to LastHeight. Opening plus the
// rows equals Closing. Both are computed from the balances that a header proves at ProvenHeight, so Closing itself
// is proven if that is LastHeight. Those are the current ones, or an archive's snapshot within or after the range.
// Each row is derived from the verified events of its block.
//
//	type Statement struct {
//		FirstHeight  uint64
//		LastHeight   uint64
//		ProvenHeight uint64
//		Completeness Completeness
//		// Opening and Closing have the nonzero totals of all accounts, sorted by denom.
//		Opening []protocol.Coin
//		Closing []protocol.Coin
//		// AccountOpenings and AccountClosings have the parts of those of each account that held anything.
//		AccountOpenings, AccountClosings map[protocol.Address][]protocol.Coin
//		RowCount                         int
//		// OmitsVersion1Fees is set if the range starts in blocks of protocol version 1, which do not record all fees.
//		// Opening is then unknown and nil. So is Closing if such blocks lie between LastHeight and ProvenHeight.
//		OmitsVersion1Fees bool
//		// ActivationHeight is the first height after the blocks of version 1, or 0 if the ledger still has that version.
//		ActivationHeight uint64
//		// OmitsPrunedBlocks is set if the request has an open start, and the endpoints claim to lack blocks before
//		// FirstHeight. Whether those have rows cannot be determined.
//		OmitsPrunedBlocks bool
//		// contains filtered or unexported fields
//	}
//
//	// GetBlockTime returns the time that a row at height has, or the genesis time for height 0.
//	func (s *Statement) GetBlockTime(ctx context.Context, height uint64) (time.Time, error)
//
//	// HasUnprovenBatch reports whether a quorum, and no proof, confirmed the packets of a settlement. Its refunds and fees, or
//	// their absence, and the balances that are computed across it then rest on that quorum. An iteration of Rows can make it true.
//	func (s *Statement) HasUnprovenBatch() bool
//
//	// Rows yields the rows in the order of their execution, one page in memory at a time. An error ends it.
//	func (s *Statement) Rows(ctx context.Context) iter.Seq2[StatementRow, error]
type Statement = accounting.Statement

// StatementRow is one change of one balance.
//
//	type StatementRow struct {
//		Address protocol.Address
//		Height  uint64
//		// Time is when the validators voted for the block, as the next header records it. For the latest block, it is
//		// one endpoint's view of those votes.
//		Time time.Time
//		// Kind is deposit, withdrawal, fee, refund, delivery_fee_income, settlement_fee_income, validator_fee_income,
//		// channel_deposit, channel_deposit_return or listed_supply.
//		Kind  string
//		Denom string
//		// Change is in base units, and negative for a debit.
//		Change *big.Int
//		// TransactionID is a transaction of TransactionLedgerID. Both are zero for fee income, and for a cross-ledger
//		// deposit or a refund whose source block no endpoint serves.
//		TransactionID       protocol.Hash
//		TransactionLedgerID string
//		// Counterparty is the other party of a payment, as an address of its own ledger.
//		Counterparty string
//		// Memo is the sender's text. Escape it before display.
//		Memo string
//		// DepositID is the Deposit.ID of a row whose Kind is deposit.
//		DepositID string
//	}
type StatementRow = accounting.StatementRow

// GetStatement returns the statement of address. It needs a gateway. An open start selects the first height
// from which the endpoints together have every block, and an open end the latest one. A range that ends in the
// future is rejected. For a time that has just passed, it waits for up to two blocks.
//
// By default it downloads every block of the range, so nobody can omit a row. Unless an archive has a balance snapshot within it, which every month has, it
// continues to the next snapshot, to the tip, or to request.Proven.
//
// A settlement from before protocol version 4 whose batch nobody serves gives ErrHistoryPruned, unless the opening balances
// are zero or are request.Opening, and so prove that it paid nothing to address.
func (l *Ledger) GetStatement(
	ctx context.Context, address protocol.Address, request StatementRequest,
) (*Statement, error) {
	return accounting.GetStatement(ctx, l.inner, address, request)
}

// GetCombinedStatement is GetStatement for distinct addresses. It reads every block once, however
// many there are, and needs no gateway. request.Opening then has their totals.
func (l *Ledger) GetCombinedStatement(
	ctx context.Context, addresses []protocol.Address, request StatementRequest,
) (*Statement, error) {
	return accounting.GetCombinedStatement(ctx, l.inner, addresses, request)
}

// GetPastBalances returns the balances of distinct addresses after the block at lastHeight or, if that is 0, after the last
// block before endTime. It proves them from the next balance snapshot or the current balances, and every block between.
func (l *Ledger) GetPastBalances(ctx context.Context, addresses []protocol.Address, lastHeight uint64, endTime time.Time) ([]Balances, error) {
	return accounting.GetPastBalances(ctx, l.inner, addresses, lastHeight, endTime)
}

// OpenStartError is the ErrUnavailable of a statement with an open start, if nobody claims to have one of its blocks now.
//
//	type OpenStartError struct {
//		// FirstHeight is the lowest StatementRequest.FirstHeight from which the endpoints and mirrors claim every block.
//		FirstHeight uint64
//		Err         error
//	}
//
//	func (e *OpenStartError) Error() string
//
//	func (e *OpenStartError) Unwrap() error
type OpenStartError = accounting.OpenStartError
