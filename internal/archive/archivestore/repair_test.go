package archivestore_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/archive/archivetest"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestScrubRestoresLostHashesInItsFirstStep(t *testing.T) {
	long := archivetest.NewChain(archivetest.Options{ActivationHeight: 1})
	stored := long.AppendBlocks(2*layout.SegmentBlocks - 27)
	for _, level := range []int{0, layout.LevelStride} {
		synctest.Test(t, func(t *testing.T) {
			memory := vfs.NewMem()
			store := appendBlocks(t, openStore(t, memory), stored)
			require.NoError(t, store.Sync())
			// The lost hashes are those of the newest segment, which is partial.
			name, offset := layout.AccumulatorTree.LocateNode(level, layout.SegmentBlocks>>level)
			intact := readFile(t, store, name)
			writeFile(t, memory, name, readFile(t, store, name)[:offset])
			go func() { _ = store.RunScrub(t.Context(), func(eventlog.Ranges) {}) }()
			time.Sleep(15 * time.Second)
			require.Equal(t, len(intact)/protocol.HashSize, len(readFile(t, store, name))/protocol.HashSize)
			require.Equal(t, intact, readFile(t, store, name))
		})
	}
}

func TestLostManifestMakesNoStartReadEveryBlock(t *testing.T) {
	memory := vfs.NewMem()
	require.NoError(t, appendBlocks(t, openStore(t, memory), blocks).Close())
	require.NoError(t, memory.Remove("archive/"+layout.ManifestName))
	var readCount atomic.Int64
	store := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, layout.SealedSuffix) {
			readCount.Add(1)
		}
		return nil
	})))
	require.Zero(t, readCount.Load())
	requireComplete(t, store, appendBlocks(t, openStore(t, vfs.NewMem()), blocks))
}

func TestUnreadableSectorBecomesAGapThatFillCloses(t *testing.T) {
	const height, laterHeight = 70, 90
	reference := appendBlocks(t, openStore(t, vfs.NewMem()), blocks)
	table, err := layout.DecodeTable(readFile(t, reference, segmentName), height)
	require.NoError(t, err)
	memory := vfs.NewMem()
	require.NoError(t, appendBlocks(t, openStore(t, memory), blocks).Close())
	injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isInSegment := strings.Contains(operation.Path, layout.Blocks.FormatSegmentName(height, ""))
		isInSector := operation.Offset == table.GetExtent(height).Offset || operation.Offset == table.GetExtent(laterHeight).Offset
		if operation.Kind == errorfs.OpFileReadAt && isInSegment && isInSector {
			return syscall.EIO
		}
		return nil
	})}
	injector.On()
	store := openStore(t, errorfs.Wrap(memory, injector))
	_, err = store.ReadEvents(height)
	require.ErrorIs(t, err, archivestore.ErrDamaged)
	damaged, err := store.RemoveDamaged()
	require.NoError(t, err)
	require.Equal(t, eventlog.Ranges{{First: height, Last: height}, {First: laterHeight, Last: laterHeight}}, damaged)
	// A restart between the two repairs forgets that the later block is unreadable.
	require.NoError(t, appendBlocks(t, store, blocks[height-1:height]).Close())
	store = openStore(t, errorfs.Wrap(memory, injector))
	damaged, err = store.RemoveDamaged()
	require.NoError(t, err)
	require.Equal(t, eventlog.Ranges{{First: laterHeight, Last: laterHeight}}, damaged)
	require.NoError(t, store.Fill(t.Context(), newReader(reference), chain.Anchor, allHeights))
	injector.Off() // The complete segment is a new file.
	requireComplete(t, store, reference)
}

func TestStoreSealRepairsATreeThatIsDamagedLater(t *testing.T) {
	upgraded := archivetest.NewChain(archivetest.Options{ActivationHeight: 80})
	stored := upgraded.AppendBlocks(82)
	var builder archive.SealBuilder
	for _, block := range stored[:upgraded.Anchor.GetLastOldHeight()] {
		builder.AddLeaf(protocol.BlockLeaf{Height: block.Header.Height(), BlockHash: block.Header.Hash()})
	}
	upgraded.Anchor.Seal = builder.GetSeal()
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMem()
		store, err := archivestore.Open(memory, "archive", upgraded.Identity)
		require.NoError(t, err)
		appendBlocks(t, store, stored)
		for range 2 {
			require.NoError(t, store.StoreSeal(t.Context(), newReader(), upgraded.Anchor))
		}
		name, _ := layout.GetSealTree(upgraded.Anchor.Seal).LocateNode(0, 0)
		writeFile(t, memory, name, []byte("damaged"))
		time.Sleep(time.Minute)
		require.NoError(t, store.StoreSeal(t.Context(), newReader(), upgraded.Anchor))
		require.True(t, archive.HasIntactSeal(t.Context(), store, upgraded.Anchor.Seal))
	})
}

func TestReadErrorThatEndsCostsNoBlock(t *testing.T) {
	reference := appendBlocks(t, openStore(t, vfs.NewMem()), blocks)
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMem()
		injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, string(layout.Blocks)) {
				return syscall.EIO
			}
			return nil
		})}
		store := appendBlocks(t, openStore(t, errorfs.Wrap(memory, injector)), blocks)
		injector.On()
		for _, height := range []uint64{1, blockCount} {
			_, err := store.CheckSegment(t.Context(), height)
			require.NoError(t, err)
		}
		require.Empty(t, store.GetRanges())
		require.NoError(t, store.Sync())
		injector.Off()
		requireComplete(t, openStore(t, memory), reference)

		go func() { _ = store.RunScrub(t.Context(), func(eventlog.Ranges) {}) }()
		time.Sleep(15 * time.Second)
		requireComplete(t, store, reference)
	})
}

func TestReplacementsLeaveASealedFileWithAnUnreadableTableUntilTheyAreComplete(t *testing.T) {
	reference := appendBlocks(t, openStore(t, vfs.NewMem()), blocks)
	for name, recoverStore := range map[string]func(t *testing.T, store *archivestore.Store, memory vfs.FS, endError func()) *archivestore.Store{
		"all blocks arrive": func(t *testing.T, store *archivestore.Store, _ vfs.FS, endError func()) *archivestore.Store {
			require.NoError(t, store.Fill(t.Context(), newReader(reference), chain.Anchor, allHeights))
			endError() // The complete segment is a new file.
			return store
		},
		"error ends": func(t *testing.T, store *archivestore.Store, _ vfs.FS, endError func()) *archivestore.Store {
			endError()
			go func() { _ = store.RunScrub(t.Context(), func(eventlog.Ranges) {}) }()
			time.Sleep(15 * time.Second)
			return store
		},
		"restart": func(t *testing.T, store *archivestore.Store, memory vfs.FS, _ func()) *archivestore.Store {
			require.NoError(t, store.Sync())
			return openStore(t, memory)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory := vfs.NewMem()
				injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, segmentName) {
						return syscall.EIO
					}
					return nil
				})}
				store := appendBlocks(t, openStore(t, errorfs.Wrap(memory, injector)), blocks)
				injector.On()
				_, err := store.CheckSegment(t.Context(), 1)
				require.NoError(t, err)
				appendBlocks(t, store, blocks[10:20])
				_, err = store.GetHeader(15)
				require.NoError(t, err)
				require.Equal(t, eventlog.Ranges{layout.GetSegmentHeights(1)}, store.GetUnreadableRanges())

				store = recoverStore(t, store, memory, injector.Off)
				requireComplete(t, store, reference)
				require.Empty(t, store.GetUnreadableRanges())
			})
		})
	}
}
