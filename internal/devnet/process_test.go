package devnet

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// parentDirectoryVariable makes the test binary act as the parent in TestExitWithParent.
const parentDirectoryVariable = "PROOFRELAY_TEST_PARENT_DIRECTORY"

// createScriptDevnet returns a devnet in which every process runs a shell script.
func createScriptDevnet(t *testing.T, script string) *Devnet {
	devnet := createDevnet(t, func(options *Options) {
		basePort, release, err := ReservePorts(options.CountPorts())
		require.NoError(t, err)
		t.Cleanup(release)
		options.BasePort = basePort
	})
	for _, process := range devnet.Processes {
		process.Executable = "sh"
		process.Arguments = []string{"-c", script}
	}
	require.NoError(t, devnet.Save())
	t.Cleanup(func() { require.NoError(t, devnet.Down()) })
	return devnet
}

func TestAnotherHandleStopsPausedProcesses(t *testing.T) {
	devnet := createScriptDevnet(t, "exec sleep 600")
	require.NoError(t, devnet.StartHost(""))
	require.ErrorContains(t, devnet.Processes[0].Start(), "already running")
	require.NoError(t, devnet.Processes[0].Signal(syscall.SIGSTOP))

	reopened, err := Open(devnet.Directory)
	require.NoError(t, err)
	require.True(t, reopened.Processes[0].IsRunning())
	require.NoError(t, reopened.Down())
	for _, process := range devnet.Processes {
		require.False(t, process.IsRunning(), process.Name)
	}
}

func TestStalePIDFileNamesNoProcess(t *testing.T) {
	devnet := createScriptDevnet(t, "exec sleep 600")
	crashed := devnet.Processes[0]
	other := devnet.Processes[1]
	require.NoError(t, other.Start())
	require.NoError(t, os.WriteFile(crashed.getPIDPath(), []byte(strconv.Itoa(other.PID())), 0o644))

	require.ErrorIs(t, crashed.Signal(syscall.SIGKILL), ErrNotRunning)
	require.NoError(t, crashed.Stop())
	require.True(t, other.IsRunning())
	require.NoError(t, crashed.Start())
}

func TestUpReportsTheLogOfAValidatorThatExits(t *testing.T) {
	devnet := createScriptDevnet(t, "echo address already in use >&2")
	require.ErrorContains(t, devnet.Up(t.Context()), "address already in use")
}

func TestExitWithParent(t *testing.T) {
	if directory := os.Getenv(parentDirectoryVariable); directory != "" {
		devnet, err := Open(directory)
		require.NoError(t, err)
		require.NoError(t, devnet.Processes[0].Start())
		devnet.ExitWithParent = true
		require.NoError(t, devnet.Processes[1].Start())
		return
	}
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	devnet := createScriptDevnet(t, "exec sleep 600")
	parent := exec.Command(devnet.Executable, "-test.run=^TestExitWithParent$")
	parent.Env = append(os.Environ(), parentDirectoryVariable+"="+devnet.Directory)
	require.NoError(t, parent.Run())
	require.Eventually(t, func() bool { return !devnet.Processes[1].IsRunning() }, time.Minute, exitPollInterval)
	require.True(t, devnet.Processes[0].IsRunning())
}

func TestRotationKeepsOnePreviousFileAndTheOpenDescriptor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "process.log")
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	require.NoError(t, err)
	defer output.Close()
	for _, text := range []string{"first line", "second line", "third"} {
		_, err := output.WriteString(text)
		require.NoError(t, err)
		require.NoError(t, rotateLog(path, 8))
	}
	for path, expected := range map[string]string{path: "third", path + ".1": "second line"} {
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(contents))
	}
}
