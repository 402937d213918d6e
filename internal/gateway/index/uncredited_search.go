package index

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxUnmatchedReads ends a page after this many blocks and batches that added no transfer to it.
const maxUnmatchedReads = 256

const uncreditedCursorFormat = "%d-%d-%d"

// UncreditedQuery selects a page of this ledger's uncredited transfers to an address of the other, newest first.
type UncreditedQuery struct {
	Receiver protocol.Address
	// Memo, unless nil, selects the transfers with exactly this memo.
	Memo  *string
	Limit int
	// Cursor is empty, a NextCursor, or the Cursor of a transfer.
	Cursor string
}

// UncreditedTransfer is a waiting or refunded transfer.
type UncreditedTransfer struct {
	protocol.Packet
	ID     protocol.Hash
	Height uint64
	// Cursor selects the page that starts with this transfer.
	Cursor string
}

// UncreditedPage is the answer to an UncreditedQuery.
type UncreditedPage struct {
	Transfers []UncreditedTransfer
	// NextCursor is empty on the last page. Any page can be short.
	NextCursor string
}

// packetPosition is a packet of a BatchSent event.
type packetPosition struct {
	eventlog.EventPosition
	packetIndex int
}

func (p packetPosition) formatCursor() string {
	return fmt.Sprintf(uncreditedCursorFormat, p.Height, p.EventIndex, p.packetIndex)
}

func (p packetPosition) isAfter(other packetPosition) bool {
	return cmp.Or(
		cmp.Compare(p.Height, other.Height), cmp.Compare(p.EventIndex, other.EventIndex), cmp.Compare(p.packetIndex, other.packetIndex),
	) > 0
}

// uncreditedSearch fills a page from start backward. It ends when NextCursor is set.
type uncreditedSearch struct {
	UncreditedPage
	index          *Index
	query          UncreditedQuery
	start          packetPosition
	unmatchedCount int
}

// ReadUncredited returns one page of the transfers that were saved within GetLatestRange.
func (x *Index) ReadUncredited(query UncreditedQuery) (*UncreditedPage, error) {
	heights := x.GetLatestRange()
	if err := x.WriteTail(); err != nil {
		return nil, err
	}
	s := &uncreditedSearch{index: x, query: query}
	s.start.Height = heights.Last + 1
	if query.Cursor != "" {
		_, err := fmt.Sscanf(query.Cursor, uncreditedCursorFormat, &s.start.Height, &s.start.EventIndex, &s.start.packetIndex)
		if err != nil {
			return nil, protocol.Rejectf(protocol.CodeInvalidField, "cursor", query.Cursor, "expected the next_cursor of a page")
		}
	}
	covered, err := x.readRanges(tableUncreditedCoverage)
	covered = covered.Intersect(heights)
	for height := min(heights.Last, s.start.Height); height >= heights.First && s.NextCursor == "" && err == nil; height-- {
		if keyed, isCovered := covered.FindRange(height); isCovered {
			err = s.searchKeys(eventlog.HeightRange{First: keyed.First, Last: height})
			height = keyed.First
		} else {
			err = s.searchBlock(height)
		}
	}
	return &s.UncreditedPage, err
}

func (s *uncreditedSearch) searchKeys(heights eventlog.HeightRange) error {
	start := encodeUncreditedKey(s.query.Receiver, eventlog.EventPosition{Height: heights.First})
	end := encodeUncreditedKey(s.query.Receiver, eventlog.EventPosition{Height: heights.Last + 1})
	return s.index.disk.ScanBackward(start, end, func(key, _ []byte) (bool, error) {
		var height, eventIndex uint64
		if err := disk.DecodeIntegers(key[changePrefixSize:], &height, &eventIndex); err != nil {
			return false, err
		}
		isObsolete, err := s.searchBatch(eventlog.EventPosition{Height: height, EventIndex: int(eventIndex)})
		// Otherwise every search would read the batches that a past outage delayed.
		if isObsolete && err == nil {
			batch := s.index.disk.NewBatch()
			batch.Delete(key)
			err = s.index.disk.CommitUnsynced(batch)
		}
		return s.NextCursor == "", err
	})
}

func (s *uncreditedSearch) searchBlock(height uint64) error {
	events, err := s.index.ListEvents(height)
	if err != nil || !s.chargeRead(eventlog.EventPosition{Height: height, EventIndex: len(events)}) {
		return err
	}
	for eventIndex, event := range slices.Backward(events) {
		if event.Kind == protocol.EventBatchSent && s.NextCursor == "" && err == nil {
			_, err = s.searchBatch(eventlog.EventPosition{Height: height, EventIndex: eventIndex})
		}
	}
	return err
}

// chargeRead reports whether the page may read position. Otherwise the next page starts there.
func (s *uncreditedSearch) chargeRead(position eventlog.EventPosition) bool {
	if s.unmatchedCount++; s.unmatchedCount > maxUnmatchedReads {
		s.NextCursor = packetPosition{position, protocol.MaxBatchPackets}.formatCursor()
	}
	return s.NextCursor == ""
}

// searchBatch adds the selected transfers of the batch at position. isCredited is set if it found that all those to
// the receiver are credited.
func (s *uncreditedSearch) searchBatch(position eventlog.EventPosition) (isCredited bool, err error) {
	if (packetPosition{position, 0}).isAfter(s.start) || !s.chargeRead(position) {
		return false, nil
	}
	sent, err := readTypedEvent[*protocol.BatchSent](s.index, position)
	if err != nil || !bytes.Contains(sent.Packets, s.query.Receiver[:]) {
		return false, err
	}
	ids, err := s.index.listBatchTransactions(&sent.Batch)
	if err != nil {
		return false, err
	}
	packets, err := s.index.ListUncreditedPackets(sent)
	packets = slices.DeleteFunc(packets, func(packet UncreditedPacket) bool { return packet.Receiver != s.query.Receiver })
	previousCount := len(s.Transfers)
	for _, packet := range slices.Backward(packets) {
		current := packetPosition{position, packet.PacketIndex}
		if current.isAfter(s.start) || (s.query.Memo != nil && packet.Memo != *s.query.Memo) {
			continue
		}
		if len(s.Transfers) == s.query.Limit {
			s.NextCursor = current.formatCursor()
			break
		}
		s.Transfers = append(s.Transfers, UncreditedTransfer{
			Packet: packet.Packet, ID: ids[packet.PacketIndex], Height: position.Height, Cursor: current.formatCursor(),
		})
	}
	if len(s.Transfers) > previousCount {
		s.unmatchedCount--
	}
	return len(packets) == 0, err
}
