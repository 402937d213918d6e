// Package upgrade tests this release on data that earlier releases wrote. The generate scripts describe it.
package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/genesis"
)

const (
	// commandTimeout only ends a test that hangs.
	commandTimeout = 3 * time.Minute
	pollInterval   = 20 * time.Millisecond
	maxPortCount   = 40
)

var (
	clockOffset         = flag.Duration("clock-offset", 0, "run the programs this much later than the machine's clock")
	keepsPaymentIDDelay = flag.Bool("full-delay", false, "wait the real five minutes until an upgraded ledger accepts payment IDs")

	addressPattern = regexp.MustCompile(`127\.0\.0\.1:\d+`)
)

// oldNetwork is an unpacked copy of the archive. The tests reach it only through commands, as a user does.
type oldNetwork struct {
	*devnet.Devnet
	t             *testing.T
	workDirectory string
	buildFlags    []string
}

func unpackNetwork(t *testing.T) *oldNetwork { return unpackArchive(t, "testdata/version1.tar.gz") }

func unpackArchive(t *testing.T, archivePath string) *oldNetwork {
	if testing.Short() {
		t.Skip("starts validator processes")
	}
	t.Parallel()
	n := &oldNetwork{t: t, workDirectory: t.TempDir()}
	output, err := exec.Command("tar", "-xmzf", archivePath, "-C", n.workDirectory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	n.assignFreePorts()
	n.Devnet, err = devnet.Open(filepath.Join(n.workDirectory, "devnet"))
	require.NoError(t, err)
	n.ExitWithParent = true
	n.buildFlags = n.getClockBuildFlags()
	if n.Executable = os.Getenv(devnettest.ExecutableVariable); n.Executable == "" || n.buildFlags != nil {
		n.Executable = devnettest.BuildCommand(t, "proofrelay", n.buildFlags...)
	}
	t.Cleanup(func() {
		n.killProcesses()
		for _, process := range n.Processes {
			if t.Failed() {
				t.Logf("log of %s ends with:\n%s", process.Name, process.ReadLogTail())
			}
		}
	})
	return n
}

// assignFreePorts edits the files as text, which keeps their old format.
func (n *oldNetwork) assignFreePorts() {
	basePort, release, err := devnet.ReservePorts(maxPortCount)
	require.NoError(n.t, err)
	n.t.Cleanup(release)
	ports := make(map[string]int)
	replaceAddress := func(address string) string {
		if ports[address] == 0 {
			ports[address] = basePort + len(ports)
		}
		return fmt.Sprintf("127.0.0.1:%d", ports[address])
	}
	for _, pattern := range []string{"devnet/*.toml", "devnet/gateway/*/*.toml", "devnet/*/*/*/*.toml"} {
		names, err := fs.Glob(os.DirFS(n.workDirectory), pattern)
		require.NoError(n.t, err)
		for _, name := range names {
			n.writeFile(name, addressPattern.ReplaceAllStringFunc(n.readFile(name), replaceAddress))
		}
	}
	require.LessOrEqual(n.t, len(ports), maxPortCount)
}

// getClockBuildFlags returns nil unless the programs need a later clock than the machine's. Validators
// rightly wait while their last block is in the future, as it is on a machine whose date precedes the archive.
func (n *oldNetwork) getClockBuildFlags() []string {
	document, err := genesis.Load(n.GenesisPath())
	require.NoError(n.t, err)
	offset := *clockOffset
	if deficit := time.Until(document.Time.Add(2 * time.Minute)); deficit > 0 {
		const step = 365 * 24 * time.Hour // A coarse offset keeps the build cache valid.
		offset += deficit.Truncate(step) + step
	}
	if offset == 0 {
		return nil
	}
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(n.t, err)
	sourcePath := filepath.Join(strings.TrimSpace(string(goRoot)), "src", "time", "time.go")
	source, err := os.ReadFile(sourcePath)
	require.NoError(n.t, err)
	const clockRead = "sec, nsec, mono := runtimeNow()"
	require.True(n.t, bytes.Contains(source, []byte(clockRead)), "time.Now has changed")
	shifted := strings.Replace(string(source), clockRead, fmt.Sprintf("%s; sec += %d", clockRead, offset/time.Second), 1)
	overlay := fmt.Sprintf(`{"Replace": {%q: %q}}`, sourcePath, n.writeFile("time.go", shifted))
	return []string{"-overlay", n.writeFile("overlay.json", overlay)}
}

func (n *oldNetwork) readFile(name string) string {
	contents, err := os.ReadFile(filepath.Join(n.workDirectory, name))
	require.NoError(n.t, err)
	return string(contents)
}

func (n *oldNetwork) writeFile(name, contents string) (path string) {
	path = filepath.Join(n.workDirectory, name)
	require.NoError(n.t, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

func (n *oldNetwork) killProcesses() {
	// An upgrade adds a gateway.
	if current, err := devnet.Open(n.Directory); assert.NoError(n.t, err) {
		n.Processes = current.Processes
	}
	for _, process := range n.Processes {
		assert.NoError(n.t, process.Kill())
	}
}

func (n *oldNetwork) newCommand(executable string, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(n.t.Context(), commandTimeout)
	n.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Dir = n.workDirectory
	command.Env = append(command.Environ(), "PROOFRELAY_NETWORK="+n.NetworkPath(), "XDG_STATE_HOME="+n.workDirectory)
	return command
}

// runWithExitCode runs proofrelay with the words of commandLine.
func (n *oldNetwork) runWithExitCode(expectedCode int, commandLine string) (stdout, stderr string) {
	n.t.Helper()
	var errorOutput strings.Builder
	command := n.newCommand(n.Executable, strings.Fields(commandLine)...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.Equal(n.t, expectedCode, command.ProcessState.ExitCode(), "%s: %v\n%s%s",
		commandLine, err, output, &errorOutput)
	return strings.TrimSpace(string(output)), errorOutput.String()
}

func (n *oldNetwork) runCommand(commandLine string) string {
	n.t.Helper()
	stdout, _ := n.runWithExitCode(0, commandLine)
	return stdout
}

func (n *oldNetwork) getAddress(keyPath, ledgerID string) string {
	return n.runCommand("keys address " + keyPath + " --ledger " + ledgerID)
}

func decodeJSON[T any](t *testing.T, text string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}

// waitForOutput repeats commandLine until its output matches pattern.
func (n *oldNetwork) waitForOutput(commandLine, pattern string) {
	n.t.Helper()
	require.Eventually(n.t, func() bool {
		output, _ := n.newCommand(n.Executable, strings.Fields(commandLine)...).Output()
		return regexp.MustCompile(pattern).Match(output)
	}, commandTimeout, pollInterval, "%s never printed %s", commandLine, pattern)
}
