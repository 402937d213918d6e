package accounting

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/big"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const maxConcurrentHeaderQueries = 4

// statementKinds has every kind, so that a new cause of balance changes needs no entry here.
var statementKinds = protocol.ListEventKinds()

// ListRows yields the rows of address from every block of a range. Unlike GetStatement, it proves no balance and needs no gateway.
func ListRows(ctx context.Context, l *chain.Ledger, address protocol.Address, firstHeight, lastHeight uint64) iter.Seq2[StatementRow, error] {
	return (&Statement{ledger: l, addresses: []protocol.Address{address}}).listRows(ctx, firstHeight, lastHeight)
}

// listRows yields the verified rows of a range, which may be empty. An error ends it.
func (s *Statement) listRows(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[StatementRow, error] {
	return func(yield func(StatementRow, error) bool) {
		l := s.ledger
		deriver := newRowDeriver(s)
		selector := blockSelector{ledger: l, address: s.addresses[0], nextHeight: firstHeight, lastHeight: lastHeight}
		selector.usesIndexes = s.Completeness == CompletenessQuorum
		for page := (rowPage{nextHeight: firstHeight}); page.nextHeight <= lastHeight; {
			var err error
			if s.Completeness == CompletenessGateway {
				selector.nextHeight = page.nextHeight
				page, err = deriver.queryIndexedRows(ctx, s.addresses[0], page.nextHeight, lastHeight)
			}
			if s.Completeness != CompletenessGateway || errors.Is(err, errNotIndexed) {
				page, err = deriver.deriveNextRows(ctx, &selector)
			}
			if err == nil {
				err = s.setRowTimes(ctx, page)
			}
			if err != nil {
				yield(StatementRow{}, err)
				return
			}
			for _, row := range page.rows {
				if !yield(row, nil) {
					return
				}
			}
		}
	}
}

// setRowTimes gives each row below latestHeight the time by which statement.Range selects its block.
func (s *Statement) setRowTimes(ctx context.Context, page rowPage) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentHeaderQueries)
	for remaining := page.rows; len(remaining) > 0 && remaining[0].Height < s.latestHeight; {
		nextHeight := remaining[0].Height + 1
		rows := remaining[:sort.Search(len(remaining), func(index int) bool { return remaining[index].Height >= nextHeight })]
		remaining = remaining[len(rows):]
		group.Go(func() (err error) {
			header := page.headers[nextHeight]
			if header == nil {
				if header, err = s.ledger.GetHeader(ctx, nextHeight); err != nil {
					return err
				}
			}
			for index := range rows {
				rows[index].Time = header.Time().Truncate(time.Millisecond).UTC()
			}
			return nil
		})
	}
	return group.Wait()
}

// rowDeriver derives the rows of addresses from verified blocks and proofs.
type rowDeriver struct {
	statement *Statement
	ledger    *chain.Ledger
	addresses []protocol.Address
	scanner   statement.Scanner
	resolver  sourceResolver
}

func newRowDeriver(s *Statement) *rowDeriver {
	ledger, addresses := s.ledger, s.addresses
	isListed := make(map[protocol.Address]bool, len(addresses))
	for _, address := range addresses {
		isListed[address] = true
	}
	scanner := statement.Scanner{
		IncomingRoute: ledger.Counterparty().Route(), IsListed: isListed,
		LoadSentEvents: s.downloadSentEvents, LoadSentBatch: s.downloadSettledBatch,
	}
	return &rowDeriver{statement: s, ledger: ledger, addresses: addresses, scanner: scanner, resolver: sourceResolver{source: ledger.Counterparty()}}
}

func (d *rowDeriver) deriveNextRows(ctx context.Context, selector *blockSelector) (rowPage, error) {
	blocks, err := selector.downloadNextBlocks(ctx)
	page := rowPage{nextHeight: selector.nextHeight, headers: make(map[uint64]*lightclient.Header)}
	for index := 0; index < len(blocks) && err == nil; index++ {
		page.headers[blocks[index].Header.Height()] = blocks[index].Header
		page.rows, err = d.appendRows(ctx, page.rows, blocks[index])
	}
	return page, err
}

// mayChangeBalance is false for an event that neither names the only address nor can refund it.
func (d *rowDeriver) mayChangeBalance(event protocol.EncodedEvent) bool {
	return event.Kind == protocol.EventBatchSettled || len(d.addresses) > 1 || bytes.Contains(event.Body, d.addresses[0][:])
}

func (d *rowDeriver) appendRows(ctx context.Context, rows []StatementRow, encoded *chain.EncodedBlock) ([]StatementRow, error) {
	if !slices.ContainsFunc(encoded.Events, d.mayChangeBalance) {
		return rows, nil
	}
	block, err := chain.DecodeBlock(encoded)
	if err != nil {
		return nil, err
	}
	transfers := statement.JoinTransfers(block.Events)
	settlements := statement.JoinSettlements(block.Events)
	commitTime := block.Header.CommitTime()
	var batches []depositBatch
	for eventIndex, event := range block.Events {
		changes, err := d.scanner.ListChanges(ctx, event, transfers, settlements)
		if errors.Is(err, sdkerr.ErrHistoryPruned) {
			err = d.statement.skipSettlement(eventlog.EventPosition{Height: block.Height(), EventIndex: eventIndex}, err)
		}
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
		rows[index].TransactionLedgerID = d.ledger.Counterparty().ID()
	})
	return rows, ctx.Err()
}

func (s *Statement) downloadSentEvents(ctx context.Context, height uint64) ([]protocol.Event, error) {
	block, err := s.ledger.DownloadDecodedBlock(ctx, height, txquery.SentBatchKinds)
	if sdkerr.IsHistoryMissing(err) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return block.Events, nil
}

func (d *rowDeriver) convertChange(change *statement.Change, height uint64, commitTime time.Time) StatementRow {
	row := StatementRow{
		Address: change.Address, Height: height, Time: commitTime.Truncate(time.Millisecond).UTC(),
		Kind: change.Kind.String(), Denom: change.Denom, TransactionID: change.TransactionID, Memo: change.Memo,
		Counterparty: change.FormatCounterparty(d.ledger.ID(), d.ledger.Counterparty().ID()),
		DepositID:    change.FormatDepositID(d.ledger.ID()),
	}
	row.Change, _ = new(big.Int).SetString(change.FormatSignedAmount(), 10)
	if !row.TransactionID.IsZero() {
		row.TransactionLedgerID = d.ledger.ID()
	}
	return row
}

// downloadSettledBatch is GetSentBatch for a statement, whose rows never rest on the word of one party.
func (s *Statement) downloadSettledBatch(ctx context.Context, settlement *protocol.BatchSettled) (*protocol.BatchSent, error) {
	l := s.ledger
	sent, err := txquery.GetSentBatch(ctx, l, settlement.Batch.SourceHeight, settlement.Batch.BatchID, settlement)
	if err != nil || txquery.MatchesPacketsRoot(sent) {
		return sent, err
	}
	if l.Roster.CountParties() == 1 {
		return nil, fmt.Errorf("%w: the only listed party of ledger %s cannot prove the packets of height %d; list another operator",
			sdkerr.ErrHistoryPruned, l.ID(), sent.Batch.SourceHeight)
	}
	s.hasUnprovenBatch.Store(true)
	return sent, nil
}
