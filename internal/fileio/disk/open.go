package disk

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// openPebble is pebble.Open, except that it returns on a full disk: pebble.Open retries the flush of
// the recovered log forever. A database that fails in that way is abandoned with its directory lock
// held, so the process must exit. onFailure receives the background errors after a successful open.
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
	go func() { finishOpen(pebble.Open(directory, options)) }()
	<-finished
	return database, failure
}
