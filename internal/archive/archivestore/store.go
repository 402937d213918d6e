// Package archivestore writes a ledger's archive, reads it, and serves it. docs/archive-format.md specifies the files. A read checks
// that a record is intact and belongs to the ledger, but verifies no signature and no path.
//
// Blocks arrive in any order. Each is appended to the partial segment of its height, and is readable at once through an
// offset table in memory. Sync makes the appended bytes and their block hashes durable, and only then writes the table
// to the file. The block that completes a segment also seals it, by a rename if its blocks arrived in order, and otherwise by
// an ordered copy.
//
// Invariants:
//   - A table on disk names only durable records, so Open reads no record, and a mirror may copy the directory at any time.
//   - A sealed segment is never written. RemoveDamaged makes it partial again.
//   - A file in which no block is readable is renamed and not overwritten, until its segment is complete again. It may be
//     the last copy, with only a damaged preamble or a wrong name.
//   - A failed write, as on a full disk, changes nothing that is readable, and may be repeated. After a failed fsync the state
//     of the page cache is unknown, so every later change fails.
package archivestore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

var (
	// ErrNotStored reports a height that the store does not have.
	ErrNotStored = errors.New("not in the archive")
	// ErrOtherLedger reports a directory that holds the blocks of another ledger or network.
	ErrOtherLedger = errors.New("the directory was not created from the genesis that is configured")
	// ErrDamaged reports a stored file that fails a check. RemoveDamaged then examines it.
	ErrDamaged = layout.ErrMalformed
)

// Store is one ledger's archive in a directory that no other process writes. It is safe for concurrent use.
type Store struct {
	files    *fileSet
	identity protocol.LedgerIdentity
	blocks   *series
	commits  *series
	heads    *eventlog.BlockCache[*layout.Head]
	// firstHeight is the height of the accumulator's first leaf, or 0 while it is unknown.
	firstHeight    atomic.Uint64
	dropsSegments  atomic.Bool
	converting     atomic.Pointer[eventlog.Ranges]
	balanceHeights atomic.Pointer[[]uint64]

	// writeMutex serializes all changes, and guards the fields below.
	writeMutex      sync.Mutex
	writtenManifest []byte
	// copiedBatchNames is sorted. The list on disk has listedBatchCount of them.
	copiedBatchNames []string
	listedBatchCount atomic.Int64

	lastSealCheck atomic.Pointer[sealCheck]
}

// Open opens or creates the archive of the ledger identity in directory.
func Open(filesystem vfs.FS, directory string, identity protocol.LedgerIdentity) (*Store, error) {
	s := &Store{files: newFileSet(filesystem, directory), identity: identity, heads: eventlog.NewBlockCache[*layout.Head]()}
	s.DeclareConverting(nil)
	if err := s.recoverFiles(); err != nil {
		return nil, fmt.Errorf("open the archive in %s: %w", directory, err)
	}
	return s, nil
}

func (s *Store) recoverFiles() (err error) {
	encoded, err := s.files.readRange(layout.ManifestName, 0, layout.MaxJSONSize)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A lost or damaged manifest is written again.
	var mismatchErr error
	if manifest := layout.DecodeStoredManifest(encoded); manifest != nil {
		if mismatchErr = manifest.Check(s.identity); manifest.FormatVersion != layout.FormatVersion {
			return fmt.Errorf("%s: %w; use the release that wrote it", layout.ManifestName, mismatchErr)
		} else if mismatchErr == nil {
			s.firstHeight.Store(manifest.AccumulatorFirstHeight)
			s.writtenManifest = encoded
		}
	}
	if s.blocks, err = openSeries(s.files, layout.Blocks, s.identity); err != nil {
		return err
	}
	if s.commits, err = openSeries(s.files, layout.Commits, s.identity); err != nil {
		return err
	}
	// A start with the wrong genesis may have written the manifest, so the blocks decide.
	if stored := s.GetRanges(); s.writtenManifest == nil && len(stored) > 0 {
		header, err := s.GetHeader(stored[len(stored)-1].Last)
		if errors.Is(err, errForeignRecord) || mismatchErr != nil && (err != nil || header.VerifyContent(s.identity) != nil) {
			return fmt.Errorf("%w: %w", ErrOtherLedger, cmp.Or(mismatchErr, err))
		}
	}
	if err := cmp.Or(s.loadCopiedBatchNames(), s.loadBalanceHeights()); err != nil {
		return err
	}
	return s.Sync()
}

// SetFirstHeight tells the store BlockAccumulator.FirstHeight, which it remembers. From then on it stores the block hashes
// from that height, and keeps the commits of version 4 apart from their blocks. It converts the blocks that it already has,
// except that a sealed segment keeps its commits: that one stays valid, but differs from other nodes' copies.
func (s *Store) SetFirstHeight(firstHeight uint64) error {
	if firstHeight == s.firstHeight.Load() {
		return nil
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	defer s.heads.Clear()
	stored := s.GetRanges().Intersect(eventlog.HeightRange{First: firstHeight, Last: math.MaxUint64})
	// Only splitHeader stores a commit, so after the loss of the manifest those blocks are converted already.
	unsplit := stored
	if s.firstHeight.Load() == 0 {
		unsplit = stored.Overlap(s.commits.getRanges().Complement(eventlog.HeightRange{First: firstHeight, Last: math.MaxInt64}))
	}
	// The commits are stored apart, and read from there, before any record loses its own.
	err := s.visitHeaders(unsplit, func(header *lightclient.Header) error {
		_, err := s.splitHeader(firstHeight, header)
		return err
	})
	if err != nil {
		return err
	}
	s.firstHeight.Store(firstHeight)
	if err := s.syncFiles(); err != nil {
		return err
	}
	var unsealed eventlog.Ranges
	for height := range s.blocks.partials {
		unsealed = unsealed.Union(layout.GetSegmentHeights(height))
	}
	return cmp.Or(s.visitHeaders(stored.Overlap(unsealed), s.removeInlineVotes), s.syncFiles())
}

// visitHeaders skips damaged blocks, which their repair stores in the current form.
func (s *Store) visitHeaders(ranges eventlog.Ranges, visit func(*lightclient.Header) error) error {
	for _, heights := range ranges {
		for height := heights.First; height <= heights.Last; height++ {
			header, err := s.GetHeader(height)
			if err == nil {
				err = visit(header)
			}
			if err != nil && !errors.Is(err, ErrDamaged) {
				return err
			}
		}
	}
	return nil
}

func (s *Store) removeInlineVotes(header *lightclient.Header) error {
	height := header.Height()
	partial := s.blocks.partials[layout.GetSegmentHeights(height).First]
	if partial == nil || !header.HasVotes() || height <= layout.GetLastInlineHeight(s.firstHeight.Load()) {
		return nil
	}
	events, err := s.ReadEvents(height)
	if err != nil {
		return err
	}
	record, err := layout.EncodeRecord(height, header.RemoveVotes().Encode(), events, nil)
	if err != nil {
		return err
	}
	return s.blocks.writeRecord(partial, height, record)
}

// splitHeader stores the hash and the commit of a block of the accumulator, and returns the header for its own record.
func (s *Store) splitHeader(firstHeight uint64, header *lightclient.Header) ([]byte, error) {
	leaf := protocol.BlockLeaf{Height: header.Height(), BlockHash: header.Hash()}
	if err := s.files.writeLeaf(layout.AccumulatorTree, leaf.Height-firstHeight, leaf.Hash()); err != nil {
		return nil, err
	}
	if leaf.Height <= layout.GetLastInlineHeight(firstHeight) {
		return header.Encode(), nil
	}
	if header.HasVotes() {
		record, err := layout.EncodeRecord(leaf.Height, header.Encode(), nil, nil)
		if err == nil {
			err = s.commits.appendRecord(leaf.Height, record)
		}
		if err != nil {
			return nil, err
		}
	}
	return header.RemoveVotes().Encode(), nil
}

// AppendCommit stores the hash and the commit of a block of the accumulator, whether or not the store has its events.
// Other blocks' paths need that hash, even if the events never return.
func (s *Store) AppendCommit(header *lightclient.Header) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	firstHeight := s.firstHeight.Load()
	if firstHeight == 0 || header.Height() < firstHeight {
		return nil
	}
	_, err := s.splitHeader(firstHeight, header)
	return err
}

// Append adds a verified block with all its bodies. It ignores what is already stored.
func (s *Store) Append(block *archive.Block) error {
	return s.AppendHashed(block.Header.Height(), block.Header.Encode(), block.Events, block.EntriesHashes)
}

// AppendEncoded is Append for an encoded header.
func (s *Store) AppendEncoded(height uint64, encodedHeader []byte, events []protocol.EncodedEvent) error {
	return s.AppendHashed(height, encodedHeader, events, nil)
}

// AppendHashed is AppendEncoded for a caller that has the events' entriesHashes. It computes them if they are nil.
func (s *Store) AppendHashed(height uint64, encodedHeader []byte, events []protocol.EncodedEvent, entriesHashes []protocol.Hash) error {
	firstHeight, storedHeader := s.firstHeight.Load(), encodedHeader
	if firstHeight != 0 && height >= firstHeight {
		header, err := lightclient.DecodeHeader(encodedHeader)
		if err != nil {
			return fmt.Errorf("archive height %d: %w", height, err)
		}
		s.writeMutex.Lock()
		storedHeader, err = s.splitHeader(firstHeight, header)
		s.writeMutex.Unlock()
		if err != nil {
			return err
		}
	}
	if s.GetRanges().Contains(height) {
		s.writeMutex.Lock()
		defer s.writeMutex.Unlock()
		return s.blocks.sealIfComplete(s.blocks.partials[layout.GetSegmentHeights(height).First]) // An earlier attempt may have failed.
	}
	// Compression does not hold the lock, so that the filling of a gap does not delay the newest block.
	record, err := layout.EncodeRecord(height, storedHeader, events, entriesHashes)
	if err != nil {
		return err
	}
	s.writeMutex.Lock()
	if firstHeight != s.firstHeight.Load() { // SetFirstHeight has run meanwhile, and did not see this block.
		s.writeMutex.Unlock()
		return s.AppendHashed(height, encodedHeader, events, entriesHashes)
	}
	defer s.writeMutex.Unlock()
	if err := s.blocks.appendRecord(height, record); err != nil || s.blocks.partials[layout.GetSegmentHeights(height).First] != nil {
		return err
	}
	return s.syncFiles() // The manifest in a copy of the directory then lists every sealed segment.
}

// Sync makes everything that was appended durable, and visible to a copy of the directory.
func (s *Store) Sync() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.syncFiles()
}

func (s *Store) syncFiles() error {
	if err := s.commits.syncTables(); err != nil {
		return err
	}
	if err := s.blocks.syncTables(); err != nil {
		return err
	}
	if err := s.writeCopiedBatchList(); err != nil {
		return err
	}
	if manifest := s.encodeManifest(); string(manifest) != string(s.writtenManifest) {
		if err := s.files.replaceContent(layout.ManifestName, manifest); err != nil {
			return err
		}
		s.writtenManifest = manifest
	}
	return nil
}

func (s *Store) encodeManifest() []byte {
	converting := *s.converting.Load() // A height leaves it after it is stored, so it is read first.
	manifest := layout.Manifest{
		FormatVersion: layout.FormatVersion, NetworkID: s.identity.NetworkID, LedgerID: s.identity.LedgerID,
		AccumulatorFirstHeight: s.firstHeight.Load(), DropsSegments: s.dropsSegments.Load(),
		Blocks: layout.Heights(s.blocks.getRanges()), Commits: layout.Heights(s.commits.getRanges()),
		BalanceHeights: s.ListBalanceHeights(), CopiedBatchCount: int(s.listedBatchCount.Load()), Converting: layout.Heights(converting),
	}
	return manifest.Encode()
}

// DeclareRetention makes the manifest say that this node drops old segments. A node with a retention calls it after Open.
// The file says so after the next Sync.
func (s *Store) DeclareRetention() { s.dropsSegments.Store(true) }

// DeclareConverting sets Manifest.Converting, so that no reader takes those heights for a gap.
func (s *Store) DeclareConverting(heights eventlog.Ranges) { s.converting.Store(&heights) }

// DropBelow deletes the segments that end below height.
func (s *Store) DropBelow(height uint64) error {
	return s.DropSegments(eventlog.HeightRange{First: 1, Last: max(height, 1) - 1})
}

// DropSegments deletes each segment that lies within one of ranges. It keeps their block hashes, which later blocks' paths need.
func (s *Store) DropSegments(ranges ...eventlog.HeightRange) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for _, heights := range ranges {
		dropped := eventlog.HeightRange{
			First: layout.GetSegmentHeights(heights.First + layout.SegmentBlocks - 1).First,
			Last:  layout.GetSegmentHeights(heights.Last+1).First - 1,
		}
		if dropped.IsEmpty() || len(s.blocks.getRanges().Merge(s.commits.getRanges()).Intersect(dropped)) == 0 {
			continue
		}
		// The first sync closes the files.
		err := cmp.Or(s.syncFiles(), s.blocks.dropSegments(dropped), s.commits.dropSegments(dropped), s.dropBalances(dropped), s.syncFiles())
		if s.heads.Clear(); err != nil {
			return err
		}
	}
	return nil
}

// Close syncs the store and closes its files. No other method may change it during or after the call.
func (s *Store) Close() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	defer s.files.closeAll()
	return s.syncFiles()
}
