package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
)

// Process is a validator, gateway or relayer that can be started repeatedly. One goroutine at a time may control it.
type Process struct {
	cluster   *Cluster
	name      string
	arguments []string
	running   *os.Process
	exited    chan struct{}
	isKilled  atomic.Bool
}

// Start runs the process with its output appended to NAME.log.
func (p *Process) Start() error {
	logFile, err := os.OpenFile(filepath.Join(p.cluster.Directory, p.name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(p.cluster.getServerBinary(), p.arguments...)
	p.cluster.configureCommand(command)
	command.Stdout = logFile
	command.Stderr = logFile
	if err := command.Start(); err != nil {
		return err
	}
	p.running = command.Process
	p.exited = make(chan struct{})
	p.isKilled.Store(false)
	go func() {
		defer close(p.exited)
		_ = command.Wait() // ProcessState has the result.
		if !p.isKilled.Load() {
			p.cluster.OnUnexpectedExit(fmt.Errorf("%s ended with %v; see %s", p.name, command.ProcessState, logFile.Name()))
		}
	}()
	return nil
}

// Kill sends SIGKILL, if the process is running, and waits for its exit.
func (p *Process) Kill() {
	if p.running != nil {
		p.isKilled.Store(true)
		p.SendSignal(syscall.SIGKILL)
		<-p.exited
		p.running = nil
	}
}

// SendSignal signals a started process.
func (p *Process) SendSignal(signal syscall.Signal) {
	_ = p.running.Signal(signal) // It fails only after an exit, which OnUnexpectedExit reports.
}
