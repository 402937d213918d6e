package disk

import (
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// openPebble is pebble.Open, except that it returns on a full disk: pebble.Open retries the flush of
// the recovered log forever. A database that fails in that way, or cannot list its directory, is abandoned
// with its directory lock held, so the process must exit.
// onFailure receives the background errors after a successful open.
func openPebble(directory string, options *pebble.Options, onFailure func(error)) (*pebble.DB, error) {
	var (
		database *pebble.DB
		failure  error
		once     sync.Once
	)
	finished := make(chan struct{})
	finishOpen := func(opened *pebble.DB, err error) {
		once.Do(func() {
			database = opened
			failure = err
			close(finished)
		})
	}
	options.EventListener = &pebble.EventListener{BackgroundError: func(err error) {
		if errors.Is(err, pebble.ErrCancelledCompaction) {
			return
		}
		if finishOpen(nil, err); failure != nil {
			select {} // Returning would start the next retry.
		}
		onFailure(err)
	}}
	options.FS = listFailureFS{FS: options.FS, onFailure: func(err error) {
		onFailure(err)
		// A late return from pebble.Open closes the file cache under running compactions, which then panic.
		options.EventListener.BackgroundError(err)
	}}
	go func() { finishOpen(pebble.Open(directory, options)) }()
	<-finished
	return database, failure
}

// listFailureFS passes each error of List to onFailure before it returns it.
type listFailureFS struct {
	vfs.FS
	onFailure func(error)
}

func (f listFailureFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	if err != nil {
		f.onFailure(err)
	}
	return names, err
}

func (f listFailureFS) Unwrap() vfs.FS { return f.FS }

// lockHookFS calls onLock once Pebble holds the lock that excludes other processes, and before it writes anything.
type lockHookFS struct {
	vfs.FS
	onLock func() error
}

func (f lockHookFS) Lock(name string) (io.Closer, error) {
	lock, err := f.FS.Lock(name)
	if err != nil {
		return nil, err
	}
	if err := f.onLock(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func (f lockHookFS) Unwrap() vfs.FS { return f.FS }
