package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// A database can be lost or restored from an old backup, so only the ledger can show that a withdrawal is unpaid.
// The sentTransfers table therefore copies the hot wallet's transfers from verified blocks. It is stored with
// its cursor, so any copy of the database knows which blocks it lacks.

// sentTransfer is an executed transfer from the hot wallet. The ID of its request is its memo.
type sentTransfer struct {
	withdrawalRequest
	TransactionID protocol.Hash `json:"transaction_id"`
}

// initializeTransferCursor must run before the first deposit page is stored. A database of release 0.1.0 has only
// a deposit cursor, and lacks no withdrawal that was executed below it.
func initializeTransferCursor(db database, firstWithdrawalHeight uint64) error {
	return db.runUpdate(func(tx transaction) error {
		cursor, err := cursors.getValue(tx, transferCursorKey)
		if err == nil && cursor == (client.Cursor{}) {
			cursor, err = cursors.getValue(tx, depositCursorKey)
		}
		if err != nil {
			return err
		}
		return cursors.putValue(tx, transferCursorKey, client.Cursor{Height: max(cursor.Height, firstWithdrawalHeight, 1)})
	})
}

// recordTransfers completes sentTransfers up to lastHeight.
func (p *payer) recordTransfers(ctx context.Context, lastHeight uint64) error {
	cursor, err := cursors.readValue(p.db, transferCursorKey)
	if err != nil || cursor.Height > lastHeight {
		return err
	}
	storeTime := time.Now()
	sender := p.key.Address()
	for block, err := range p.ledger.FollowEvents(ctx, cursor.Height, protocol.EventTransactionsIncluded, protocol.EventBatchSent) {
		if errors.Is(err, client.ErrHistoryPruned) {
			return fmt.Errorf("whether withdrawals were already paid cannot be determined without the blocks from height %d; "+
				"add an endpoint that has them, or see -first-withdrawal-height: %w", cursor.Height, err)
		} else if err != nil {
			return err
		}
		transfers, err := listSentTransfers(block, sender, p.ledger.Counterparty().ID())
		cursor.Height = block.Height() + 1
		isLast := block.Height() == lastHeight
		if err == nil && (isLast || len(transfers) > 0 || time.Since(storeTime) > idleCursorInterval) {
			err = p.db.runUpdate(func(tx transaction) error { return storeTransfers(tx, transfers, cursor) })
			storeTime = time.Now()
		}
		if err != nil || isLast {
			return err
		}
	}
	return ctx.Err()
}

func listSentTransfers(block *client.Block, sender protocol.Address, destinationID string) (transfers []sentTransfer, err error) {
	packets := make(map[protocol.BatchID][]protocol.Packet)
	var inclusions []protocol.IncludedTransaction
	for _, event := range block.Events {
		switch event := event.(type) {
		case *protocol.TransactionsIncluded:
			inclusions = append(inclusions, event.Transactions...)
		case *protocol.BatchSent:
			if packets[event.Batch.BatchID], err = event.Batch.DecodePackets(event.Packets); err != nil {
				return nil, err
			}
		}
	}
	for _, inclusion := range inclusions {
		if inclusion.Kind != protocol.OperationTransfer {
			continue
		}
		if inclusion.PacketIndex >= len(packets[inclusion.BatchID]) {
			return nil, fmt.Errorf("height %d lacks the packet of transaction %s", block.Height(), inclusion.ID)
		}
		if packet := packets[inclusion.BatchID][inclusion.PacketIndex]; packet.Sender == sender && packet.Memo != "" {
			receiver := protocol.FormatAddress(destinationID, packet.Receiver)
			request := withdrawalRequest{ID: packet.Memo, Receiver: receiver, Denom: packet.Denom, Amount: packet.Amount}
			transfers = append(transfers, sentTransfer{withdrawalRequest: request, TransactionID: inclusion.ID})
		}
	}
	return transfers, nil
}

func storeTransfers(tx transaction, transfers []sentTransfer, cursor client.Cursor) error {
	for _, transfer := range transfers {
		earlier, err := sentTransfers.getValue(tx, transfer.ID)
		if err == nil {
			err = sentTransfers.putValue(tx, transfer.ID, append(earlier, transfer))
		}
		if err != nil {
			return err
		}
	}
	return cursors.putValue(tx, transferCursorKey, cursor)
}

// recoverTransfer makes w follow the first recorded transfer with its ID that is not known to be refunded.
func (w *withdrawal) recoverTransfer(tx transaction) error {
	transfers, err := sentTransfers.getValue(tx, w.ID)
	for _, transfer := range transfers {
		if slices.Contains(w.RefundedIDs, transfer.TransactionID) {
			continue
		}
		if !strings.EqualFold(transfer.Receiver, w.Receiver) || transfer.Denom != w.Denom || transfer.Amount != w.Amount {
			w.Outcome = fmt.Sprintf("invalid id: transaction %s has it and pays %s", transfer.TransactionID, transfer.describePayment())
			slog.Error("withdrawal ID is reused", "id", w.ID, "transaction_id", transfer.TransactionID)
			return nil
		}
		w.RecoveredID = transfer.TransactionID
		w.IsSaved = true
		return nil
	}
	return err
}
