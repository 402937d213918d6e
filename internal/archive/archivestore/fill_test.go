package archivestore_test

import (
	"context"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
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

// interruptAfter returns a source that cancels the context once it has answered requestCount requests for segments.
func interruptAfter(t *testing.T, source archive.Source, requestCount int64) (context.Context, archive.Source) {
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	var answeredCount atomic.Int64
	return ctx, filteredSource{source, func(ctx context.Context, name string) error {
		if strings.HasSuffix(name, layout.SealedSuffix) && answeredCount.Add(1) > requestCount {
			cancel()
		}
		return ctx.Err()
	}}
}

func TestInterruptedFillsStoreSignedBlocksBeforeTheGapIsComplete(t *testing.T) {
	// The second chain has neither an accumulator nor a seal, so a block needs every later header.
	for _, activationHeight := range []uint64{1, 0} {
		long := archivetest.NewChain(archivetest.Options{ActivationHeight: activationHeight})
		heights := eventlog.HeightRange{First: 1, Last: 12 * layout.SegmentBlocks}
		var stores [2]*archivestore.Store
		for index := range stores {
			var err error
			stores[index], err = archivestore.Open(vfs.NewMem(), "archive", long.Identity)
			require.NoError(t, err)
			require.NoError(t, stores[index].SetFirstHeight(activationHeight))
		}
		appendBlocks(t, stores[0], long.AppendBlocks(int(heights.Last)))
		for range 2 {
			ctx, mirror := interruptAfter(t, stores[0], 6)
			require.ErrorIs(t, stores[1].FillBeyondClaims(ctx, newReader(mirror), long.Anchor, heights), context.Canceled)
		}
		require.GreaterOrEqual(t, stores[1].GetSignedRanges().Count(), uint64(layout.SegmentBlocks), "activation height %d", activationHeight)
	}
}

func TestSilentSourceDelaysAFillOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := appendBlocks(t, openStore(t, vfs.NewMem()), blocks)
		require.NoError(t, old.DropBelow(blockCount))
		appendBlocks(t, old, blocks[:20])
		silent := filteredSource{old, func(ctx context.Context, _ string) error {
			<-ctx.Done()
			return ctx.Err()
		}}
		reader := archive.NewReader(archive.ReaderOptions{
			Identity: chain.Identity, Sources: []archive.Source{silent, old}, CheckCommit: chain.CheckCommit, SuspendsSilentSources: true,
		})
		store, startedAt := openStore(t, vfs.NewMem()), time.Now()
		for _, gap := range []eventlog.HeightRange{{First: 90, Last: 120}, {First: 60, Last: 80}, {First: 30, Last: 50}} {
			require.ErrorIs(t, store.FillBeyondClaims(t.Context(), reader, chain.Anchor, gap), archive.ErrUnavailable)
		}
		require.NoError(t, store.FillBeyondClaims(t.Context(), reader, chain.Anchor, eventlog.HeightRange{First: 1, Last: 20}))
		require.Less(t, time.Since(startedAt), time.Minute)
	})
}

func TestFillBeyondClaimsCopiesCommitsThatTheManifestOmits(t *testing.T) {
	reference := appendBlocks(t, openStore(t, vfs.NewMem()), blocks)
	manifest, err := archive.ReadManifest(t.Context(), reference, chain.Identity)
	require.NoError(t, err)
	manifest.Commits = nil
	store := openStore(t, vfs.NewMem())
	require.NoError(t, store.FillBeyondClaims(t.Context(), newReader(manifestSource{reference, manifest}), chain.Anchor, allHeights))
	requireComplete(t, store, reference)
}

// manifestSource replaces the manifest of Source.
type manifestSource struct {
	archive.Source
	manifest *layout.Manifest
}

func (s manifestSource) ReadRange(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	if name == layout.ManifestName {
		return s.manifest.Encode(), nil
	}
	return s.Source.ReadRange(ctx, name, offset, size)
}
