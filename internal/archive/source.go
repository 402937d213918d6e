package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/proofrelay/proofrelay/internal/endpoints/baseurl"
)

// EndpointPath is where a validator or gateway serves a ledger's archive, relative to the URL of its LedgerService.
const EndpointPath = "/archive"

// Source is one copy of a ledger's archive. It is safe for concurrent use.
type Source interface {
	// ReadRange returns size bytes from offset of the file name, or fewer if the file ends before. The error wraps
	// fs.ErrNotExist if the file is missing.
	ReadRange(ctx context.Context, name string, offset, size int64) ([]byte, error)
	// String names the source in errors.
	String() string
}

// IsURL reports whether location is a URL, and not a path.
func IsURL(location string) bool { return strings.Contains(location, "://") }

// ParseSource returns the source at location: the URL or the path of the directory that has archive.json. Credentials in
// a URL appear in no error.
func ParseSource(location string, client *http.Client) (Source, error) {
	if !IsURL(location) {
		return NewDirectorySource(location), nil
	}
	parsed, err := baseurl.Parse(location)
	if err != nil {
		return nil, err
	}
	// A redirect would let a mirror aim requests at hosts in the reader's private network.
	direct := *parsed.Authenticate(client)
	direct.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return NewHTTPSource(parsed.Text, &direct), nil
}

type directorySource string

// NewDirectorySource returns the source whose files are in directory.
func NewDirectorySource(directory string) Source { return directorySource(directory) }

func (s directorySource) String() string { return string(s) }

func (s directorySource) ReadRange(_ context.Context, name string, offset, size int64) ([]byte, error) {
	file, err := os.Open(filepath.Join(string(s), name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadFileRange(file, offset, size)
}

// ReadFileRange returns size bytes from offset of file, or fewer if it ends before.
func ReadFileRange(file io.ReaderAt, offset, size int64) ([]byte, error) {
	buffer := make([]byte, size)
	byteCount, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:byteCount], err
}

// Doer sends HTTP requests, as *http.Client does.
type Doer interface {
	Do(*http.Request) (*http.Response, error)
}

type httpSource struct {
	baseURL string
	client  Doer
}

// NewHTTPSource returns the source whose files are below baseURL, which has no credentials.
func NewHTTPSource(baseURL string, client Doer) Source {
	return httpSource{baseURL: strings.TrimRight(baseURL, "/"), client: client}
}

func (s httpSource) String() string { return s.baseURL }

func (s httpSource) ReadRange(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.baseURL+"/"+name, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+size-1))
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch status := response.StatusCode; {
	case status == http.StatusPartialContent, status == http.StatusOK && offset == 0:
		if response.ContentLength >= 0 {
			size = min(size, response.ContentLength)
		}
		return readBody(response.Body, size)
	case status == http.StatusOK:
		return nil, errors.New("the server ignores the Range header, which an archive needs")
	// A bucket that allows no listing answers 403 for a missing object.
	case status == http.StatusNotFound, status == http.StatusForbidden:
		_, _ = readBody(response.Body, maxErrorPageSize) // This keeps the connection reusable.
		return nil, fmt.Errorf("HTTP status %d: %w", status, fs.ErrNotExist)
	case status == http.StatusRequestedRangeNotSatisfiable:
		return nil, nil
	default:
		return nil, fmt.Errorf("HTTP status %d", status)
	}
}

const maxErrorPageSize = 1 << 10

// readBody returns the first size bytes of body, or all of a shorter one.
func readBody(body io.Reader, size int64) ([]byte, error) {
	buffer := make([]byte, 0, size)
	for len(buffer) < cap(buffer) {
		byteCount, err := body.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+byteCount]
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	return buffer, nil
}
