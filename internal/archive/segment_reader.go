package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// maxPrefetchedRecordSize is the size up to which a record is fetched whole, together with its neighbors.
	maxPrefetchedRecordSize = 256 << 10
	// maxSkippedBytes is the most bytes between two selected bodies that one request spans.
	maxSkippedBytes = 16 << 10
	// maxBodyRequests bounds the concurrent requests for one block.
	maxBodyRequests = 4
)

// segmentReader reads the records of one segment of one source. It verifies only what package layout does.
type segmentReader struct {
	source *timedSource
	name   string
	table  *layout.Table
	// lastHeight bounds the prefetching.
	lastHeight uint64
	// prefetched holds the bytes of the file from prefetchedOffset.
	prefetched       []byte
	prefetchedOffset int64
}

// openSegment reads the offset table of the segment that holds lastHeight.
func openSegment(ctx context.Context, source *timedSource, series layout.Series, lastHeight uint64) (*segmentReader, error) {
	segment := &segmentReader{source: source, name: series.FormatSegmentName(lastHeight, layout.SealedSuffix), lastHeight: lastHeight}
	encoded, err := source.read(ctx, segment.name, 0, layout.TableSize)
	if errors.Is(err, fs.ErrNotExist) {
		partialName := series.FormatSegmentName(lastHeight, layout.PartialSuffix)
		if encoded, err = source.read(ctx, partialName, 0, layout.TableSize); errors.Is(err, fs.ErrNotExist) {
			encoded, err = source.read(ctx, segment.name, 0, layout.TableSize) // The node may have sealed it meanwhile.
		} else {
			segment.name = partialName
		}
	}
	if err == nil {
		segment.table, err = layout.DecodeTable(encoded, lastHeight)
	}
	return segment, segment.describeError(err)
}

// errRenamed reports that a file disappeared after its table was read, as a partial segment does when it is sealed.
var errRenamed = fmt.Errorf("the file was removed while it was read: %w", fs.ErrNotExist)

// describeError names the file in err.
func (s *segmentReader) describeError(err error) error {
	if _, isFinal := errors.AsType[finalError](err); err == nil || isFinal {
		return err
	}
	return &FileError{Name: s.name, Err: err}
}

func (s *segmentReader) read(ctx context.Context, offset, size int64) ([]byte, error) {
	if start := offset - s.prefetchedOffset; start >= 0 && start+size <= int64(len(s.prefetched)) {
		return s.prefetched[start : start+size], nil
	}
	content, err := s.source.read(ctx, s.name, offset, size)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errRenamed
	}
	return content, err
}

// prefetch fetches the record of height, if it is small, with the small records that follow it in the file.
func (s *segmentReader) prefetch(ctx context.Context, height uint64) error {
	first := s.table.GetExtent(height)
	isPrefetched := first.Offset >= s.prefetchedOffset && first.GetEnd() <= s.prefetchedOffset+int64(len(s.prefetched))
	if isPrefetched || first.GetSize() > maxPrefetchedRecordSize {
		return nil
	}
	end := first.GetEnd()
	for height++; height <= s.lastHeight; height++ {
		next := s.table.GetExtent(height)
		if next.Offset != end || next.GetSize() > maxPrefetchedRecordSize || next.GetEnd()-first.Offset > maxRequestSize {
			break
		}
		end = next.GetEnd()
	}
	content, err := s.read(ctx, first.Offset, end-first.Offset)
	s.prefetched, s.prefetchedOffset = content, first.Offset
	return err
}

// readHead returns the head of height, and its header, in which the block hash binds every part except the votes.
func (s *segmentReader) readHead(ctx context.Context, height uint64, identity protocol.LedgerIdentity) (*layout.Head, *lightclient.Header, error) {
	extent := s.table.GetExtent(height)
	if !extent.IsPresent() {
		return nil, nil, fmt.Errorf("height %d: %w", height, errMissingBlock)
	}
	if err := s.prefetch(ctx, height); err != nil {
		return nil, nil, err
	}
	encoded, err := s.read(ctx, extent.Offset, extent.HeadSize)
	if err != nil {
		return nil, nil, err
	}
	head, err := layout.DecodeHead(encoded, height, extent)
	if err != nil {
		return nil, nil, err
	}
	header, err := lightclient.DecodeHeader(head.Header)
	if err == nil && header.Height() != height {
		err = fmt.Errorf("the header has height %d", header.Height())
	}
	if err == nil {
		err = header.VerifyContent(identity)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("height %d: %w", height, err)
	}
	return head, header, nil
}

// readBodies sets the bodies of the events at eventIndexes, which ascend. The hashes in head must be verified.
func (s *segmentReader) readBodies(ctx context.Context, height uint64, head *layout.Head, eventIndexes []int, events []protocol.EncodedEvent) error {
	extent := s.table.GetExtent(height)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxBodyRequests)
	for len(eventIndexes) > 0 && ctx.Err() == nil {
		start, size := head.LocateBody(extent, eventIndexes[0])
		end, count := start+size, 1
		for ; count < len(eventIndexes); count++ {
			offset, size := head.LocateBody(extent, eventIndexes[count])
			if offset-end > maxSkippedBytes || offset+size-start > maxRequestSize {
				break
			}
			end = offset + size
		}
		requested := eventIndexes[:count]
		eventIndexes = eventIndexes[count:]
		group.Go(func() error {
			content, err := s.read(ctx, start, end-start)
			if err == nil && int64(len(content)) < end-start {
				err = fmt.Errorf("%w: the file ends within the events", layout.ErrMalformed)
			}
			for index := 0; index < len(requested) && err == nil; index++ {
				offset, size := head.LocateBody(extent, requested[index])
				events[requested[index]].Body, err = layout.DecodeBody(content[offset-start:][:size], head.Events[requested[index]])
			}
			return err
		})
	}
	err := group.Wait()
	if err == nil && len(eventIndexes) > 0 {
		err = context.Cause(ctx)
	}
	if err != nil {
		return fmt.Errorf("height %d: %w", height, err)
	}
	return nil
}

var errMissingBlock = missingError("the segment lacks the block")

// missingError reports data that a source does not have. It is no sign of a faulty source.
type missingError string

func (e missingError) Error() string { return string(e) }

func (missingError) Is(target error) bool { return target == fs.ErrNotExist }

// FileError is what is wrong with one file of a source.
type FileError struct {
	// Name is relative to the archive's directory.
	Name string
	Err  error
}

// Describe returns the problem without the name.
func (e *FileError) Describe() string {
	if _, isPartial := errors.AsType[missingError](e.Err); !isPartial && errors.Is(e.Err, fs.ErrNotExist) {
		return "missing"
	}
	return e.Err.Error()
}

func (e *FileError) Error() string { return e.Name + ": " + e.Describe() }

func (e *FileError) Unwrap() error { return e.Err }
