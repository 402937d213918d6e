package payments

import (
	"crypto/aes"
	"errors"
	"io/fs"
	"time"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
)

// retryDelay separates the attempts of a lookup whose error no repair removes, such as a lack of file descriptors.
const retryDelay = 100 * time.Millisecond

// location names the files that a failed read puts in doubt: a run, a segment, or both if they disagree.
type location struct {
	run        *run
	segment    uint64
	hasSegment bool
}

// FindRecord implements paymentlog.Index. It waits for the repair of a damaged file. After an I/O error or Close it
// cannot answer, and never returns; IsLookupBlocked lets the process exit nevertheless.
func (l *Log) FindRecord(key paymentlog.Key) (height uint64, isFound bool) {
	// A segment leaves the memory only after it has entered a run, so this order misses no record.
	if height, isFound = l.searchMemory(key); isFound {
		return height, true
	}
	for {
		height, isFound, suspect, err := l.searchRuns(key)
		if err == nil {
			return height, isFound
		}
		l.blockedLookupCount.Add(1)
		switch {
		case errors.Is(err, fs.ErrClosed) || l.disk.Err() != nil:
			select {}
		case errors.Is(err, disk.ErrCorrupt):
			<-l.reportDamage(suspect, err)
		default:
			time.Sleep(retryDelay)
		}
		l.blockedLookupCount.Add(-1)
	}
}

// IsLookupBlocked reports whether a call of FindRecord cannot be answered at present. Once Run has returned, that call
// may never return.
func (l *Log) IsLookupBlocked() bool { return l.blockedLookupCount.Load() > 0 }

func (l *Log) searchMemory(key paymentlog.Key) (height uint64, isFound bool) {
	l.memoryMutex.RLock()
	defer l.memoryMutex.RUnlock()
	for _, segment := range l.memorySegments {
		if height, isFound = segment.heights[key]; isFound {
			break
		}
	}
	return height, isFound
}

func (l *Log) searchRuns(key paymentlog.Key) (height uint64, isFound bool, suspect location, err error) {
	l.indexMutex.RLock()
	defer l.indexMutex.RUnlock()
	if l.isClosed {
		return 0, false, suspect, fs.ErrClosed
	}
	if len(l.runs) == 0 {
		return 0, false, suspect, nil
	}
	var scratch [aes.BlockSize]byte
	fingerprint := l.salt.computeFingerprint(key, &scratch)
	if !l.filter.mayContain(fingerprint) {
		return 0, false, suspect, nil
	}
	defer l.metrics.diskLookup.ObserveSince(time.Now())
	for _, r := range l.runs {
		positions, err := r.appendPositions(nil, fingerprint)
		if err != nil {
			return 0, false, location{run: r}, err
		}
		for _, position := range positions {
			suspect = location{segment: position / l.segmentSize, hasSegment: true}
			record, err := l.readRecord(position)
			switch {
			case err != nil:
				return 0, false, suspect, err
			case record.Key() == key:
				return record.Height(), true, location{}, nil
			case l.salt.computeFingerprint(record.Key(), &scratch) != fingerprint:
				suspect.run = r
				return 0, false, suspect, r.newCorruptionError("disagrees with the payment log")
			}
		}
	}
	return 0, false, location{}, nil
}

// reportDamage requests the repair of damaged, and returns a channel that is closed after it.
func (l *Log) reportDamage(damaged location, cause error) <-chan struct{} {
	l.damageMutex.Lock()
	defer l.damageMutex.Unlock()
	if l.damage[damaged] == nil {
		l.logger.Warn("a file of the payment log or its index is damaged; repairing it", "error", cause.Error())
		l.damage[damaged] = make(chan struct{})
		sendTrigger(l.maintenanceTrigger)
	}
	return l.damage[damaged]
}
