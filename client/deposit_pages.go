package client

import (
	"context"
	"iter"

	"github.com/proofrelay/proofrelay/internal/sdk/accounting"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// AddressSet holds the receivers of FollowDepositsToSet. It is safe for concurrent use.
//
//	// Add applies to every block that is finalized after it returns, so add an address before publishing it.
//	func (s *AddressSet) Add(addresses ...protocol.Address)
//
//	// Contains reports whether address is in the set.
//	func (s *AddressSet) Contains(address protocol.Address) bool
type AddressSet = accounting.AddressSet

// NewAddressSet returns a set of addresses.
func NewAddressSet(addresses ...protocol.Address) *AddressSet {
	return accounting.NewAddressSet(addresses...)
}

// Cursor is where a follower of deposits resumes: the next deposit is number Index of block Height, counted from 0.
// It does not identify a deposit, because the Index depends on the query. Deposit.ID does.
//
// The same position exists on every ledger, and a start there skips all earlier deposits. So each cursor that a follower
// returns names its Origin, and a follower rejects any other Origin or none. The only exception is the start of the
// ledger, such as the zero Cursor, which skips nothing. The text form is "HEIGHT:INDEX@ORIGIN".
//
//	type Cursor struct {
//		Height uint64
//		// Index starts at 1,000,000,000 within a block if the follower has an AddressSet.
//		Index uint64
//		// Origin is the ledger's ID, then "/" and the start of the network ID.
//		Origin string
//	}
//
//	// MarshalText implements encoding.TextMarshaler.
//	func (c Cursor) MarshalText() ([]byte, error)
//
//	func (c Cursor) String() string
//
//	// UnmarshalText implements encoding.TextUnmarshaler.
//	func (c *Cursor) UnmarshalText(text []byte) (err error)
type Cursor = accounting.Cursor

// NewCursor returns the start of the block at height, with this ledger as its Origin.
func (l *Ledger) NewCursor(height uint64) Cursor {
	return accounting.NewCursor(l.inner, height)
}

// ParseCursor parses "HEIGHT:INDEX", or "HEIGHT" for the start of that block. "@ORIGIN" may follow, and
// followers require it.
func ParseCursor(text string) (Cursor, error) {
	return accounting.ParseCursor(text)
}

// Deposit is a finalized payment to an address: a credited transfer from the other ledger, or a send
// from another account of the same ledger. Refunds and fee income are not deposits.
//
//	type Deposit struct {
//		// ID is the deposit's permanent key. It names the ledger, no other deposit of the network has it, and it is the same
//		// in every query, statement and SDK.
//		ID string
//		// Cursor resumes after this deposit.
//		Cursor Cursor
//		// Kind is protocol.OperationTransfer or protocol.OperationSend.
//		Kind protocol.OperationKind
//		// Time is when the validators voted for the block that credited the deposit.
//		Time time.Time
//		// SourceLedgerID is the ledger of Sender.
//		SourceLedgerID string
//		Sender         protocol.Address
//		Receiver       protocol.Address
//		// Denom is the token's name on the ledger of the deposit.
//		Denom  string
//		Amount protocol.Amount
//		// SendFee is what the sender of a send paid on top of Amount. It is zero for a transfer.
//		SendFee protocol.Amount
//		// Memo is the sender's text. Escape it before display.
//		Memo string
//		// ChannelID and Sequence identify the packet of a transfer.
//		ChannelID uint64
//		Sequence  uint64
//		// TransactionID is a transaction of SourceLedgerID. That of a transfer is zero if the source is unreachable
//		// or has pruned its block, so use ID, and not this field, to tell deposits apart.
//		TransactionID protocol.Hash
//	}
type Deposit = accounting.Deposit

// DepositPage holds the deposits of one block, which may be none.
//
//	type DepositPage struct {
//		Height uint64
//		// Time is when the validators voted for the block.
//		Time     time.Time
//		Deposits []Deposit
//		// Cursor resumes after this block. Store it for empty pages too, at least occasionally, so that
//		// a restart need not read them again.
//		Cursor Cursor
//	}
type DepositPage = accounting.DepositPage

// FollowDeposits yields one page per finalized block from cursor on, verified to hold every deposit
// to receiver. It ends as FollowEvents does, and never skips a
// block. A cursor that lacks this ledger's Origin or fails CheckStartHeight is rejected.
func (l *Ledger) FollowDeposits(
	ctx context.Context, receiver protocol.Address, cursor Cursor,
) iter.Seq2[DepositPage, error] {
	return accounting.FollowDeposits(ctx, l.inner, receiver, cursor)
}

// FollowDepositsToSet is FollowDeposits for any number of receivers, at the cost of following one. The Index of
// its cursors counts the block's deposits to all addresses, so they stay valid when the set changes.
func (l *Ledger) FollowDepositsToSet(
	ctx context.Context, receivers *AddressSet, cursor Cursor,
) iter.Seq2[DepositPage, error] {
	return accounting.FollowDepositsToSet(ctx, l.inner, receivers, cursor)
}

// ReadDeposits is FollowDeposits, but ends as ReadEvents does.
func (l *Ledger) ReadDeposits(
	ctx context.Context, receiver protocol.Address, cursor Cursor, lastHeight uint64,
) iter.Seq2[DepositPage, error] {
	return accounting.ReadDeposits(ctx, l.inner, receiver, cursor, lastHeight)
}

// ReadDepositsToSet is FollowDepositsToSet, but ends as ReadEvents does.
func (l *Ledger) ReadDepositsToSet(
	ctx context.Context, receivers *AddressSet, cursor Cursor, lastHeight uint64,
) iter.Seq2[DepositPage, error] {
	return accounting.ReadDepositsToSet(ctx, l.inner, receivers, cursor, lastHeight)
}

// ReadAllDeposits is ReadDepositsToSet for the set of all addresses. It suits a caller that keeps its receivers in a database.
func (l *Ledger) ReadAllDeposits(ctx context.Context, cursor Cursor, lastHeight uint64) iter.Seq2[DepositPage, error] {
	return accounting.ReadAllDeposits(ctx, l.inner, cursor, lastHeight)
}

// CheckStartHeight rejects height, the value of field, if the block before it cannot be finalized yet, given the time
// that has passed since tip. Such a height belongs to another ledger or network, and a start there would skip blocks.
func (l *Ledger) CheckStartHeight(tip *lightclient.Header, field string, height uint64) error {
	return accounting.CheckStartHeight(l.inner, tip, field, height)
}
