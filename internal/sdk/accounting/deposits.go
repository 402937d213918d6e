package accounting

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Deposit is a finalized payment to an address: a credited transfer from the other ledger, or a send
// from another account of the same ledger. Refunds and fee income are not deposits.
type Deposit struct {
	// ID is the deposit's permanent key. It names the ledger, no other deposit of the network has it, and it is the same
	// in every query, statement and SDK.
	ID string
	// Cursor resumes after this deposit.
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
	// SendFee is what the sender of a send paid on top of Amount. It is zero for a transfer.
	SendFee protocol.Amount
	// Memo is the sender's text. Escape it before display.
	Memo string
	// ChannelID and Sequence identify the packet of a transfer.
	ChannelID uint64
	Sequence  uint64
	// TransactionID is a transaction of SourceLedgerID. That of a transfer is zero if the source is unreachable
	// or has pruned its block, so use ID, and not this field, to tell deposits apart.
	TransactionID protocol.Hash
}

// DepositPage holds the deposits of one block, which may be none.
type DepositPage struct {
	Height uint64
	// Time is when the validators voted for the block.
	Time     time.Time
	Deposits []Deposit
	// Cursor resumes after this block. Store it for empty pages too, at least occasionally, so that
	// a restart need not read them again.
	Cursor Cursor
}

// FollowDeposits yields one page per finalized block from cursor on, verified to hold every deposit
// to receiver. It ends as FollowEvents does, and never skips a
// block. A cursor that lacks this ledger's Origin or fails CheckStartHeight is rejected.
func FollowDeposits(
	ctx context.Context, l *chain.Ledger, receiver protocol.Address, cursor Cursor,
) iter.Seq2[DepositPage, error] {
	return followDeposits(ctx, l, cursor, chain.StreamEnd{LastHeight: math.MaxUint64}, newAddressFilter(receiver))
}

// FollowDepositsToSet is FollowDeposits for any number of receivers, at the cost of following one. The Index of
// its cursors counts the block's deposits to all addresses, so they stay valid when the set changes.
func FollowDepositsToSet(
	ctx context.Context, l *chain.Ledger, receivers *AddressSet, cursor Cursor,
) iter.Seq2[DepositPage, error] {
	return followDeposits(ctx, l, cursor, chain.StreamEnd{LastHeight: math.MaxUint64}, newSetFilter(receivers))
}

// ReadDeposits is FollowDeposits, but ends as ReadEvents does.
func ReadDeposits(
	ctx context.Context, l *chain.Ledger, receiver protocol.Address, cursor Cursor, lastHeight uint64,
) iter.Seq2[DepositPage, error] {
	return followDeposits(ctx, l, cursor, chain.StreamEnd{LastHeight: lastHeight, EndsOnOutage: true}, newAddressFilter(receiver))
}

// ReadDepositsToSet is FollowDepositsToSet, but ends as ReadEvents does.
func ReadDepositsToSet(
	ctx context.Context, l *chain.Ledger, receivers *AddressSet, cursor Cursor, lastHeight uint64,
) iter.Seq2[DepositPage, error] {
	return followDeposits(ctx, l, cursor, chain.StreamEnd{LastHeight: lastHeight, EndsOnOutage: true}, newSetFilter(receivers))
}

// StreamDeposits is FollowDeposits with any end.
func StreamDeposits(
	ctx context.Context, l *chain.Ledger, receiver protocol.Address, cursor Cursor, end chain.StreamEnd,
) iter.Seq2[DepositPage, error] {
	return followDeposits(ctx, l, cursor, end, newAddressFilter(receiver))
}

// StreamDepositsToSet is FollowDepositsToSet with any end.
func StreamDepositsToSet(
	ctx context.Context, l *chain.Ledger, receivers *AddressSet, cursor Cursor, end chain.StreamEnd,
) iter.Seq2[DepositPage, error] {
	return followDeposits(ctx, l, cursor, end, newSetFilter(receivers))
}

// ReadAllDeposits is ReadDepositsToSet for the set of all addresses. It suits a caller that keeps its receivers in a database.
func ReadAllDeposits(ctx context.Context, l *chain.Ledger, cursor Cursor, lastHeight uint64) iter.Seq2[DepositPage, error] {
	filter := depositFilter{isReceiver: func(protocol.Address) bool { return true }, countsAllDeposits: true}
	return followDeposits(ctx, l, cursor, chain.StreamEnd{LastHeight: lastHeight, EndsOnOutage: true}, filter)
}

// maxTipLagBlocks allows for endpoints that lag, together with a local clock that is behind.
const maxTipLagBlocks = 2

// CheckStartHeight rejects height, the value of field, if the block before it cannot be finalized yet, given the time
// that has passed since tip. Such a height belongs to another ledger or network, and a start there would skip blocks.
func CheckStartHeight(l *chain.Ledger, tip *lightclient.Header, field string, height uint64) error {
	elapsedBlockCount := uint64(max(time.Since(tip.CommitTime()), 0) / l.Schedule().BlockInterval)
	if height <= tip.Height()+1+elapsedBlockCount+maxTipLagBlocks {
		return nil
	}
	return protocol.Rejectf(protocol.CodeInvalidField, field, height,
		"is above height %d, the latest of ledger %s; it may belong to another ledger or network", tip.Height(), l.ID())
}

// confirmCursorHeight repeats CheckStartHeight until the block before cursor is finalized, because a stalled ledger
// passes it for more and more heights.
func confirmCursorHeight(ctx context.Context, l *chain.Ledger, cursor Cursor, end chain.StreamEnd) error {
	for cursor.Height > l.Tracker.GetVerifiedHeight()+1 {
		tip, err := l.GetTip(ctx)
		if err == nil {
			err = CheckStartHeight(l, tip, "cursor", cursor.Height)
		}
		if end.EndsOnOutage || (err == nil && cursor.Height <= tip.Height()+1) || (err != nil && !errors.Is(err, sdkerr.ErrUnavailable)) {
			return err
		}
		if err := remote.SleepFor(ctx, min(l.Schedule().BlockInterval, remote.HedgeDelay)); err != nil {
			return err
		}
	}
	return nil
}

// depositFilter selects and numbers the deposits of a stream.
type depositFilter struct {
	isReceiver func(address protocol.Address) bool
	// mayMatch, if set, is false for a batch body that is not worth decoding.
	mayMatch          func(packets []byte) bool
	countsAllDeposits bool
	// visitBlock, if set, gets each block before its page is yielded, with the events of otherKinds too.
	visitBlock func(block *chain.Block) error
	otherKinds []protocol.EventKind
}

func newAddressFilter(receiver protocol.Address) depositFilter {
	return depositFilter{
		isReceiver: func(address protocol.Address) bool { return address == receiver },
		mayMatch:   func(packets []byte) bool { return bytes.Contains(packets, receiver[:]) },
	}
}

func newSetFilter(receivers *AddressSet) depositFilter {
	return depositFilter{isReceiver: receivers.Contains, countsAllDeposits: true}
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

func followDeposits(
	ctx context.Context, l *chain.Ledger, cursor Cursor, end chain.StreamEnd, filter depositFilter,
) iter.Seq2[DepositPage, error] {
	return func(yield func(DepositPage, error) bool) {
		err := cmp.Or(checkCursorOrigin(l, cursor), filter.checkCursor(cursor))
		if err == nil {
			err = confirmCursorHeight(ctx, l, cursor, end)
		}
		if err != nil {
			yield(DepositPage{}, err)
			return
		}
		resolver := sourceResolver{source: l.Counterparty()}
		kinds := append([]protocol.EventKind{protocol.EventBatchReceived, protocol.EventSendsExecuted}, filter.otherKinds...)
		for block, err := range l.StreamEvents(ctx, cursor.Height, end, kinds) {
			builder := depositPageBuilder{ledger: l, filter: filter, start: cursor}
			if err == nil {
				err = builder.addBlock(block)
			}
			if err == nil && filter.visitBlock != nil {
				err = filter.visitBlock(block)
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
	ledger *chain.Ledger
	filter depositFilter
	start  Cursor

	page         DepositPage
	depositCount uint64
	batches      []depositBatch
}

func (b *depositPageBuilder) addBlock(block *chain.Block) error {
	b.page = DepositPage{Height: block.Height(), Time: block.Header.CommitTime(), Cursor: NewCursor(b.ledger, block.Height()+1)}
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
		Cursor:   Cursor{Height: b.page.Height, Index: b.depositCount, Origin: b.page.Cursor.Origin},
		Time:     b.page.Time,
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
	inbound := b.ledger.Counterparty().Route()
	batch := depositBatch{event: event, depositIndexes: make(map[int]int)}
	batchDigest := statement.ComputeBatchDigest(&event.Batch)
	err := event.Batch.ScanPackets(event.Packets, func(index int, packet protocol.Packet, _ []byte) {
		if !event.Credited.IsSet(index) || packet.IsCloseMarker() {
			return
		}
		if deposit := b.addPayment(packet.Sender, &packet.Payment); deposit != nil {
			deposit.ID = statement.FormatTransferDepositID(b.ledger.ID(), batchDigest, index)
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
			deposit.ID = statement.FormatSendDepositID(b.ledger.ID(), send.ID)
			deposit.Kind = protocol.OperationSend
			deposit.SourceLedgerID = b.ledger.ID()
			deposit.TransactionID = send.ID
			deposit.SendFee = send.Fee
		}
	}
}
