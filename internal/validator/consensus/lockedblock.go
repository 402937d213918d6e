package consensus

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
)

const (
	lockedBlockVersion   = 1
	lockedBlockSlotCount = 2
)

// lockedBlockStore keeps the block of the signer's lock. The lock outlives the log, and a ledger whose validators
// are locked on a block that none of them has can never continue.
//
// A slot is a file with a version byte and the encoded block. The lock's part set hash is its checksum. A new block
// goes to the slot that the lock does not use, because a crash may precede its precommit.
type lockedBlockStore struct {
	directory string
	// headers identifies the durable contents of each slot, and is zero if they are unknown.
	headers [lockedBlockSlotCount]types.PartSetHeader
}

func openLockedBlockStore(directory string) (*lockedBlockStore, error) {
	if err := durablefile.CreateDirectory(directory, 0o755); err != nil {
		return nil, err
	}
	store := &lockedBlockStore{directory: directory}
	for index := range lockedBlockSlotCount {
		file, err := os.OpenFile(store.getSlotPath(index), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return nil, err
		}
		if err := file.Close(); err != nil {
			return nil, err
		}
	}
	return store, durablefile.SyncParent(store.getSlotPath(0))
}

// addLockedBlockRepair adds the operator's step to an I/O error in directory. The lock itself is in the signing state.
func addLockedBlockRepair(err error, directory string) error {
	return fmt.Errorf("%w; check the free space, permissions and device, or if a file is damaged, delete %s and start again", err, directory)
}

func (s *lockedBlockStore) getSlotPath(index int) string {
	return filepath.Join(s.directory, strconv.Itoa(index))
}

// saveBlock makes parts durable, and keeps the block of lock, which may be nil.
func (s *lockedBlockStore) saveBlock(parts *types.PartSet, lock *cmtproto.Vote) error {
	var freeIndex int
	for index, header := range s.headers {
		if parts.HasHeader(header) {
			return nil
		}
		if isLockedOn(lock, header) {
			freeIndex = (index + 1) % lockedBlockSlotCount
		}
	}
	contents := append(make([]byte, 0, 1+parts.ByteSize()), lockedBlockVersion)
	for index := range int(parts.Total()) {
		contents = append(contents, parts.GetPart(index).Bytes...)
	}
	s.headers[freeIndex] = types.PartSetHeader{}
	file, err := os.OpenFile(s.getSlotPath(freeIndex), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(contents)
	if err = errors.Join(err, file.Truncate(int64(len(contents))), file.Sync(), file.Close()); err == nil {
		s.headers[freeIndex] = parts.Header()
	}
	return err
}

// loadBlock returns the block of lock, or nil if no slot has it undamaged.
func (s *lockedBlockStore) loadBlock(lock *cmtproto.Vote) (*types.Block, *types.PartSet, error) {
	for index := range lockedBlockSlotCount {
		contents, err := os.ReadFile(s.getSlotPath(index))
		if err != nil {
			return nil, nil, err
		}
		if len(contents) < 2 || contents[0] != lockedBlockVersion {
			continue
		}
		if parts := types.NewPartSetFromData(contents[1:], types.BlockPartSizeBytes); isLockedOn(lock, parts.Header()) {
			s.headers[index] = parts.Header()
			block, err := decodeBlock(contents[1:])
			return block, parts, err
		}
	}
	return nil, nil, nil
}

func isLockedOn(lock *cmtproto.Vote, header types.PartSetHeader) bool {
	locked := lock.GetBlockID().PartSetHeader
	return lock != nil && header.Equals(types.PartSetHeader{Total: locked.Total, Hash: locked.Hash})
}
