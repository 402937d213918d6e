package archivestore_test

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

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

const blockCount = layout.SegmentBlocks + 3

var (
	chain       = archivetest.NewChain(archivetest.Options{ActivationHeight: 1, TransfersPerBlock: 1})
	blocks      = chain.AppendBlocks(blockCount)
	allHeights  = eventlog.HeightRange{First: 1, Last: blockCount}
	segmentName = layout.Blocks.FormatSegmentName(1, layout.SealedSuffix)
)

func openStore(t *testing.T, filesystem vfs.FS) *archivestore.Store {
	t.Helper()
	store, err := archivestore.Open(filesystem, "archive", chain.Identity)
	require.NoError(t, err)
	require.NoError(t, store.SetFirstHeight(1))
	return store
}

func appendBlocks(t *testing.T, store *archivestore.Store, blocks []*archive.Block) *archivestore.Store {
	t.Helper()
	for _, block := range blocks {
		require.NoError(t, store.Append(block))
	}
	return store
}

func readFile(t *testing.T, store *archivestore.Store, name string) []byte {
	t.Helper()
	content, err := store.ReadRange(t.Context(), name, 0, 1<<30)
	require.NoError(t, err)
	return content
}

func writeFile(t *testing.T, filesystem vfs.FS, name string, content []byte) {
	file, err := filesystem.Create("archive/"+name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// requireComplete checks that store has every block, in the same bytes as reference.
func requireComplete(t *testing.T, store, reference *archivestore.Store) {
	t.Helper()
	require.Equal(t, eventlog.Ranges{allHeights}, store.GetSignedRanges())
	leafName, _ := layout.AccumulatorTree.LocateNode(0, 0)
	parentName, _ := layout.AccumulatorTree.LocateNode(layout.LevelStride, 0)
	for _, name := range []string{segmentName, layout.Commits.FormatSegmentName(1, layout.SealedSuffix), leafName, parentName} {
		require.True(t, slices.Equal(readFile(t, reference, name), readFile(t, store, name)), "%s differs", name)
	}
}

func newReader(sources ...archive.Source) *archive.Reader {
	return archive.NewReader(archive.ReaderOptions{Identity: chain.Identity, Sources: sources, CheckCommit: chain.CheckCommit})
}

func TestSealedSegmentDependsOnNeitherOrderNorVotes(t *testing.T) {
	reference := appendBlocks(t, openStore(t, vfs.NewMem()), blocks)
	store := openStore(t, vfs.NewMem())
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(blockCount) {
		require.NoError(t, store.Append(&archive.Block{Header: blocks[index].Header.RemoveVotes(), Events: blocks[index].Events}))
	}
	require.Empty(t, store.GetSignedRanges())
	requireComplete(t, appendBlocks(t, store, blocks), reference)
	header, err := store.GetSignedHeader(7)
	require.NoError(t, err)
	require.Equal(t, blocks[6].Header.Encode(), header)
}

func TestNodeThatLearnsOfTheAccumulatorLateSealsTheSameSegment(t *testing.T) {
	store, err := archivestore.Open(vfs.NewMem(), "archive", chain.Identity)
	require.NoError(t, err)
	require.NoError(t, appendBlocks(t, store, blocks[:70]).SetFirstHeight(1))
	requireComplete(t, appendBlocks(t, store, blocks[70:]), appendBlocks(t, openStore(t, vfs.NewMem()), blocks))
}

// listAppendOrders returns the blocks in order, which seals by a rename, and with a late one, which seals by a copy.
func listAppendOrders() map[string][]*archive.Block {
	const last = layout.SegmentBlocks - 1
	return map[string][]*archive.Block{"in order": blocks, "late block": slices.Concat(blocks[:last-1], blocks[last:], blocks[last-1:last])}
}

// preparedBlockCount leaves the completion of the first segment to the part of a test that has faults.
const preparedBlockCount = layout.SegmentBlocks - 3

func TestPowerLossWhileSealingKeepsEverySyncedBlock(t *testing.T) {
	reference := appendBlocks(t, openStore(t, vfs.NewMem()), blocks)
	for name, ordered := range listAppendOrders() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memory := vfs.NewCrashableMem()
			random := rand.New(rand.NewPCG(1, 2))
			var synced eventlog.Ranges
			imageCount := 0
			injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
				for percent := 0; percent <= 50 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite; percent += 50 {
					imageCount++
					recovered := openStore(t, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
					require.Equal(t, synced, synced.Overlap(recovered.GetSignedRanges()))
					for _, height := range []uint64{1, blockCount} {
						damaged, err := recovered.CheckSegment(t.Context(), height)
						require.NoError(t, err)
						require.Empty(t, damaged)
					}
					requireComplete(t, appendBlocks(t, recovered, ordered[preparedBlockCount:]), reference)
				}
				return nil
			})}
			store := appendBlocks(t, openStore(t, errorfs.Wrap(memory, injector)), ordered[:preparedBlockCount])
			for index, block := range ordered[preparedBlockCount:] {
				if index%4 == 0 {
					require.NoError(t, store.Sync())
					synced = store.GetSignedRanges()
					injector.On()
				}
				require.NoError(t, store.Append(block))
			}
			require.Greater(t, imageCount, 70)
		})
	}
}

func TestAppendSucceedsOnceAFullDiskHasSpaceAgain(t *testing.T) {
	reference := appendBlocks(t, openStore(t, vfs.NewMem()), blocks)
	for name, ordered := range listAppendOrders() {
		t.Run(name, func(t *testing.T) {
			prepared := vfs.NewCrashableMem()
			require.NoError(t, appendBlocks(t, openStore(t, prepared), ordered[:preparedBlockCount]).Close())
			for failureIndex := int64(1); ; failureIndex++ {
				var writeCount atomic.Int64
				isSyncFailure := false
				injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite || writeCount.Add(1) != failureIndex {
						return nil
					}
					isSyncFailure = slices.Contains([]errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileClose}, operation.Kind)
					return syscall.ENOSPC
				})}
				memory := prepared.CrashClone(vfs.CrashCloneCfg{})
				store := openStore(t, errorfs.Wrap(memory, injector))
				injector.On()
				for _, block := range ordered[preparedBlockCount:] {
					if err := store.Append(block); err != nil {
						require.ErrorIs(t, err, syscall.ENOSPC)
						if isSyncFailure {
							require.ErrorIs(t, store.Sync(), syscall.ENOSPC, "a failed fsync must not be repeated")
							store = openStore(t, memory.CrashClone(vfs.CrashCloneCfg{}))
						}
						appendBlocks(t, store, ordered[preparedBlockCount:])
					}
				}
				requireComplete(t, store, reference)
				if writeCount.Load() < failureIndex {
					require.Greater(t, failureIndex, int64(30))
					return
				}
			}
		})
	}
}

func TestDamageBecomesAGapThatFillCloses(t *testing.T) {
	reference := appendBlocks(t, openStore(t, vfs.NewMem()), blocks)
	leafName, _ := layout.AccumulatorTree.LocateNode(0, 0)
	for _, name := range []string{segmentName, layout.Commits.FormatSegmentName(1, layout.SealedSuffix), leafName} {
		intact := readFile(t, reference, name)
		overwritten := slices.Clone(intact)
		overwritten[len(intact)/2] ^= 1
		for kind, content := range map[string][]byte{"emptied": {}, "truncated": intact[:len(intact)/2], "overwritten": overwritten} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				memory := vfs.NewMem()
				require.NoError(t, appendBlocks(t, openStore(t, memory), blocks).Close())
				writeFile(t, memory, name, content)
				store := openStore(t, memory)
				var damaged eventlog.Ranges
				for _, height := range []uint64{1, blockCount} {
					removed, err := store.CheckSegment(t.Context(), height)
					require.NoError(t, err)
					damaged = damaged.Merge(removed)
				}
				require.Equal(t, name == leafName, len(damaged) == 0)
				require.Equal(t, damaged, store.GetSignedRanges().Complement(allHeights))
				require.NoError(t, store.Fill(t.Context(), newReader(reference), chain.Anchor, allHeights))
				requireComplete(t, openStore(t, memory), reference)
			})
		}
	}
}

func TestScrubFindsDamageThatNobodyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMem()
		store := appendBlocks(t, openStore(t, memory), blocks)
		content := readFile(t, store, segmentName)
		content[len(content)-1] ^= 1
		writeFile(t, memory, segmentName, content)
		reports := make(chan eventlog.Ranges, 1)
		go func() { _ = store.RunScrub(t.Context(), func(damaged eventlog.Ranges) { reports <- damaged }) }()
		require.Equal(t, eventlog.Ranges{{First: layout.SegmentBlocks, Last: layout.SegmentBlocks}}, <-reports)
	})
}

func TestFillTakesWhatEachSourceHasDespiteAFalseClaim(t *testing.T) {
	memory := vfs.NewMem()
	lying := appendBlocks(t, openStore(t, memory), blocks)
	writeFile(t, memory, segmentName, nil)
	honest := appendBlocks(t, openStore(t, vfs.NewMem()), blocks[69:])
	store := openStore(t, vfs.NewMem())
	require.ErrorIs(t, store.Fill(t.Context(), newReader(lying, honest), chain.Anchor, allHeights), archive.ErrUnavailable)
	require.Equal(t, eventlog.Ranges{{First: 70, Last: blockCount}}, store.GetSignedRanges())
}

func TestDroppedSegmentsLeaveTheirHashes(t *testing.T) {
	store := appendBlocks(t, openStore(t, vfs.NewMem()), blocks)
	require.NoError(t, store.DropBelow(layout.SegmentBlocks))
	require.Equal(t, eventlog.Ranges{allHeights}, store.GetRanges())
	require.NoError(t, store.DropBelow(blockCount))
	require.Equal(t, eventlog.Ranges{{First: layout.SegmentBlocks + 1, Last: blockCount}}, store.GetRanges())
	_, err := newReader(store).ProveBlock(t.Context(), chain.Anchor, protocol.BlockLeaf{Height: 5, BlockHash: blocks[4].Header.Hash()})
	require.NoError(t, err)
}

func TestFilledHashesProveTheBlocksBeforeAGap(t *testing.T) {
	dropped := appendBlocks(t, openStore(t, vfs.NewMem()), blocks)
	require.NoError(t, dropped.DropBelow(blockCount))
	fork := archivetest.NewChain(archivetest.Options{ActivationHeight: 1, TransfersPerBlock: 1, Seed: 1})
	forged := appendBlocks(t, openStore(t, vfs.NewMem()), fork.AppendBlocks(blockCount))
	for _, gap := range []eventlog.HeightRange{{First: 32, Last: 128}, {First: 2, Last: 2}, {First: 64, Last: 65}, {First: 100, Last: blockCount}} {
		store := appendBlocks(t, openStore(t, vfs.NewMem()), slices.Concat(blocks[:gap.First-1], blocks[gap.Last:]))
		require.NoError(t, store.FillHashes(t.Context(), newReader(forged), chain.Anchor, eventlog.Ranges{gap}))
		_, err := newReader(store).ReadBlock(t.Context(), chain.Anchor, 1, nil)
		require.ErrorIs(t, err, archive.ErrUnavailable, "gap %v", gap)

		require.NoError(t, store.FillHashes(t.Context(), newReader(forged, dropped), chain.Anchor, eventlog.Ranges{gap}))
		_, err = newReader(store).ReadBlock(t.Context(), chain.Anchor, 1, nil)
		require.NoError(t, err, "gap %v", gap)
		for _, block := range blocks[:blockCount-1] {
			_, err := newReader(store).ProveBlock(t.Context(), chain.Anchor, protocol.BlockLeaf{Height: block.Header.Height(), BlockHash: block.Header.Hash()})
			require.NoError(t, err, "gap %v", gap)
		}
	}
}

func TestArchiveOfAnotherLedgerOrFormatIsRefused(t *testing.T) {
	memory := vfs.NewMem()
	other := protocol.LedgerIdentity{LedgerID: "osprey"}
	_, err := archivestore.Open(memory, "archive", other)
	require.NoError(t, err)
	store := appendBlocks(t, openStore(t, memory), blocks[:1]) // An archive without blocks belongs to no ledger yet.
	require.NoError(t, store.Close())
	_, err = archivestore.Open(memory, "archive", other)
	require.ErrorIs(t, err, archivestore.ErrOtherLedger)
	require.ErrorContains(t, err, `holds ledger "kestrel"`)
	writeFile(t, memory, layout.ManifestName, (&layout.Manifest{FormatVersion: 2}).Encode())
	_, err = archivestore.Open(memory, "archive", chain.Identity)
	require.ErrorContains(t, err, "format_version is 2, expected 1")
}

func TestHandlerServesOnlyTheFilesOfTheArchive(t *testing.T) {
	memory := vfs.NewMem()
	store := appendBlocks(t, openStore(t, memory), blocks)
	writeFile(t, memory, "secret", []byte("key"))
	for _, test := range []struct {
		method, path, byteRange string
		expectedStatus          int
	}{
		{http.MethodGet, segmentName, "bytes=0-3", http.StatusPartialContent},
		{http.MethodGet, segmentName, "bytes=0-1,3-4", http.StatusRequestedRangeNotSatisfiable},
		{http.MethodPut, segmentName, "", http.StatusMethodNotAllowed},
		{http.MethodGet, "secret", "", http.StatusNotFound},
		{http.MethodGet, "segments/../secret", "", http.StatusNotFound},
		{http.MethodGet, "segments/", "", http.StatusNotFound},
		{http.MethodGet, "segments/000000/000000000002.partial", "", http.StatusNotFound},
	} {
		request := httptest.NewRequest(test.method, "/"+test.path, nil)
		request.Header.Set("Range", test.byteRange)
		response := httptest.NewRecorder()
		store.ServeHTTP(response, request)
		require.Equal(t, test.expectedStatus, response.Code, test.path)
		if body, _ := io.ReadAll(response.Body); response.Code == http.StatusPartialContent {
			require.Equal(t, "PRA1", string(body))
		}
	}
}

func TestSegmentOfAnotherChainBecomesAGapThatFillCloses(t *testing.T) {
	reference := appendBlocks(t, openStore(t, vfs.NewMem()), blocks)
	otherChain := archivetest.NewChain(archivetest.Options{Seed: 1, Network: "other", ActivationHeight: 1, TransfersPerBlock: 1})
	otherBlocks := otherChain.AppendBlocks(blockCount)
	otherNetwork := appendBlocks(t, openStore(t, vfs.NewMem()), otherBlocks)
	otherEvents := openStore(t, vfs.NewMem())
	for index, block := range blocks {
		require.NoError(t, otherEvents.Append(&archive.Block{Header: block.Header, Events: otherBlocks[index].Events}))
	}
	commitsName := layout.Commits.FormatSegmentName(1, layout.SealedSuffix)
	for kind, test := range map[string]struct {
		name    string
		content []byte
	}{
		"blocks of another network":  {segmentName, readFile(t, otherNetwork, segmentName)},
		"commits of another network": {commitsName, readFile(t, otherNetwork, commitsName)},
		"events of other blocks":     {segmentName, readFile(t, otherEvents, segmentName)},
		"commits in place of blocks": {segmentName, readFile(t, reference, commitsName)},
		"blocks in place of commits": {commitsName, readFile(t, reference, segmentName)},
	} {
		t.Run(kind, func(t *testing.T) {
			memory := vfs.NewMem()
			require.NoError(t, appendBlocks(t, openStore(t, memory), blocks).Close())
			writeFile(t, memory, test.name, test.content)
			store := openStore(t, memory)
			_, eventsErr := store.ListEvents(7)
			_, headerErr := store.GetSignedHeader(7)
			require.ErrorIs(t, errors.Join(eventsErr, headerErr), archivestore.ErrDamaged)
			damaged, err := store.RemoveDamaged()
			require.NoError(t, err)
			require.Equal(t, eventlog.Ranges{layout.GetSegmentHeights(1)}, damaged)
			require.NoError(t, store.Fill(t.Context(), newReader(reference), chain.Anchor, allHeights))
			requireComplete(t, openStore(t, memory), reference)
		})
	}
}

func TestRepairKeepsAnUnreadableFileUntilItHasAReplacement(t *testing.T) {
	for name, storedCount := range map[string]int{segmentName: blockCount, layout.Blocks.FormatSegmentName(1, layout.PartialSuffix): 100} {
		t.Run(name, func(t *testing.T) {
			memory := vfs.NewMem()
			store := appendBlocks(t, openStore(t, memory), blocks[:storedCount])
			require.NoError(t, store.Close())
			content := readFile(t, store, name)
			content[0] ^= 1 // Every record is intact.
			writeFile(t, memory, name, slices.Clone(content))
			store = openStore(t, memory)
			_, err := store.CheckSegment(t.Context(), 1)
			require.NoError(t, err)
			require.False(t, store.GetRanges().Contains(1))
			keptName := "archive/" + layout.Blocks.FormatSegmentName(1, ".damaged")
			file, err := memory.Open(keptName)
			require.NoError(t, err)
			kept, err := io.ReadAll(file)
			require.NoError(t, errors.Join(err, file.Close()))
			require.True(t, slices.Equal(content, kept))
			requireComplete(t, appendBlocks(t, store, blocks), appendBlocks(t, openStore(t, vfs.NewMem()), blocks))
			_, err = memory.Stat(keptName)
			require.ErrorIs(t, err, fs.ErrNotExist)
		})
	}
}

func TestArchiveOfAnotherLedgerIsRefusedWithoutItsManifest(t *testing.T) {
	memory := vfs.NewMem()
	require.NoError(t, appendBlocks(t, openStore(t, memory), blocks).Close())
	require.NoError(t, memory.Remove("archive/"+layout.ManifestName))
	_, err := archivestore.Open(memory, "archive", protocol.LedgerIdentity{NetworkID: chain.Identity.NetworkID, LedgerID: "osprey"})
	require.ErrorIs(t, err, archivestore.ErrOtherLedger)
	require.Equal(t, eventlog.Ranges{allHeights}, openStore(t, memory).GetSignedRanges())
}

func TestHeaderHasItsVotesWhileTheManifestIsLost(t *testing.T) {
	memory := vfs.NewMem()
	require.NoError(t, appendBlocks(t, openStore(t, memory), blocks[:9]).Close())
	require.NoError(t, memory.Remove("archive/"+layout.ManifestName))
	store, err := archivestore.Open(memory, "archive", chain.Identity)
	require.NoError(t, err)
	header, err := store.GetSignedHeader(7)
	require.NoError(t, err)
	require.True(t, slices.Equal(blocks[6].Header.Encode(), header), "the header has no votes")
}

// A periodic copy gets the manifest of a node that has just lost its history, and keeps the earlier segments.
func TestFillCopiesBlocksThatTheManifestOfAMirrorOmits(t *testing.T) {
	reference := appendBlocks(t, openStore(t, vfs.NewMem()), blocks)
	directory := t.TempDir()
	original, err := archivestore.Open(vfs.Default, directory, chain.Identity)
	require.NoError(t, err)
	require.NoError(t, original.SetFirstHeight(1))
	require.NoError(t, appendBlocks(t, original, blocks).Close())
	for _, manifest := range [][]byte{readFile(t, openStore(t, vfs.NewMem()), layout.ManifestName), nil} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, layout.ManifestName), manifest, 0o600))
		store := openStore(t, vfs.NewMem())
		require.NoError(t, store.FillBeyondClaims(t.Context(), newReader(archive.NewDirectorySource(directory)), chain.Anchor, allHeights))
		requireComplete(t, store, reference)
	}
}

func TestStoreSealRepairsADamagedTree(t *testing.T) {
	upgraded := archivetest.NewChain(archivetest.Options{ActivationHeight: 80})
	stored := upgraded.AppendBlocks(82)
	var builder archive.SealBuilder
	for _, block := range stored[:upgraded.Anchor.GetLastOldHeight()] {
		builder.AddLeaf(protocol.BlockLeaf{Height: block.Header.Height(), BlockHash: block.Header.Hash()})
	}
	upgraded.Anchor.Seal = builder.GetSeal()
	leafName, _ := layout.GetSealTree(upgraded.Anchor.Seal).LocateNode(0, 0)
	for _, name := range []string{leafName, layout.FormatSealIndexName(upgraded.Anchor.Seal)} {
		memory := vfs.NewMem()
		var contents [2][]byte
		for startIndex := range contents {
			store, err := archivestore.Open(memory, "archive", upgraded.Identity)
			require.NoError(t, err)
			require.NoError(t, appendBlocks(t, store, stored).StoreSeal(t.Context(), newReader(), upgraded.Anchor))
			require.NoError(t, store.Close())
			contents[startIndex] = readFile(t, store, name)
			writeFile(t, memory, name, []byte("{}"))
		}
		require.True(t, slices.Equal(contents[0], contents[1]), "%s differs", name)
	}
}

func TestFillRefusesTheFirstBlockOfTheAccumulatorWithoutItsVotes(t *testing.T) {
	upgraded := archivetest.NewChain(archivetest.Options{ActivationHeight: 5})
	signed := upgraded.AppendBlocks(9)
	firstHeight := upgraded.Anchor.Accumulator.FirstHeight
	stripped := slices.Clone(signed)
	stripped[firstHeight-1] = &archive.Block{Header: signed[firstHeight-1].Header.RemoveVotes(), Events: signed[firstHeight-1].Events}
	var stores []*archivestore.Store
	for _, stored := range [][]*archive.Block{nil, stripped, signed} {
		store, err := archivestore.Open(vfs.NewMem(), "archive", upgraded.Identity)
		require.NoError(t, err)
		require.NoError(t, store.SetFirstHeight(firstHeight))
		stores = append(stores, appendBlocks(t, store, stored))
	}
	require.NoError(t, stores[0].Fill(t.Context(), newReader(stores[1], stores[2]), upgraded.Anchor, eventlog.HeightRange{First: 1, Last: 9}))
	header, err := stores[0].GetSignedHeader(firstHeight)
	require.NoError(t, err)
	require.True(t, slices.Equal(signed[firstHeight-1].Header.Encode(), header), "the header has no votes")
}

func TestArchiveOpensAfterAnyFlippedBitInItsManifest(t *testing.T) {
	memory := vfs.NewMem()
	store := appendBlocks(t, openStore(t, memory), blocks[:3])
	require.NoError(t, store.Close())
	intact := readFile(t, store, layout.ManifestName)
	manifest, err := archive.ReadManifest(t.Context(), store, chain.Identity)
	require.NoError(t, err)
	withoutChecksum, err := json.Marshal(manifest) // Release 0.4.0 wrote this form.
	require.NoError(t, err)
	for _, encoded := range [][]byte{intact, withoutChecksum} {
		for bitIndex := range 8 * len(encoded) {
			damaged := slices.Clone(encoded)
			damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
			writeFile(t, memory, layout.ManifestName, damaged)
			store := openStore(t, memory)
			require.NoError(t, store.Close())
			require.Equal(t, string(intact), string(readFile(t, store, layout.ManifestName)))
		}
	}
}
