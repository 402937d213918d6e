package store

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// LoggedBlock is an entry of the block log: what is needed to execute a finalized block again and to prove it.
type LoggedBlock struct {
	Height   uint64
	Time     time.Time
	Proposer []byte
	// Items are the encoded block items, with every body named by digest.
	Items [][]byte
	// BodyDigests lists the bodies that Items name. Only AppendBlock reads it; GetBlock leaves it nil.
	BodyDigests []protocol.Hash
	// SignedHeader is the encoded light client header.
	SignedHeader []byte
	// ChangesValidatorSet exempts SignedHeader from retention.
	ChangesValidatorSet bool
}

// ValidatorSetChange is the header of the last height of a validator set.
type ValidatorSetChange struct {
	Height       uint64
	SignedHeader []byte
}

// LatestHeight returns the height of the last block in the log, or 0 if it is empty.
func (s *Store) LatestHeight() uint64 { return s.latestHeight.Load() }

// EarliestHeight returns the height from which the log has no gap, or 1 if it is empty.
func (s *Store) EarliestHeight() uint64 { return s.earliestHeight.Load() }

// AppendBlock syncs the bodies of the next block, and then adds it to the log in one synced write.
func (s *Store) AppendBlock(block *LoggedBlock) error {
	defer s.metrics.blockAppend.ObserveSince(time.Now())
	return s.runOperation(func() error {
		s.appendMutex.Lock()
		defer s.appendMutex.Unlock()
		if expected := s.LatestHeight() + 1; block.Height != expected {
			return fmt.Errorf("block has height %d, expected %d", block.Height, expected)
		}
		batch := s.disk.NewBatch()
		if err := s.bodies.Finalize(batch, block.BodyDigests); err != nil {
			return fmt.Errorf("append block %d: %w", block.Height, err)
		}
		addBlock(batch, block)
		if err := s.disk.Commit(batch); err != nil {
			return err
		}
		s.setLatestHeight(block.Height)
		return nil
	})
}

func (s *Store) setLatestHeight(height uint64) {
	s.latestHeight.Store(height)
	s.bodies.SetHeight(height)
	s.triggerMaintenance()
}

func addBlock(batch disk.Batch, block *LoggedBlock) {
	batch.Set(disk.TableBlock.EncodeKey(block.Height), encodeBlock(block))
	if block.ChangesValidatorSet {
		batch.Set(disk.TableValidatorSetChange.EncodeKey(block.Height), block.SignedHeader)
	}
}

// GetBlock returns the block at height, ErrNotFound above LatestHeight, or else ErrPruned. A block that
// came from a snapshot or from FillHistoryGap has no items.
func (s *Store) GetBlock(height uint64) (block *LoggedBlock, err error) {
	err = s.runOperation(func() error {
		// The database exposes a write before its fsync has finished, so the height is checked first.
		if latestHeight := s.LatestHeight(); height > latestHeight {
			return fmt.Errorf("height %d %w: the latest height is %d", height, ErrNotFound, latestHeight)
		}
		if block, err = s.readBlock(height); errors.Is(err, ErrNotFound) {
			return fmt.Errorf("height %d is %w: the retained heights are %s", height, ErrPruned, s.GetHistoryRanges())
		}
		return err
	})
	return block, err
}

func (s *Store) readBlock(height uint64) (*LoggedBlock, error) {
	encoded, err := s.disk.Get(disk.TableBlock.EncodeKey(height))
	if err != nil {
		return nil, err
	}
	return decodeBlock(height, encoded)
}

// GetSignedHeader returns the header at height, with the errors of GetBlock.
func (s *Store) GetSignedHeader(height uint64) (header []byte, err error) {
	block, err := s.GetBlock(height)
	if errors.Is(err, ErrPruned) { // The log lacks the blocks of FillFromArchives.
		err = s.runOperation(func() error {
			header, err = s.history.GetSignedHeader(height)
			return err
		})
	}
	if block == nil {
		return header, err
	}
	return bytes.Clone(block.SignedHeader), nil // The original would keep all items in memory.
}

// ListValidatorSetChanges returns up to limit changes at or above fromHeight, in ascending order of
// height. A limit of 0 returns all of them.
func (s *Store) ListValidatorSetChanges(fromHeight uint64, limit int) (changes []ValidatorSetChange, err error) {
	table := disk.TableValidatorSetChange
	endHeight := s.LatestHeight() + 1
	err = s.runOperation(func() error {
		return s.disk.Scan(table.EncodeKey(min(fromHeight, endHeight)), table.EncodeKey(endHeight), func(key, value []byte) (bool, error) {
			change := ValidatorSetChange{SignedHeader: bytes.Clone(value)}
			err := disk.DecodeIntegers(key[1:], &change.Height)
			changes = append(changes, change)
			return len(changes) != limit, err
		})
	})
	return changes, err
}

func encodeBlock(block *LoggedBlock) []byte {
	buffer := protocol.AppendUvarint(nil, uint64(block.Time.Unix()))
	buffer = protocol.AppendUvarint(buffer, uint64(block.Time.Nanosecond()))
	buffer = protocol.AppendBytes(buffer, block.Proposer)
	buffer = protocol.AppendUvarint(buffer, 0) // reserved
	buffer = protocol.AppendBool(buffer, block.ChangesValidatorSet)
	buffer = protocol.AppendBytes(buffer, block.SignedHeader)
	buffer = protocol.AppendUvarint(buffer, uint64(len(block.Items)))
	for _, item := range block.Items {
		buffer = protocol.AppendBytes(buffer, item)
	}
	return buffer
}

func decodeBlock(height uint64, encoded []byte) (*LoggedBlock, error) {
	reader := protocol.NewReader(encoded)
	block := &LoggedBlock{
		Height:   height,
		Time:     time.Unix(int64(reader.ReadUvarint("seconds")), int64(reader.ReadUvarint("nanoseconds"))).UTC(),
		Proposer: reader.ReadBytes("proposer", len(encoded)),
	}
	reader.ReadUvarint("reserved")
	block.ChangesValidatorSet = reader.ReadBool("changes_validator_set")
	block.SignedHeader = reader.ReadBytes("signed_header", len(encoded))
	block.Items = make([][]byte, reader.ReadCount("items", len(encoded)))
	for index := range block.Items {
		block.Items[index] = reader.ReadBytes("item", len(encoded))
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: block %d: %s", ErrCorrupt, height, err.Error())
	}
	return block, nil
}
