package command

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

// TestMain makes the test binary act as proofrelay-bench when it is given a subcommand.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(Run(os.Args[1:]))
	}
	os.Exit(m.Run())
}

// workspace is the working directory, and the temporary directory, of a test's commands.
type workspace struct {
	t         *testing.T
	directory string
}

// newWorkspace writes scenario.json: a small devnet with short block intervals, plus scenarioKeys.
func newWorkspace(t *testing.T, scenarioKeys string) *workspace {
	t.Helper()
	if testing.Short() {
		t.Skip("starts processes")
	}
	w := &workspace{t: t, directory: t.TempDir()}
	w.writeFile("scenario.json", `{"accounts": 200, "validators": {"kestrel": 4, "osprey": 1}, "relayers": {"honest": 1},
		"block_interval_s": {"kestrel": 0.4, "osprey": 0.8}, `+scenarioKeys+`}`)
	return w
}

func (w *workspace) resolvePath(name string) string { return filepath.Join(w.directory, name) }

func (w *workspace) writeFile(name, text string) {
	require.NoError(w.t, os.WriteFile(w.resolvePath(name), []byte(text), 0o600))
}

// invocation is a running proofrelay-bench command.
type invocation struct {
	*exec.Cmd
	t      *testing.T
	output bytes.Buffer
}

func (w *workspace) startCommand(commandLine string) *invocation {
	executable, err := os.Executable()
	require.NoError(w.t, err)
	started := &invocation{Cmd: exec.CommandContext(w.t.Context(), executable, strings.Fields(commandLine)...), t: w.t}
	started.Dir = w.directory
	started.Stdout = &started.output
	started.Stderr = &started.output
	started.Env = append(started.Environ(), "TMPDIR="+w.directory)
	require.NoError(w.t, started.Start())
	return started
}

// requireExit waits for the command and returns its output.
func (i *invocation) requireExit(expectedCode int) string {
	i.t.Helper()
	_ = i.Wait() // The exit code is checked below.
	require.Equal(i.t, expectedCode, i.ProcessState.ExitCode(), i.output.String())
	return i.output.String()
}

func (w *workspace) loadReport(name string) *report.Report {
	result, err := report.Load(w.resolvePath(name))
	require.NoError(w.t, err)
	require.Equal(w.t, result.Offered, result.Saved+result.Rejected)
	require.Equal(w.t, result.Saved, result.Credited+result.Refunded+result.Pending)
	return result
}

// listRunningPIDs returns the processes of the devnets in the workspace.
func (w *workspace) listRunningPIDs() (pids []int) {
	manifests, _ := filepath.Glob(w.resolvePath("*/devnet.toml"))
	for _, manifest := range manifests {
		if network, err := devnet.Open(filepath.Dir(manifest)); err == nil {
			for _, process := range network.Processes {
				if pid := process.PID(); pid != 0 {
					pids = append(pids, pid)
				}
			}
		}
	}
	return pids
}
