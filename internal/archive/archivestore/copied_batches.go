package archivestore

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/protocol"
)

// PutCopiedBatch durably stores a batch from before protocol version 4 whose block is lost, for the settlements that name it.
// The next Sync lists it.
func (s *Store) PutCopiedBatch(sent *protocol.BatchSent) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	name := layout.FormatCopiedBatchName(sent.Batch.SourceHeight, sent.Batch.BatchID)
	if err := s.files.replaceContent(name, protocol.EncodeEvent(sent).Body); err != nil {
		return err
	}
	if index, isListed := slices.BinarySearch(s.copiedBatchNames, name); !isListed {
		s.copiedBatchNames = slices.Insert(s.copiedBatchNames, index, name)
	}
	return nil
}

func (s *Store) loadCopiedBatchNames() error {
	entries, err := s.files.list(layout.CopiedBatchDirectory)
	for _, entry := range entries {
		if name := path.Join(layout.CopiedBatchDirectory, entry); layout.IsValidName(name) && name != layout.CopiedBatchListName {
			s.copiedBatchNames = append(s.copiedBatchNames, name)
		}
	}
	slices.Sort(s.copiedBatchNames)
	return err
}

func (s *Store) writeCopiedBatchList() error {
	nameCount := int64(len(s.copiedBatchNames))
	if nameCount == s.listedBatchCount.Load() {
		return nil
	}
	if err := s.files.replaceContent(layout.CopiedBatchListName, []byte(strings.Join(s.copiedBatchNames, "\n")+"\n")); err != nil {
		return err
	}
	s.listedBatchCount.Store(nameCount)
	return nil
}

// GetCopiedBatch returns a batch of PutCopiedBatch, or ErrNotStored.
func (s *Store) GetCopiedBatch(sourceHeight uint64, id protocol.BatchID) (*protocol.BatchSent, error) {
	name := layout.FormatCopiedBatchName(sourceHeight, id)
	body, err := s.files.readRange(name, 0, layout.MaxBodySize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is %w", name, ErrNotStored)
	} else if err != nil {
		return nil, err
	}
	event, err := protocol.DecodeEvent(protocol.EventBatchSent, body)
	if err != nil {
		return nil, &archive.FileError{Name: s.files.resolvePath(name), Err: fmt.Errorf("%w: %s", ErrDamaged, err.Error())}
	}
	return event.(*protocol.BatchSent), nil
}
