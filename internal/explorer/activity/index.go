// Package activity keeps the newest payments of a ledger pair in memory and finds them by address.
//
// Payments stay in their encoded batches, so adding a block costs one copy, and a search scans
// bytes. Invariants, for each ledger:
//
//   - Every payment that the ledger executed within its Coverage is present, and no other.
//   - The payments use at most half of the size limit. The oldest blocks are evicted whole.
//
// A ledger is named by its index in the network file. All methods are safe for concurrent use.
package activity

import (
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

const maxEarlyCredits = 16384

// Index holds the payments of both ledgers.
type Index struct {
	mutex   sync.RWMutex
	sources [2]*source
}

// source holds the payments that one ledger executed.
type source struct {
	route         protocol.Route
	size, maxSize int
	// firstHeight exceeds lastHeight while no block is covered.
	firstHeight, lastHeight uint64
	// segments is in order of height. batches holds those that are batches of transfers.
	segments []*segment
	batches  map[protocol.BatchID]*segment
	// earlyCredits holds the credits of batches whose source block has not been added yet.
	earlyCredits *simplelru.LRU[protocol.BatchID, protocol.Bitmap]
}

// NewIndex returns an index of at most maxSize bytes. route leads from ledger 0 to ledger 1.
func NewIndex(route protocol.Route, maxSize int) *Index {
	return &Index{sources: [2]*source{newSource(route, maxSize/2), newSource(route.Reverse(), maxSize/2)}}
}

func newSource(route protocol.Route, maxSize int) *source {
	earlyCredits, _ := simplelru.NewLRU[protocol.BatchID, protocol.Bitmap](maxEarlyCredits, nil) // fails only for a size below 1
	return &source{route: route, maxSize: maxSize, firstHeight: 1, batches: make(map[protocol.BatchID]*segment), earlyCredits: earlyCredits}
}

// AddBlock adds a verified block. One that does not follow the ledger's previous block restarts
// that ledger's coverage. The two ledgers' blocks may be interleaved in any order.
func (x *Index) AddBlock(ledgerIndex int, block *client.Block) {
	segments := buildSegments(block)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	local, remote := x.sources[ledgerIndex], x.sources[1-ledgerIndex]
	if block.Height() != local.lastHeight+1 {
		local.evictBelow(block.Height())
	}
	local.lastHeight = block.Height()
	for _, added := range segments {
		local.addSegment(added)
	}
	for _, event := range block.Events {
		switch event := event.(type) {
		case *protocol.BatchReceived:
			remote.recordCredit(event)
		case *protocol.BatchSettled:
			if batch := local.batches[event.Batch.BatchID]; batch != nil {
				mergeBitmap(batch.acknowledged, event.Acknowledged)
				mergeBitmap(batch.refunded, event.Refunded)
			}
		}
	}
	for local.size > local.maxSize {
		local.evictBelow(local.segments[0].height + 1)
	}
}

// GetPackets returns the body of a batch that the ledger sent, or nil if it is not covered. The
// caller must not modify it.
func (x *Index) GetPackets(ledgerIndex int, id protocol.BatchID) []byte {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if batch := x.sources[ledgerIndex].batches[id]; batch != nil {
		return batch.packets
	}
	return nil
}

func (s *source) addSegment(added *segment) {
	s.segments = append(s.segments, added)
	s.size += added.getSize()
	if added.kind != protocol.OperationTransfer {
		return
	}
	s.batches[added.batchID] = added
	if credited, ok := s.earlyCredits.Peek(added.batchID); ok {
		mergeBitmap(added.credited, credited)
		s.earlyCredits.Remove(added.batchID)
	}
}

func (s *source) recordCredit(event *protocol.BatchReceived) {
	if batch := s.batches[event.Batch.BatchID]; batch != nil {
		mergeBitmap(batch.credited, event.Credited)
	} else if event.Batch.SourceHeight > s.lastHeight {
		s.earlyCredits.Add(event.Batch.BatchID, slices.Clone(event.Credited))
	}
}

func (s *source) evictBelow(height uint64) {
	for len(s.segments) > 0 && s.segments[0].height < height {
		evicted := s.segments[0]
		s.segments[0], s.segments = nil, s.segments[1:]
		s.size -= evicted.getSize()
		if evicted.kind == protocol.OperationTransfer {
			delete(s.batches, evicted.batchID)
		}
	}
	s.firstHeight = height
}
