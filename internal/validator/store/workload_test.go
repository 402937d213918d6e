package store

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// The workload is a function of the height alone, so that any recovered store can be checked.
// testdata/version1 holds its output: changing it requires a new fixture.
const (
	testDirectory      = "data"
	testBlockInterval  = 10 * time.Second // bodies get 3 blocks of grace
	checkpointInterval = 5
)

func buildOptions(filesystem vfs.FS, retentionBlocks int) Options {
	return Options{Directory: testDirectory, FS: filesystem, BlockInterval: testBlockInterval, Retention: time.Duration(retentionBlocks) * testBlockInterval}
}

func openStore(t testing.TB, options Options) *Store {
	t.Helper()
	s, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func buildBody(label string, height uint64) (protocol.Hash, []byte) {
	body := bytes.Repeat(fmt.Appendf(nil, "%12s %06d;", label, height), 64)
	return protocol.HashBytes(body), body
}

func buildBlock(height uint64) *LoggedBlock {
	return &LoggedBlock{
		Height:              height,
		Time:                time.Unix(1_800_000_000+int64(height), 123).UTC(),
		Proposer:            []byte{byte(height)},
		Items:               [][]byte{fmt.Appendf(nil, "item %d", height), []byte("trailer")},
		SignedHeader:        fmt.Appendf(nil, "header %d", height),
		ChangesValidatorSet: height%7 == 0,
	}
}

func buildHeaderOnlyBlock(height uint64) *LoggedBlock {
	return &LoggedBlock{Height: height, SignedHeader: buildBlock(height).SignedHeader}
}

func buildTransactionID(height uint64, index int) protocol.Hash {
	return protocol.HashBytes(fmt.Appendf(nil, "transaction %d/%d", height, index))
}

func buildEvents(height uint64) []protocol.EncodedEvent {
	batchID := protocol.BatchID{BatchIndex: height}
	return []protocol.EncodedEvent{
		protocol.EncodeEvent(&protocol.TransactionsIncluded{Transactions: []protocol.IncludedTransaction{
			{ID: buildTransactionID(height, 0), Kind: protocol.OperationTransfer, BatchID: batchID},
			{ID: buildTransactionID(height, 1), Kind: protocol.OperationOpenChannel},
		}}),
		protocol.EncodeEvent(&protocol.BatchSent{Batch: protocol.BatchHeader{BatchID: batchID, PacketCount: 1}, Packets: []byte("packets")}),
	}
}

func buildState(height uint64) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "state %06d;", height), 400)
}

func newStateWriter(height uint64) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := output.Write(buildState(height))
		return err
	}
}

// confirmedState is what the store has reported as durable.
type confirmedState struct{ bodyHeight, blockHeight, checkpointHeight uint64 }

// finalizeBlock makes the calls of a validator for one height, and reports each confirmation.
// Every third group of heights also gets a body that is never finalized, which forces a rewrite.
func finalizeBlock(s *Store, height uint64, confirm func(func(*confirmedState))) error {
	digest, body := buildBody("finalized", height)
	block := buildBlock(height)
	block.BodyDigests = []protocol.Hash{digest}
	if height/3%3 == 0 {
		_ = s.PutBody(buildBody("unfinalized", height)) // A failure is sticky.
	}
	_ = s.PutBody(digest, body)
	if err := s.SyncBodies(block.BodyDigests); err != nil {
		return err
	}
	confirm(func(state *confirmedState) { state.bodyHeight = height })
	if err := s.AppendBlock(block); err != nil {
		return err
	}
	confirm(func(state *confirmedState) { state.blockHeight = height })
	if err := s.AppendEvents(height, buildEvents(height)); err != nil {
		return err
	}
	if height%checkpointInterval == 0 {
		if err := s.WriteCheckpoint(height, newStateWriter(height)); err != nil {
			return err
		}
		confirm(func(state *confirmedState) { state.checkpointHeight = height })
	}
	return s.runMaintenance()
}

func finalizeBlocks(t testing.TB, s *Store, lastHeight uint64) {
	t.Helper()
	for height := s.LatestHeight() + 1; height <= lastHeight; height++ {
		require.NoError(t, finalizeBlock(s, height, func(func(*confirmedState)) {}))
	}
}

// replayLog does what a restarting validator does: it reads the newest checkpoint and appends the
// events of every later block.
func replayLog(t testing.TB, s *Store) {
	t.Helper()
	checkpointHeight := s.getCheckpointHeight()
	if checkpointHeight > 0 {
		require.Equal(t, buildState(checkpointHeight), readCheckpoint(t, s, checkpointHeight))
		require.LessOrEqual(t, s.EarliestHeight(), checkpointHeight)
	}
	for height := checkpointHeight + 1; height <= s.LatestHeight(); height++ {
		require.NoError(t, s.AppendEvents(height, buildEvents(height)))
		verifyHeight(t, s, height)
	}
}

func readCheckpoint(t testing.TB, s *Store, height uint64) []byte {
	t.Helper()
	checkpoint, err := s.OpenCheckpoint(height)
	require.NoError(t, err)
	defer checkpoint.Close()
	state, err := io.ReadAll(checkpoint)
	require.NoError(t, err)
	return state
}

// verifyStore checks every height that the store claims to hold.
func verifyStore(t testing.TB, s *Store) {
	t.Helper()
	require.NoError(t, s.runMaintenance())
	retained, lastHeight := s.history.GetRanges()
	require.Equal(t, s.LatestHeight(), lastHeight)
	require.Empty(t, retained.Complement(eventlog.HeightRange{First: s.EarliestHeight() + 1, Last: lastHeight}))
	for _, heights := range retained {
		for height := heights.First; height <= heights.Last; height++ {
			verifyHeight(t, s, height)
		}
	}
}

// fillGaps stores what peers would supply.
func fillGaps(s *Store) error {
	for _, gap := range s.ListHistoryGaps() {
		var blocks []FetchedBlock
		for height := gap.First; height <= gap.Last; height++ {
			blocks = append(blocks, FetchedBlock{*buildHeaderOnlyBlock(height), buildEvents(height)})
		}
		if err := s.FillHistoryGap(blocks); err != nil {
			return err
		}
	}
	return s.runMaintenance()
}

func verifyHeight(t testing.TB, s *Store, height uint64) {
	t.Helper()
	block, err := s.GetBlock(height)
	require.NoError(t, err)
	require.Equal(t, buildBlock(height).SignedHeader, block.SignedHeader)
	if isFetched := height <= s.EarliestHeight() && len(block.Items) == 0; !isFetched {
		require.Equal(t, buildBlock(height), block)
		verifyBody(t, s, "finalized", height)
	}

	events := buildEvents(height)
	bodies, err := s.ReadEventBodies(height, []int{0, 1})
	require.NoError(t, err)
	require.Equal(t, [][]byte{events[0].Body, events[1].Body}, bodies)

	execution, _, err := s.FindTransaction(buildTransactionID(height, 0))
	require.NoError(t, err)
	require.Equal(t, &eventlog.Execution{Height: height, EventIndexes: []int{0, 1}}, execution)
	positions, _, err := s.FindBatchEvents(protocol.EventBatchSent, protocol.BatchID{BatchIndex: height})
	require.NoError(t, err)
	require.Equal(t, []eventlog.EventPosition{{Height: height, EventIndex: 1}}, positions)
}

func verifyBody(t testing.TB, s *Store, label string, height uint64) {
	t.Helper()
	digest, expected := buildBody(label, height)
	body, err := s.GetBody(digest)
	require.NoError(t, err, "%s body of height %d", label, height)
	require.Equal(t, expected, body)
}

// measureFiles returns the paths and the total size of the files in the given subdirectories.
func measureFiles(t testing.TB, filesystem vfs.FS, subdirectories ...string) (paths []string, byteCount int64) {
	t.Helper()
	for _, subdirectory := range subdirectories {
		names, err := filesystem.List(filesystem.PathJoin(testDirectory, subdirectory))
		require.NoError(t, err)
		for _, name := range names {
			path := filesystem.PathJoin(testDirectory, subdirectory, name)
			info, err := filesystem.Stat(path)
			require.NoError(t, err)
			nestedPaths, size := []string{path}, info.Size()
			if info.IsDir() {
				nestedPaths, size = measureFiles(t, filesystem, filesystem.PathJoin(subdirectory, name))
			}
			paths, byteCount = append(paths, nestedPaths...), byteCount+size
		}
	}
	return paths, byteCount
}
