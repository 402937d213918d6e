package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/big"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/protocol"
)

var (
	// sentBatchKinds are the events that describe a block's transfers.
	sentBatchKinds = []protocol.EventKind{protocol.EventTransactionsIncluded, protocol.EventBatchSent}
	// statementKinds has every kind, so that a new cause of balance changes needs no entry here.
	statementKinds = protocol.ListEventKinds()
)

// listStatementRows yields the rows of a range, which may be empty, derived from verified events. An error
// ends it.
func (l *Ledger) listStatementRows(
	ctx context.Context, address protocol.Address, firstHeight, lastHeight uint64,
) iter.Seq2[StatementRow, error] {
	return func(yield func(StatementRow, error) bool) {
		deriver := rowDeriver{ledger: l, address: address, resolver: sourceResolver{source: l.counterparty}}
		selector := blockSelector{ledger: l, address: address, nextHeight: firstHeight, lastHeight: lastHeight}
		for selector.nextHeight <= lastHeight {
			blocks, err := selector.downloadNextBlocks(ctx)
			var rows []StatementRow
			for index := 0; index < len(blocks) && err == nil; index++ {
				rows, err = deriver.appendRows(ctx, rows, blocks[index])
			}
			if err != nil {
				yield(StatementRow{}, err)
				return
			}
			for _, row := range rows {
				if !yield(row, nil) {
					return
				}
			}
		}
	}
}

// downloadFinalizedBlocks returns 1 to maxBlocks blocks from firstHeight on, which is known to be finalized.
func (l *Ledger) downloadFinalizedBlocks(
	ctx context.Context, firstHeight, maxBlocks uint64, kinds []protocol.EventKind,
) (blocks []*EncodedBlock, err error) {
	query := pageQuery{firstHeight: firstHeight, maxBlocks: int(min(maxBlocks, apilimits.MaxBlocksPerPage)), kinds: kinds}
	downloadPage := func() (err error) {
		blocks, err = l.downloadEncodedBlocks(ctx, query)
		return err
	}
	if err = retryOnOverload(ctx, downloadPage); errors.Is(err, ErrUnavailable) {
		// A gateway can prove a balance at a height that it has not indexed yet.
		query.isFollowing = true
		err = downloadPage()
	}
	return blocks, err
}

// rowDeriver derives the rows of one address from verified blocks.
type rowDeriver struct {
	ledger   *Ledger
	address  protocol.Address
	resolver sourceResolver
	// sentBlock sent the batch of the latest settlement, and sentTransfers are its transfers.
	sentBlock     *Block
	sentTransfers map[protocol.BatchID]statement.Transfers
}

// mayChangeBalance is false for an event that neither names the address nor can refund it.
func (d *rowDeriver) mayChangeBalance(event protocol.EncodedEvent) bool {
	return event.Kind == protocol.EventBatchSettled || bytes.Contains(event.Body, d.address[:])
}

func (d *rowDeriver) appendRows(ctx context.Context, rows []StatementRow, encoded *EncodedBlock) ([]StatementRow, error) {
	if !slices.ContainsFunc(encoded.Events, d.mayChangeBalance) {
		return rows, nil
	}
	block, err := encoded.decode()
	if err != nil {
		return nil, err
	}
	transfers := statement.JoinTransfers(block.Events)
	commitTime := block.Header.CommitTime().Truncate(time.Millisecond).UTC()
	var batches []depositBatch
	for _, event := range block.Events {
		changes, err := d.listChanges(ctx, event, transfers)
		if err != nil {
			return nil, err
		}
		rowIndexes := make(map[int]int)
		for _, change := range changes {
			for _, part := range change.SplitFee() {
				if part.HasOrigin() {
					rowIndexes[part.Origin.PacketIndex] = len(rows)
				}
				rows = append(rows, d.convertChange(&part, block.Height(), commitTime))
			}
		}
		if received, ok := event.(*protocol.BatchReceived); ok && len(rowIndexes) > 0 {
			batches = append(batches, depositBatch{event: received, depositIndexes: rowIndexes})
		}
	}
	d.resolver.addTransactionIDs(ctx, batches, func(index int, id protocol.Hash) {
		rows[index].TransactionID = id
		rows[index].TransactionLedgerID = d.ledger.counterparty.ID()
	})
	return rows, ctx.Err()
}

// listChanges returns the address's changes by one event, in the order of a gateway's index.
func (d *rowDeriver) listChanges(
	ctx context.Context, event protocol.Event, transfers map[protocol.BatchID]statement.Transfers,
) (changes []statement.Change, err error) {
	addChange := func(change *statement.Change) {
		if change.Address == d.address {
			changes = append(changes, *change)
		}
	}
	switch event := event.(type) {
	case *protocol.BatchSent:
		err = statement.VisitSent(event, transfers[event.Batch.BatchID], addChange)
	case *protocol.BatchReceived:
		err = statement.VisitReceived(event, d.ledger.counterparty.Route(), addChange)
	case *protocol.BatchSettled:
		err = d.visitSettlement(ctx, event, addChange)
	default:
		statement.VisitLocal(event, addChange)
	}
	slices.SortStableFunc(changes, func(left, right statement.Change) int {
		return cmp.Or(cmp.Compare(left.EntryIndex, right.EntryIndex), cmp.Compare(left.Kind, right.Kind))
	})
	return changes, err
}

// visitSettlement downloads the settled batch if it can matter, because a settlement names no sender or amount.
func (d *rowDeriver) visitSettlement(ctx context.Context, settled *protocol.BatchSettled, visit statement.Visitor) error {
	if settled.FeeReceiver != d.address && settled.Refunded.Count() == 0 {
		return nil
	}
	if height := settled.Batch.SourceHeight; d.sentBlock == nil || d.sentBlock.Height() != height {
		blocks, err := d.ledger.downloadFinalizedBlocks(ctx, height, 1, sentBatchKinds)
		if err != nil {
			return err
		}
		if d.sentBlock, err = blocks[0].decode(); err != nil {
			return err
		}
		d.sentTransfers = statement.JoinTransfers(d.sentBlock.Events)
	}
	for _, sent := range selectEvents[*protocol.BatchSent](d.sentBlock) {
		if sent.Batch == settled.Batch {
			return statement.VisitSettled(settled, sent, d.sentTransfers[sent.Batch.BatchID].ConcatenateIDs(), visit)
		}
	}
	return fmt.Errorf("height %d did not send the settled batch %v", settled.Batch.SourceHeight, settled.Batch.BatchID)
}

func (d *rowDeriver) convertChange(change *statement.Change, height uint64, commitTime time.Time) StatementRow {
	row := StatementRow{
		Height: height, Time: commitTime, Kind: change.Kind.String(), Denom: change.Denom,
		TransactionID: change.TransactionID, Memo: change.Memo,
		Counterparty: change.FormatCounterparty(d.ledger.ID(), d.ledger.counterparty.ID()),
	}
	row.Change, _ = new(big.Int).SetString(change.FormatSignedAmount(), 10)
	if !row.TransactionID.IsZero() {
		row.TransactionLedgerID = d.ledger.ID()
	}
	return row
}
