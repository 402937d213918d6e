package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// spaceCheckBytes is the output of a deferrable write between two readings of the free space.
	spaceCheckBytes = 1 << 20
	// A deferrable write may always take 1/smallWriteDivisor of the free space. Small merges thus continue below the
	// reserve, which bounds the number of files.
	smallWriteDivisor    = 16
	spaceWarningInterval = 10 * time.Minute
)

// ErrNoSpace reports that a deferrable write does not fit above the reserve. It is not sticky.
var ErrNoSpace = errors.New("too little free space above the disk reserve")

// spaceAccount divides the free space above the reserve between concurrent deferrable writes.
type spaceAccount struct {
	reserveBytes atomic.Uint64
	warning      rate.Sometimes

	mutex sync.Mutex
	// claimedBytes is what the running deferrable writes have yet to write.
	claimedBytes uint64
}

// SetReserveBytes sets the free space that WriteDeferrableFile leaves.
func (d *Disk) SetReserveBytes(reserveBytes uint64) { d.space.reserveBytes.Store(reserveBytes) }

// WriteDeferrableFile is WritePageFile for a file of about payloadBytes that the caller can do without, such as the output
// of a merge. It returns ErrNoSpace, and leaves no file, if the file does not fit above the reserve, or if other
// writers take that space meanwhile.
func (d *Disk) WriteDeferrableFile(name string, payloadBytes uint64, write func(io.Writer) error) error {
	usage, err := d.fs.GetDiskUsage(d.directory)
	if err != nil { // A file system that does not report its free space must not stop merges.
		return d.WritePageFile(name, write)
	}
	fileBytes := (payloadBytes/PagePayloadSize + 1) * pageSize
	writer := &deferrableWriter{disk: d, maxFloorBytes: usage.AvailBytes - usage.AvailBytes/smallWriteDivisor}
	if err = writer.claimSpace(fileBytes, usage.AvailBytes); err == nil {
		defer func() { writer.releaseSpace(writer.claimedBytes) }()
		err = d.WritePageFile(name, func(output io.Writer) error {
			writer.output = output
			return write(writer)
		})
	}
	if errors.Is(err, ErrNoSpace) {
		d.space.warning.Do(func() {
			d.logger.Warn("postponing a merge until the disk has room for it", "file", name, "file_bytes", fileBytes,
				"available_bytes", usage.AvailBytes, "reserve_bytes", d.space.reserveBytes.Load())
		})
	}
	return err
}

type deferrableWriter struct {
	disk   *Disk
	output io.Writer
	// maxFloorBytes limits the free space that the write must leave.
	maxFloorBytes                uint64
	claimedBytes, uncheckedBytes uint64
}

func (w *deferrableWriter) getFloorBytes() uint64 {
	return min(w.disk.space.reserveBytes.Load(), w.maxFloorBytes)
}

func (w *deferrableWriter) claimSpace(byteCount, availableBytes uint64) error {
	space := &w.disk.space
	space.mutex.Lock()
	defer space.mutex.Unlock()
	if availableBytes < w.getFloorBytes()+space.claimedBytes+byteCount {
		return ErrNoSpace
	}
	space.claimedBytes += byteCount
	w.claimedBytes = byteCount
	return nil
}

func (w *deferrableWriter) releaseSpace(byteCount uint64) {
	space := &w.disk.space
	space.mutex.Lock()
	defer space.mutex.Unlock()
	space.claimedBytes -= byteCount
	w.claimedBytes -= byteCount
}

func (w *deferrableWriter) Write(data []byte) (int, error) {
	if w.uncheckedBytes += uint64(len(data)); w.uncheckedBytes >= spaceCheckBytes {
		w.releaseSpace(min(w.uncheckedBytes, w.claimedBytes))
		w.uncheckedBytes = 0
		if usage, err := w.disk.fs.GetDiskUsage(w.disk.directory); err == nil && usage.AvailBytes < w.getFloorBytes() {
			return 0, ErrNoSpace
		}
	}
	return w.output.Write(data)
}

// removeTemporaryFiles frees the space of the page files that a crash or a full disk left unfinished. It precedes the
// opening of the database, which needs space, and requires the database's lock.
func (d *Disk) removeTemporaryFiles() error {
	subdirectories, err := d.fs.List(d.directory)
	if err != nil {
		return err
	}
	for _, subdirectory := range subdirectories {
		path := d.resolvePath(subdirectory)
		if info, err := d.fs.Stat(path); err != nil || !info.IsDir() || subdirectory == databaseDirectory {
			continue
		}
		names, err := d.fs.List(path)
		if err != nil && !errors.Is(err, fs.ErrPermission) { // A mount point has lost+found.
			return err
		}
		for _, name := range names {
			if !strings.HasSuffix(name, temporarySuffix) {
				continue
			}
			if err := d.RemoveFile(subdirectory + "/" + name); err != nil {
				return fmt.Errorf("remove unfinished file: %w", err)
			}
		}
	}
	return nil
}
