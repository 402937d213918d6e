package statement

import "github.com/proofrelay/proofrelay/protocol"

// Transfers holds the transaction of each packet of a batch, which is nil for a close marker.
type Transfers []*protocol.IncludedTransaction

// JoinTransfers returns the Transfers of each batch that the events of one block sent.
func JoinTransfers(events []protocol.Event) map[protocol.BatchID]Transfers {
	batches := make(map[protocol.BatchID]Transfers)
	var inclusions []*protocol.TransactionsIncluded
	for _, event := range events {
		switch event := event.(type) {
		case *protocol.BatchSent:
			batches[event.Batch.BatchID] = make(Transfers, event.Batch.PacketCount)
		case *protocol.TransactionsIncluded:
			inclusions = append(inclusions, event)
		}
	}
	for _, included := range inclusions {
		for index := range included.Transactions {
			transaction := &included.Transactions[index]
			transfers := batches[transaction.BatchID]
			if transaction.Kind == protocol.OperationTransfer && transaction.PacketIndex < len(transfers) {
				transfers[transaction.PacketIndex] = transaction
			}
		}
	}
	return batches
}

// ConcatenateIDs returns the transaction IDs in packet order. That of a close marker is zero.
func (t Transfers) ConcatenateIDs() []byte {
	transactionIDs := make([]byte, len(t)*protocol.HashSize)
	for index, transaction := range t {
		if transaction != nil {
			copy(transactionIDs[index*protocol.HashSize:], transaction.ID[:])
		}
	}
	return transactionIDs
}
