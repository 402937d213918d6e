package archivestore

import (
	"fmt"
	"io"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// GetRanges returns exactly the heights whose blocks are stored.
func (s *Store) GetRanges() eventlog.Ranges { return s.blocks.getRanges() }

// GetLastInlineHeight returns the last height before protocol version 4. It is the highest integer until SetFirstHeight.
func (s *Store) GetLastInlineHeight() uint64 { return layout.GetLastInlineHeight(s.firstHeight.Load()) }

// GetSignedRanges returns the heights of GetRanges that also have a commit.
func (s *Store) GetSignedRanges() eventlog.Ranges {
	inline := eventlog.HeightRange{First: 1, Last: s.GetLastInlineHeight()}
	return s.GetRanges().Overlap(s.commits.getRanges().Union(inline))
}

// errForeignRecord reports an intact record of another ledger or network.
var errForeignRecord = fmt.Errorf("%w: the record is of another ledger or network", ErrDamaged)

// checkHead finds what passes a checksum: a file that was copied from another ledger, network or series.
func (s *series) checkHead(head *layout.Head) error {
	header, err := lightclient.DecodeHeader(head.Header)
	if err != nil {
		return nil //nolint:nilerr // AppendEncoded takes any bytes as a header, and those name no ledger.
	}
	// The network file of a network that began at protocol version 1 may have no network ID yet.
	if err := header.VerifyContent(s.identity); err != nil && !s.identity.NetworkID.IsZero() {
		return fmt.Errorf("%w: %s", errForeignRecord, err.Error())
	}
	if s.name == layout.Commits {
		if !header.HasVotes() {
			return fmt.Errorf("%w: the commit of height %d has no votes", ErrDamaged, header.Height())
		}
		return nil
	}
	events := make([]protocol.EncodedEvent, len(head.Events))
	for index, event := range head.Events {
		events[index] = protocol.EncodedEvent{Kind: event.Kind, BodyHash: event.BodyHash}
	}
	if err := header.VerifyEvents(events); err != nil {
		return fmt.Errorf("%w: %s", ErrDamaged, err.Error())
	}
	return nil
}

func (s *series) readCheckedHead(file io.ReaderAt, height uint64, extent layout.Extent) (*layout.Head, error) {
	encoded, err := archive.ReadFileRange(file, extent.Offset, extent.HeadSize)
	if err != nil {
		return nil, err
	}
	head, err := layout.DecodeHead(encoded, height, extent)
	if err == nil {
		err = s.checkHead(head)
	}
	if err != nil {
		return nil, err
	}
	return head, nil
}

func readBody(file io.ReaderAt, extent layout.Extent, head *layout.Head, eventIndex int) ([]byte, error) {
	offset, size := head.LocateBody(extent, eventIndex)
	stored, err := archive.ReadFileRange(file, offset, size)
	if err != nil {
		return nil, err
	}
	return layout.DecodeBody(stored, head.Events[eventIndex])
}

// GetHead returns the encoded header of the block at height, and the list of its events. The caller must not modify it.
func (s *Store) GetHead(height uint64) (*layout.Head, error) {
	if !s.GetRanges().Contains(height) {
		return nil, fmt.Errorf("height %d is %w", height, ErrNotStored)
	}
	return s.heads.GetOrLoad(height, func() (*layout.Head, int, error) {
		head, err := s.blocks.readHead(height)
		if err != nil {
			return nil, 0, err
		}
		return head, len(head.Events), nil
	})
}

func (s *series) readHead(height uint64) (head *layout.Head, err error) {
	err = s.readRecord(height, func(file io.ReaderAt, extent layout.Extent) error {
		head, err = s.readCheckedHead(file, height, extent)
		return err
	})
	return head, err
}

// GetHeader returns the header at height, which has votes only before protocol version 4.
func (s *Store) GetHeader(height uint64) (*lightclient.Header, error) {
	head, err := s.GetHead(height)
	if err != nil {
		return nil, err
	}
	return lightclient.DecodeHeader(head.Header)
}

// GetSignedHeader returns the encoded header at a height of GetSignedRanges, with its commit.
func (s *Store) GetSignedHeader(height uint64) ([]byte, error) {
	getHead := s.commits.readHead
	// After the loss of the manifest, the first height is unknown until SetFirstHeight.
	if height <= s.GetLastInlineHeight() && !s.commits.getRanges().Contains(height) {
		getHead = s.GetHead
	}
	head, err := getHead(height)
	if err != nil {
		return nil, err
	}
	return head.Header, nil
}

// ListEvents describes the events of the block at height. The caller must not modify the result.
func (s *Store) ListEvents(height uint64) ([]eventlog.EventInfo, error) {
	head, err := s.GetHead(height)
	if err != nil {
		return nil, err
	}
	return head.Events, nil
}

// ReadEventBodies returns the bodies of the given events, whose indexes are in the range of ListEvents(height).
func (s *Store) ReadEventBodies(height uint64, eventIndexes []int) ([][]byte, error) {
	head, err := s.GetHead(height)
	if err != nil || len(eventIndexes) == 0 {
		return nil, err
	}
	bodies := make([][]byte, len(eventIndexes))
	err = s.blocks.readRecord(height, func(file io.ReaderAt, extent layout.Extent) (err error) {
		for index := 0; index < len(bodies) && err == nil; index++ {
			bodies[index], err = readBody(file, extent, head, eventIndexes[index])
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return bodies, nil
}

// ReadEvents returns all events of the block at height, with their bodies.
func (s *Store) ReadEvents(height uint64) ([]protocol.EncodedEvent, error) {
	return s.blocks.readEvents(height)
}

func (s *series) readEvents(height uint64) (events []protocol.EncodedEvent, err error) {
	err = s.readRecord(height, func(file io.ReaderAt, extent layout.Extent) error {
		head, err := s.readCheckedHead(file, height, extent)
		if err != nil {
			return err
		}
		events = make([]protocol.EncodedEvent, len(head.Events))
		for index, event := range head.Events {
			events[index] = protocol.EncodedEvent{Kind: event.Kind, BodyHash: event.BodyHash}
			if events[index].Body, err = readBody(file, extent, head, index); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return events, nil
}
