package index

import (
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// A waiting or refunded transfer changes no balance of its receiver, so tableChange does not find it from there.
// tableUncredited does. It is filled some time after a block was added, so a transfer that is credited on time
// costs no key. A search reads the blocks that the table does not cover yet.

// maxBlocksPerPass bounds how long IndexUncredited delays PruneBelow.
const maxBlocksPerPass = 64

// UncreditedPacket is a transfer for which neither index has a credit or an acknowledgement.
type UncreditedPacket struct {
	protocol.Packet
	PacketIndex int
	// IsDeclined is set if the destination has taken its batch, so that it will never be credited.
	IsDeclined bool
}

// ListUncreditedPackets returns those of a batch of this ledger, in order.
func (x *Index) ListUncreditedPackets(sent *protocol.BatchSent) (packets []UncreditedPacket, err error) {
	delivery, err := x.counterparty.FindDelivery(&sent.Batch)
	if err != nil {
		return nil, err
	}
	var credits []protocol.Bitmap
	if delivery != nil && delivery.Credited.Count() == sent.Batch.PacketCount {
		return nil, nil
	} else if delivery != nil {
		credits = append(credits, delivery.Credited)
	} else if credits, err = x.listAcknowledgements(sent.Batch.BatchID); err != nil {
		return nil, err
	}
	err = sent.Batch.ScanPackets(sent.Packets, func(index int, packet protocol.Packet, _ []byte) {
		isCredited := slices.ContainsFunc(credits, func(credited protocol.Bitmap) bool { return credited.IsSet(index) })
		if !isCredited && !packet.IsCloseMarker() {
			packets = append(packets, UncreditedPacket{Packet: packet, PacketIndex: index, IsDeclined: delivery != nil})
		}
	})
	return packets, err
}

func (x *Index) listAcknowledgements(id protocol.BatchID) (acknowledged []protocol.Bitmap, err error) {
	positions, _, err := x.FindBatchEvents(protocol.EventBatchSettled, id)
	for _, position := range positions {
		settled, err := readTypedEvent[*protocol.BatchSettled](x, position)
		if err != nil {
			return nil, err
		}
		acknowledged = append(acknowledged, settled.Acknowledged)
	}
	return acknowledged, err
}

// IndexUncredited indexes by receiver the uncredited transfers of some blocks from before endTime, newest first, and
// reports whether it found such blocks. It only makes ReadUncredited faster.
func (x *Index) IndexUncredited(endTime time.Time) (hasProgressed bool, err error) {
	x.uncreditedMutex.Lock()
	defer x.uncreditedMutex.Unlock()
	// Below a gap, settlements are missing, and every transfer could need a key.
	heights := x.GetLatestRange()
	endHeight, err := x.FindHeightByTime(heights, endTime)
	if err != nil || endHeight == heights.First {
		return false, err
	}
	heights.Last = endHeight - 1
	covered, err := x.readRanges(tableUncreditedCoverage)
	missing := covered.Complement(heights)
	if err != nil || len(missing) == 0 {
		return false, err
	}
	heights = missing[len(missing)-1]
	heights.First = heights.Last - min(heights.Last-heights.First, maxBlocksPerPass-1)
	batch := x.disk.NewBatch()
	for height := heights.First; height <= heights.Last; height++ {
		if err := x.writeUncredited(batch, height); err != nil {
			return false, err
		}
	}
	writeRanges(batch, tableUncreditedCoverage, covered.Union(heights))
	return true, x.disk.CommitUnsynced(batch)
}

func (x *Index) writeUncredited(batch disk.Batch, height uint64) error {
	events, err := x.ListEvents(height)
	for eventIndex, event := range events {
		if event.Kind != protocol.EventBatchSent {
			continue
		}
		position := eventlog.EventPosition{Height: height, EventIndex: eventIndex}
		sent, err := readTypedEvent[*protocol.BatchSent](x, position)
		if err != nil {
			return err
		}
		packets, err := x.ListUncreditedPackets(sent)
		if err != nil {
			return err
		}
		for index := range packets {
			batch.Set(encodeUncreditedKey(packets[index].Receiver, position), nil)
		}
	}
	return err
}

func encodeUncreditedKey(receiver protocol.Address, position eventlog.EventPosition) []byte {
	return disk.AppendIntegers(append(tableUncredited.EncodeKey(), receiver[:]...), position.Height, uint64(position.EventIndex))
}
