package archive_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/flate"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/archive/archivetest"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// testBlockCount gives two sealed segments and a partial one.
const testBlockCount = 2*layout.SegmentBlocks + 40

var allHeights = eventlog.HeightRange{First: 1, Last: testBlockCount}

type history struct {
	*archivetest.Chain
	blocks []*archive.Block
}

func buildHistory(options archivetest.Options, blockCount int) history {
	chain := archivetest.NewChain(options)
	return history{chain, chain.AppendBlocks(blockCount)}
}

// buildStore returns a store with the blocks of ranges.
func (h history) buildStore(t testing.TB, ranges ...eventlog.HeightRange) *archivestore.Store {
	store, err := archivestore.Open(vfs.NewMem(), "archive", h.Identity)
	require.NoError(t, err)
	require.NoError(t, store.SetFirstHeight(h.Anchor.Accumulator.FirstHeight))
	for _, heights := range ranges {
		for _, block := range h.blocks[heights.First-1 : heights.Last] {
			require.NoError(t, store.Append(block))
		}
	}
	return store
}

func (h history) newReader(sources ...archive.Source) *archive.Reader {
	return archive.NewReader(archive.ReaderOptions{Identity: h.Identity, Sources: sources})
}

// scan returns the number of blocks that reader returned, after checking that each is the finalized one.
func (h history) scan(t testing.TB, reader *archive.Reader, heights eventlog.HeightRange) (blockCount uint64, err error) {
	err = reader.ScanBlocks(t.Context(), h.Anchor, heights, protocol.ListEventKinds(), func(block *archive.Block) error {
		expected := h.blocks[heights.First+blockCount-1]
		require.Equal(t, expected.Header.RemoveVotes().Encode(), block.Header.RemoveVotes().Encode())
		require.Equal(t, expected.Events, block.Events)
		require.Equal(t, expected.EntriesHashes, block.EntriesHashes)
		blockCount++
		return nil
	})
	return blockCount, err
}

func (h history) requireScan(t testing.TB, reader *archive.Reader, heights eventlog.HeightRange) {
	t.Helper()
	blockCount, err := h.scan(t, reader, heights)
	require.NoError(t, err)
	require.Equal(t, heights.Last-heights.First+1, blockCount)
}

// sourceFunc is a mirror that a test controls.
type sourceFunc func(ctx context.Context, name string, offset, size int64) ([]byte, error)

func (f sourceFunc) ReadRange(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	return f(ctx, name, offset, size)
}

func (sourceFunc) String() string { return "mirror" }

func readFile(t testing.TB, source archive.Source, name string) []byte {
	content, err := source.ReadRange(context.Background(), name, 0, 64<<20)
	require.NoError(t, err)
	return content
}

// replaceFile returns source with other content for one file. Nil content removes it.
func replaceFile(source archive.Source, replacedName string, content []byte) archive.Source {
	return sourceFunc(func(ctx context.Context, name string, offset, size int64) ([]byte, error) {
		if name != replacedName {
			return source.ReadRange(ctx, name, offset, size)
		} else if content == nil {
			return nil, fs.ErrNotExist
		}
		return archive.ReadFileRange(bytes.NewReader(content), offset, size)
	})
}

func countTraffic(source archive.Source, requestCount, byteCount *atomic.Int64) archive.Source {
	return sourceFunc(func(ctx context.Context, name string, offset, size int64) ([]byte, error) {
		content, err := source.ReadRange(ctx, name, offset, size)
		requestCount.Add(1)
		byteCount.Add(int64(len(content)))
		return content, err
	})
}

var secondSegmentName = layout.Blocks.FormatSegmentName(layout.SegmentBlocks+1, layout.SealedSuffix)

func TestScanReturnsEveryBlockOverHTTP(t *testing.T) {
	for name, activationHeight := range map[string]uint64{"genesis at version 4": 1, "upgraded": 150, "before version 4": 0} {
		t.Run(name, func(t *testing.T) {
			h := buildHistory(archivetest.Options{ActivationHeight: activationHeight, TransfersPerBlock: 12}, testBlockCount)
			server := httptest.NewServer(h.buildStore(t, allHeights))
			defer server.Close()
			h.requireScan(t, h.newReader(archive.NewHTTPSource(server.URL, server.Client())), allHeights)
			for _, height := range []uint64{1, 128, 129, 148, 149, 150, testBlockCount - 1, testBlockCount} {
				block, err := h.newReader(archive.NewHTTPSource(server.URL, server.Client())).ReadBlock(t.Context(), h.Anchor, height, nil)
				require.NoError(t, err)
				require.Equal(t, h.blocks[height-1].Header.Hash(), block.Header.Hash())
				require.Equal(t, activationHeight == 0 || height < activationHeight, block.Header.HasVotes(), "height %d", height)
			}
		})
	}
}

func TestLargeBlockDownloadsOnlySelectedKinds(t *testing.T) {
	h := buildHistory(archivetest.Options{ActivationHeight: 1, TransfersPerBlock: 20_000}, 2)
	var requestCount, byteCount atomic.Int64
	reader := h.newReader(countTraffic(h.buildStore(t, eventlog.HeightRange{First: 1, Last: 2}), &requestCount, &byteCount))
	block, err := reader.ReadBlock(t.Context(), h.Anchor, 1, []protocol.EventKind{protocol.EventBatchSettled})
	require.NoError(t, err)
	for index, event := range h.blocks[0].Events {
		if event.Kind != protocol.EventBatchSettled {
			event.Body = nil
		}
		require.Equal(t, event, block.Events[index])
	}
	require.Less(t, byteCount.Load(), int64(20_000))
	h.requireScan(t, reader, eventlog.HeightRange{First: 1, Last: 2})
}

// buildBomb returns segment with the first body of its first block replaced by a stream that inflates to 64 MiB.
func buildBomb(t *testing.T, segment []byte, claimedSize uint64) []byte {
	table, err := layout.DecodeTable(segment, layout.SegmentBlocks+1)
	require.NoError(t, err)
	extent := &table.Extents[0]
	head, err := layout.DecodeHead(segment[extent.Offset:][:extent.HeadSize], table.FirstHeight, *extent)
	require.NoError(t, err)
	var bomb bytes.Buffer
	compressor, err := flate.NewWriter(&bomb, flate.BestSpeed)
	require.NoError(t, err)
	_, err = compressor.Write(make([]byte, 64<<20))
	require.NoError(t, errors.Join(err, compressor.Close()))
	record := protocol.AppendUvarint(protocol.AppendBytes(protocol.AppendUvarint(nil, table.FirstHeight), head.Header), uint64(len(head.Events)))
	for index, event := range head.Events {
		record = append(append(append(record, byte(event.Kind)), event.BodyHash[:]...), head.EntriesHashes[index][:]...)
		record = protocol.AppendBatchID(protocol.AppendUvarint(protocol.AppendUvarint(record, claimedSize), uint64(bomb.Len())), event.BatchID)
	}
	record = binary.BigEndian.AppendUint32(record, crc32.Checksum(record, crc32.MakeTable(crc32.Castagnoli)))
	*extent = layout.Extent{Offset: int64(len(segment)), HeadSize: int64(len(record)), BodiesSize: int64(bomb.Len() * len(head.Events))}
	return slices.Concat(table.Encode(), segment[layout.TableSize:], record, bytes.Repeat(bomb.Bytes(), len(head.Events)))
}

func TestFaultyMirrorGivesRightAnswerOrRetryableError(t *testing.T) {
	options := archivetest.Options{ActivationHeight: 1, TransfersPerBlock: 12}
	h := buildHistory(options, testBlockCount)
	honest := h.buildStore(t, allHeights)
	segment := readFile(t, honest, secondSegmentName)
	options.Seed = 1
	fork := buildHistory(options, testBlockCount)
	options.Network = "other"
	withForgedEvents := history{h.Chain, slices.Clone(h.blocks)}
	withForgedEvents.blocks[200] = &archive.Block{Header: h.blocks[200].Header, Events: fork.blocks[200].Events}
	withOmittedEvent := history{h.Chain, slices.Clone(h.blocks)}
	withOmittedEvent.blocks[200] = &archive.Block{Header: h.blocks[200].Header, Events: h.blocks[200].Events[1:]}
	withForgedEntries := history{h.Chain, slices.Clone(h.blocks)}
	withForgedEntries.blocks[200] = &archive.Block{Header: h.blocks[200].Header, Events: h.blocks[200].Events, EntriesHashes: fork.blocks[200].EntriesHashes}
	for name, mirror := range map[string]archive.Source{
		"missing":            replaceFile(honest, secondSegmentName, nil),
		"empty":              replaceFile(honest, secondSegmentName, []byte{}),
		"truncated":          replaceFile(honest, secondSegmentName, segment[:len(segment)-1]),
		"swapped":            replaceFile(honest, secondSegmentName, readFile(t, honest, layout.Blocks.FormatSegmentName(1, layout.SealedSuffix))),
		"error page":         replaceFile(honest, secondSegmentName, bytes.Repeat([]byte("<html>"), 1000)),
		"segment of a fork":  replaceFile(honest, secondSegmentName, readFile(t, fork.buildStore(t, allHeights), secondSegmentName)),
		"bomb":               replaceFile(honest, secondSegmentName, buildBomb(t, segment, layout.MaxBodySize)),
		"bomb with its size": replaceFile(honest, secondSegmentName, buildBomb(t, segment, 64<<20)),
		"fork":               fork.buildStore(t, allHeights),
		"another network":    buildHistory(options, testBlockCount).buildStore(t, allHeights),
		"forged events":      withForgedEvents.buildStore(t, allHeights),
		"omitted event":      withOmittedEvent.buildStore(t, allHeights),
		"forged entries":     withForgedEntries.buildStore(t, allHeights),
		"stale":              h.buildStore(t, eventlog.HeightRange{First: 1, Last: 200}),
		"failing": sourceFunc(func(context.Context, string, int64, int64) ([]byte, error) {
			return nil, errors.New("connection reset")
		}),
	} {
		t.Run(name, func(t *testing.T) {
			blockCount, err := h.scan(t, h.newReader(mirror), allHeights)
			require.ErrorIs(t, err, archive.ErrUnavailable)
			unavailable, isBlockError := errors.AsType[*archive.UnavailableBlockError](err)
			require.True(t, isBlockError)
			require.Equal(t, blockCount+1, unavailable.Height)
			h.requireScan(t, h.newReader(mirror, honest), allHeights)
		})
	}
}

func TestChangedByteNeverChangesResult(t *testing.T) {
	h := buildHistory(archivetest.Options{ActivationHeight: 1, TransfersPerBlock: 12}, testBlockCount)
	honest := h.buildStore(t, allHeights)
	random := rand.New(rand.NewPCG(1, 2))
	hashesName, _ := layout.AccumulatorTree.LocateNode(0, 0)
	for _, name := range []string{secondSegmentName, hashesName} {
		content := readFile(t, honest, name)
		for range 60 {
			changed := slices.Clone(content)
			changed[random.IntN(min(len(changed), 3*layout.TableSize))] ^= 1 << random.IntN(8)
			if _, err := h.scan(t, h.newReader(replaceFile(honest, name, changed)), eventlog.HeightRange{First: 120, Last: 132}); err != nil {
				require.ErrorIs(t, err, archive.ErrUnavailable)
			}
		}
	}
}

func TestScanCombinesSourcesWithDifferentGaps(t *testing.T) {
	for _, activationHeight := range []uint64{0, 1, 150} {
		h := buildHistory(archivetest.Options{ActivationHeight: activationHeight}, testBlockCount)
		first := h.buildStore(t, eventlog.HeightRange{First: 1, Last: 10}, eventlog.HeightRange{First: 21, Last: 200})
		second := h.buildStore(t, eventlog.HeightRange{First: 11, Last: 20}, eventlog.HeightRange{First: 201, Last: testBlockCount})
		h.requireScan(t, h.newReader(first, second), allHeights)
	}
}

func TestSlowMirrorCostsOneTimeout(t *testing.T) {
	h := buildHistory(archivetest.Options{ActivationHeight: 1}, testBlockCount)
	delay := func(source archive.Source, duration time.Duration) archive.Source {
		return sourceFunc(func(ctx context.Context, name string, offset, size int64) ([]byte, error) {
			select {
			case <-time.After(duration):
				return source.ReadRange(ctx, name, offset, size)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
	}
	synctest.Test(t, func(t *testing.T) {
		honest := h.buildStore(t, allHeights)
		startedAt := time.Now()
		h.requireScan(t, h.newReader(delay(honest, time.Hour), honest), allHeights)
		require.Equal(t, 3*time.Second, time.Since(startedAt))

		h.requireScan(t, h.newReader(delay(honest, 10*time.Second)), eventlog.HeightRange{First: 1, Last: 3})
		_, err := h.scan(t, h.newReader(delay(honest, time.Hour)), allHeights)
		require.ErrorIs(t, err, archive.ErrUnavailable)
		require.ErrorContains(t, err, "timed out")
	})
}

func TestServerWithoutRangeRequestsIsNamed(t *testing.T) {
	h := buildHistory(archivetest.Options{ActivationHeight: 1}, testBlockCount)
	store := h.buildStore(t, allHeights)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Del("Range")
		store.ServeHTTP(writer, request)
	}))
	defer server.Close()
	_, err := h.scan(t, h.newReader(archive.NewHTTPSource(server.URL, server.Client())), allHeights)
	require.ErrorIs(t, err, archive.ErrUnavailable)
	require.ErrorContains(t, err, "ignores the Range header")
}

func TestMirrorCannotRedirectTheReader(t *testing.T) {
	var requestCount atomic.Int64
	target := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer target.Close()
	mirror := httptest.NewServer(http.RedirectHandler(target.URL, http.StatusFound))
	defer mirror.Close()
	source, err := archive.ParseSource(strings.Replace(mirror.URL, "//", "//user:secret@", 1), mirror.Client())
	require.NoError(t, err)
	_, err = source.ReadRange(t.Context(), layout.ManifestName, 0, 1)
	require.ErrorContains(t, err, "HTTP status 302")
	require.Zero(t, requestCount.Load())
	require.Equal(t, mirror.URL, source.String())
}

func TestProveBlockNeedsOneRequestPerStoredLevel(t *testing.T) {
	const blockCount = 4096 + 64 + 7
	h := buildHistory(archivetest.Options{ActivationHeight: 3}, blockCount)
	store := h.buildStore(t, eventlog.HeightRange{First: 1, Last: blockCount})
	for _, height := range []uint64{2, 3, 65, 66, 2000, 4097, 4098, 4161, 4162, blockCount - 2, blockCount - 1} {
		var requestCount, byteCount atomic.Int64
		leaf := protocol.BlockLeaf{Height: height, BlockHash: h.blocks[height-1].Header.Hash()}
		path, err := h.newReader(countTraffic(store, &requestCount, &byteCount)).ProveBlock(t.Context(), h.Anchor, leaf)
		require.NoError(t, err)
		require.NoError(t, h.Anchor.Accumulator.VerifyBlock(leaf, path))
		require.LessOrEqual(t, requestCount.Load(), int64(2))
		require.LessOrEqual(t, byteCount.Load(), int64(4096))
	}
	_, err := h.newReader(store).ProveBlock(t.Context(), h.Anchor, protocol.BlockLeaf{Height: 5, BlockHash: h.blocks[5].Header.Hash()})
	require.Error(t, err)
}

func TestBlockBelowOldGapNeedsTrustedCommit(t *testing.T) {
	options := archivetest.Options{ActivationHeight: 200}
	h := buildHistory(options, testBlockCount)
	belowGap := eventlog.HeightRange{First: 1, Last: 50}
	store := h.buildStore(t, belowGap, eventlog.HeightRange{First: 61, Last: testBlockCount})
	h.requireScan(t, h.newReader(store), eventlog.HeightRange{First: 61, Last: testBlockCount})
	_, err := h.scan(t, h.newReader(store), belowGap)
	require.ErrorIs(t, err, archive.ErrUnavailable)
	h.requireScan(t, archive.NewReader(archive.ReaderOptions{Identity: h.Identity, Sources: []archive.Source{store}, TrustCommit: h.CheckCommit}), belowGap)

	// The same keys sign the fork. From the accumulator's first height on, their signatures count for nothing.
	options.Seed = 1
	fork := buildHistory(options, testBlockCount).buildStore(t, allHeights)
	reader := archive.NewReader(archive.ReaderOptions{Identity: h.Identity, Sources: []archive.Source{fork, store}, TrustCommit: h.CheckCommit})
	h.requireScan(t, reader, eventlog.HeightRange{First: 199, Last: testBlockCount})
}

func TestScanCommitsRefusesForgedVotes(t *testing.T) {
	h := buildHistory(archivetest.Options{ActivationHeight: 1}, testBlockCount)
	forged := history{h.Chain, slices.Clone(h.blocks)}
	header := *h.blocks[9].Header
	header.Commit.Votes = []*lightclient.Vote{{Validator: header.Commit.Votes[0].Validator}}
	forged.blocks[9] = &archive.Block{Header: &header, Events: h.blocks[9].Events}
	sources := []archive.Source{forged.buildStore(t, allHeights), h.buildStore(t, allHeights)}
	reader := archive.NewReader(archive.ReaderOptions{Identity: h.Identity, Sources: sources, CheckCommit: h.CheckCommit})
	var headers []*lightclient.Header
	require.NoError(t, reader.ScanCommits(t.Context(), h.Anchor, allHeights, func(header *lightclient.Header) error {
		headers = append(headers, header)
		return nil
	}))
	require.Len(t, headers, testBlockCount)
	require.Equal(t, h.blocks[9].Header.Encode(), headers[9].Encode())
}

func TestScanContinuesWhileSegmentIsSealed(t *testing.T) {
	h := buildHistory(archivetest.Options{ActivationHeight: 1}, layout.SegmentBlocks)
	store := h.buildStore(t, eventlog.HeightRange{First: 1, Last: layout.SegmentBlocks - 1})
	sealing := sourceFunc(func(ctx context.Context, name string, offset, size int64) ([]byte, error) {
		if strings.HasSuffix(name, layout.PartialSuffix) && offset > 0 {
			require.NoError(t, store.Append(h.blocks[layout.SegmentBlocks-1]))
		}
		return store.ReadRange(ctx, name, offset, size)
	})
	h.requireScan(t, h.newReader(sealing), eventlog.HeightRange{First: 1, Last: 100})
}

func TestCopiedBatchIsVerifiedByItsRoot(t *testing.T) {
	h := buildHistory(archivetest.Options{TransfersPerBlock: 3}, 2)
	var batches []*protocol.BatchSent
	for _, block := range h.blocks {
		event, err := protocol.DecodeEvent(protocol.EventBatchSent, block.Events[1].Body)
		require.NoError(t, err)
		batches = append(batches, event.(*protocol.BatchSent))
	}
	honest, forged := h.buildStore(t), h.buildStore(t)
	require.NoError(t, honest.PutCopiedBatch(batches[0]))
	require.NoError(t, forged.PutCopiedBatch(&protocol.BatchSent{Batch: batches[0].Batch, Packets: batches[1].Packets}))
	_, err := h.newReader(forged).ReadCopiedBatch(t.Context(), batches[0].Batch)
	require.ErrorIs(t, err, archive.ErrUnavailable)
	sent, err := h.newReader(forged, honest).ReadCopiedBatch(t.Context(), batches[0].Batch)
	require.NoError(t, err)
	require.Equal(t, batches[0], sent)
}

func TestGroupOfHashesIsJoinedFromSourcesThatEachLackSome(t *testing.T) {
	h := buildHistory(archivetest.Options{ActivationHeight: 1}, testBlockCount)
	// No source has height 41, so parent hashes do not lead to the lower blocks.
	lower, upper := h.buildStore(t, eventlog.HeightRange{First: 1, Last: 40}), h.buildStore(t, eventlog.HeightRange{First: 42, Last: testBlockCount})
	require.NoError(t, upper.AppendCommit(h.blocks[40].Header))
	h.requireScan(t, h.newReader(lower, upper), eventlog.HeightRange{First: 1, Last: 40})
}
