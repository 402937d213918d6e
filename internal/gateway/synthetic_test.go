package gateway

import (
	"encoding/binary"
	"fmt"
	"sync"
	"testing"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

const syntheticAccountCount = 1_000_000

// syntheticLedger derives signed blocks from their height, so that a history of any length needs no memory.
// Kestrel's block h sends batchesPerBlock batches, Osprey's block h credits them, and Kestrel's block h+1
// acknowledges them.
type syntheticLedger struct {
	syntheticShape
	isSource bool
	blocks   *eventlog.BlockCache[*syntheticBlock]
	// signerMutex guards signer, which is not safe for concurrent use.
	signerMutex sync.Mutex
	signer      *ledgertest.Ledger
}

type syntheticShape struct {
	batchesPerBlock, packetsPerBatch int
	// isTimedOut makes every packet time out at once, and neither ledger relay it.
	isTimedOut bool
	// refundHeight, unless 0, is the block that refunds the first batch of refundedSourceHeight. No other batch is settled.
	refundHeight, refundedSourceHeight uint64
}

type syntheticBlock struct {
	header []byte
	events []protocol.EncodedEvent
}

func newSyntheticLedger(t testing.TB, signer *ledgertest.Ledger, shape syntheticShape) *syntheticLedger {
	t.Helper()
	signer.CommitEmptyBlocks(1)
	return &syntheticLedger{
		syntheticShape: shape,
		isSource:       signer.ID == "kestrel",
		blocks:         eventlog.NewBlockCache[*syntheticBlock](),
		signer:         signer,
	}
}

func deriveTransferID(transferIndex uint64) protocol.Hash {
	return protocol.HashBytes(binary.BigEndian.AppendUint64(nil, transferIndex))
}

func deriveAddress(accountIndex uint64) protocol.Address {
	digest := deriveTransferID(accountIndex % syntheticAccountCount)
	return protocol.Address(digest[:])
}

// buildBatch returns a batch in which every eighth packet pays account 0, as it would an exchange.
func (l *syntheticLedger) buildBatch(
	batchIndex uint64,
) (*protocol.BatchSent, *protocol.TransactionsIncluded, protocol.Bitmap) {
	id := protocol.BatchID{StreamID: protocol.BuildStreamID(0, false), BatchIndex: batchIndex}
	sent := &protocol.BatchSent{
		Batch: protocol.BatchHeader{
			BatchID:      id,
			SourceHeight: batchIndex/uint64(l.batchesPerBlock) + 1,
			PacketCount:  l.packetsPerBatch,
		},
	}
	included := &protocol.TransactionsIncluded{Detailed: true}
	all := protocol.NewBitmap(l.packetsPerBatch)
	timeoutHeight := uint64(1 << 20)
	if l.isTimedOut {
		timeoutHeight = 1
	}
	for packetIndex := range l.packetsPerBatch {
		transferIndex := batchIndex*uint64(l.packetsPerBatch) + uint64(packetIndex)
		transferID := deriveTransferID(transferIndex)
		receiverIndex := binary.BigEndian.Uint64(transferID[8:]) * min(transferIndex%8, 1)
		sent.Packets = protocol.AppendPacket(sent.Packets, &protocol.Packet{
			Sender: deriveAddress(
				binary.BigEndian.Uint64(transferID[:]),
			),
			InSharedStream: true,
			Sequence:       transferIndex,
			TimeoutHeight:  timeoutHeight,
			Payment: protocol.Payment{
				Receiver: deriveAddress(
					receiverIndex,
				),
				Denom:  "uusd",
				Amount: protocol.NewAmount(1_500_000),
				Fee:    protocol.NewAmount(100),
				Memo:   fmt.Sprint(transferIndex),
			},
		})
		included.Transactions = append(included.Transactions, protocol.IncludedTransaction{
			ID: transferID, Kind: protocol.OperationTransfer, BatchID: id, PacketIndex: packetIndex, Fee: protocol.NewAmount(300),
		})
		all.Set(packetIndex)
	}
	sent.Batch.PacketsRoot, _ = sent.Batch.ComputePacketsRoot(sent.Packets)
	return sent, included, all
}

func (l *syntheticLedger) buildEvents(height uint64) (events []protocol.Event) {
	batchCount := uint64(l.batchesPerBlock)
	for batchIndex := (height - 1) * batchCount; batchIndex < height*batchCount; batchIndex++ {
		sent, included, all := l.buildBatch(batchIndex)
		if !l.isSource && l.isTimedOut {
			break
		}
		if !l.isSource {
			events = append(events, &protocol.BatchReceived{Batch: sent.Batch, Credited: all, Packets: sent.Packets})
			continue
		}
		events = append(events, included, sent)
		if height > 1 && !l.isTimedOut && l.refundHeight == 0 {
			earlier, _, _ := l.buildBatch(batchIndex - batchCount)
			events = append(
				events,
				&protocol.BatchSettled{Batch: earlier.Batch, Acknowledged: all, Refunded: protocol.NewBitmap(l.packetsPerBatch)},
			)
		}
	}
	if l.isSource && height == l.refundHeight {
		sent, _, all := l.buildBatch((l.refundedSourceHeight - 1) * batchCount)
		events = append(events, &protocol.BatchSettled{Batch: sent.Batch, Acknowledged: protocol.NewBitmap(l.packetsPerBatch), Refunded: all})
	}
	summary := new(protocol.BlockSummary)
	if !l.isSource && !l.isTimedOut {
		summary.ClientHeight = height
	}
	return append(events, summary)
}

func (l *syntheticLedger) getBlock(height uint64) *syntheticBlock {
	block, _ := l.blocks.GetOrLoad(height, func() (*syntheticBlock, int, error) {
		events := l.buildEvents(height)
		block := new(syntheticBlock)
		for _, event := range events {
			block.events = append(block.events, protocol.EncodeEvent(event))
		}
		trailer := l.signer.GetBlock(1).Header.Trailer
		trailer.EventsRoot = protocol.ComputeEventsRoot(block.events)
		trailer.EntriesRoot = protocol.ComputeEntriesRoot(events)
		l.signerMutex.Lock()
		defer l.signerMutex.Unlock()
		template := l.signer.GetHeaderTemplate(1)
		template.Height = height
		template.Items = [][]byte{trailer.Encode()}
		block.header = l.signer.SignHeader(template).Encode()
		return block, len(events), nil
	})
	return block
}
