// Package devnet creates and runs a complete network for development, tests and benchmarks, with
// one operating system process per validator, relayer and gateway.
//
// A devnet is one directory, and every path inside it is relative, so a copy runs on another host:
//
//	devnet.toml                   the processes
//	genesis.toml, *.accounts      the genesis
//	network.toml                  for clients
//	keys/NAME.key                 demo accounts
//	LEDGER/validator/INDEX/       validator.toml, validator.key, data/, process.pid, process.log
//	relayer/GROUP/INDEX/          network.toml, fee-receiver.key, process.pid, process.log
//	gateway/INDEX/                operator.key, network.toml, data/, process.pid, process.log
//
// No supervisor runs: any program that opens the directory can inspect and stop the processes. Key
// files are not encrypted.
package devnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/internal/genesis/launch"
)

const (
	manifestFormatVersion = 1

	manifestFileName = "devnet.toml"
	genesisFileName  = launch.GenesisFileName
	networkFileName  = launch.NetworkFileName
	configFileName   = "validator.toml"
)

// ErrNotFound means that a directory holds no devnet.
var ErrNotFound = errors.New("no devnet found")

// Devnet is an open devnet directory.
type Devnet struct {
	// Directory is an absolute path.
	Directory string
	// Processes holds the validators of each ledger, the relayers, the explorer, the gateways, then added processes.
	Processes []*Process
	// Executable is the proofrelay binary that Start runs. It defaults to the running program.
	Executable string
	// ExitWithParent makes the kernel kill each process started from now on when this program
	// exits, for whatever reason. It has an effect only on Linux.
	ExitWithParent bool
}

// manifest is the contents of devnet.toml.
type manifest struct {
	Version   int        `toml:"version"`
	Processes []*Process `toml:"processes"`
}

func (m *manifest) Validate() error {
	for index, process := range m.Processes {
		if !filepath.IsLocal(process.Name) {
			return fmt.Errorf("processes[%d].name is %q, expected a path inside the devnet directory", index, process.Name)
		}
	}
	return tomlfile.CheckVersion(m.Version, manifestFormatVersion)
}

func newDevnet(directory string) (*Devnet, error) {
	absolute, directoryErr := filepath.Abs(directory)
	executable, executableErr := os.Executable()
	return &Devnet{Directory: absolute, Executable: executable}, errors.Join(directoryErr, executableErr)
}

// Open reads a devnet that Create wrote. It returns ErrNotFound if directory holds none.
func Open(directory string) (*Devnet, error) {
	devnet, err := newDevnet(directory)
	if err != nil {
		return nil, err
	}
	var contents manifest
	if err := tomlfile.Load(devnet.resolvePath(manifestFileName), &contents); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in directory %q", ErrNotFound, directory)
	} else if err != nil {
		return nil, err
	}
	for _, process := range contents.Processes {
		devnet.attachProcess(process)
	}
	return devnet, nil
}

func (d *Devnet) attachProcess(process *Process) {
	process.devnet = d
	d.Processes = append(d.Processes, process)
}

// Save writes Processes to the directory, so that Open sees changes to their commands.
func (d *Devnet) Save() error {
	return tomlfile.Save(d.resolvePath(manifestFileName),
		&manifest{Version: manifestFormatVersion, Processes: d.Processes})
}

func (d *Devnet) resolvePath(elements ...string) string {
	return filepath.Join(d.Directory, filepath.Join(elements...))
}

// NetworkPath returns the path of the clients' network.toml.
func (d *Devnet) NetworkPath() string { return d.resolvePath(networkFileName) }

// GenesisPath returns the path of genesis.toml.
func (d *Devnet) GenesisPath() string { return d.resolvePath(genesisFileName) }

// GetAccountKeyPath returns the path of the key file of the demo account called name.
func (d *Devnet) GetAccountKeyPath(name string) string { return d.resolvePath("keys", name+".key") }

// FindProcess returns the process called name, or nil.
func (d *Devnet) FindProcess(name string) *Process {
	if index := slices.IndexFunc(d.Processes, func(process *Process) bool { return process.Name == name }); index >= 0 {
		return d.Processes[index]
	}
	return nil
}

// ListProcesses returns the processes that have role.
func (d *Devnet) ListProcesses(role Role) []*Process {
	return d.filterProcesses(func(process *Process) bool { return process.Role == role })
}

// ListValidators returns the validators of the ledger ledgerID.
func (d *Devnet) ListValidators(ledgerID string) []*Process {
	return d.filterProcesses(func(process *Process) bool { return process.LedgerID == ledgerID })
}

func (d *Devnet) filterProcesses(matches func(process *Process) bool) []*Process {
	return slices.DeleteFunc(slices.Clone(d.Processes), func(process *Process) bool { return !matches(process) })
}

// Up starts the processes that have no Host and waits as WaitUntilReady does. If that
// fails or ctx ends first, it stops the devnet.
func (d *Devnet) Up(ctx context.Context) error {
	err := d.StartHost("")
	if err == nil {
		err = d.WaitUntilReady(ctx)
	}
	if err != nil {
		return errors.Join(err, d.Down())
	}
	return nil
}

// StartHost starts, on this machine, each stopped process whose Host is host.
func (d *Devnet) StartHost(host string) error {
	for _, process := range d.Processes {
		if process.Host == host && !process.IsRunning() {
			if err := process.Start(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Down stops every process that runs on this machine. It keeps all files.
func (d *Devnet) Down() error {
	failures := make([]error, len(d.Processes))
	var group sync.WaitGroup
	for index, process := range d.Processes {
		group.Go(func() { failures[index] = process.Stop() })
	}
	group.Wait()
	return errors.Join(failures...)
}
