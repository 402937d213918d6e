package consensus

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"

	"github.com/proofrelay/proofrelay/internal/poll"
)

// maxUnsyncedAge is the age at which a logged message is synced although no signature has followed it.
const maxUnsyncedAge = 2 * time.Second

// deferredLog is the log as the state machine sees it. CometBFT asks for a sync before and after each signature, and
// after each block. This type ignores those requests, and voteSigner calls syncWrites once per signature instead.
//
// The sync after a signature is redundant, because the signing state has the signed message and the engine sends it again
// at a start. The sync after a block is redundant, because the block store has the block and writeAheadLog.restartAfter
// writes its marker at a start.
type deferredLog struct {
	cmtconsensus.WAL
	// unsyncedSince is the time of the oldest write that no sync has covered, or nil.
	unsyncedSince atomic.Pointer[time.Time]

	// syncMutex guards directory, and makes a caller wait for a sync that already covers its writes.
	syncMutex sync.Mutex
	directory walDirectory
}

// Write implements cmtconsensus.WAL.
func (l *deferredLog) Write(message cmtconsensus.WALMessage) error {
	err := l.WAL.Write(message)
	l.unsyncedSince.CompareAndSwap(nil, new(time.Now()))
	return err
}

// WriteSync implements cmtconsensus.WAL without the sync.
func (l *deferredLog) WriteSync(message cmtconsensus.WALMessage) error { return l.Write(message) }

// FlushAndSync implements cmtconsensus.WAL without the sync.
func (*deferredLog) FlushAndSync() error { return nil }

// syncWrites makes all earlier writes durable.
func (l *deferredLog) syncWrites() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.unsyncedSince.Store(nil)
	if err := l.WAL.FlushAndSync(); err != nil {
		return fmt.Errorf("write consensus log: %w", err)
	}
	if err := l.directory.syncIfChanged(); err != nil {
		return fmt.Errorf("sync consensus log directory: %w", err)
	}
	return nil
}

// syncOldWrites replaces CometBFT's periodic sync, which blocks the state machine's writes at arbitrary times. It returns
// the first I/O error, or the cause of the end of ctx.
func (l *deferredLog) syncOldWrites(ctx context.Context) error {
	for poll.Sleep(ctx, poll.GetTimeToNextTick(livenessCheckInterval)) == nil {
		if since := l.unsyncedSince.Load(); since != nil && time.Since(*since) >= maxUnsyncedAge {
			if err := l.syncWrites(); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}
