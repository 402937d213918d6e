// Package disktest provides a file system of limited capacity for tests.
package disktest

import (
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LimitedFS is a file system in memory whose writes fail with ENOSPC beyond its capacity.
type LimitedFS struct {
	vfs.FS
	capacityBytes atomic.Int64
}

// NewLimitedFS returns an empty file system with a terabyte of free space.
func NewLimitedFS() *LimitedFS {
	filesystem := &LimitedFS{FS: vfs.NewMem()}
	filesystem.SetAvailableBytes(1 << 40)
	return filesystem
}

// SetAvailableBytes changes the capacity, so that byteCount bytes are free.
func (f *LimitedFS) SetAvailableBytes(byteCount int64) {
	f.capacityBytes.Store(f.sumFileSizes("/") + byteCount)
}

// GetDiskUsage implements vfs.FS.
func (f *LimitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(f.capacityBytes.Load()-f.sumFileSizes("/"), 0))}, nil
}

func (f *LimitedFS) sumFileSizes(path string) (byteCount int64) {
	if info, err := f.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := f.List(path) // A file that was removed meanwhile takes no space.
	for _, name := range names {
		byteCount += f.sumFileSizes(f.PathJoin(path, name))
	}
	return byteCount
}

// Create implements vfs.FS.
func (f *LimitedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return limitedFile{File: file, filesystem: f}, nil
}

type limitedFile struct {
	vfs.File
	filesystem *LimitedFS
}

// Write uses up the remaining space before it fails.
func (f limitedFile) Write(data []byte) (int, error) {
	usage, _ := f.filesystem.GetDiskUsage("/") // It never fails.
	writtenCount, err := f.File.Write(data[:min(uint64(len(data)), usage.AvailBytes)])
	if err == nil && writtenCount < len(data) {
		err = syscall.ENOSPC
	}
	return writtenCount, err
}
