package index

import (
	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/protocol"
)

// AddBlocks archives and indexes complete blocks, which are in ascending order, without passing them through the tail.
func (x *Index) AddBlocks(blocks []*VerifiedBlock) error {
	return x.writeBlocks(blocks, getAllWorkers())
}

func (x *Index) writeBlocks(blocks []*VerifiedBlock, workerCount int) error {
	// In order, because that lets the archive seal a segment without copying it.
	for _, block := range blocks {
		archived := &archive.Block{Header: block.Header, Events: block.encodedEvents}
		if block.Header.Trailer.Version() > protocol.Version1 {
			archived.EntriesHashes = block.entryHashes
		}
		if err := x.Archive.Append(archived); err != nil {
			return err
		}
	}
	return x.writeKeys(blocks, workerCount)
}

func (x *Index) writeKeys(blocks []*VerifiedBlock, workerCount int) error {
	if blocks[0].Height() < x.firstHeight.Load() {
		x.firstHeight.Store(blocks[0].Height())
	}
	var tasks []func(keyWriter) error
	var settlements []settlement
	var heights eventlog.Ranges
	inbound := protocol.Route{SourceID: x.counterparty.ledgerID, DestinationID: x.ledgerID}
	for _, block := range blocks {
		heights = heights.Union(eventlog.HeightRange{First: block.Height(), Last: block.Height()})
		tasks = append(tasks, func(batch keyWriter) error {
			x.recentIDs.addBlock(block)
			writeBlockKeys(batch, block)
			return nil
		})
		payments := locatePayments(block)
		payments.transfers = statement.JoinTransfers(block.Events)
		joined := statement.JoinSettlements(block.Events)
		for eventIndex, event := range block.Events {
			position := eventlog.EventPosition{Height: block.Height(), EventIndex: eventIndex}
			if settled, ok := event.(*protocol.BatchSettled); ok {
				settlements = append(settlements, settlement{EventPosition: position, sourceHeight: settled.Batch.SourceHeight, Settlement: joined[settled]})
				continue
			}
			tasks = append(tasks, func(batch keyWriter) error { return payments.writeEntries(batch, position, event, inbound) })
		}
	}
	if err := x.writeSorted(tasks, workerCount); err != nil {
		return err
	}
	x.outcomeGeneration.Add(1)
	return x.extendCoverage(heights, settlements)
}

// writeInParallel commits one batch per index. Pebble inserts concurrent batches concurrently.
func (x *Index) writeInParallel(count int, fillBatch func(index int, batch disk.Batch) error) error {
	return runInParallel(count, func(index int) error {
		batch := x.disk.NewBatch()
		if err := fillBatch(index, batch); err != nil {
			return err
		}
		return x.disk.CommitUnsynced(batch)
	})
}

func writeBlockKeys(batch keyWriter, block *VerifiedBlock) {
	height := block.Height()
	infos := eventlog.DescribeEvents(block.encodedEvents)
	for eventIndex, info := range infos {
		if info.Kind == protocol.EventBatchReceived || info.Kind == protocol.EventBatchSettled {
			id := info.BatchID
			batch.Set(tableOutcome.EncodeKey(uint64(info.Kind), id.StreamID, id.BatchIndex, height, uint64(eventIndex)), nil)
		}
	}
	header := block.Header
	batch.Set(tableTime.EncodeKey(height),
		disk.AppendIntegers(nil, uint64(header.CommitTime().UnixMilli()), uint64(header.Trailer.Version()), uint64(header.Time().UnixMilli())))
}

// blockPayments joins the transactions of a block with their packets and sends.
type blockPayments struct {
	// batchEventIndexes locates each BatchSent.
	batchEventIndexes map[protocol.BatchID]int
	transfers         map[protocol.BatchID]statement.Transfers
	sends             map[protocol.Hash]entryPosition
}

// locatePayments leaves transfers unset, which only the keys by address need.
func locatePayments(block *VerifiedBlock) *blockPayments {
	payments := &blockPayments{
		batchEventIndexes: map[protocol.BatchID]int{},
		sends:             map[protocol.Hash]entryPosition{},
	}
	for eventIndex, event := range block.Events {
		switch event := event.(type) {
		case *protocol.BatchSent:
			payments.batchEventIndexes[event.Batch.BatchID] = eventIndex
		case *protocol.SendsExecuted:
			for entryIndex := range event.Sends {
				payments.sends[event.Sends[entryIndex].ID] = entryPosition{eventIndex: eventIndex, entryIndex: entryIndex}
			}
		}
	}
	return payments
}

// writeEntries adds the keys by transaction and by address of one event.
func (p *blockPayments) writeEntries(
	batch keyWriter, position eventlog.EventPosition, event protocol.Event, inbound protocol.Route,
) error {
	writeChange := newChangeWriter(batch, position)
	switch event := event.(type) {
	case *protocol.TransactionsIncluded:
		p.writeLocations(batch, position, event)
	case *protocol.BatchSent:
		transfers := p.transfers[event.Batch.BatchID]
		batch.Set(encodeBatchKey(position.Height, statement.ComputeBatchDigest(&event.Batch)), transfers.ConcatenateIDs())
		return statement.VisitSent(event, transfers, writeChange)
	case *protocol.BatchReceived:
		return statement.VisitReceived(event, inbound, writeChange)
	default:
		statement.VisitLocal(event, writeChange)
	}
	return nil
}

func (p *blockPayments) writeLocations(
	batch keyWriter,
	position eventlog.EventPosition,
	event *protocol.TransactionsIncluded,
) {
	var key, value []byte
	for index := range event.Transactions {
		transaction := &event.Transactions[index]
		location := transactionLocation{
			height:    position.Height,
			inclusion: entryPosition{eventIndex: position.EventIndex, entryIndex: index},
			payment:   p.findPayment(transaction),
		}
		key = appendTransactionKey(key[:0], &transaction.ID)
		value = location.appendEncoding(value[:0])
		batch.Set(key, value)
	}
}

// findPayment returns the position of the packet or the send of transaction, or zero for another kind.
func (p *blockPayments) findPayment(transaction *protocol.IncludedTransaction) entryPosition {
	if transaction.Kind == protocol.OperationTransfer {
		return entryPosition{eventIndex: p.batchEventIndexes[transaction.BatchID], entryIndex: transaction.PacketIndex}
	}
	return p.sends[transaction.ID]
}
