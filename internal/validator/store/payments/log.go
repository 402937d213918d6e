// Package payments stores the payment log, which has one record for every payment ID that the ledger has executed,
// and the index that finds a record by its key.
//
// The log is cut into segments of a fixed number of records, with one file each (segment.go). The last, partial
// segment is also in memory. The index of the full segments is a few sorted files, called runs (run.go), which map a
// salted fingerprint of a key to the position of its record. A Bloom filter over all runs answers most lookups of
// unused keys without a read (filter.go). A record passes these steps, of which a block waits only for the first:
//
//	Append queues it -> Run indexes it in memory -> its segment fills, and is written with a run -> runs are merged
//
// Sync writes the partial segment before a checkpoint. The block log reproduces every later record.
//
// Invariants:
//   - The log holds exactly the records of the head that Restore has verified, and those appended since. Files
//     beyond them only save a later download, and are verified before they are used.
//   - Each of the first CountRecords records is in a memory segment, or in both a run and the filter.
//   - A lookup reports a key as unused only from memory, or from pages that passed their checks. If a check fails,
//     the lookup waits until Run has rebuilt the run or downloaded the segment.
package payments

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// Source makes one attempt to supply the chunks of ranges, in their order. It passes each to accept, which fails for
// a false one. The caller repeats the attempt for what is still missing, unless Source returns an error.
type Source func(ctx context.Context, ranges []paymentlog.Range, accept func(paymentlog.Chunk) error) error

// Options configures a Log. Its fields may be zero.
type Options struct {
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// segmentSize and maxBuiltRuns replace paymentlog.ChunkRecordCount and the constant in tests.
	segmentSize  uint64
	maxBuiltRuns int
}

// Log is the payment log of one validator, and implements paymentlog.Index. It is safe for concurrent use.
type Log struct {
	disk         *disk.Disk
	logger       *slog.Logger
	metrics      metrics
	segmentSize  uint64
	maxBuiltRuns int

	// Locks are acquired in this order: maintenanceMutex, writeMutex, appendMutex, and one of the others.

	// maintenanceMutex is held by Restore, Close and each pass of maintenance. Only its holder changes the index.
	maintenanceMutex   sync.Mutex
	maintenanceTrigger chan struct{}

	// writeMutex guards the files of the memory segments, and durableCount, the number of records in files.
	writeMutex   sync.Mutex
	durableCount uint64

	// appendMutex is held while queued records move to memory segments, and guards head, which covers those moved.
	appendMutex sync.Mutex
	head        paymentlog.Head
	recordCount atomic.Uint64

	queueMutex   sync.Mutex
	queue        []queuedBlock
	queueTrigger chan struct{}

	memoryMutex sync.RWMutex
	// memorySegments are those that no run covers, oldest first.
	memorySegments []*memorySegment
	// boundaries[n] is the running hash before segment n, for all full segments and the one after them.
	boundaries []protocol.Hash

	indexMutex sync.RWMutex
	// runs cover consecutive segments from segment 0.
	runs     []*run
	filter   *filter
	salt     *salt
	isClosed bool

	damageMutex sync.Mutex
	damage      map[location]chan struct{} // Each channel is closed after the repair.
	// blockedLookupCount is the number of lookups that cannot be answered at present.
	blockedLookupCount atomic.Int64
}

// queuedBlock holds the records of one block, and the head after them.
type queuedBlock struct {
	records []paymentlog.Record
	head    paymentlog.Head
}

// Open returns the log in d, which is empty until Restore.
func Open(d *disk.Disk, options Options) (*Log, error) {
	for _, directory := range []string{segmentDirectory, runDirectory} {
		if _, err := d.ListFiles(directory); err != nil {
			return nil, err
		}
	}
	l := &Log{
		disk:               d,
		logger:             cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		segmentSize:        cmp.Or(options.segmentSize, paymentlog.ChunkRecordCount),
		maxBuiltRuns:       cmp.Or(options.maxBuiltRuns, maxBuiltRuns),
		maintenanceTrigger: make(chan struct{}, 1),
		queueTrigger:       make(chan struct{}, 1),
		boundaries:         []protocol.Hash{{}},
		damage:             make(map[location]chan struct{}),
	}
	l.metrics = registerMetrics(options.Registerer, l)
	return l, nil
}

// Close releases the index. The contexts of Run and Restore must have ended.
func (l *Log) Close() {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	l.indexMutex.Lock()
	defer l.indexMutex.Unlock()
	l.isClosed = true
	for _, r := range l.runs {
		r.closeFile()
	}
	l.filter.releaseMemory()
	l.runs = nil
	l.filter = nil
}

// CountRecords implements paymentlog.Index.
func (l *Log) CountRecords() uint64 { return l.recordCount.Load() }

// Append queues the records of the next finalized block, after which the log has head. It never waits. The caller
// must not modify records afterwards.
func (l *Log) Append(records []paymentlog.Record, head paymentlog.Head) {
	if len(records) == 0 {
		return
	}
	l.queueMutex.Lock()
	l.queue = append(l.queue, queuedBlock{records, head})
	l.queueMutex.Unlock()
	sendTrigger(l.queueTrigger)
}

func sendTrigger(trigger chan<- struct{}) {
	select {
	case trigger <- struct{}{}:
	default:
	}
}

// drainQueue moves the queued records to memory segments.
func (l *Log) drainQueue() error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.queueMutex.Lock()
	blocks := l.queue
	l.queue = nil
	l.queueMutex.Unlock()
	for _, block := range blocks {
		for _, record := range block.records {
			l.addRecord(record)
		}
		if l.head != block.head {
			return l.disk.RecordFailure(fmt.Errorf("payment log has head %v, but the state has %v", l.head, block.head))
		}
		l.recordCount.Store(l.head.Count)
	}
	return l.disk.Err()
}

// addRecord requires appendMutex.
func (l *Log) addRecord(record paymentlog.Record) {
	previous := l.head
	l.head = previous.Extend([]paymentlog.Record{record})
	l.memoryMutex.Lock()
	defer l.memoryMutex.Unlock()
	if previous.Count%l.segmentSize == 0 {
		l.memorySegments = append(l.memorySegments, newMemorySegment(previous.Count/l.segmentSize, paymentlog.NewChunk(previous.Hash)))
	}
	l.memorySegments[len(l.memorySegments)-1].addRecord(record)
	if l.head.Count%l.segmentSize == 0 {
		l.boundaries = append(l.boundaries, l.head.Hash)
		sendTrigger(l.maintenanceTrigger)
	}
}

// Sync makes all appended records durable.
func (l *Log) Sync() error {
	if err := l.drainQueue(); err != nil {
		return err
	}
	return l.writeSegments(l.CountRecords())
}

// writeSegments makes the first count records durable, all of which have left the queue.
func (l *Log) writeSegments(count uint64) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	for l.durableCount < count {
		segment := l.durableCount / l.segmentSize
		chunk := l.findMemoryChunk(segment)
		if err := l.writeSegment(segment, chunk, chunk.ComputeEndHash()); err != nil {
			return err
		}
		l.durableCount = segment*l.segmentSize + chunk.CountRecords()
	}
	return nil
}

// findMemoryChunk returns the present contents of a memory segment, or nil.
func (l *Log) findMemoryChunk(segment uint64) paymentlog.Chunk {
	l.memoryMutex.RLock()
	defer l.memoryMutex.RUnlock()
	for _, candidate := range l.memorySegments {
		if candidate.number == segment {
			return candidate.chunk
		}
	}
	return nil
}

// getBoundaries returns l.boundaries, whose elements never change.
func (l *Log) getBoundaries() []protocol.Hash {
	l.memoryMutex.RLock()
	defer l.memoryMutex.RUnlock()
	return l.boundaries
}

// memorySegment is a segment that no run covers yet. The Go runtime salts its map.
type memorySegment struct {
	number  uint64
	chunk   paymentlog.Chunk
	heights map[paymentlog.Key]uint64
}

func newMemorySegment(number uint64, chunk paymentlog.Chunk) *memorySegment {
	segment := &memorySegment{number: number, chunk: chunk, heights: make(map[paymentlog.Key]uint64, chunk.CountRecords())}
	for index := range chunk.CountRecords() {
		record := chunk.GetRecord(index)
		segment.heights[record.Key()] = record.Height()
	}
	return segment
}

func (s *memorySegment) addRecord(record paymentlog.Record) {
	s.chunk = s.chunk.AppendRecord(record)
	s.heights[record.Key()] = record.Height()
}
