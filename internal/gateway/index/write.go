package index

import (
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// VerifiedBlock is a verified block with all its events. It is immutable.
type VerifiedBlock struct {
	Header        *lightclient.Header
	EncodedHeader []byte
	Events        []protocol.Event

	encodedEvents []protocol.EncodedEvent
	// entryHashes holds the leaves of Trailer.EntriesRoot. They are zero in a version 1 block.
	entryHashes []protocol.Hash
}

// NewBlock decodes events, which the caller has verified to be all those of header, with their bodies.
func NewBlock(header *lightclient.Header, events []protocol.EncodedEvent) (*VerifiedBlock, error) {
	block := &VerifiedBlock{
		Header:        header,
		EncodedHeader: header.Encode(),
		Events:        make([]protocol.Event, len(events)),
		encodedEvents: events,
		entryHashes:   make([]protocol.Hash, len(events)),
	}
	err := runInParallel(len(events), func(index int) (err error) {
		block.Events[index], err = protocol.DecodeEvent(events[index].Kind, events[index].Body)
		if err == nil && header.Trailer.Version() > protocol.Version1 {
			block.entryHashes[index] = protocol.HashEventEntries(block.Events[index])
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("decode the events of height %d: %w", header.Height(), err)
	}
	return block, nil
}

// Height returns the block's height.
func (b *VerifiedBlock) Height() uint64 { return b.Header.Height() }

// AddBlocks indexes one or more blocks of consecutive heights. It calls onOutcomesStored as soon as their
// credits and settlements can be proven, which takes a few keys per batch. The keys per transfer follow.
func (x *Index) AddBlocks(blocks []*VerifiedBlock, onOutcomesStored func()) error {
	err := x.writeInParallel(len(blocks), func(index int, batch disk.Batch) error {
		writeEvents(batch, blocks[index])
		return nil
	})
	if err != nil {
		return err
	}
	x.outcomeGeneration.Add(1)
	onOutcomesStored()

	var writers []func(disk.Batch) error
	var settlements []settlement
	inbound := protocol.Route{SourceID: x.counterparty.ledgerID, DestinationID: x.ledgerID}
	for _, block := range blocks {
		payments := joinPayments(block)
		joined := statement.JoinSettlements(block.Events)
		for eventIndex, event := range block.Events {
			position := eventlog.EventPosition{Height: block.Height(), EventIndex: eventIndex}
			if settled, ok := event.(*protocol.BatchSettled); ok {
				settlements = append(settlements, settlement{EventPosition: position, sourceHeight: settled.Batch.SourceHeight, Settlement: joined[settled]})
				continue
			}
			writers = append(
				writers,
				func(batch disk.Batch) error { return payments.writeEntries(batch, position, event, inbound) },
			)
		}
	}
	err = x.writeInParallel(len(writers), func(index int, batch disk.Batch) error { return writers[index](batch) })
	if err != nil {
		return err
	}
	return x.extendCoverage(eventlog.HeightRange{First: blocks[0].Height(), Last: blocks[len(blocks)-1].Height()}, settlements)
}

func runInParallel(count int, work func(index int) error) error {
	failures := make([]error, count)
	parallel.ForEach(count, func(index int) { failures[index] = work(index) })
	return errors.Join(failures...)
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

func writeEvents(batch disk.Batch, block *VerifiedBlock) {
	height := block.Height()
	infos := eventlog.DescribeEvents(block.encodedEvents)
	for eventIndex, info := range infos {
		batch.Set(
			encodeBodyKey(eventlog.EventPosition{Height: height, EventIndex: eventIndex}),
			block.encodedEvents[eventIndex].Body,
		)
		if info.Kind == protocol.EventBatchReceived || info.Kind == protocol.EventBatchSettled {
			id := info.BatchID
			batch.Set(tableOutcome.EncodeKey(uint64(info.Kind), id.StreamID, id.BatchIndex, height, uint64(eventIndex)), nil)
		}
	}
	batch.Set(tableDirectory.EncodeKey(height), encodeDirectory(block.EncodedHeader, infos, block.entryHashes))
	commitTime := uint64(block.Header.CommitTime().UnixMilli())
	batch.Set(tableTime.EncodeKey(height), disk.AppendIntegers(nil, commitTime, uint64(block.Header.Trailer.Version())))
}

// blockPayments joins the transactions of a block with their packets and sends.
type blockPayments struct {
	// batchEventIndexes locates each BatchSent.
	batchEventIndexes map[protocol.BatchID]int
	transfers         map[protocol.BatchID]statement.Transfers
	sends             map[protocol.Hash]entryPosition
}

func joinPayments(block *VerifiedBlock) *blockPayments {
	payments := &blockPayments{
		batchEventIndexes: map[protocol.BatchID]int{},
		transfers:         statement.JoinTransfers(block.Events),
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
	batch disk.Batch, position eventlog.EventPosition, event protocol.Event, inbound protocol.Route,
) error {
	writeChange := newChangeWriter(batch, position)
	switch event := event.(type) {
	case *protocol.TransactionsIncluded:
		p.writeLocations(batch, position, event)
	case *protocol.BatchSent:
		transfers := p.transfers[event.Batch.BatchID]
		batch.Set(encodeBatchKey(position.Height, statement.ComputeBatchDigest(&event.Batch)), transfers.ConcatenateIDs())
		batch.Delete(encodeCopiedBatchKey(position.Height, event.Batch.BatchID))
		return statement.VisitSent(event, transfers, writeChange)
	case *protocol.BatchReceived:
		return statement.VisitReceived(event, inbound, writeChange)
	default:
		statement.VisitLocal(event, writeChange)
	}
	return nil
}

func (p *blockPayments) writeLocations(
	batch disk.Batch,
	position eventlog.EventPosition,
	event *protocol.TransactionsIncluded,
) {
	var key, value []byte
	for index := range event.Transactions {
		transaction := &event.Transactions[index]
		location := transactionLocation{
			height:    position.Height,
			inclusion: entryPosition{eventIndex: position.EventIndex, entryIndex: index},
			payment:   p.sends[transaction.ID],
		}
		if transaction.Kind == protocol.OperationTransfer {
			location.payment = entryPosition{
				eventIndex: p.batchEventIndexes[transaction.BatchID],
				entryIndex: transaction.PacketIndex,
			}
		}
		key = appendTransactionKey(key[:0], &transaction.ID)
		value = location.appendEncoding(value[:0])
		batch.Set(key, value)
	}
}
