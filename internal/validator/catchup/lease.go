package catchup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	leaseVersion = 1
	// leaseDuration allows for the age of the answers that justify a renewal.
	leaseDuration = trust.ConfirmationLifetime - peersync.ResponseLifetime
)

// SetLease records when the local validator set was last known to be current. Until it expires, no key of that set or
// of a later one can have leaked, so voting power suffices as evidence and no quorum of the configured peers is needed.
//
// It survives a restart of the process, but neither a reboot nor a copy of its directory. It therefore needs no sync,
// and depends on no wall clock. A nil SetLease covers nothing.
type SetLease struct {
	path string
	// bootID is empty if the system does not reveal it. No stored record is valid then.
	bootID string
	record leaseRecord
	// ReadClock returns the time since the system's boot, suspensions included. Only tests replace it.
	ReadClock func() time.Duration
}

// leaseRecord starts the file. A hash of it, the boot ID and the directory's identity follows.
type leaseRecord struct {
	Version uint8
	Height  uint64
	// Expiry is a value of SetLease.ReadClock.
	Expiry time.Duration
}

// OpenSetLease loads the lease at path. A missing or invalid file is an expired lease.
func OpenSetLease(path string) (*SetLease, error) {
	lease := &SetLease{path: path, bootID: readBootID(), ReadClock: bootclock.ReadSystemClock}
	contents, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; if the file is damaged, delete %s and start again", err, path)
	}
	var stored leaseRecord
	if _, err := binary.Decode(contents, binary.BigEndian, &stored); err == nil && stored.Version == leaseVersion && lease.bootID != "" {
		if expected, err := lease.encodeRecord(stored); err == nil && bytes.Equal(contents, expected) {
			lease.record = stored
		}
	}
	return lease, nil
}

// coversHeight reports whether the keys that sign the blocks above localHeight are still secret.
func (l *SetLease) coversHeight(localHeight uint64) bool {
	return l != nil && l.ReadClock() < l.record.Expiry && localHeight >= l.record.Height
}

// renewAt records that localHeight was the tip by the answers that were fresh at observedAt.
func (l *SetLease) renewAt(localHeight uint64, observedAt bootclock.Time) error {
	now := l.ReadClock() // A suspension before the next reading must shorten the lease, not extend it.
	l.record = leaseRecord{Version: leaseVersion, Height: localHeight, Expiry: now - bootclock.Since(observedAt) + leaseDuration}
	return l.SaveRecord()
}

// SaveRecord writes the lease, if there is one. A change of the directory's entries voids the stored one.
func (l *SetLease) SaveRecord() error {
	if l.record == (leaseRecord{}) {
		return nil
	}
	// The file's creation changes the directory's identity, so it comes first.
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	contents, err := l.encodeRecord(l.record)
	if err == nil {
		_, err = file.Write(contents)
	}
	return errors.Join(err, file.Truncate(int64(len(contents))), file.Close())
}

// Close saves the lease again, because the directory may have changed since its last renewal.
func (l *SetLease) Close() error { return l.SaveRecord() }

// encodeRecord identifies the directory by its inode and its change time, which no restore of files preserves.
func (l *SetLease) encodeRecord(record leaseRecord) ([]byte, error) {
	var directory unix.Stat_t
	if err := unix.Stat(filepath.Dir(l.path), &directory); err != nil {
		return nil, fmt.Errorf("stat directory of %s: %w", l.path, err)
	}
	encoded, err := binary.Append(nil, binary.BigEndian, record)
	hash := protocol.HashBytes(fmt.Appendf(nil, "%x %q %d %d", encoded, l.bootID, directory.Ino, directory.Ctim.Nano()))
	return append(encoded, hash[:]...), err
}
