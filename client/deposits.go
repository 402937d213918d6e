package client

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// Cursor is a position in the deposits of one address, or of any AddressSet, on one ledger: the next deposit is
// number Index of block Height, counted from 0. The zero Cursor is the start of the ledger. The text form
// is "HEIGHT:INDEX". Within a block, the Index of an AddressSet starts at 1,000,000,000.
type Cursor struct {
	Height uint64
	Index  uint64
}

// firstSetIndex exceeds the deposits of any block, so an Index shows how its follower counted. Resuming with
// the other count would repeat or skip deposits.
const firstSetIndex = 1_000_000_000

// ParseCursor parses "HEIGHT:INDEX", or "HEIGHT" for the start of that block.
func ParseCursor(text string) (Cursor, error) {
	heightText, indexText, hasIndex := strings.Cut(strings.TrimSpace(text), ":")
	if !hasIndex {
		indexText = "0"
	}
	height, heightErr := strconv.ParseUint(heightText, 10, 64)
	index, indexErr := strconv.ParseUint(indexText, 10, 64)
	if heightErr != nil || indexErr != nil {
		return Cursor{}, protocol.Rejectf(protocol.CodeInvalidField, "cursor", text, "expected HEIGHT:INDEX")
	}
	return Cursor{Height: height, Index: index}, nil
}

func (c Cursor) String() string { return fmt.Sprintf("%d:%d", c.Height, c.Index) }

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) (err error) {
	*c, err = ParseCursor(string(text))
	return err
}

// Deposit is a finalized payment to an address: a credited transfer from the other ledger, or a send
// from another account of the same ledger. Refunds and fee income are not deposits.
type Deposit struct {
	// Cursor resumes after this deposit. No other deposit of the address has the same one.
	Cursor Cursor
	// Kind is protocol.OperationTransfer or protocol.OperationSend.
	Kind protocol.OperationKind
	// Time is when the validators voted for the block that credited the deposit.
	Time time.Time
	// SourceLedgerID is the ledger of Sender.
	SourceLedgerID string
	Sender         protocol.Address
	Receiver       protocol.Address
	// Denom is the token's name on the ledger of the deposit.
	Denom  string
	Amount protocol.Amount
	// Memo is the sender's text. Escape it before display.
	Memo string
	// ChannelID and Sequence identify the packet of a transfer.
	ChannelID uint64
	Sequence  uint64
	// TransactionID is a transaction of SourceLedgerID. That of a transfer is zero if the source is unreachable
	// or has pruned its block, so use Cursor, and not this field, to tell deposits apart.
	TransactionID protocol.Hash
}

// DepositPage holds the deposits of one block, which may be none.
type DepositPage struct {
	Height   uint64
	Deposits []Deposit
	// Cursor resumes after this block. Store it for empty pages too, at least occasionally, or the
	// cursor of an idle address falls out of the retained history.
	Cursor Cursor
}

// FollowDeposits yields one page per finalized block from cursor on, verified to hold every deposit
// to receiver. It ends as FollowEvents does: a cursor older than the retained history is
// ErrHistoryPruned, never a gap.
func (l *Ledger) FollowDeposits(
	ctx context.Context, receiver protocol.Address, cursor Cursor,
) iter.Seq2[DepositPage, error] {
	return l.followDeposits(ctx, cursor, depositFilter{
		isReceiver: func(address protocol.Address) bool { return address == receiver },
		mayMatch:   func(packets []byte) bool { return bytes.Contains(packets, receiver[:]) },
	})
}

// FollowDepositsToSet is FollowDeposits for any number of receivers, at the cost of following one. The Index of
// its cursors counts the block's deposits to all addresses, so they stay valid when the set changes.
func (l *Ledger) FollowDepositsToSet(
	ctx context.Context, receivers *AddressSet, cursor Cursor,
) iter.Seq2[DepositPage, error] {
	return l.followDeposits(ctx, cursor, depositFilter{isReceiver: receivers.Contains, countsAllDeposits: true})
}

// depositFilter selects and numbers the deposits of a stream.
type depositFilter struct {
	isReceiver func(address protocol.Address) bool
	// mayMatch, if set, is false for a batch body that is not worth decoding.
	mayMatch          func(packets []byte) bool
	countsAllDeposits bool
}

func (f depositFilter) checkCursor(cursor Cursor) error {
	isOfSet := cursor.Index >= firstSetIndex
	switch {
	case cursor.Index == 0 || isOfSet == f.countsAllDeposits:
		return nil
	case isOfSet:
		return protocol.Rejectf(protocol.CodeInvalidField, "cursor", cursor,
			"is of a set of addresses; finish its block with that set")
	default:
		return protocol.Rejectf(protocol.CodeInvalidField, "cursor", cursor,
			"is of one address; finish its block with that address")
	}
}

func (l *Ledger) followDeposits(
	ctx context.Context, cursor Cursor, filter depositFilter,
) iter.Seq2[DepositPage, error] {
	return func(yield func(DepositPage, error) bool) {
		if err := filter.checkCursor(cursor); err != nil {
			yield(DepositPage{}, err)
			return
		}
		resolver := sourceResolver{source: l.counterparty}
		for block, err := range l.FollowEvents(ctx, cursor.Height, protocol.EventBatchReceived, protocol.EventSendsExecuted) {
			builder := depositPageBuilder{ledger: l, filter: filter, start: cursor}
			if err == nil {
				err = builder.addBlock(block)
			}
			if err == nil && len(builder.batches) > 0 {
				resolver.addTransactionIDs(ctx, builder.batches, func(index int, id protocol.Hash) {
					builder.page.Deposits[index].TransactionID = id
				})
				err = ctx.Err()
			}
			if err != nil {
				yield(DepositPage{}, err)
				return
			}
			if !yield(builder.page, nil) {
				return
			}
		}
	}
}

// depositPageBuilder collects the deposits of one block that are not before start.
type depositPageBuilder struct {
	ledger *Ledger
	filter depositFilter
	start  Cursor

	page         DepositPage
	blockTime    time.Time
	depositCount uint64
	batches      []depositBatch
}

func (b *depositPageBuilder) addBlock(block *Block) error {
	b.page = DepositPage{Height: block.Height(), Cursor: Cursor{Height: block.Height() + 1}}
	b.blockTime = block.Header.CommitTime()
	if b.filter.countsAllDeposits {
		b.depositCount = firstSetIndex
	}
	for _, event := range block.Events {
		switch event := event.(type) {
		case *protocol.BatchReceived:
			if err := b.addTransfers(event); err != nil {
				return err
			}
		case *protocol.SendsExecuted:
			b.addSends(event)
		}
	}
	return nil
}

// addPayment counts a deposit to any address. If it belongs in the page, it returns it for the caller to complete.
func (b *depositPageBuilder) addPayment(sender protocol.Address, payment *protocol.Payment) *Deposit {
	isSelected := b.filter.isReceiver(payment.Receiver)
	if isSelected || b.filter.countsAllDeposits {
		b.depositCount++
	}
	if !isSelected || (b.page.Height == b.start.Height && b.depositCount <= b.start.Index) {
		return nil
	}
	b.page.Deposits = append(b.page.Deposits, Deposit{
		Cursor:   Cursor{Height: b.page.Height, Index: b.depositCount},
		Time:     b.blockTime,
		Sender:   sender,
		Receiver: payment.Receiver,
		Denom:    payment.Denom,
		Amount:   payment.Amount,
		Memo:     payment.Memo,
	})
	return &b.page.Deposits[len(b.page.Deposits)-1]
}

func (b *depositPageBuilder) addTransfers(event *protocol.BatchReceived) error {
	if b.filter.mayMatch != nil && !b.filter.mayMatch(event.Packets) {
		return nil
	}
	inbound := b.ledger.counterparty.Route()
	batch := depositBatch{event: event, depositIndexes: make(map[int]int)}
	err := event.Batch.ScanPackets(event.Packets, func(index int, packet protocol.Packet, _ []byte) {
		if !event.Credited.IsSet(index) || packet.IsCloseMarker() {
			return
		}
		if deposit := b.addPayment(packet.Sender, &packet.Payment); deposit != nil {
			deposit.Kind = protocol.OperationTransfer
			deposit.SourceLedgerID = inbound.SourceID
			deposit.Denom = inbound.ConvertDenom(packet.Denom)
			deposit.ChannelID = packet.ChannelID
			deposit.Sequence = packet.Sequence
			batch.depositIndexes[index] = len(b.page.Deposits) - 1
		}
	})
	if len(batch.depositIndexes) > 0 {
		b.batches = append(b.batches, batch)
	}
	return err
}

func (b *depositPageBuilder) addSends(event *protocol.SendsExecuted) {
	for index := range event.Sends {
		send := &event.Sends[index]
		if send.Sender == send.Receiver {
			continue
		}
		if deposit := b.addPayment(send.Sender, &send.Payment); deposit != nil {
			deposit.Kind = protocol.OperationSend
			deposit.SourceLedgerID = b.ledger.ID()
			deposit.TransactionID = send.ID
		}
	}
}
