package consensus

import (
	"context"
	"math"
	"reflect"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/autofile"

	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/internal/poll"
)

// These equal CometBFT's defaults.
const (
	rotationCheckInterval = 5 * time.Second
	maxHeadBytes          = 10 << 20
	maxSegmentCount       = (1 << 30) / maxHeadBytes
)

// attachLog opens the log for machine, which must not have started. CometBFT's own size limits are disabled, because
// the goroutine that enforces them panics on an I/O error. The caller runs enforceSizeLimits and syncOldWrites instead.
func (w writeAheadLog) attachLog(machine *cmtconsensus.State) (*deferredLog, *autofile.Group, error) {
	base, err := cmtconsensus.NewWAL(w.path, autofile.GroupHeadSizeLimit(0), autofile.GroupTotalSizeLimit(0))
	if err != nil {
		return nil, nil, err
	}
	base.SetLogger(machine.Logger.With("wal", w.path))
	base.SetFlushInterval(math.MaxInt64)
	log := &deferredLog{WAL: base, directory: walDirectory{headPath: w.path, syncParent: durablefile.SyncParent}}
	// The field has no setter.
	field := reflect.ValueOf(machine).Elem().FieldByName("wal")
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Set(reflect.ValueOf(log))
	return log, base.Group(), base.Start()
}

// enforceSizeLimits returns the first I/O error, or the cause of the end of ctx.
func (w writeAheadLog) enforceSizeLimits(ctx context.Context, files *autofile.Group) error {
	for poll.Sleep(ctx, rotationCheckInterval) == nil {
		if err := w.rotateFullHead(files); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (w writeAheadLog) rotateFullHead(files *autofile.Group) (err error) {
	defer recoverError(&err)
	if byteCount, err := files.Head.Size(); err != nil || byteCount < maxHeadBytes {
		return err
	}
	files.RotateFile()
	return w.removeSegments(maxSegmentCount)
}
