package archive_test

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/archivetest"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func (h history) newCheck(subject archive.Source, others ...archive.Source) archive.Check {
	return archive.Check{Options: archive.ReaderOptions{Identity: h.Identity, Sources: others, CheckCommit: h.CheckCommit}, Subject: subject, Anchor: h.Anchor}
}

func listFaults(t *testing.T, check archive.Check) (names []string) {
	report, err := check.Run(t.Context())
	require.NoError(t, err)
	for _, fault := range report.Faults {
		names = append(names, fault.Name)
	}
	return names
}

func TestCheckNamesEachFaultyFileOnce(t *testing.T) {
	h := buildHistory(archivetest.Options{ActivationHeight: 20, TransfersPerBlock: 1}, testBlockCount)
	honest := h.buildStore(t, allHeights)
	require.Empty(t, listFaults(t, h.newCheck(honest)))

	leafName, _ := layout.AccumulatorTree.LocateNode(0, 0)
	parentName, _ := layout.AccumulatorTree.LocateNode(layout.LevelStride, 0)
	missingName := layout.Blocks.FormatSegmentName(1, layout.SealedSuffix)
	changedNames := []string{
		secondSegmentName, layout.Blocks.FormatSegmentName(testBlockCount, layout.PartialSuffix),
		layout.Commits.FormatSegmentName(200, layout.SealedSuffix), leafName, parentName,
	}
	mirror := replaceFile(honest, missingName, nil)
	for _, name := range changedNames {
		content := readFile(t, honest, name)
		content[len(content)*3/4] ^= 1
		mirror = replaceFile(mirror, name, content)
	}
	require.ElementsMatch(t, append(changedNames, missingName), listFaults(t, h.newCheck(mirror, honest)))
	require.Equal(t, []string{layout.ManifestName}, listFaults(t, h.newCheck(replaceFile(honest, layout.ManifestName, nil))))
}

func TestCheckNamesAReplacedSegment(t *testing.T) {
	options := archivetest.Options{ActivationHeight: 1, TransfersPerBlock: 1}
	h := buildHistory(options, testBlockCount)
	honest := h.buildStore(t, allHeights)
	options.Seed = 1
	fork := buildHistory(options, testBlockCount).buildStore(t, allHeights)
	options.Network = "other"
	foreign := buildHistory(options, testBlockCount).buildStore(t, allHeights)
	for _, series := range []layout.Series{layout.Blocks, layout.Commits} {
		name := series.FormatSegmentName(layout.SegmentBlocks+1, layout.SealedSuffix)
		intact := readFile(t, honest, name)
		for fault, content := range map[string][]byte{
			"missing":         nil,
			"empty":           {},
			"truncated":       intact[:len(intact)-1],
			"swapped":         readFile(t, honest, series.FormatSegmentName(1, layout.SealedSuffix)),
			"fork":            readFile(t, fork, name),
			"another network": readFile(t, foreign, name),
		} {
			require.Equal(t, []string{name}, listFaults(t, h.newCheck(replaceFile(honest, name, content), honest)), fault)
		}
	}
}

func TestCheckAcceptsAStaleCopyUpToItsEnd(t *testing.T) {
	h := buildHistory(archivetest.Options{ActivationHeight: 1}, testBlockCount)
	check := h.newCheck(h.buildStore(t, eventlog.HeightRange{First: 1, Last: 200}), h.buildStore(t, allHeights))
	report, err := check.Run(t.Context())
	require.NoError(t, err)
	require.Equal(t, &archive.CheckReport{Heights: eventlog.HeightRange{First: 1, Last: 200}, BlockCount: 200}, report)
	check.Heights.Last = 201
	require.Contains(t, listFaults(t, check), layout.Blocks.FormatSegmentName(201, layout.PartialSuffix))
}

func TestCheckBlamesNoFileForAnOutage(t *testing.T) {
	h := buildHistory(archivetest.Options{ActivationHeight: 1}, testBlockCount)
	honest := h.buildStore(t, allHeights)
	_, err := h.newCheck(sourceFunc(func(ctx context.Context, name string, offset, size int64) ([]byte, error) {
		if name == secondSegmentName {
			return nil, errors.New("connection reset")
		}
		return honest.ReadRange(ctx, name, offset, size)
	})).Run(t.Context())
	require.ErrorIs(t, err, archive.ErrUnavailable)
}

func TestSealVerifiesBlocksBelowAGapWithoutTheirValidators(t *testing.T) {
	options := archivetest.Options{ActivationHeight: 250}
	h := buildHistory(options, testBlockCount)
	sealed := eventlog.Ranges{{First: 3, Last: 50}, {First: 61, Last: 248}}
	var builder archive.SealBuilder
	var leafHashes []protocol.Hash
	for _, block := range h.blocks {
		if leaf := (protocol.BlockLeaf{Height: block.Header.Height(), BlockHash: block.Header.Hash()}); sealed.Contains(leaf.Height) {
			builder.AddLeaf(leaf)
			leafHashes = append(leafHashes, leaf.Hash())
		}
	}
	h.Anchor.Seal = builder.GetSeal()
	require.Equal(t, protocol.HistorySeal{LeafCount: sealed.Count(), Root: protocol.ComputeMerkleRoot(leafHashes)}, h.Anchor.Seal)

	stored := sealed.Union(eventlog.HeightRange{First: 249, Last: testBlockCount})
	store := h.buildStore(t, stored...)
	require.NoError(t, store.StoreSeal(t.Context(), h.newReader(), h.Anchor))
	// A node with more blocks learns the sealed heights from another, and one with fewer cannot compute the tree.
	larger := h.buildStore(t, allHeights)
	require.ErrorIs(t, larger.StoreSeal(t.Context(), h.newReader(), h.Anchor), archive.ErrUnavailable)
	require.NoError(t, larger.StoreSeal(t.Context(), h.newReader(store), h.Anchor))
	require.ErrorIs(t, h.buildStore(t, stored[1:]...).StoreSeal(t.Context(), h.newReader(store), h.Anchor), archive.ErrUnavailable)

	options.Seed = 1
	fork := buildHistory(options, testBlockCount).buildStore(t, allHeights)
	indexName := layout.FormatSealIndexName(h.Anchor.Seal)
	shiftedIndex := replaceFile(store, indexName, slices.Concat([]byte(`{"blocks":[[2,49]`), readFile(t, store, indexName)[len(`{"blocks":[[3,50]`):]))
	h.requireScan(t, h.newReader(fork, shiftedIndex, store), sealed[0])
	for _, height := range []uint64{3, 50, 61, 248} {
		leaf := protocol.BlockLeaf{Height: height, BlockHash: h.blocks[height-1].Header.Hash()}
		path, err := h.newReader(larger).ProveBlock(t.Context(), h.Anchor, leaf)
		require.NoError(t, err)
		require.NoError(t, h.Anchor.Accumulator.VerifySealedBlock(h.Anchor.Seal, leaf, path))
	}

	report, err := h.newCheck(store).Run(t.Context())
	require.NoError(t, err)
	require.Empty(t, report.Faults)
	require.Equal(t, stored.Complement(allHeights), report.OldGaps)
	leafName, _ := layout.GetSealTree(h.Anchor.Seal).LocateNode(0, 0)
	for _, name := range []string{indexName, leafName} {
		require.Equal(t, []string{name}, listFaults(t, h.newCheck(replaceFile(store, name, []byte("{}")), store)))
	}
	// No restore from this copy could verify the blocks below its gap.
	require.Equal(t, []string{indexName}, listFaults(t, h.newCheck(replaceFile(store, indexName, nil), store)))
	lacking := h.buildStore(t, stored[1:]...)
	require.Equal(t, []string{layout.Blocks.FormatSegmentName(1, layout.PartialSuffix)}, listFaults(t, h.newCheck(lacking, store)))
}

// A gateway that has lost its history cannot use blocks without their commits.
func TestCheckNamesCommitsThatTheManifestOmits(t *testing.T) {
	h := buildHistory(archivetest.Options{ActivationHeight: 200}, testBlockCount)
	unsigned := h.buildStore(t, eventlog.HeightRange{First: 1, Last: 2 * layout.SegmentBlocks})
	for _, block := range h.blocks[2*layout.SegmentBlocks:] {
		require.NoError(t, unsigned.Append(&archive.Block{Header: block.Header.RemoveVotes(), Events: block.Events}))
	}
	require.Equal(t, []string{layout.Commits.FormatSegmentName(testBlockCount, layout.SealedSuffix)}, listFaults(t, h.newCheck(unsigned)))
}

func TestCheckNamesMissingAndDamagedCopiedBatches(t *testing.T) {
	h := buildHistory(archivetest.Options{ActivationHeight: 20, TransfersPerBlock: 2}, 30)
	store := h.buildStore(t, eventlog.HeightRange{First: 2, Last: 30})
	var batches []*protocol.BatchSent
	var names []string
	for _, block := range h.blocks[:5] {
		event, err := protocol.DecodeEvent(protocol.EventBatchSent, block.Events[1].Body)
		require.NoError(t, err)
		sent := event.(*protocol.BatchSent)
		require.NoError(t, store.PutCopiedBatch(sent))
		batches, names = append(batches, sent), append(names, layout.FormatCopiedBatchName(sent.Batch.SourceHeight, sent.Batch.BatchID))
	}
	require.NoError(t, store.Sync())
	report, err := h.newCheck(store).Run(t.Context())
	require.NoError(t, err)
	require.Empty(t, report.Faults)
	require.Equal(t, names[:1], report.UnprovenBatchNames, "only the missing block settles the first batch")

	changed := protocol.BatchSent{Batch: batches[3].Batch, Packets: batches[0].Packets}
	forged := protocol.BatchSent{Batch: batches[4].Batch, Packets: batches[0].Packets}
	forged.Batch.PacketsRoot, err = forged.Batch.ComputePacketsRoot(forged.Packets)
	require.NoError(t, err)
	var mirror archive.Source = store
	for index, content := range [][]byte{
		nil, readFile(t, store, names[1])[:50], readFile(t, store, names[0]), protocol.EncodeEvent(&changed).Body, protocol.EncodeEvent(&forged).Body,
	} {
		mirror = replaceFile(mirror, names[index], content)
	}
	require.Equal(t, names, listFaults(t, h.newCheck(mirror, store)))
	require.Equal(t, []string{layout.CopiedBatchListName}, listFaults(t, h.newCheck(replaceFile(store, layout.CopiedBatchListName, nil))))
}

// replaceManifest returns source with a changed manifest.
func (h history) replaceManifest(t *testing.T, source archive.Source, change func(*layout.Manifest)) archive.Source {
	manifest, err := archive.ReadManifest(t.Context(), source, h.Identity)
	require.NoError(t, err)
	change(manifest)
	encoded, err := json.Marshal(manifest)
	require.NoError(t, err)
	return replaceFile(source, layout.ManifestName, encoded)
}

// A periodic copy gets the manifest of a node that has lost its history, and keeps the earlier segments.
func TestCheckNamesCommitsOfHeightsThatTheManifestOmits(t *testing.T) {
	h := buildHistory(archivetest.Options{ActivationHeight: 1}, testBlockCount)
	mirror := h.replaceManifest(t, h.buildStore(t, allHeights), func(manifest *layout.Manifest) {
		manifest.Blocks[0].First, manifest.Commits[0].First = 200, 200
	})
	require.Empty(t, listFaults(t, h.newCheck(mirror)))
	name := layout.Commits.FormatSegmentName(1, layout.SealedSuffix)
	require.Equal(t, []string{name}, listFaults(t, h.newCheck(replaceFile(mirror, name, nil))))
}

func TestCheckTakesNoHeightAboveTheCopyForAnOldGap(t *testing.T) {
	for _, activationHeight := range []uint64{0, 40} {
		h := buildHistory(archivetest.Options{ActivationHeight: activationHeight}, 50)
		check := h.newCheck(h.buildStore(t, eventlog.HeightRange{First: 1, Last: 20}), h.buildStore(t, eventlog.HeightRange{First: 1, Last: 50}))
		check.Heights.Last = 30
		require.Equal(t, []string{layout.Blocks.FormatSegmentName(1, layout.PartialSuffix)}, listFaults(t, check))
		check.Heights.Last = 1000
		_, err := check.Run(t.Context())
		require.ErrorIs(t, err, archive.ErrUnavailable)
	}
}

func TestFirstBlockOfVersion4IsNotBeforeTheAccumulator(t *testing.T) {
	h := buildHistory(archivetest.Options{ActivationHeight: 1}, 1)
	for _, version := range []protocol.Version{protocol.Version3, protocol.Version4} {
		anchor, err := archive.BuildAnchor(func(key []byte) (*lightclient.Header, []byte, error) {
			if slices.Equal(key, protocol.BuildVersionKey()) {
				return h.Anchor.Header, protocol.AppendUpgrade(nil, protocol.Upgrade{Version: version, ActivationHeight: 1}), nil
			}
			return h.Anchor.Header, nil, nil
		})
		require.NoError(t, err)
		require.Equal(t, version < protocol.Version4, anchor.IsBeforeAccumulator(1))
	}
}

func TestCheckRefusesAnArchiveThatIsStillConverting(t *testing.T) {
	h := buildHistory(archivetest.Options{ActivationHeight: 40}, 50)
	store := h.buildStore(t, eventlog.HeightRange{First: 21, Last: 50})
	store.DeclareConverting(eventlog.Ranges{{First: 1, Last: 30}})
	check := h.newCheck(store)
	_, err := check.Run(t.Context())
	require.ErrorIs(t, err, archive.ErrUnavailable)
	require.ErrorContains(t, err, "still converting heights 1 to 30")
	check.Heights.First = 31
	require.Empty(t, listFaults(t, check))
}

func TestCheckNamesADamagedHashThatIsAPeak(t *testing.T) {
	const blockCount = layout.GroupSize + 5
	h := buildHistory(archivetest.Options{ActivationHeight: 1}, blockCount)
	honest := h.buildStore(t, eventlog.HeightRange{First: 1, Last: blockCount})
	require.Empty(t, listFaults(t, h.newCheck(honest)))
	name, _ := layout.AccumulatorTree.LocateNode(layout.LevelStride, 0)
	content := readFile(t, honest, name)
	content[0] ^= 1
	require.Equal(t, []string{name}, listFaults(t, h.newCheck(replaceFile(honest, name, content), honest)))
}
