package devnet

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
)

// A process inherits an exclusive flock on its PID file, which the kernel releases when the process
// exits. A PID counts only while that lock is held, so the file of a process that has crashed, or a
// copy of the file, never names an unrelated process that reuses the PID.

const (
	// lockAttemptCount and lockRetryInterval outlast the shared lock of a concurrent readLivePID.
	lockAttemptCount  = 50
	lockRetryInterval = 2 * time.Millisecond
)

// recordPIDScript makes the child write its own PID to the inherited file. If only the parent did, a parent
// killed just after the fork would leave a process that holds the lock and that nobody can stop.
const recordPIDScript = `echo $$ >&3 && exec "$0" "$@"`

// lockPIDFile returns the emptied, locked PID file at path.
func lockPIDFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if err = lockExclusively(file); err == nil {
		err = file.Truncate(0)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func lockExclusively(file *os.File) error {
	for range lockAttemptCount {
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
			return err
		}
		time.Sleep(lockRetryInterval)
	}
	return fmt.Errorf("process is already running with PID %d", readLivePID(file.Name()))
}

// readLivePID returns the PID in the file at path if that process holds the lock, and otherwise 0.
func readLivePID(path string) (pid int) {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
		return 0
	}
	if _, err := fmt.Fscan(file, &pid); err != nil || pid <= 1 {
		return 0
	}
	return pid
}
