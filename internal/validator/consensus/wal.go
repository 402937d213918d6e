package consensus

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"

	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
)

// writeAheadLog maintains the files of CometBFT's log of consensus messages: the head at path, and
// rotated segments at path.NNN. Only the messages after the latest end-of-height marker are needed;
// they restore the round and the locked block after a crash.
type writeAheadLog struct{ path string }

// visitMessagesAfter calls visit for the messages between the marker of height and the next marker,
// a torn record or the end of the log.
func (w writeAheadLog) visitMessagesAfter(height int64, visit func(*cmtconsensus.TimedWALMessage) error) error {
	log, err := cmtconsensus.NewWAL(w.path)
	if err != nil {
		return err
	}
	unregisterHangupHandlers()
	defer log.Group().Head.Close()
	// CometBFT's SearchForEndHeight takes a read error for a corrupt record, and repeats that read forever.
	for index := log.Group().MaxIndex(); index >= log.Group().MinIndex(); index-- {
		reader, err := log.Group().NewReader(index)
		if err != nil {
			return err
		}
		isFound, err := visitRecordsAfter(reader, height, visit)
		if err := errors.Join(err, reader.Close()); err != nil || isFound {
			return err
		}
	}
	return nil
}

// visitRecordsAfter is visitMessagesAfter for the records of reader. isFound is set if they include the marker of height.
func visitRecordsAfter(
	reader io.Reader, height int64, visit func(*cmtconsensus.TimedWALMessage) error,
) (isFound bool, err error) {
	recorder := &errorRecorder{reader: reader}
	for decoder := cmtconsensus.NewWALDecoder(recorder); ; {
		message, err := decoder.Decode()
		switch {
		case recorder.err != nil:
			return isFound, recorder.err
		case cmtconsensus.IsDataCorruptionError(err) && !isFound:
			continue
		case cmtconsensus.IsDataCorruptionError(err), errors.Is(err, io.EOF):
			return isFound, nil
		case err != nil:
			return isFound, err
		}
		switch marker, isMarker := message.Msg.(cmtconsensus.EndHeightMessage); {
		case !isFound:
			isFound = isMarker && marker.Height == height
		case isMarker && marker.Height > height: // CometBFT also writes a marker of height 0 at the start of an empty head.
			return true, nil
		default:
			if err := visit(message); err != nil {
				return true, err
			}
		}
	}
}

// errorRecorder stores a read error, which CometBFT's decoder reports as a corrupt record.
type errorRecorder struct {
	reader io.Reader
	err    error
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, io.ErrShortBuffer // A record of length 0 is corrupt, but no read has failed.
	}
	count, err := io.ReadFull(r.reader, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return count, io.EOF
	}
	r.err = err
	return count, err
}

// restartAfter atomically rewrites the log as the marker of height and the messages that follow it.
// Heights applied outside the engine write no marker, and without one CometBFT would not replay
// the next height after a crash, and so would forget its lock.
func (w writeAheadLog) restartAfter(height int64) error {
	file, err := os.Create(filepath.Join(filepath.Dir(w.path), "rewritten-wal"))
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	encoder := cmtconsensus.NewWALEncoder(buffered)
	marker := &cmtconsensus.TimedWALMessage{Time: time.Now(), Msg: cmtconsensus.EndHeightMessage{Height: height}}
	err = errors.Join(encoder.Encode(marker), w.visitMessagesAfter(height, encoder.Encode), buffered.Flush(),
		file.Sync(), file.Close())
	if err != nil {
		return err
	}
	if err := os.Rename(file.Name(), w.path); err != nil {
		return err
	}
	if err := durablefile.SyncParent(w.path); err != nil {
		return err
	}
	// CometBFT numbers segments from 0 again, and would take a reappearing one for the newest.
	return errors.Join(w.removeSegments(0), durablefile.SyncParent(w.path))
}

// removeSegments deletes all rotated segments except the newest keptCount, oldest first.
func (w writeAheadLog) removeSegments(keptCount int) error {
	directory, headName := filepath.Split(w.path)
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	segments := slices.DeleteFunc(entries, func(entry os.DirEntry) bool {
		return !strings.HasPrefix(entry.Name(), headName+".")
	})
	// ReadDir sorts by name, so a stable sort by length gives numeric order.
	slices.SortStableFunc(segments, func(a, b os.DirEntry) int { return cmp.Compare(len(a.Name()), len(b.Name())) })
	for _, segment := range segments[:max(len(segments)-keptCount, 0)] {
		if err := os.Remove(filepath.Join(directory, segment.Name())); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// walDirectory makes rotations durable. CometBFT renames the head and creates the next one without
// syncing the directory, so a power loss could drop the new head with all its synced messages.
type walDirectory struct {
	headPath   string
	syncParent func(path string) error
	// syncedEntries changes with every rotation, because segment numbers increase.
	syncedEntries []os.DirEntry
}

func (d *walDirectory) syncIfChanged() error {
	entries, err := os.ReadDir(filepath.Dir(d.headPath))
	if err != nil || slices.EqualFunc(entries, d.syncedEntries, func(a, b os.DirEntry) bool {
		return a.Name() == b.Name()
	}) {
		return err
	}
	if err = d.syncParent(d.headPath); err == nil {
		d.syncedEntries = entries
	}
	return err
}

// unregisterHangupHandlers must follow each opening of the log. CometBFT registers a channel for SIGHUP
// there, and closes it with the log without unregistering it, so the next SIGHUP would panic.
func unregisterHangupHandlers() { signal.Ignore(syscall.SIGHUP) }
