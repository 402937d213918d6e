// Package slowdisk delays the synced writes of a process, for the fault slow_disk.
//
// The harness names a delay file in the environment of each target, and rewrites that file when a fault begins or
// ends. The target, which is a copy of proofrelay-bench, installs a seccomp filter before it runs the product's
// command. The kernel then suspends each thread that makes a synced write, until a goroutine of the same process has
// read the file and slept that long. The delay therefore covers every library, concurrent writes do not delay each
// other, and the product needs no switch.
package slowdisk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/proofrelay/proofrelay/internal/devnet"
)

// pathVariable is the environment variable with the path of the delay file.
const pathVariable = "PROOFRELAY_BENCH_SYNC_DELAY_FILE"

func getDelayPath(process *devnet.Process) string {
	return filepath.Join(process.Directory(), "sync-delay")
}

// Prepare makes process apply SetDelay from its next start on. It removes the delay of an earlier run.
func Prepare(process *devnet.Process) error {
	path, err := filepath.Abs(getDelayPath(process))
	process.Environment = append(process.Environment, pathVariable+"="+path)
	return errors.Join(err, os.RemoveAll(path))
}

// SetDelay sets the delay of each synced write that process begins from now on, also after a restart.
func SetDelay(process *devnet.Process, delay time.Duration) error {
	path := getDelayPath(process)
	if err := os.WriteFile(path+".new", []byte(delay.String()), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// Install delays the synced writes of this process if Prepare was called for it. Otherwise it does nothing.
func Install() error {
	path := os.Getenv(pathVariable)
	if path == "" {
		return nil
	}
	return interceptSyncedWrites(func() error {
		text, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		delay, parseErr := time.ParseDuration(string(text))
		time.Sleep(delay)
		return errors.Join(err, parseErr)
	})
}
