package archivestore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
)

// maxOpenDownloads bounds the descriptors that the downloads of a process keep while they wait for their clients. The
// others open their file for each read, and so fail if it is sealed or deleted meanwhile.
const maxOpenDownloads = 32

var openDownloads = semaphore.NewWeighted(maxOpenDownloads)

type readerAtCloser interface {
	io.ReaderAt
	io.Closer
}

// reopenedFile has a descriptor only during a read.
type reopenedFile struct {
	files *fileSet
	name  string
}

func (f reopenedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	file, err := f.files.open(f.name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(buffer, offset)
}

func (reopenedFile) Close() error { return nil }

// currentFile is a file as the next Sync would leave it: prefix, which may be empty, replaces the start of file.
type currentFile struct {
	file   readerAtCloser
	prefix []byte
	size   int64
}

func (f *currentFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.file.ReadAt(buffer, offset)
	if offset < int64(len(f.prefix)) {
		copy(buffer[:byteCount], f.prefix[offset:])
	}
	return byteCount, err
}

func (s *Store) openCurrentFile(name string) (current *currentFile, err error) {
	if !layout.IsValidName(name) {
		return nil, fs.ErrNotExist
	}
	if name == layout.ManifestName {
		manifest := s.encodeManifest()
		return &currentFile{file: vfs.NewMemFile(manifest), size: int64(len(manifest))}, nil
	}
	current = new(currentFile)
	if digits, isPartial := strings.CutSuffix(path.Base(name), layout.PartialSuffix); isPartial {
		series := s.blocks
		if strings.HasPrefix(name, string(layout.Commits)) {
			series = s.commits
		}
		series.mutex.RLock()
		defer series.mutex.RUnlock()
		firstHeight, _ := strconv.ParseUint(digits, 10, 64)
		partial := series.partials[firstHeight]
		if partial == nil {
			return nil, fs.ErrNotExist
		}
		current.prefix = partial.table.Encode()
	}
	file, err := s.files.open(name)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	current.file, current.size = file, info.Size()
	return current, nil
}

// ReadRange implements archive.Source.
func (s *Store) ReadRange(_ context.Context, name string, offset, size int64) ([]byte, error) {
	current, err := s.openCurrentFile(name)
	if err != nil {
		return nil, err
	}
	defer current.file.Close()
	return archive.ReadFileRange(current, offset, max(min(size, current.size-offset), 0))
}

// String implements archive.Source.
func (s *Store) String() string { return s.files.directory }

// ServeHTTP serves the files, with range requests. The request's path is relative to the archive's directory, so a caller
// mounts it with http.StripPrefix.
func (s *Store) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		writer.Header().Set("Allow", "GET, HEAD")
		http.Error(writer, "an archive is read with GET", http.StatusMethodNotAllowed)
		return
	}
	// Several ranges in one request would cost a read each.
	if strings.Contains(request.Header.Get("Range"), ",") {
		http.Error(writer, "the Range header has several ranges, expected one", http.StatusRequestedRangeNotSatisfiable)
		return
	}
	name := strings.TrimPrefix(request.URL.Path, "/")
	writer.Header().Set("Cache-Control", "no-store")
	current, err := s.openCurrentFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		http.Error(writer, "the archive has no such file; "+layout.ManifestName+" lists its heights", http.StatusNotFound)
		return
	} else if err != nil {
		http.Error(writer, "the file cannot be read", http.StatusServiceUnavailable)
		return
	}
	if openDownloads.TryAcquire(1) {
		defer openDownloads.Release(1)
	} else if name != layout.ManifestName {
		_ = current.file.Close() // It was only read.
		current.file = reopenedFile{files: s.files, name: name}
	}
	defer current.file.Close()
	contentType := "application/octet-stream"
	switch path.Ext(name) {
	case ".json":
		contentType = "application/json"
	case layout.SealedSuffix:
		// A day, and not forever, because a cache may have copied a damaged file that the node then repairs.
		writer.Header().Set("Cache-Control", "public, max-age=86400")
	}
	writer.Header().Set("Content-Type", contentType)
	http.ServeContent(writer, request, "", time.Time{}, io.NewSectionReader(current, 0, current.size))
}
