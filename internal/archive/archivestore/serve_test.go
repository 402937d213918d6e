package archivestore_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
)

// countingFS counts the files that are open for reading.
type countingFS struct {
	vfs.FS
	openCount *atomic.Int64
}

func (f countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	f.openCount.Add(1)
	return countedFile{File: file, openCount: f.openCount}, nil
}

type countedFile struct {
	vfs.File
	openCount *atomic.Int64
}

func (f countedFile) Close() error {
	f.openCount.Add(-1)
	return f.File.Close()
}

// pausedWriter blocks each write until resumed is closed.
type pausedWriter struct {
	*httptest.ResponseRecorder
	resumed chan struct{}
}

func (w pausedWriter) Write(data []byte) (int, error) {
	<-w.resumed
	return w.ResponseRecorder.Write(data)
}

func TestPausedDownloadsHoldFewDescriptorsAndComplete(t *testing.T) {
	filesystem := countingFS{FS: vfs.NewMem(), openCount: new(atomic.Int64)}
	store := appendBlocks(t, openStore(t, filesystem), blocks)
	const rangeBytes = 100_000
	expected := readFile(t, store, segmentName)[:rangeBytes]
	synctest.Test(t, func(t *testing.T) {
		resumed := make(chan struct{})
		for range 200 {
			go func() {
				request := httptest.NewRequest(http.MethodGet, "/"+segmentName, nil)
				request.Header.Set("Range", "bytes=0-99999")
				writer := pausedWriter{ResponseRecorder: httptest.NewRecorder(), resumed: resumed}
				store.ServeHTTP(writer, request)
				assert.Equal(t, expected, writer.Body.Bytes())
			}()
		}
		synctest.Wait()
		assert.EqualValues(t, 32, filesystem.openCount.Load())
		close(resumed)
		synctest.Wait()
		assert.Zero(t, filesystem.openCount.Load())
	})
}
