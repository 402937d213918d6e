// Package devnettest starts real validator and relayer processes for tests, with short block
// intervals and free ports.
package devnettest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// ExecutableVariable names an environment variable with the absolute path of a proofrelay binary.
// If it is set, tests use that binary instead of linking one each.
const ExecutableVariable = "PROOFRELAY_TEST_EXECUTABLE"

const (
	validatorCount  = 4
	kestrelInterval = 300 * time.Millisecond
	ospreyInterval  = 600 * time.Millisecond
	readyTimeout    = 2 * time.Minute
)

// Network is a devnet that stops when its test ends.
type Network struct {
	*devnet.Devnet
	Client          *client.Client
	Kestrel, Osprey *client.Ledger
}

// Create writes a devnet of four validators per ledger and one relayer, and starts nothing. Each
// of edits may modify the options first. It skips the test under -short.
func Create(t testing.TB, edits ...func(options *devnet.Options)) *Network {
	t.Helper()
	if testing.Short() {
		t.Skip("starts validator processes")
	}
	options := devnet.NewOptions(t.TempDir())
	options.SetValidatorCount(validatorCount)
	options.Ledgers[0].BlockInterval = kestrelInterval
	options.Ledgers[1].BlockInterval = ospreyInterval
	options.Relayers[devnet.HonestGroup] = 1
	for _, edit := range edits {
		edit(&options)
	}
	executable := os.Getenv(ExecutableVariable)
	if executable == "" {
		executable = BuildCommand(t, "proofrelay")
	}
	basePort, releasePorts, err := devnet.ReservePorts(options.CountPorts())
	require.NoError(t, err)
	t.Cleanup(releasePorts)
	options.BasePort = basePort

	network := new(Network)
	network.Devnet, err = devnet.Create(options)
	require.NoError(t, err)
	network.Executable = executable
	network.ExitWithParent = true
	network.Client, err = client.Open(network.NetworkPath())
	require.NoError(t, err)
	network.Kestrel = network.Client.Ledgers()[0]
	network.Osprey = network.Client.Ledgers()[1]
	t.Cleanup(func() { network.killProcesses(t) })
	return network
}

// Start is Create, then starts every process and waits until both ledgers finalize blocks.
func Start(t testing.TB, edits ...func(options *devnet.Options)) *Network {
	t.Helper()
	network := Create(t, edits...)
	ctx, cancel := context.WithTimeout(t.Context(), readyTimeout)
	defer cancel()
	require.NoError(t, network.Up(ctx))
	return network
}

// BuildCommand builds the program cmd/name and returns the path of its binary.
func BuildCommand(t testing.TB, name string, buildFlags ...string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	arguments := append([]string{"build", "-buildvcs=false", "-ldflags=-s", "-o", path}, buildFlags...)
	output, err := exec.CommandContext(t.Context(), "go", append(arguments, filepath.Join("github.com/proofrelay/proofrelay/cmd", name))...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// LoadAccount returns the key of the funded demo account called name: "alice" or "bob" by default.
func (n *Network) LoadAccount(t testing.TB, name string) protocol.PrivateKey {
	t.Helper()
	return LoadKey(t, n.GetAccountKeyPath(name))
}

// LoadKey reads one of a devnet's key files.
func LoadKey(t testing.TB, path string) protocol.PrivateKey {
	t.Helper()
	key, err := keyfile.Read(path, keyfile.NewPassphraseSource("").Get)
	require.NoError(t, err)
	return key
}

func (n *Network) killProcesses(t testing.TB) {
	n.Client.Close()
	for _, process := range n.Processes {
		if t.Failed() {
			t.Logf("log of %s ends with:\n%s", process.Name, process.ReadLogTail())
		}
		assert.NoError(t, process.Kill())
	}
}
