package client

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/proofrelay/proofrelay/protocol"
)

// Cursor is a position in the deposits of one address on one ledger: the next deposit is number
// Index of block Height, counted from 0. The zero Cursor is the start of the ledger. The text form
// is "HEIGHT:INDEX".
type Cursor struct {
	Height uint64
	Index  uint64
}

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
	// SourceLedgerID is the ledger of Sender.
	SourceLedgerID string
	Sender         protocol.Address
	// Denom is the token's name on the ledger of the deposit.
	Denom  string
	Amount protocol.Amount
	// Memo is the sender's text. Escape it before display.
	Memo string
	// ChannelID and Sequence identify the packet of a transfer.
	ChannelID uint64
	Sequence  uint64
	// TransactionID identifies a send.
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
func (l *Ledger) FollowDeposits(ctx context.Context, receiver protocol.Address, cursor Cursor) iter.Seq2[DepositPage, error] {
	return func(yield func(DepositPage, error) bool) {
		for block, err := range l.FollowEvents(ctx, cursor.Height, protocol.EventBatchReceived, protocol.EventSendsExecuted) {
			var page DepositPage
			if err == nil {
				page, err = l.buildDepositPage(block, receiver)
			}
			if page.Height == cursor.Height {
				page.Deposits = page.Deposits[min(cursor.Index, uint64(len(page.Deposits))):]
			}
			if !yield(page, err) || err != nil {
				return
			}
		}
	}
}

func (l *Ledger) buildDepositPage(block *Block, receiver protocol.Address) (page DepositPage, err error) {
	page = DepositPage{Height: block.Height(), Cursor: Cursor{Height: block.Height() + 1}}
	for _, event := range block.Events {
		switch event := event.(type) {
		case *protocol.BatchReceived:
			if page.Deposits, err = appendTransferDeposits(page.Deposits, event, l.counterparty.Route(), receiver); err != nil {
				return DepositPage{}, err
			}
		case *protocol.SendsExecuted:
			page.Deposits = appendSendDeposits(page.Deposits, event, l.ID(), receiver)
		}
	}
	for index := range page.Deposits {
		page.Deposits[index].Cursor = Cursor{Height: page.Height, Index: uint64(index) + 1}
	}
	return page, nil
}

func appendTransferDeposits(deposits []Deposit, event *protocol.BatchReceived, inbound protocol.Route, receiver protocol.Address) ([]Deposit, error) {
	if !bytes.Contains(event.Packets, receiver[:]) {
		return deposits, nil
	}
	err := event.Batch.ScanPackets(event.Packets, func(index int, packet protocol.Packet, _ []byte) {
		if packet.Receiver == receiver && event.Credited.IsSet(index) {
			deposits = append(deposits, Deposit{
				Kind: protocol.OperationTransfer, SourceLedgerID: inbound.SourceID, Sender: packet.Sender,
				Denom: inbound.ConvertDenom(packet.Denom), Amount: packet.Amount, Memo: packet.Memo,
				ChannelID: event.Batch.StreamID, Sequence: event.Batch.FirstSequence + uint64(index),
			})
		}
	})
	return deposits, err
}

func appendSendDeposits(deposits []Deposit, event *protocol.SendsExecuted, ledgerID string, receiver protocol.Address) []Deposit {
	for index := range event.Sends {
		if send := &event.Sends[index]; send.Receiver == receiver && send.Sender != receiver {
			deposits = append(deposits, Deposit{
				Kind: protocol.OperationSend, SourceLedgerID: ledgerID, Sender: send.Sender,
				Denom: send.Denom, Amount: send.Amount, Memo: send.Memo, TransactionID: send.ID,
			})
		}
	}
	return deposits
}
