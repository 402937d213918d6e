package payments

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
)

const (
	testDirectory = "data"
	// testSegmentSize gives a segment three pages, and its run two.
	testSegmentSize = 400
	// testBlockSize does not divide testSegmentSize, so blocks straddle segments.
	testBlockSize = 70
)

// testChain is a payment log whose records are a function of its value and their position.
type testChain byte

const mainChain, otherChain testChain = 0, 1

func (c testChain) buildRecord(position uint64) paymentlog.Record {
	var preimage [9]byte
	preimage[8] = byte(c)
	binary.BigEndian.PutUint64(preimage[:], position)
	digest := sha256.Sum256(preimage[:])
	clear(digest[:4]) // A customer can find keys with a common prefix.
	return paymentlog.NewRecord(paymentlog.Key(digest[:]), position/testBlockSize+1)
}

func (c testChain) buildKey(position uint64) paymentlog.Key {
	return new(c.buildRecord(position)).Key()
}

func (c testChain) buildRecords(first, end uint64) (records []paymentlog.Record) {
	for position := first; position < end; position++ {
		records = append(records, c.buildRecord(position))
	}
	return records
}

func (c testChain) computeHead(count uint64) paymentlog.Head {
	return paymentlog.Head{}.Extend(c.buildRecords(0, count))
}

func (c testChain) buildChunk(requested paymentlog.Range) paymentlog.Chunk {
	chunk := paymentlog.NewChunk(c.computeHead(requested.First).Hash)
	for _, record := range c.buildRecords(requested.First, requested.First+requested.Count) {
		chunk = chunk.AppendRecord(record)
	}
	return chunk
}

// testLog is a Log with a peer that has its chain.
type testLog struct {
	*Log
	t            testing.TB
	chain        testChain
	filesystem   vfs.FS
	appendedHead paymentlog.Head
	fetchedCount atomic.Uint64
}

func tryOpenLog(t testing.TB, filesystem vfs.FS) (*testLog, error) {
	d, err := disk.Open(filesystem, testDirectory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	log, err := Open(d, Options{segmentSize: testSegmentSize, maxBuiltRuns: 3})
	return &testLog{Log: log, t: t, filesystem: filesystem}, err
}

// openLog returns a log that the test closes at its end, unless it has done so earlier.
func openLog(t testing.TB, filesystem vfs.FS) *testLog {
	l, err := tryOpenLog(t, filesystem)
	require.NoError(t, err)
	t.Cleanup(l.closeAll)
	return l
}

func (l *testLog) closeAll() {
	if !l.isClosed {
		l.Close()
		_ = l.disk.Close() // Tests of I/O errors check those themselves.
	}
}

func (l *testLog) fetchChunks(_ context.Context, ranges []paymentlog.Range, accept func(paymentlog.Chunk) error) error {
	for _, requested := range ranges {
		l.fetchedCount.Add(requested.Count)
		if err := accept(l.chain.buildChunk(requested)); err != nil {
			return err
		}
	}
	return nil
}

func (l *testLog) restoreTo(count uint64) error {
	l.appendedHead = l.chain.computeHead(count)
	return l.Restore(l.t.Context(), l.appendedHead, l.fetchChunks)
}

// appendBlock appends up to testBlockSize records, but none beyond count.
func (l *testLog) appendBlock(count uint64) {
	records := l.chain.buildRecords(l.appendedHead.Count, min(l.appendedHead.Count+testBlockSize, count))
	l.appendedHead = l.appendedHead.Extend(records)
	l.Append(records, l.appendedHead)
}

// appendTo does the work of Run itself, so that the files are the same in every test run.
func (l *testLog) appendTo(count uint64) error {
	for l.appendedHead.Count < count {
		l.appendBlock(count)
		if err := l.drainQueue(); err != nil {
			return err
		}
		if err := (maintainer{l.Log, l.t.Context(), l.fetchChunks}).runMaintenance(); err != nil {
			return err
		}
	}
	return nil
}

// startRun runs the background work until the end of the test.
func (l *testLog) startRun(source Source) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- l.Run(ctx, source) }()
	l.t.Cleanup(func() {
		cancel()
		require.NoError(l.t, <-result)
	})
}

// requireRecords checks that the log finds exactly its first count records.
func (l *testLog) requireRecords(count uint64) {
	l.t.Helper()
	require.Equal(l.t, count, l.CountRecords())
	for position := range count + testSegmentSize {
		record := l.chain.buildRecord(position)
		if height, isFound := l.FindRecord(record.Key()); isFound != (position < count) || (isFound && height != record.Height()) {
			require.Failf(l.t, "wrong answer", "record %d of %d: found %t, height %d", position, count, isFound, height)
		}
	}
}

func (l *testLog) listFiles(directory string) []string {
	names, err := l.disk.ListFiles(directory)
	require.NoError(l.t, err)
	return names
}

// createLog returns the files of a log of count records.
func createLog(t testing.TB, chain testChain, count uint64) *vfs.MemFS {
	memory := vfs.NewCrashableMem()
	l := openLog(t, memory)
	l.chain = chain
	require.NoError(t, l.appendTo(count))
	require.NoError(t, l.Sync())
	l.closeAll()
	return memory
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, time.Millisecond)
}
