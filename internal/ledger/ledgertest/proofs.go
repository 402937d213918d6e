package ledgertest

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// proveEntry returns the proof of the first entry, in an event of type E, for which findEntry gives an index.
func proveEntry[E protocol.Event](t T, block *FinalizedBlock, findEntry func(E) (index int, found bool)) *protocol.EntryProof {
	t.Helper()
	events := DecodeEvents[protocol.Event](t, block)
	leafHashes := make([]protocol.Hash, len(events))
	for index, event := range events {
		leafHashes[index] = protocol.HashEventEntries(event)
	}
	for eventIndex, event := range events {
		typed, ok := event.(E)
		if !ok {
			continue
		}
		if entryIndex, found := findEntry(typed); found {
			return &protocol.EntryProof{
				Kind:      event.Kind(),
				Entry:     protocol.BuildEntryTree(event).ProveLeaf(entryIndex),
				EventPath: protocol.NewMerkleTree(leafHashes).BuildPath(eventIndex),
			}
		}
	}
	require.Fail(t, "the block has no such entry")
	return nil
}

func (l *Ledger) encodeTrimmedHeader(height uint64) []byte {
	return l.blocks[height].Header.TrimSignatures(l.GetHeaderTemplate(height).Validators).Encode()
}

// ProveTransaction returns the proof, without an outcome, that the block at height executed a transaction.
func (l *Ledger) ProveTransaction(height uint64, id protocol.Hash) *lightclient.TransferProof {
	l.t.Helper()
	block := l.blocks[height]
	var included protocol.IncludedTransaction
	proof := &lightclient.TransferProof{Header: l.encodeTrimmedHeader(height)}
	proof.Inclusion = *proveEntry(l.t, block, func(event *protocol.TransactionsIncluded) (int, bool) {
		index := slices.IndexFunc(event.Transactions, func(entry protocol.IncludedTransaction) bool { return entry.ID == id })
		included = event.Transactions[max(index, 0)]
		return index, index >= 0
	})
	switch included.Kind {
	case protocol.OperationSend:
		proof.Payment = proveEntry(l.t, block, func(event *protocol.SendsExecuted) (int, bool) {
			index := slices.IndexFunc(event.Sends, func(send protocol.ExecutedSend) bool { return send.ID == id })
			return index, index >= 0
		})
	case protocol.OperationTransfer:
		proof.Payment = proveEntry(l.t, block, func(event *protocol.BatchSent) (int, bool) {
			return 0, event.Batch.BatchID == included.BatchID
		})
		batch, _ := block.State.Channels().GetBatch(included.BatchID)
		packets, err := batch.BuildPacketTree(batch.Body)
		require.NoError(l.t, err)
		proof.Packet = packets.ProveLeaf(included.PacketIndex)
	}
	return proof
}

// ProveCredit sets the outcome of proof to the delivery of batchID in the block at height.
func (l *Ledger) ProveCredit(proof *lightclient.TransferProof, height uint64, batchID protocol.BatchID) {
	l.t.Helper()
	proof.OutcomeHeader = l.encodeTrimmedHeader(height)
	proof.Outcome = proveEntry(l.t, l.blocks[height], func(event *protocol.BatchReceived) (int, bool) {
		return 0, event.Batch.BatchID == batchID
	})
}

// ProveSettlement sets the outcome of proof to the first settlement of batchID in the block at height.
func (l *Ledger) ProveSettlement(proof *lightclient.TransferProof, height uint64, batchID protocol.BatchID) {
	l.t.Helper()
	proof.OutcomeHeader = l.encodeTrimmedHeader(height)
	proof.Outcome = proveEntry(l.t, l.blocks[height], func(event *protocol.BatchSettled) (int, bool) {
		return 0, event.Batch.BatchID == batchID
	})
}

// ProveDecline returns the proof of the delivery of batchID in the block at height, with the inbound history at
// historyHeight.
func (l *Ledger) ProveDecline(height uint64, batchID protocol.BatchID, historyHeight uint64) *lightclient.DeclineProof {
	l.t.Helper()
	var delivery lightclient.TransferProof
	l.ProveCredit(&delivery, height, batchID)
	history, historyProof, err := l.blocks[historyHeight].State.Channels().ProveKey(protocol.BuildInboundHistoryKey())
	require.NoError(l.t, err)
	return &lightclient.DeclineProof{
		Header: delivery.OutcomeHeader, Delivery: *delivery.Outcome,
		HistoryHeader: l.encodeTrimmedHeader(historyHeight), History: history, HistoryProof: historyProof,
	}
}
