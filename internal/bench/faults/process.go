package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/slowdisk"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

const (
	// suspendDelay lets the system calls that were in progress at SIGSTOP finish before a copy.
	suspendDelay    = 20 * time.Millisecond
	maxCopyAttempts = 5
)

// controlledProcess combines the active faults of one process.
type controlledProcess struct {
	*devnet.Process

	mutex sync.Mutex
	// outageCount and pauseCount are the numbers of active faults that stop and that pause it.
	outageCount, pauseCount int
	syncDelay               time.Duration
	unexpectedExit          error
}

func (p *controlledProcess) getUnexpectedExit() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.detectExit()
	return p.unexpectedExit
}

func (p *controlledProcess) detectExit() {
	if p.unexpectedExit == nil && p.outageCount == 0 && !p.IsRunning() {
		p.unexpectedExit = fmt.Errorf("%s exited unexpectedly; its log ends with:\n%s", p.Name, p.ReadLogTail())
	}
}

func (p *controlledProcess) beginOutage(beforeKill func(*devnet.Process), stop func() error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.detectExit()
	if p.outageCount++; beforeKill != nil && p.outageCount == 1 && p.pauseCount == 0 {
		beforeKill(p.Process)
	}
	return stop()
}

func (p *controlledProcess) endOutage() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.outageCount--; p.outageCount > 0 {
		return nil
	}
	if err := p.Start(); err != nil {
		return err
	}
	return p.setSuspended(p.pauseCount > 0)
}

func (p *controlledProcess) addPauses(count int) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pauseCount += count
	return p.setSuspended(p.pauseCount > 0)
}

func (p *controlledProcess) addSyncDelay(delay time.Duration) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.syncDelay += delay
	return slowdisk.SetDelay(p.Process, p.syncDelay)
}

// setSuspended does nothing to a process that is not running.
func (p *controlledProcess) setSuspended(isSuspended bool) error {
	signal := syscall.SIGCONT
	if isSuspended {
		signal = syscall.SIGSTOP
	}
	if err := p.Signal(signal); !errors.Is(err, devnet.ErrNotRunning) {
		return err
	}
	return nil
}

func (p *controlledProcess) wipeData() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return os.RemoveAll(p.DataDirectory())
}

// backUpData suspends the process during the copy, which therefore equals a disk snapshot.
func (p *controlledProcess) backUpData(backupDirectory string) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, err := os.Stat(p.DataDirectory()); errors.Is(err, fs.ErrNotExist) {
		return os.Mkdir(backupDirectory, 0o700)
	}
	if err := p.setSuspended(true); err != nil {
		return err
	}
	for range maxCopyAttempts {
		time.Sleep(suspendDelay)
		// A slow rename or removal can still complete after the delay.
		if err = errors.Join(os.RemoveAll(backupDirectory), os.CopyFS(backupDirectory, os.DirFS(p.DataDirectory()))); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return errors.Join(err, p.setSuspended(p.pauseCount > 0))
}

func (p *controlledProcess) restoreData(backupDirectory string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return errors.Join(os.RemoveAll(p.DataDirectory()), os.Rename(backupDirectory, p.DataDirectory()))
}
