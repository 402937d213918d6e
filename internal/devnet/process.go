package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	dataDirectoryName = "data"
	// stopTimeout is how long a process has to exit after each of SIGTERM and SIGKILL.
	stopTimeout      = 15 * time.Second
	exitPollInterval = 10 * time.Millisecond
)

// Role is the function of a process.
type Role string

// Roles of the processes that Create defines.
const (
	RoleValidator Role = "validator"
	RoleRelayer   Role = "relayer"
	RoleGateway   Role = "gateway"
	RoleExplorer  Role = "explorer"
)

var keyFileNames = map[Role]string{RoleValidator: "validator.key", RoleRelayer: "fee-receiver.key", RoleGateway: "operator.key"}

// ErrNotRunning means that a process does not run on this machine.
var ErrNotRunning = errors.New("process is not running")

// Process is one process of a devnet, running or not.
type Process struct {
	// Name, such as "kestrel/validator/3" or "relayer/honest/0", is also the process's directory.
	Name string `toml:"name"`
	Role Role   `toml:"role"`
	// LedgerID is set for a validator, and Group for a relayer. Index counts within either.
	LedgerID string `toml:"ledger_id,omitempty"`
	Group    string `toml:"group,omitempty"`
	Index    int    `toml:"index"`
	// Host is the machine that runs the process. It is empty in a devnet on one machine.
	Host string `toml:"host,omitempty"`
	// PublicKey belongs to the key at KeyPath.
	PublicKey protocol.PublicKey `toml:"public_key"`

	// The HOST:PORT of each listener that the process has.
	APIAddress       string `toml:"api_address,omitempty"`
	ConsensusAddress string `toml:"consensus_address,omitempty"`
	PeerAddress      string `toml:"peer_address,omitempty"`
	RelayAddress     string `toml:"relay_address,omitempty"`
	MetricsAddress   string `toml:"metrics_address,omitempty"`

	// Executable, if set, replaces Devnet.Executable. It runs in the devnet's directory, with
	// Arguments and with the KEY=VALUE entries of Environment added to this program's.
	Executable  string   `toml:"executable,omitempty"`
	Arguments   []string `toml:"arguments"`
	Environment []string `toml:"environment,omitempty"`
	// Cores, if set, are the only CPUs on which Start lets the process run. They have an effect only on Linux.
	Cores []int `toml:"-"`

	devnet *Devnet
}

// Directory returns the directory of the process's files.
func (p *Process) Directory() string { return p.devnet.resolvePath(p.Name) }

// DataDirectory returns the directory of everything that a validator or a gateway stores.
func (p *Process) DataDirectory() string { return p.devnet.resolvePath(p.Name, dataDirectoryName) }

// ConfigPath returns the path of a validator's validator.toml.
func (p *Process) ConfigPath() string { return p.devnet.resolvePath(p.Name, configFileName) }

// NetworkPath returns the path of a relayer's or a gateway's own network.toml.
func (p *Process) NetworkPath() string { return p.devnet.resolvePath(p.Name, networkFileName) }

// KeyPath returns the key file of a validator, a relayer's fee receiver or a gateway's operator.
func (p *Process) KeyPath() string { return p.devnet.resolvePath(p.Name, keyFileNames[p.Role]) }

// HasOperatorKey reports whether p is a gateway that signs confirmations.
func (p *Process) HasOperatorKey() bool {
	return p.Role == RoleGateway && p.PublicKey != protocol.PublicKey{}
}

// LogPath returns the file that receives the process's standard output and standard error.
func (p *Process) LogPath() string { return p.devnet.resolvePath(p.Name, "process.log") }

func (p *Process) getPIDPath() string { return p.devnet.resolvePath(p.Name, "process.pid") }

// PID returns the process ID, or 0 if the process does not run on this machine.
func (p *Process) PID() int { return readLivePID(p.getPIDPath()) }

// IsRunning reports whether the process exists on this machine. A paused process does.
func (p *Process) IsRunning() bool { return p.PID() != 0 }

// Start starts the process in its own session, so that signals from a terminal do not reach it.
func (p *Process) Start() error {
	if err := p.startCommand(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	return nil
}

func (p *Process) startCommand() error {
	if err := os.MkdirAll(p.Directory(), 0o755); err != nil {
		return err
	}
	pidFile, err := lockPIDFile(p.getPIDPath())
	if err != nil {
		return err
	}
	defer pidFile.Close()
	logFile, err := os.OpenFile(p.LogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()

	executable, err := p.findExecutable()
	if err != nil {
		return err
	}
	command := exec.Command("/bin/sh", append([]string{"-c", recordPIDScript, executable}, p.Arguments...)...)
	command.Dir = p.devnet.Directory
	command.Env = append(append(command.Environ(), logPathVariable+"="+p.LogPath()), p.Environment...)
	command.Stdout = logFile
	command.Stderr = logFile
	command.ExtraFiles = []*os.File{pidFile}
	command.SysProcAttr = newProcessAttributes(p.devnet.ExitWithParent)
	pid, err := startAndReap(command, p.Cores)
	if err != nil {
		return err
	}
	// The child writes the same bytes, but perhaps only after Start has returned.
	if _, err := pidFile.WriteAt(fmt.Appendln(nil, pid), 0); err != nil {
		return errors.Join(err, command.Process.Kill())
	}
	return nil
}

func (p *Process) findExecutable() (string, error) {
	name := cmp.Or(p.Executable, p.devnet.Executable)
	if !filepath.IsAbs(name) && filepath.Base(name) != name {
		name = p.devnet.resolvePath(name)
	}
	return exec.LookPath(name)
}

// startAndReap starts command and waits for it in the background. The kernel sends the
// parent-death signal when the creating thread exits, so that thread is held until the child exits.
func startAndReap(command *exec.Cmd, cores []int) (pid int, err error) {
	started := make(chan error)
	go func() {
		// The child inherits this thread's cores. The thread stays locked, so it ends with the goroutine.
		runtime.LockOSThread()
		if err := confineThread(cores); err != nil {
			started <- err
			return
		}
		if err := command.Start(); err != nil {
			started <- err
			return
		}
		pid = command.Process.Pid
		started <- nil
		_ = command.Wait() // The log file holds the reason of a failure.
	}()
	err = <-started
	return pid, err
}

// Signal sends signal to the process, or returns ErrNotRunning.
func (p *Process) Signal(signal syscall.Signal) error {
	err := ErrNotRunning
	if pid := p.PID(); pid != 0 {
		if err = syscall.Kill(pid, signal); errors.Is(err, syscall.ESRCH) {
			err = ErrNotRunning
		}
	}
	if err != nil {
		return fmt.Errorf("send signal %d to %s: %w", signal, p.Name, err)
	}
	return nil
}

// Stop sends SIGTERM, also to a paused process, and SIGKILL after a timeout. It returns once the
// process has exited. A process that is not running is not an error.
func (p *Process) Stop() error {
	if p.signalAndWait(syscall.SIGTERM, syscall.SIGCONT) == nil {
		return nil
	}
	return p.Kill()
}

// Kill sends SIGKILL and returns once the process has exited.
func (p *Process) Kill() error { return p.signalAndWait(syscall.SIGKILL) }

func (p *Process) signalAndWait(signals ...syscall.Signal) error {
	for _, signal := range signals {
		if err := p.Signal(signal); err != nil && !errors.Is(err, ErrNotRunning) {
			return err
		}
	}
	for deadline := time.Now().Add(stopTimeout); p.IsRunning(); time.Sleep(exitPollInterval) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s is still running %s after signal %d", p.Name, stopTimeout, signals[0])
		}
	}
	return nil
}
