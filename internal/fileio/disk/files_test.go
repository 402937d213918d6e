package disk

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
)

// newFileDisk returns a Disk in memory that has no database.
func newFileDisk() *Disk {
	return &Disk{fs: vfs.NewMem(), directory: "/", logger: slog.New(slog.DiscardHandler), failed: make(chan struct{})}
}

func generatePayload(size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	return payload
}

func writePages(t *testing.T, d *Disk, payload []byte) {
	t.Helper()
	require.NoError(t, d.WritePageFile("file", func(output io.Writer) error {
		_, err := output.Write(payload)
		return err
	}))
}

// damageFile inverts the byte at offset modulo the file size, or truncates the file there.
func damageFile(t *testing.T, d *Disk, offset uint16, truncate bool) {
	t.Helper()
	file, _, err := d.openFile("file")
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	if index := int(offset) % len(data); truncate {
		data = data[:index]
	} else {
		data[index] ^= 0xff
	}
	file, err = d.createFile("file")
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, err)
}

func FuzzPageFileReadsAnyRange(f *testing.F) {
	for _, size := range []uint16{0, 1, PagePayloadSize - 1, PagePayloadSize, PagePayloadSize + 1, 3 * PagePayloadSize} {
		f.Add(size, uint16(0), size)
		f.Add(size, uint16(PagePayloadSize-1), uint16(PagePayloadSize+2))
		f.Add(size, uint16(PagePayloadSize), uint16(0))
	}
	f.Fuzz(func(t *testing.T, size, offset, length uint16) {
		d := newFileDisk()
		payload := generatePayload(int(size))
		writePages(t, d, payload)
		file, err := d.OpenPageFile("file")
		require.NoError(t, err)
		require.Equal(t, int64(size), file.Size())
		expected := make([]byte, length)
		actual := make([]byte, length)
		expectedCount, expectedErr := bytes.NewReader(payload).ReadAt(expected, int64(offset))
		count, err := file.ReadAt(actual, int64(offset))
		require.Equal(t, expectedErr, err)
		require.Equal(t, expected[:expectedCount], actual[:count])
	})
}

func FuzzDamagedFilesAreDetected(f *testing.F) {
	for _, offset := range []uint16{0, 4, 8, 20, 100, PagePayloadSize, pageSize, 5010, 5023} {
		f.Add(offset, false)
		f.Add(offset, true)
	}
	f.Fuzz(func(t *testing.T, offset uint16, truncate bool) {
		d := newFileDisk()
		payload := generatePayload(5000)
		writePages(t, d, payload)
		damageFile(t, d, offset, truncate)
		alloctest.RequireBounded(t, len(payload), func() {
			file, err := d.OpenPageFile("file")
			if err == nil {
				_, err = file.ReadAt(make([]byte, len(payload)), 0)
			}
			require.ErrorIs(t, err, ErrCorrupt)
		})

		writer, err := d.CreateRecordFile("file")
		require.NoError(t, err)
		record := writer.Append([32]byte{1}, payload)
		require.NoError(t, writer.Close())
		damageFile(t, d, offset, truncate)
		alloctest.RequireBounded(t, len(payload), func() {
			require.ErrorIs(t, d.ReadRecordFile("file", func(reader *RecordReader) error {
				_, err := reader.ListRecords()
				require.NoError(t, err)
				_, err = reader.ReadPayload(record)
				return err
			}), ErrCorrupt)
		})
		require.NoError(t, d.Err())
	})
}

func TestProbeLeavesNoFileAndNoStickyError(t *testing.T) {
	d := newFileDisk()
	require.Error(t, d.WriteProbe("probes", 100_000))
	require.NoError(t, d.Err())

	require.NoError(t, d.fs.MkdirAll("/probes", 0o700))
	require.NoError(t, d.WriteProbe("probes", 100_000))
	names, err := d.fs.List("/probes")
	require.NoError(t, err)
	require.Empty(t, names)
}
