// Package gatewaystore exports the database in which a gateway of releases 0.1.0 to 0.3.0 kept one ledger's blocks
// and index. The blocks and the copied batches go to the archive. The index is derived from those again.
//
// Invariants:
//   - The database is not changed, and is deleted only after each block and batch has been read back from the
//     durable archive. An interrupted export therefore starts again.
//   - Every block in the database is exported, also one outside its recorded ranges, which it kept for a later settlement.
package gatewaystore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// The format of all three releases.
const (
	formatVersion = 1
	databaseName  = "database"
	// exportedName is the name of the database while it is being deleted.
	exportedName = "database.exported"

	// tableBody maps height and event index to the event's body.
	tableBody disk.Table = 'b'
	// tableDirectory maps a height to the signed header and a description of each event.
	tableDirectory disk.Table = 'd'
	// tableCopiedBatch maps source height, stream ID and batch index to the body of a BatchSent.
	tableCopiedBatch disk.Table = 'p'
)

// Store is an open database of an earlier release.
type Store struct {
	filesystem vfs.FS
	directory  string
	disk       *disk.Disk
	// Close closes the database, and may be repeated. Export must not be running.
	Close func() error
}

// Open returns the database in directory, which is that of one ledger, or nil if there is none. networkKey is what the
// database must have recorded of its network.
func Open(filesystem vfs.FS, directory string, networkKey protocol.Hash, logger *slog.Logger) (*Store, error) {
	if err := filesystem.RemoveAll(filesystem.PathJoin(directory, exportedName)); err != nil {
		return nil, err
	}
	if _, err := filesystem.Stat(filesystem.PathJoin(directory, databaseName)); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	database, err := disk.Open(filesystem, directory, logger, func(options *pebble.Options) { options.DisableAutomaticCompactions = true })
	if err != nil {
		return nil, describeFailure(directory, err)
	}
	s := &Store{filesystem: filesystem, directory: directory, disk: database, Close: sync.OnceValue(database.Close)}
	stored, err := database.Get(disk.TableFormatVersion.EncodeKey())
	if expected := append(disk.AppendIntegers(nil, formatVersion), networkKey[:]...); err == nil && !bytes.Equal(stored, expected) {
		err = fmt.Errorf("database in %s belongs to format and network %x, expected %x; use another directory", directory, stored, expected)
	}
	if err != nil && !errors.Is(err, disk.ErrNotFound) {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func describeFailure(directory string, err error) error {
	return fmt.Errorf("export the database of an earlier release in %s: %w; if it is damaged, restore its backup or move it aside", directory, err)
}

// Export copies everything to destination, newest first, verifies the copy, and then closes and deletes the database.
func (s *Store) Export(ctx context.Context, destination *archivestore.Store) error {
	exportAll := func() error {
		err := s.disk.ScanBackward(tableDirectory.EncodeKey(), tableDirectory.EncodeUpperBound(), func(key, _ []byte) (bool, error) {
			stored := eventlog.HeightRange{First: 1}
			err := disk.DecodeIntegers(key[1:], &stored.Last)
			destination.DeclareConverting(eventlog.Ranges{}.Union(stored))
			return false, err
		})
		if err != nil {
			return err
		}
		if err := s.forEachBlock(ctx, destination.AppendEncoded); err != nil {
			return err
		}
		if err := cmp.Or(s.exportCopiedBatches(destination), destination.Sync()); err != nil {
			return err
		}
		return s.forEachBlock(ctx, func(height uint64, _ []byte, events []protocol.EncodedEvent) error {
			return verifyCopy(destination, height, events)
		})
	}
	if err := exportAll(); err != nil {
		return describeFailure(s.directory, err)
	}
	destination.DeclareConverting(nil)
	if err := s.Close(); err != nil {
		return err
	}
	// The rename is atomic, so a crash leaves no partial database under the old name.
	exportedPath := s.filesystem.PathJoin(s.directory, exportedName)
	if err := s.filesystem.Rename(s.filesystem.PathJoin(s.directory, databaseName), exportedPath); err != nil {
		return err
	}
	if err := s.disk.SyncDirectory("."); err != nil {
		return err
	}
	return s.filesystem.RemoveAll(exportedPath)
}

// forEachBlock calls visit concurrently, in about descending order of height.
func (s *Store) forEachBlock(ctx context.Context, visit func(height uint64, header []byte, events []protocol.EncodedEvent) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	err := s.disk.ScanBackward(tableDirectory.EncodeKey(), tableDirectory.EncodeUpperBound(), func(key, value []byte) (bool, error) {
		var height uint64
		if err := disk.DecodeIntegers(key[1:], &height); err != nil {
			return false, err
		}
		directory := slices.Clone(value)
		group.Go(func() error {
			header, events, err := s.readBlock(height, directory)
			if err == nil {
				err = visit(height, header, events)
			}
			if err != nil {
				return fmt.Errorf("height %d: %w", height, err)
			}
			return nil
		})
		return groupCtx.Err() == nil, nil
	})
	return cmp.Or(group.Wait(), err, ctx.Err())
}

func (s *Store) readBlock(height uint64, directory []byte) (header []byte, events []protocol.EncodedEvent, err error) {
	reader := protocol.NewReader(directory)
	header = reader.ReadBytes("header", protocol.MaxHeaderSize)
	events = make([]protocol.EncodedEvent, reader.ReadListCount("events", len(directory), 2*protocol.HashSize))
	for index := range events {
		events[index].Kind = protocol.EventKind(reader.ReadUint8("kind"))
		events[index].BodyHash = reader.ReadHash("body_hash")
		reader.ReadHash("entry_hash")
		reader.ReadUvarint("body_size")
		reader.ReadBatchID()
		if events[index].Body, err = s.disk.Get(tableBody.EncodeKey(height, uint64(index))); err != nil {
			return nil, nil, err
		}
	}
	return header, events, reader.Finish()
}

// verifyCopy checks that destination has a signed header at height that commits to its events, and that those are expected.
func verifyCopy(destination *archivestore.Store, height uint64, expected []protocol.EncodedEvent) error {
	encodedHeader, err := destination.GetSignedHeader(height)
	if err != nil {
		return err
	}
	header, err := lightclient.DecodeHeader(encodedHeader)
	if err != nil {
		return err
	}
	events, err := destination.ReadEvents(height)
	if err != nil {
		return err
	}
	isEqual := func(left, right protocol.EncodedEvent) bool {
		return left.Kind == right.Kind && bytes.Equal(left.Body, right.Body)
	}
	if header.Height() != height || !slices.EqualFunc(events, expected, isEqual) {
		return errors.New("the archive has another block")
	}
	return header.VerifyEvents(events)
}

func (s *Store) exportCopiedBatches(destination *archivestore.Store) error {
	return s.disk.Scan(tableCopiedBatch.EncodeKey(), tableCopiedBatch.EncodeUpperBound(), func(_, body []byte) (bool, error) {
		event, err := protocol.DecodeEvent(protocol.EventBatchSent, body)
		if err != nil {
			return false, err
		}
		sent := event.(*protocol.BatchSent)
		if err := destination.PutCopiedBatch(sent); err != nil {
			return false, err
		}
		copied, err := destination.GetCopiedBatch(sent.Batch.SourceHeight, sent.Batch.BatchID)
		if err == nil && !bytes.Equal(protocol.EncodeEvent(copied).Body, body) {
			err = fmt.Errorf("the archive has another copy of batch %v", sent.Batch.BatchID)
		}
		return true, err
	})
}
