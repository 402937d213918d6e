package payments

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"math/bits"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	// runSizeRatio is how many times larger than all newer runs together a run must be to stay out of their merge.
	// A lookup that passes the filter reads one page per run, and 200 million records have at most four runs.
	runSizeRatio = 8
	// buildSegmentCount is the number of segments whose entries are sorted in memory at a time.
	buildSegmentCount = 8
	// maxBuiltRuns is the number of such runs that a rebuild merges at once, which bounds its open files and buffers.
	maxBuiltRuns = 256
	// mergeEntryCount is the number of entries, on average, that a merge sorts at a time.
	mergeEntryCount = 1 << 15
)

// Run indexes the appended records, and repairs damaged files with the help of source, until ctx ends or an I/O error.
func (l *Log) Run(ctx context.Context, source Source) error {
	group, groupCtx := errgroup.WithContext(ctx)
	repeatTask := func(trigger chan struct{}, runTask func() error) {
		group.Go(func() error {
			for {
				select {
				case <-trigger:
				case <-groupCtx.Done():
					return nil
				}
				// A damaged file has been reported, and the next pass repairs it.
				if err := runTask(); errors.Is(err, disk.ErrCorrupt) || errors.Is(err, syscall.EMFILE) {
					_ = poll.Sleep(groupCtx, retryDelay)
					sendTrigger(trigger)
				} else if err != nil && ctx.Err() == nil {
					return err
				}
			}
		})
	}
	repeatTask(l.queueTrigger, l.drainQueue)
	repeatTask(l.maintenanceTrigger, func() error {
		l.maintenanceMutex.Lock()
		defer l.maintenanceMutex.Unlock()
		return maintainer{l, groupCtx, source}.runMaintenance()
	})
	return group.Wait()
}

// maintainer changes the index. Its methods require maintenanceMutex.
type maintainer struct {
	*Log
	ctx    context.Context
	source Source
}

func (m maintainer) runMaintenance() error {
	for _, runStep := range []func() error{m.flushSegments, m.repairDamage, m.growFilter, m.mergeRuns} {
		if err := runStep(); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) countIndexedSegments() uint64 {
	l.indexMutex.RLock()
	defer l.indexMutex.RUnlock()
	if len(l.runs) == 0 {
		return 0
	}
	return l.runs[len(l.runs)-1].end
}

// flushSegments moves the full memory segments to files. Every long task calls it between its steps, which bounds the
// memory, and ends the task with the context. It only appends to m.runs.
func (m maintainer) flushSegments() error {
	for m.ctx.Err() == nil {
		segment := m.countIndexedSegments()
		chunk := m.findMemoryChunk(segment)
		if chunk == nil || chunk.CountRecords() < m.segmentSize {
			return nil
		}
		if err := errors.Join(m.writeSegments((segment+1)*m.segmentSize), m.initializeIndex(0)); err != nil {
			return err
		}
		flushed, err := m.buildRun(segmentRange{segment, segment + 1}, func(uint64) (paymentlog.Chunk, error) { return chunk, nil })
		if err == nil {
			err = m.replaceRuns(len(m.runs), len(m.runs), flushed)
		}
		if err != nil {
			return err
		}
		m.memoryMutex.Lock()
		m.memorySegments = slices.Delete(m.memorySegments, 0, 1)
		m.memoryMutex.Unlock()
	}
	return m.ctx.Err()
}

// initializeIndex creates the salt and a filter for recordCount records, unless they exist.
func (m maintainer) initializeIndex(recordCount uint64) (err error) {
	m.indexMutex.Lock()
	defer m.indexMutex.Unlock()
	if m.salt == nil {
		var key [16]byte
		_, _ = rand.Read(key[:]) // It never fails.
		m.salt = newSalt(key)
	}
	if m.filter == nil {
		m.filter, err = newFilter(computeFilterBytes(recordCount))
	}
	return err
}

// buildRun indexes a few segments, and adds them to the filter.
func (m maintainer) buildRun(segments segmentRange, readChunk func(segment uint64) (paymentlog.Chunk, error)) (*run, error) {
	entries := make([]entry, 0, segments.countSegments()*m.segmentSize)
	for segment := segments.first; segment < segments.end; segment++ {
		chunk, err := readChunk(segment)
		if err != nil {
			return nil, err
		}
		entries = m.salt.appendEntries(entries, chunk, segment*m.segmentSize)
	}
	sorted := new(entrySorter).sortEntries(entries, 0)
	m.filter.addEntries(sorted)
	return m.writeRun(segments, false, func(write func([]entry) error) error { return write(sorted) })
}

// buildRuns indexes any number of segments from their files.
func (m maintainer) buildRuns(segments segmentRange) (built []*run, err error) {
	var mergedCount int
	for first := segments.first; first < segments.end && err == nil; first += buildSegmentCount {
		var next *run
		if next, err = m.buildRun(segmentRange{first, min(first+buildSegmentCount, segments.end)}, m.loadSegment); err != nil {
			break
		}
		if built = append(built, next); len(built)-mergedCount == m.maxBuiltRuns {
			if next, err = m.writeMergedRun(built[mergedCount:]); err == nil {
				err = m.removeRuns(built[mergedCount:], next)
				built = append(built[:mergedCount], next)
			} else if errors.Is(err, disk.ErrNoSpace) {
				err = nil
			} else {
				break
			}
			mergedCount = len(built)
		}
		err = errors.Join(err, m.flushSegments())
	}
	if err != nil {
		for _, r := range built {
			r.closeFile()
		}
		return nil, err
	}
	return built, nil
}

// loadSegment returns a full segment, and downloads it if its file is damaged. It computes the running hash, so the
// index never depends on the header of a file that an operator has copied from elsewhere.
func (m maintainer) loadSegment(segment uint64) (paymentlog.Chunk, error) {
	endHash := m.getBoundaries()[segment+1]
	expected := paymentlog.Range{First: segment * m.segmentSize, Count: m.segmentSize}
	for {
		stored, err := m.readSegment(segment, m.segmentSize)
		if err == nil && stored.chunk.ComputeEndHash() == endHash {
			return stored.chunk, nil
		}
		if err != nil && !errors.Is(err, disk.ErrCorrupt) {
			return nil, err
		}
		err = m.source(m.ctx, []paymentlog.Range{expected}, func(chunk paymentlog.Chunk) error { return m.acceptSegment(expected, endHash, chunk) })
		if err = errors.Join(err, m.disk.Err(), m.flushSegments()); err != nil {
			return nil, err
		}
	}
}

// replaceRuns replaces m.runs[start:end].
func (m maintainer) replaceRuns(start, end int, replacements ...*run) error {
	m.indexMutex.Lock()
	removed := slices.Clone(m.runs[start:end])
	m.runs = slices.Replace(m.runs, start, end, replacements...)
	m.indexMutex.Unlock()
	return m.removeRuns(removed, replacements...)
}

// removeRuns closes runs that no lookup uses, and removes the files that replacements have not overwritten.
func (m maintainer) removeRuns(removed []*run, replacements ...*run) (err error) {
	for _, r := range removed {
		r.closeFile()
		if !slices.ContainsFunc(replacements, func(replacement *run) bool { return replacement.stored == r.stored }) {
			err = errors.Join(err, m.disk.RemoveFile(r.stored.formatRunName()))
		}
	}
	return err
}

func (m maintainer) repairDamage() error {
	m.damageMutex.Lock()
	reported := maps.Clone(m.damage)
	m.damageMutex.Unlock()
	for damaged, repaired := range reported {
		if damaged.hasSegment {
			if _, err := m.loadSegment(damaged.segment); err != nil {
				return err
			}
		}
		if index := slices.Index(m.runs, damaged.run); index >= 0 {
			rebuilt, err := m.buildRuns(damaged.run.segmentRange)
			if err == nil {
				err = m.replaceRuns(index, index+1, rebuilt...)
			}
			if err != nil {
				return err
			}
		}
		m.metrics.repairs.Inc()
		m.damageMutex.Lock()
		delete(m.damage, damaged)
		m.damageMutex.Unlock()
		close(repaired)
	}
	return nil
}

// reportRunError passes on the error of a read of r, and requests the repair that it calls for.
func (m maintainer) reportRunError(r *run, err error) error {
	if errors.Is(err, disk.ErrCorrupt) {
		m.reportDamage(location{run: r}, err)
	}
	return err
}

// growFilter replaces a filter that has become too small for the log.
func (m maintainer) growFilter() error {
	byteCount := computeFilterBytes(uint64(len(m.getBoundaries())-1) * m.segmentSize)
	if m.filter == nil || byteCount <= m.filter.countBytes() {
		return nil
	}
	spare, err := newFilter(byteCount)
	if err != nil {
		return err
	}
	defer func() { spare.releaseMemory() }()
	for index := 0; index < len(m.runs); index++ { // flushSegments appends runs meanwhile.
		if err := m.runs[index].loadEntries(spare, m.flushSegments); err != nil {
			return m.reportRunError(m.runs[index], err)
		}
	}
	m.indexMutex.Lock()
	defer m.indexMutex.Unlock()
	m.filter, spare = spare, m.filter
	return nil
}

// mergeRuns merges the oldest run that violates runSizeRatio with all newer ones. If the disk has no room for that, it takes
// the next such run.
func (m maintainer) mergeRuns() error {
	for start := 0; start < len(m.runs); start++ { // flushSegments appends runs meanwhile.
		if !m.violatesRatio(m.runs[start]) {
			continue
		}
		inputs := slices.Clone(m.runs[start:])
		merged, err := m.writeMergedRun(inputs)
		if err == nil {
			return m.replaceRuns(start, start+len(inputs), merged)
		}
		if !errors.Is(err, disk.ErrNoSpace) {
			return err
		}
	}
	return nil
}

// violatesRatio counts r as up to a sixteenth smaller than it is, by the random salt. All validators have the same
// records, and would otherwise write the same large file at once.
func (m maintainer) violatesRatio(r *run) bool {
	discount := r.countSegments() * uint64(m.salt.key[0]) / (16 << 8)
	return r.countSegments()-discount < runSizeRatio*(m.countIndexedSegments()-r.end)
}

func (m maintainer) writeMergedRun(inputs []*run) (*run, error) {
	segments := segmentRange{inputs[0].first, inputs[len(inputs)-1].end}
	return m.writeRun(segments, true, func(write func([]entry) error) error {
		return m.mergeEntries(inputs, segments.countSegments()*m.segmentSize, write)
	})
}

// mergeEntries divides the fingerprints into equal intervals, and sorts the entries that inputs have in each.
func (m maintainer) mergeEntries(inputs []*run, entryCount uint64, write func([]entry) error) error {
	intervalBits := bits.Len64(entryCount / mergeEntryCount)
	scans := make([]runScan, len(inputs))
	pending := make([][]entry, len(inputs))
	for index, input := range inputs {
		scans[index].run = input
	}
	var sorter entrySorter
	var entries []entry
	for interval := range uint64(1) << intervalBits {
		limit := (interval + 1) << (fingerprintBits - intervalBits)
		entries = entries[:0]
		for index := range scans {
			for scan := &scans[index]; ; pending[index] = scan.entries {
				count, _ := slices.BinarySearchFunc(pending[index], limit, func(e entry, limit uint64) int { return int(int64(e.fingerprint - limit)) })
				entries = append(entries, pending[index][:count]...)
				if pending[index] = pending[index][count:]; len(pending[index]) > 0 || scan.isFinished() {
					break
				}
				if err := scan.readEntries(); err != nil {
					return m.reportRunError(scan.run, err)
				}
			}
		}
		if err := errors.Join(write(sorter.sortEntries(entries, intervalBits)), m.flushSegments()); err != nil {
			return err
		}
	}
	return nil
}
