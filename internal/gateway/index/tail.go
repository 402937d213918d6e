package index

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// The tail holds the newest blocks in memory, so that a wallet's result waits for no disk. A block enters it up to
// three times, each with more bodies: as an outline, which proves its credits and settlements; with its executions,
// which makes its transactions findable; and complete, which adds it to GetRanges.
//
// The complete blocks are written to the archive and the database later and several at a time, because one large sorted batch
// costs a third of as many random insertions. Only the keys by address exist nowhere else, so a query by address
// calls WriteTail first.
//
// Invariants:
//   - A complete block leaves the tail only after it is written. A reader that loads the tail and then reads the
//     database therefore misses nothing.
//   - A tail value is immutable, so readers take no lock.

const (
	// The tail is written when it has groupBytes of unwritten bodies, or when the oldest of them is maxWriteDelay old.
	groupBytes    = 16 << 20
	maxWriteDelay = 30 * time.Second
	// smallGroupBytes is too little to be worth delaying.
	smallGroupBytes = 64 << 10
	// pushDuration lets the pushes of a block use the processors before the write does. It also covers the other ledger's
	// next block, which credits this one's transfers. See journal/gateways-on-separate-machines.md.
	pushDuration = 4500 * time.Millisecond
	// maxUnwrittenBytes stops the follower if the disk cannot keep up.
	maxUnwrittenBytes = 512 << 20
	// A written block stays for tailDuration, by which its transfers are normally settled, unless the newer ones have
	// maxTailBytes of bodies, or number maxTailBlocks.
	tailDuration  = 40 * time.Second
	maxTailBytes  = 64 << 20
	maxTailBlocks = 128
)

// tailBlock is a block in memory with its lookup tables. It is immutable.
type tailBlock struct {
	*VerifiedBlock
	directory *directory
	outcomes  map[outcomeKey][]eventlog.EventPosition
	// payments and locations are nil until the block has its executions.
	payments   *blockPayments
	locations  map[[idPrefixSize]byte]packedLocation
	isComplete bool
	isWritten  bool
	byteCount  int
	addedAt    time.Time
}

type outcomeKey struct {
	kind    protocol.EventKind
	batchID protocol.BatchID
}

// packedLocation is a transactionLocation without its height, in a third of the memory.
type packedLocation struct {
	inclusionEvent, paymentEvent uint32
	inclusionEntry, paymentEntry uint16
}

// newTailBlock reuses the tables of previous, an earlier stage of block that may be nil.
func newTailBlock(block *VerifiedBlock, previous *tailBlock) *tailBlock {
	added := &tailBlock{
		VerifiedBlock: block,
		directory:     newDirectory(block.Header, block.EncodedHeader, eventlog.DescribeEvents(block.encodedEvents), block.entryHashes),
		outcomes:      make(map[outcomeKey][]eventlog.EventPosition),
		byteCount:     block.countBodyBytes(),
		addedAt:       time.Now(),
	}
	for eventIndex, event := range block.Events {
		var key outcomeKey
		switch event := event.(type) {
		case *protocol.BatchReceived:
			key = outcomeKey{kind: event.Kind(), batchID: event.Batch.BatchID}
		case *protocol.BatchSettled:
			key = outcomeKey{kind: event.Kind(), batchID: event.Batch.BatchID}
		default:
			continue
		}
		added.outcomes[key] = append(added.outcomes[key], eventlog.EventPosition{Height: block.Height(), EventIndex: eventIndex})
	}
	if previous != nil && previous.payments != nil {
		added.payments, added.locations = previous.payments, previous.locations
	} else if block.HasExecutions() {
		added.locateTransactions()
	}
	return added
}

func (b *tailBlock) locateTransactions() {
	b.payments = locatePayments(b.VerifiedBlock)
	transactionCount := 0
	for _, event := range b.Events {
		if included, ok := event.(*protocol.TransactionsIncluded); ok {
			transactionCount += len(included.Transactions)
		}
	}
	b.locations = make(map[[idPrefixSize]byte]packedLocation, transactionCount)
	for eventIndex, event := range b.Events {
		if included, ok := event.(*protocol.TransactionsIncluded); ok {
			for entryIndex := range included.Transactions {
				transaction := &included.Transactions[entryIndex]
				payment := b.payments.findPayment(transaction)
				b.locations[[idPrefixSize]byte(transaction.ID[:])] = packedLocation{
					inclusionEvent: uint32(eventIndex), inclusionEntry: uint16(entryIndex),
					paymentEvent: uint32(payment.eventIndex), paymentEntry: uint16(payment.entryIndex),
				}
			}
		}
	}
}

// tail is in ascending order of height.
type tail []*tailBlock

func (t *tail) searchHeight(height uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(*t, height, func(block *tailBlock, height uint64) int { return cmp.Compare(block.Height(), height) })
}

// findBlock returns the block at height, or nil.
func (t *tail) findBlock(height uint64) *tailBlock {
	if index, isFound := t.searchHeight(height); isFound {
		return (*t)[index]
	}
	return nil
}

func (t *tail) findTransaction(id *protocol.Hash) (_ transactionLocation, isFound bool) {
	for _, block := range slices.Backward(*t) {
		if packed, isFound := block.locations[[idPrefixSize]byte(id[:])]; isFound {
			return transactionLocation{
				height:    block.Height(),
				inclusion: entryPosition{eventIndex: int(packed.inclusionEvent), entryIndex: int(packed.inclusionEntry)},
				payment:   entryPosition{eventIndex: int(packed.paymentEvent), entryIndex: int(packed.paymentEntry)},
			}, true
		}
	}
	return transactionLocation{}, false
}

// findSentBatch returns the event that sent batch, or nil.
func (t *tail) findSentBatch(batch *protocol.BatchHeader) *protocol.BatchSent {
	if block := t.findBlock(batch.SourceHeight); block != nil && block.payments != nil {
		if eventIndex, isFound := block.payments.batchEventIndexes[batch.BatchID]; isFound {
			return block.Events[eventIndex].(*protocol.BatchSent)
		}
	}
	return nil
}

// findOutcomes returns the events of key in ascending order. isExhaustive means that no block outside the tail can have
// one for a batch that was sent at sourceHeight, which is 0 if it is unknown.
func (t *tail) findOutcomes(key outcomeKey, sourceHeight uint64) (positions []eventlog.EventPosition, isExhaustive bool) {
	var newer *tailBlock
	for _, block := range slices.Backward(*t) {
		if newer != nil && newer.Height() != block.Height()+1 {
			sourceHeight = 0
		}
		if found := block.outcomes[key]; found != nil {
			positions = append(slices.Clip(found), positions...)
		}
		// A delivery needs a verified header of the source at or above sourceHeight.
		if summary := block.GetSummary(); key.kind == protocol.EventBatchSettled && block.Height() == sourceHeight ||
			key.kind == protocol.EventBatchReceived && summary != nil && summary.ClientHeight < sourceHeight {
			return positions, true
		}
		newer = block
	}
	return positions, false
}

func (t *tail) listUnwritten() (blocks []*tailBlock, byteCount int) {
	for _, block := range *t {
		if block.isComplete && !block.isWritten {
			blocks = append(blocks, block)
			byteCount += block.byteCount
		}
	}
	return blocks, byteCount
}

// dropOldBlocks returns t without the written blocks that it need not keep.
func (t *tail) dropOldBlocks() (kept tail) {
	byteCount := 0
	for index, block := range slices.Backward(*t) {
		// The block before the oldest recent one shows that the tail has every delivery of a recent batch.
		isOld := index+2 < len(*t) && time.Since((*t)[index+1].addedAt) > tailDuration
		if !block.isWritten || !isOld && byteCount < maxTailBytes && len(kept) < maxTailBlocks {
			kept = append(kept, block)
		}
		byteCount += block.byteCount
	}
	slices.Reverse(kept)
	return kept
}

// updateTail replaces the tail by the result of change, which gets a copy, and derives GetRanges again.
func (x *Index) updateTail(change func(blocks tail) tail) {
	x.tailMutex.Lock()
	defer x.tailMutex.Unlock()
	changed := change(slices.Clone(*x.tail.Load()))
	x.tail.Store(new(changed.dropOldBlocks()))
	covered := x.coverage.Load()
	ranges := covered.ranges.Overlap(x.Archive.GetSignedRanges())
	for _, heights := range covered.unreadableSources {
		ranges = ranges.Subtract(heights)
	}
	for _, block := range *x.tail.Load() {
		if block.isComplete && !ranges.Contains(block.Height()) {
			ranges = ranges.Union(eventlog.HeightRange{First: block.Height(), Last: block.Height()})
		}
	}
	x.ranges.Store(&ranges)
}

// PublishBlock adds block to the tail, or replaces an earlier stage of it. Only CompleteBlock adds it to GetRanges.
func (x *Index) PublishBlock(block *VerifiedBlock) {
	x.insertBlock(newTailBlock(block, x.tail.Load().findBlock(block.Height())))
}

func (x *Index) insertBlock(added *tailBlock) {
	x.updateTail(func(blocks tail) tail {
		index, isFound := blocks.searchHeight(added.Height())
		if isFound {
			blocks[index] = added
			return blocks
		}
		return slices.Insert(blocks, index, added)
	})
}

// CompleteBlock is PublishBlock for a block with all its bodies, which it adds to GetRanges.
func (x *Index) CompleteBlock(block *VerifiedBlock) error {
	if _, byteCount := x.tail.Load().listUnwritten(); byteCount > maxUnwrittenBytes {
		if err := x.WriteTail(); err != nil {
			return err
		}
	}
	added := newTailBlock(block, x.tail.Load().findBlock(block.Height()))
	added.isComplete = true
	x.insertBlock(added)
	select {
	case x.blockCompleted <- struct{}{}:
	default:
	}
	return nil
}

// GetIncompleteDuration returns how long the oldest incomplete block has been waiting for bodies, or 0.
func (x *Index) GetIncompleteDuration() time.Duration {
	for _, block := range *x.tail.Load() {
		if !block.isComplete {
			return time.Since(block.addedAt)
		}
	}
	return 0
}

// AbandonBlock removes the incomplete block at height from the tail.
func (x *Index) AbandonBlock(height uint64) {
	x.updateTail(func(blocks tail) tail {
		return slices.DeleteFunc(blocks, func(block *tailBlock) bool { return block.Height() == height })
	})
}

// WriteTail writes the complete blocks of the tail that are not yet in the database.
func (x *Index) WriteTail() error { return x.writeTail(getAllWorkers()) }

func (x *Index) writeTail(workerCount int) error {
	x.writeMutex.Lock()
	defer x.writeMutex.Unlock()
	unwritten, _ := x.tail.Load().listUnwritten()
	if len(unwritten) == 0 {
		return nil
	}
	var blocks []*VerifiedBlock
	for _, block := range unwritten {
		blocks = append(blocks, block.VerifiedBlock)
	}
	if err := x.writeBlocks(blocks, workerCount); err != nil {
		return err
	}
	x.updateTail(func(blocks tail) tail {
		for _, block := range unwritten {
			written := *block
			written.isWritten = true
			blocks[slices.Index(blocks, block)] = &written
		}
		return blocks
	})
	return nil
}

// RunWriter writes the tail until ctx ends or the database fails. It leaves most of the processors to the wallets.
func (x *Index) RunWriter(ctx context.Context) error {
	timer := time.NewTimer(maxWriteDelay)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-x.blockCompleted:
		case <-timer.C:
		}
		if delay := x.tail.Load().computeWriteDelay(); delay > 0 {
			timer.Reset(delay)
		} else if err := x.writeTail(max(1, getAllWorkers()/4)); err != nil {
			return err
		}
	}
}

// computeWriteDelay returns how long the unwritten blocks should still wait.
func (t *tail) computeWriteDelay() time.Duration {
	unwritten, byteCount := t.listUnwritten()
	if byteCount < smallGroupBytes {
		return 0
	}
	deadline := unwritten[0].addedAt.Add(maxWriteDelay)
	byteCount = 0
	for _, block := range unwritten {
		if byteCount += block.byteCount; byteCount >= groupBytes {
			return min(time.Until(deadline), time.Until(block.addedAt.Add(pushDuration)))
		}
	}
	return time.Until(deadline)
}
