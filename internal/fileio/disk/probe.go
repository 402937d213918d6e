package disk

import (
	"crypto/rand"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteProbe writes, syncs and removes a temporary file of byteCount bytes, which are random so that no file
// system compresses them. Its errors are not sticky, because nothing depends on that file.
func (d *Disk) WriteProbe(subdirectory string, byteCount int) error {
	path := d.resolvePath(subdirectory + "/probe" + temporarySuffix)
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	chunk := make([]byte, min(byteCount, writebackBytes))
	_, err = rand.Read(chunk)
	for ; err == nil && byteCount > 0; byteCount -= len(chunk) {
		_, err = file.Write(chunk[:min(byteCount, len(chunk))])
	}
	return errors.Join(err, file.Sync(), file.Close(), d.fs.Remove(path))
}
