package payments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// maxAttemptSegments limits the ranges of one call of a Source.
	maxAttemptSegments = 16
	// maxHashWorkers limits the segments that a verification holds in memory.
	maxHashWorkers = 8
)

// Restore advances the log to head, which belongs to a verified state, and returns once all its records are durable
// and indexed. It verifies the files that exist, and gets only the other segments from source. Its progress survives
// a failure or a crash. It must precede the first Append, and must not be concurrent with any.
func (l *Log) Restore(ctx context.Context, head paymentlog.Head, source Source) error {
	return l.restoreHead(ctx, head, source, func(uint64, error) {})
}

// Recover is Restore for the head of this validator's own checkpoint. All its records were durable, so it reports
// each file that lacks them as damaged.
func (l *Log) Recover(ctx context.Context, head paymentlog.Head, source Source) error {
	return l.restoreHead(ctx, head, source, func(segment uint64, cause error) {
		l.logger.Warn("a file of the payment log is damaged; fetching it", "file", fmt.Sprintf(segmentNameFormat, segment), "error", cause.Error())
		l.metrics.repairs.Inc()
	})
}

// segmentReporter is called once for each segment that a restoration must fetch.
type segmentReporter func(segment uint64, cause error)

var errOtherRecords = errors.New("its records do not match the running hash")

func (l *Log) restoreHead(ctx context.Context, head paymentlog.Head, source Source, reportSegment segmentReporter) error {
	startedAt := time.Now()
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	m := maintainer{l, ctx, source}
	// After this, a concurrent Sync has nothing to write over a downloaded segment.
	if err := errors.Join(l.Sync(), m.flushSegments()); err != nil {
		return err
	}
	if head.Count <= l.head.Count {
		if head != l.head {
			return fmt.Errorf("payment log has head %v, but the state has %v", l.head, head)
		}
		return nil
	}
	l.logger.Info("verifying payment log", "record_count", head.Count, "verified_count", l.head.Count)
	boundaries, tail, err := m.restoreSegments(head, reportSegment)
	if err != nil {
		return fmt.Errorf("restore payment log: %w", err)
	}
	l.memoryMutex.Lock()
	l.boundaries = boundaries
	l.memoryMutex.Unlock()
	if err := m.restoreIndex(head.Count / l.segmentSize); err != nil {
		return fmt.Errorf("restore payment index: %w", err)
	}
	l.publishRestoredHead(head, tail)
	sendTrigger(l.maintenanceTrigger)
	l.logger.Info("restored payment log", "record_count", head.Count, "seconds", time.Since(startedAt).Seconds())
	return nil
}

func (l *Log) publishRestoredHead(head paymentlog.Head, tail []*memorySegment) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.memoryMutex.Lock()
	defer l.memoryMutex.Unlock()
	l.memorySegments = tail
	l.head = head
	l.durableCount = head.Count
	l.recordCount.Store(head.Count)
}

// segmentFile describes what a restoration needs of one segment file.
type segmentFile struct {
	records paymentlog.Range
	// The hashes are those before and after records, according to the file. endHash is zero if it is unusable.
	startHash, endHash protocol.Hash
}

// restoreSegments verifies the log backward from head to the last boundary that is already verified: a segment that
// ends in a verified hash proves the hash before it. It returns the new boundaries, and the partial segment, if any.
func (m maintainer) restoreSegments(
	head paymentlog.Head, reportSegment segmentReporter,
) (boundaries []protocol.Hash, tail []*memorySegment, err error) {
	boundaries = m.getBoundaries()
	files, err := m.hashSegmentFiles(uint64(len(boundaries)-1)*m.segmentSize, head.Count, reportSegment)
	if err != nil {
		return nil, nil, err
	}
	defer m.metrics.missingRecords.Set(0)
	progressLog := rate.Sometimes{Interval: 5 * time.Second}
	expected := head.Hash
	for next := len(files) - 1; next >= 0; {
		if files[next].endHash == expected {
			expected = files[next].startHash
			next--
			continue
		}
		if !files[next].endHash.IsZero() {
			reportSegment(files[next].records.First/m.segmentSize, errOtherRecords)
			files[next].endHash = protocol.Hash{}
		}
		// A readable file before files[next] is probably right, which the download of its successor will show.
		ranges := []paymentlog.Range{files[next].records}
		for index := next - 1; index >= 0 && files[index].endHash.IsZero() && len(ranges) < maxAttemptSegments; index-- {
			ranges = append(ranges, files[index].records)
		}
		missingCount := files[next].records.Count + countUnreadableRecords(files[:next])
		m.metrics.missingRecords.Set(float64(missingCount))
		progressLog.Do(func() { m.logger.Info("fetching payment log", "missing_record_count", missingCount) })
		err := m.source(m.ctx, ranges, func(chunk paymentlog.Chunk) error {
			if err := m.acceptSegment(files[next].records, expected, chunk); err != nil {
				return err
			}
			files[next].startHash, files[next].endHash = chunk.GetStartHash(), expected
			expected = files[next].startHash
			next--
			return nil
		})
		if err = errors.Join(err, m.ctx.Err(), m.disk.Err()); err != nil {
			return nil, nil, err
		}
	}
	if expected != boundaries[len(boundaries)-1] {
		return nil, nil, fmt.Errorf("head %v does not extend the %d records of this validator", head, m.head.Count)
	}
	for _, file := range files {
		if file.records.Count == m.segmentSize {
			boundaries = append(boundaries, file.endHash)
			continue
		}
		segment := file.records.First / m.segmentSize
		stored, err := m.readSegment(segment, file.records.Count)
		if err != nil {
			return nil, nil, err
		}
		if stored.chunk.ComputeEndHash() != head.Hash {
			return nil, nil, fmt.Errorf("%w: payment log segment %d does not match its header", disk.ErrCorrupt, segment)
		}
		tail = append(tail, newMemorySegment(segment, stored.chunk))
	}
	return boundaries, tail, nil
}

func countUnreadableRecords(files []segmentFile) (count uint64) {
	for _, file := range files {
		if file.endHash.IsZero() {
			count += file.records.Count
		}
	}
	return count
}

// hashSegmentFiles describes the files of the records from firstPosition, which starts a segment, up to endPosition.
func (m maintainer) hashSegmentFiles(firstPosition, endPosition uint64, reportSegment segmentReporter) ([]segmentFile, error) {
	files := make([]segmentFile, (endPosition-firstPosition+m.segmentSize-1)/m.segmentSize)
	group, ctx := errgroup.WithContext(m.ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxHashWorkers))
	for index := 0; index < len(files) && ctx.Err() == nil; index++ {
		file := &files[index]
		file.records.First = firstPosition + uint64(index)*m.segmentSize
		file.records.Count = min(m.segmentSize, endPosition-file.records.First)
		group.Go(func() error {
			segment := file.records.First / m.segmentSize
			switch stored, err := m.readSegment(segment, file.records.Count); {
			case err == nil:
				file.startHash, file.endHash = stored.chunk.GetStartHash(), stored.getEndHash()
			case errors.Is(err, disk.ErrCorrupt):
				reportSegment(segment, err)
			default:
				return err
			}
			return nil
		})
	}
	return files, errors.Join(group.Wait(), m.ctx.Err())
}

// restoreIndex extends the runs to segmentCount. It uses the run files that pass their checks, builds the others, and
// removes every unused file.
func (m maintainer) restoreIndex(segmentCount uint64) error {
	candidates, err := m.openUnusedRuns(segmentCount)
	defer func() {
		for _, r := range candidates {
			r.closeFile()
		}
	}()
	if err != nil || segmentCount == 0 {
		return err
	}
	if err := errors.Join(m.initializeIndex(segmentCount*m.segmentSize), m.growRestoredFilter()); err != nil {
		return err
	}
	for m.countIndexedSegments() < segmentCount {
		missing := segmentRange{m.countIndexedSegments(), segmentCount}
		if len(candidates) > 0 {
			missing.end = candidates[0].first
		}
		var added []*run
		if missing.countSegments() > 0 {
			m.logger.Info("indexing payment log", "record_count", missing.countSegments()*m.segmentSize)
			added, err = m.buildRuns(missing)
		} else {
			added, candidates = candidates[:1], candidates[1:]
			if err = added[0].loadEntries(m.filter, m.ctx.Err); err != nil {
				err = m.discardRun(added[0].stored, err)
				added[0].closeFile()
				added = nil
			}
		}
		if err = errors.Join(err, m.replaceRuns(len(m.runs), len(m.runs), added...)); err != nil {
			return err
		}
	}
	return nil
}

// growRestoredFilter sizes the filter before a snapshot's records enter it. Run repairs a damaged run, and then repeats this.
func (m maintainer) growRestoredFilter() error {
	if err := m.growFilter(); !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	return nil
}

// discardRun removes a run file if cause says that it is damaged, and otherwise returns cause.
func (m maintainer) discardRun(stored segmentRange, cause error) error {
	if !errors.Is(cause, disk.ErrCorrupt) {
		return cause
	}
	m.logger.Warn("a file of the payment index is unusable; rebuilding it", "error", cause.Error())
	m.metrics.repairs.Inc()
	return m.disk.RemoveFile(stored.formatRunName())
}

// openUnusedRuns returns ascending, disjoint runs between the indexed segments and segmentCount, and removes all other
// unused files. The first run supplies the salt if the log has none.
func (m maintainer) openUnusedRuns(segmentCount uint64) (opened []*run, err error) {
	names, err := m.disk.ListFiles(runDirectory)
	if err != nil {
		return nil, err
	}
	var files []segmentRange
	for _, name := range names {
		var stored segmentRange
		_, err := fmt.Sscanf(name, runNameFormat, &stored.first, &stored.end)
		if err == nil && stored.first < stored.end && !slices.ContainsFunc(m.runs, func(r *run) bool { return r.stored == stored }) {
			files = append(files, stored)
		}
	}
	// The output of a merge precedes its inputs, which a crash may have left.
	slices.SortFunc(files, func(a, b segmentRange) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.end, a.end)) })
	nextSegment := m.countIndexedSegments()
	for _, stored := range files {
		if stored.first < nextSegment || stored.first >= segmentCount {
			err = m.disk.RemoveFile(stored.formatRunName())
		} else if r, openErr := m.openSaltedRun(stored); openErr != nil {
			err = m.discardRun(stored, openErr)
		} else {
			opened = append(opened, r)
			nextSegment = r.end
		}
		if err != nil {
			break
		}
	}
	return opened, err
}

func (m maintainer) openSaltedRun(stored segmentRange) (*run, error) {
	r, saltKey, err := m.openRun(stored)
	switch {
	case err != nil:
		return nil, err
	case m.salt == nil:
		m.indexMutex.Lock()
		defer m.indexMutex.Unlock()
		m.salt = newSalt(saltKey)
	case m.salt.key != saltKey:
		r.closeFile()
		return nil, r.newCorruptionError("has another salt")
	}
	return r, nil
}
