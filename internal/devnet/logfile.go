package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	// logPathVariable tells a devnet's process which file its output goes to.
	logPathVariable = "PROOFRELAY_DEVNET_LOG"
	// maxLogSize is the size at which a log file is rotated. One previous file is kept.
	maxLogSize       = 16 << 20
	logCheckInterval = 5 * time.Second
	logTailSize      = 4 << 10
)

// RotateOwnLog bounds the log file of a process that a devnet started, until ctx ends. In any other
// process it returns at once. Each process rotates its own file because no supervisor runs.
func RotateOwnLog(ctx context.Context) {
	path := os.Getenv(logPathVariable)
	if path == "" {
		return
	}
	for {
		if err := rotateLog(path, maxLogSize); err != nil {
			fmt.Fprintf(os.Stderr, "rotate %s: %v\n", path, err)
		}
		if poll.Sleep(ctx, logCheckInterval) != nil {
			return
		}
	}
}

// rotateLog moves the contents of the file at path to path.1 if they exceed maxSize. It copies and
// truncates, so that descriptors opened with O_APPEND, the runtime's for a panic included, stay valid.
func rotateLog(path string, maxSize int64) error {
	current, err := os.Open(path)
	if err != nil {
		return err
	}
	defer current.Close()
	if info, err := current.Stat(); err != nil || info.Size() <= maxSize {
		return err
	}
	previous, err := os.Create(path + ".1")
	if err != nil {
		return err
	}
	_, err = io.Copy(previous, current)
	return errors.Join(err, os.Truncate(path, 0), previous.Close())
}

// ReadLogTail returns the last few kilobytes of the process's log, or "" if it has none.
func (p *Process) ReadLogTail() string {
	contents, _ := os.ReadFile(p.LogPath())
	return strings.TrimSpace(string(contents[max(len(contents)-logTailSize, 0):]))
}
