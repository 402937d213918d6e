package archivestore_test

import (
	"context"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/archivetest"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
)

// filteredSource calls filter before each request, which fails with its error.
type filteredSource struct {
	archive.Source
	filter func(ctx context.Context, name string) error
}

func (s filteredSource) ReadRange(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	if err := s.filter(ctx, name); err != nil {
		return nil, err
	}
	return s.Source.ReadRange(ctx, name, offset, size)
}

func TestFillCopiesEveryBlockBetweenMissingSegments(t *testing.T) {
	long := archivetest.NewChain(archivetest.Options{ActivationHeight: 1})
	heights := eventlog.HeightRange{First: 1, Last: 6 * layout.SegmentBlocks}
	complete := appendBlocks(t, openStore(t, vfs.NewMem()), long.AppendBlocks(int(heights.Last)))
	for _, missingStarts := range [][]uint64{{129}, {1, 129, 257, 385, 513}, {129, 385, 513, 641}} {
		expected := eventlog.Ranges{heights}
		for _, height := range missingStarts {
			expected = expected.Subtract(layout.GetSegmentHeights(height))
		}
		var failureCount atomic.Int64
		mirror := filteredSource{complete, func(_ context.Context, name string) error {
			if !slices.ContainsFunc(missingStarts, func(height uint64) bool { return strings.HasPrefix(name, layout.Blocks.FormatSegmentName(height, "")) }) {
				return nil
			}
			failureCount.Add(1)
			return fs.ErrNotExist
		}}
		store := openStore(t, vfs.NewMem())
		// One call finds the blocks at both ends of the gap. Those between two holes can take several.
		for callCount := 1; !slices.Equal(expected, store.GetSignedRanges()); callCount++ {
			require.LessOrEqual(t, callCount, 1+10*(len(expected)-1), "the store has heights %s, expected %s", store.GetSignedRanges(), expected)
			failureCount.Store(0)
			require.ErrorIs(t, store.Fill(t.Context(), newReader(mirror), long.Anchor, heights), archive.ErrUnavailable)
			require.Less(t, failureCount.Load(), int64(600))
		}
	}
}
