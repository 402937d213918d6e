package index

import (
	"errors"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// The methods in this file build no Merkle tree, so a listing does not evict the trees that wallets wait for.

// GetBlockTime returns the commit time of the block at height.
func (x *Index) GetBlockTime(height uint64) (time.Time, error) {
	stamp, err := x.readStamp(height)
	return stamp.time, err
}

// ReadSentBatch returns the batch id, which the block at height sent.
func (x *Index) ReadSentBatch(height uint64, id protocol.BatchID) (*protocol.BatchSent, error) {
	block, err := x.loadDirectory(height)
	if err != nil {
		return nil, err
	}
	eventIndex := block.findBatchSent(id)
	if eventIndex < 0 {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "source_height", height, "ledger %s did not send batch %v there", x.ledgerID, id)
	}
	return readTypedEvent[*protocol.BatchSent](x, eventlog.EventPosition{Height: height, EventIndex: eventIndex})
}

// listBatchTransactions returns the transaction ID of each packet of batch. That of a close marker is zero.
func (x *Index) listBatchTransactions(batch *protocol.BatchHeader) (ids []protocol.Hash, err error) {
	encoded, err := x.readBlockKey(batch.SourceHeight, encodeBatchKey(batch.SourceHeight, statement.ComputeBatchDigest(batch)))
	for id := range slices.Chunk(encoded, protocol.HashSize) {
		ids = append(ids, protocol.Hash(id))
	}
	return ids, err
}

// FindDelivery returns the event in which this ledger received batch, or nil if none is stored.
func (x *Index) FindDelivery(batch *protocol.BatchHeader) (*protocol.BatchReceived, error) {
	positions, _, err := x.FindBatchEvents(protocol.EventBatchReceived, batch.BatchID)
	for _, position := range positions {
		if received, err := readTypedEvent[*protocol.BatchReceived](x, position); err != nil || received.Batch == *batch {
			return received, err
		}
	}
	return nil, err
}

// FindSettlement returns OutcomeAcknowledged or OutcomeRefunded for the transfer id, or 0 if its block or its
// settlement is not stored. id must come from the index, since only its prefix is compared.
func (x *Index) FindSettlement(id protocol.Hash) (lightclient.Outcome, error) {
	location, err := x.findLocation(&id, 1)
	if errors.Is(err, disk.ErrNotFound) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	block, err := x.loadDirectory(location.height)
	if err != nil {
		return 0, err
	}
	positions, _, err := x.FindBatchEvents(protocol.EventBatchSettled, block.events[location.payment.eventIndex].BatchID)
	for _, position := range positions {
		switch settled, err := readTypedEvent[*protocol.BatchSettled](x, position); {
		case err != nil:
			return 0, err
		case settled.Acknowledged.IsSet(location.payment.entryIndex):
			return lightclient.OutcomeAcknowledged, nil
		case settled.Refunded.IsSet(location.payment.entryIndex):
			return lightclient.OutcomeRefunded, nil
		}
	}
	return 0, err
}
