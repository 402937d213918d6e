package signer

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// formatVersion 2 adds the lock. Version 1 has zeros there, which read as an empty lock. The earlier votes
	// after the lock, the bytes of isUnusedKey and isBound, and the binding are optional in the same way. Older releases ignore them.
	formatVersion = 2
	slotBytes     = 4096
	slotCount     = 2
	checksumStart = slotBytes - crc32.Size
	// maxEarlierVotes covers two rounds. A validator leaves a round only with votes of a quorum, so the peers whose
	// votes it needs are at most one round behind.
	maxEarlierVotes = 4
)

// record is one signing state. message is the signed protobuf message at position, or empty if the
// position was excluded without signing.
type record struct {
	position Position
	message  []byte
	// lock is the latest signed precommit for a block, or empty.
	lock []byte
	// earlierVotes has the signed votes before message, newest first. Unused entries are empty.
	earlierVotes [maxEarlierVotes][]byte
	// isUnusedKey is set only in the record that Initialize writes, whose position is zero.
	isUnusedKey bool
	// isBound is set in every record of a release that maintains the binding.
	isBound bool
}

func (r *record) decodeVote() *cmtproto.Vote {
	if r.position.Step == StepProposal {
		return nil
	}
	return decodeVote(r.message)
}

func decodeVote(encoded []byte) *cmtproto.Vote {
	vote := new(cmtproto.Vote)
	if len(encoded) == 0 || vote.Unmarshal(encoded) != nil {
		return nil
	}
	return vote
}

func (r *record) updateLock() {
	if vote := r.decodeVote(); vote.GetType() == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0 {
		r.lock = r.message
	}
}

// slotHeader starts a slot. The message, the length-prefixed lock, the length-prefixed earlier votes and one byte each for
// isUnusedKey and isBound follow it, and a CRC-32 ends the slot.
type slotHeader struct {
	Version       uint8
	StateID       protocol.Hash
	Position      Position
	MessageLength uint16
}

// stateFile stores records alternately in two slots. An update costs one write and one sync, and a
// torn write leaves the previous record intact.
type stateFile struct {
	handle *os.File
	// id is random, and zero only while the file has no valid slot.
	id        protocol.Hash
	latest    record
	nextIndex int
	// isCopy is set while the file has the binding of another.
	isCopy bool
}

func openStateFile(path string) (*stateFile, error) {
	foreign, err := rewriteFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	handle, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	file := &stateFile{handle: handle}
	if err = file.loadLatestRecord(); err == nil && file.id == (protocol.Hash{}) {
		_, _ = rand.Read(file.id[:]) // It never fails.
		// The file gets its final size at once. Slot 0, which wins a tie of positions, stays free for Initialize.
		file.nextIndex = slotCount - 1
		err = file.writeRecord(record{})
	}
	file.isCopy = foreign.coversRecord(&file.latest)
	if err := errors.Join(err, handle.Sync(), durablefile.SyncParent(path)); err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	return file, nil
}

// rewriteFile replaces the file at path with a durable copy. After a failed fsync a slot may be only in the page cache,
// and a later fsync skips it. A write in place would expose the latest record to a power loss.
// Only a foreign binding is kept, so a crash cannot make a current file look like a copy.
func rewriteFile(path string) (foreign *binding, err error) {
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return nil, err
	}
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := durablefile.RemoveTemporaryFiles(path); err != nil {
		return nil, err
	}
	if foreign = findForeignBinding(contents, path); foreign == nil {
		clear(contents[min(bindingOffset, len(contents)):])
	}
	return foreign, durablefile.Replace(path, contents, 0o600)
}

func (f *stateFile) loadLatestRecord() error {
	for index := range slotCount {
		slot := make([]byte, slotBytes)
		if _, err := f.handle.ReadAt(slot, int64(index*slotBytes)); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if crc32.ChecksumIEEE(slot[:checksumStart]) != binary.BigEndian.Uint32(slot[checksumStart:]) {
			continue
		}
		var header slotHeader
		messageStart, err := binary.Decode(slot, binary.BigEndian, &header)
		if err != nil {
			return err
		}
		if header.Version == 0 || header.Version > formatVersion {
			return fmt.Errorf("format version is %d, expected 1 to %d", header.Version, formatVersion)
		}
		if f.id == (protocol.Hash{}) || header.Position.IsAfter(f.latest.position) {
			f.id = header.StateID
			messageEnd := min(messageStart+int(header.MessageLength), checksumStart)
			reader := protocol.NewReader(slot[messageEnd:checksumStart])
			lock := reader.ReadBytes("lock", slotBytes)
			f.latest = record{position: header.Position, message: slot[messageStart:messageEnd], lock: lock}
			for voteIndex := range f.latest.earlierVotes {
				f.latest.earlierVotes[voteIndex] = reader.ReadBytes("earlier_vote", slotBytes)
			}
			f.latest.isUnusedKey = reader.ReadBool("is_unused_key")
			f.latest.isBound = reader.ReadBool("is_bound")
			f.latest.updateLock()
			f.nextIndex = (index + 1) % slotCount
		}
	}
	return nil
}

func (f *stateFile) writeRecord(next record) error {
	slot := make([]byte, slotBytes)
	messageStart, err := binary.Encode(slot, binary.BigEndian,
		slotHeader{formatVersion, f.id, next.position, uint16(len(next.message))})
	if err != nil {
		return err
	}
	contents := protocol.AppendBytes(slices.Clone(next.message), next.lock)
	for _, vote := range next.earlierVotes {
		contents = protocol.AppendBytes(contents, vote)
	}
	contents = protocol.AppendBool(protocol.AppendBool(contents, next.isUnusedKey), next.isBound)
	if copy(slot[messageStart:checksumStart], contents) < len(contents) {
		return fmt.Errorf("record of %d bytes exceeds the slot size %d", len(contents), slotBytes)
	}
	binary.BigEndian.PutUint32(slot[checksumStart:], crc32.ChecksumIEEE(slot[:checksumStart]))
	if _, err := f.handle.WriteAt(slot, int64(f.nextIndex*slotBytes)); err != nil {
		return err
	}
	if err := f.handle.Sync(); err != nil {
		return err
	}
	f.latest = next
	f.nextIndex = (f.nextIndex + 1) % slotCount
	return nil
}
