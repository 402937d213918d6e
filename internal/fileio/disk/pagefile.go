package disk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A page file holds an immutable payload in pages of 4 KiB, so that any range can be read and
// verified alone. A page is up to PagePayloadSize bytes and their CRC-32C, seeded with the page
// index. The footer is the payload size (8 bytes) and pageFileMagic, which ends in the format version.
const (
	pageSize = 4096
	// PagePayloadSize is the number of payload bytes in a full page.
	PagePayloadSize = pageSize - crc32.Size
	pageFileMagic   = "PRPAGES\x01"
	pageFooterSize  = 8 + int64(len(pageFileMagic))
)

// WritePageFile stores the output of write as the page file name. After a crash the file is either
// complete or absent. An error of write itself is returned, and is not sticky.
func (d *Disk) WritePageFile(name string, write func(io.Writer) error) error {
	temporaryName := name + temporarySuffix
	file, err := d.createFile(temporaryName)
	if err != nil {
		return err
	}
	pages := &pageWriter{output: bufio.NewWriterSize(file, 256<<10), page: make([]byte, 0, pageSize)}
	writeErr := write(pages)
	if err := d.RecordFailure(errors.Join(pages.writeFooter(), file.Sync(), file.Close())); err != nil {
		return err
	}
	if writeErr != nil {
		return errors.Join(writeErr, d.RemoveFile(temporaryName))
	}
	if err := d.RecordFailure(d.fs.Rename(d.resolvePath(temporaryName), d.resolvePath(name))); err != nil {
		return err
	}
	return d.SyncDirectory(path.Dir(name))
}

type pageWriter struct {
	output      *bufio.Writer
	page        []byte
	pageIndex   uint32
	payloadSize uint64
}

func (w *pageWriter) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		length := min(len(remaining), PagePayloadSize-len(w.page))
		w.page = append(w.page, remaining[:length]...)
		remaining = remaining[length:]
		if len(w.page) == PagePayloadSize {
			if err := w.flushPage(); err != nil {
				return 0, err
			}
		}
	}
	return len(data), nil
}

func (w *pageWriter) flushPage() error {
	if len(w.page) == 0 {
		return nil
	}
	_, err := w.output.Write(binary.BigEndian.AppendUint32(w.page, crc32.Update(w.pageIndex, checksumTable, w.page)))
	w.payloadSize += uint64(len(w.page))
	w.page = w.page[:0]
	w.pageIndex++
	return err
}

func (w *pageWriter) writeFooter() error {
	_ = w.flushPage() // Errors are sticky in bufio, and Flush reports them.
	_, _ = w.output.Write(append(AppendIntegers(nil, w.payloadSize), pageFileMagic...))
	return w.output.Flush()
}

// PageFile is an open page file. It is safe for concurrent use.
type PageFile struct {
	disk        *Disk
	name        string
	file        vfs.File
	pagesSize   int64
	payloadSize int64
}

// OpenPageFile opens the page file name and verifies its footer.
func (d *Disk) OpenPageFile(name string) (*PageFile, error) {
	file, size, err := d.openFile(name)
	if err != nil {
		return nil, err
	}
	f := &PageFile{disk: d, name: name, file: file, pagesSize: size - pageFooterSize}
	f.payloadSize = f.pagesSize - (f.pagesSize+pageSize-1)/pageSize*crc32.Size
	if err := f.verifyFooter(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return f, nil
}

func (f *PageFile) verifyFooter() error {
	if f.payloadSize < 0 {
		return fmt.Errorf("%w: %s is truncated", ErrCorrupt, f.name)
	}
	footer := make([]byte, pageFooterSize)
	if _, err := f.file.ReadAt(footer, f.pagesSize); err != nil {
		return f.disk.RecordFailure(err)
	}
	if string(footer[8:]) != pageFileMagic {
		return fmt.Errorf("%w: %s has format marker %q, expected %q", ErrCorrupt, f.name, footer[8:], pageFileMagic)
	}
	if size := binary.BigEndian.Uint64(footer); size != uint64(f.payloadSize) {
		return fmt.Errorf("%w: %s has %d payload bytes, expected %d", ErrCorrupt, f.name, f.payloadSize, size)
	}
	return nil
}

// Size returns the payload size in bytes.
func (f *PageFile) Size() int64 { return f.payloadSize }

// readBuffers keeps the load of a large checkpoint from allocating its size a second time.
var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// ReadAt implements io.ReaderAt over the payload, and verifies every page that it reads.
func (f *PageFile) ReadAt(output []byte, offset int64) (int, error) {
	if offset < 0 || offset >= f.payloadSize {
		return 0, io.EOF
	}
	end := min(offset+int64(len(output)), f.payloadSize)
	firstPage := offset / PagePayloadSize
	endPage := (end + PagePayloadSize - 1) / PagePayloadSize
	size := int(min(endPage*pageSize, f.pagesSize) - firstPage*pageSize)
	buffer := readBuffers.Get().(*[]byte)
	defer readBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], size)
	pages := (*buffer)[:size]
	if _, err := f.file.ReadAt(pages, firstPage*pageSize); errors.Is(err, io.EOF) {
		return 0, fmt.Errorf("%w: %s was truncated after it was opened", ErrCorrupt, f.name)
	} else if err != nil {
		return 0, f.disk.RecordFailure(err)
	}
	copied := 0
	pageOffset := offset % PagePayloadSize
	for pageIndex := firstPage; pageIndex < endPage; pageIndex++ {
		payload := pages[:min(len(pages), pageSize)-crc32.Size]
		if binary.BigEndian.Uint32(pages[len(payload):]) != crc32.Update(uint32(pageIndex), checksumTable, payload) {
			return copied, fmt.Errorf("%w: checksum mismatch in page %d of %s", ErrCorrupt, pageIndex, f.name)
		}
		copied += copy(output[copied:], payload[pageOffset:])
		pages = pages[len(payload)+crc32.Size:]
		pageOffset = 0
	}
	if copied < len(output) {
		return copied, io.EOF
	}
	return copied, nil
}

// Close closes the file.
func (f *PageFile) Close() error { return f.file.Close() }
