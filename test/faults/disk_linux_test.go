package faults_test

import (
	"bytes"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

// pipedValidator logs to a pipe, which a file size limit does not affect.
type pipedValidator struct {
	t       *testing.T
	command *exec.Cmd
	// output may be read once hasExited is set.
	output    bytes.Buffer
	hasExited atomic.Bool
}

func (n *testNetwork) startPipedValidator(process *devnet.Process) *pipedValidator {
	piped := &pipedValidator{t: n.t, command: n.newCommand(process.Arguments...)}
	piped.command.Stderr = &piped.output
	require.NoError(n.t, piped.command.Start())
	reaped := make(chan struct{})
	go func() {
		defer close(reaped)
		_ = piped.command.Wait() // requireCleanExit checks the exit code.
		piped.hasExited.Store(true)
	}()
	n.t.Cleanup(func() {
		<-reaped
		if n.t.Failed() {
			n.t.Logf("log of %s:\n%s", process.Name, &piped.output)
		}
	})
	return piped
}

// limitFileSize makes the kernel cut off each write at byteCount, and fail those past it, as on a full disk.
func (v *pipedValidator) limitFileSize(byteCount uint64) {
	require.NoError(v.t, unix.Prlimit(v.command.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: byteCount, Max: byteCount}, nil))
}

func (v *pipedValidator) requireCleanExit() {
	v.t.Helper()
	require.Equal(v.t, 1, v.command.ProcessState.ExitCode())
	require.Regexp(v.t, "validator stopped: .*"+syscall.EFBIG.Error(), v.output.String())
}

// With one validator, no peer can replace what its disk has lost.
func TestWriteFailureStopsTheOnlyValidatorWithoutLoss(t *testing.T) {
	n := createNetwork(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	n.runWriteFailures(64<<10, 0, 8<<10, 20<<10)
}

func TestValidatorRejoinsAfterAWriteFailure(t *testing.T) {
	n := createNetwork(t, func(options *devnet.Options) { options.Ledgers[1].ValidatorCount = 1 })
	n.runWriteFailures(64<<10, 0)
	require.NoError(t, n.ListValidators(n.Kestrel.ID())[1].Kill())
	n.waitForBlocks(n.Kestrel, 3) // A quorum now needs the validator that failed.
}

// runWriteFailures applies each file size limit to Kestrel's first validator under load, and
// restarts it without a limit after it has exited.
func (n *testNetwork) runWriteFailures(fileSizeLimits ...uint64) {
	validators := n.ListProcesses(devnet.RoleValidator)
	failing := n.startPipedValidator(validators[0])
	for _, process := range validators[1:] {
		require.NoError(n.t, process.Start())
	}
	n.saveTransfers(distantTimeout, expiredTimeout)
	require.NoError(n.t, n.relayer.Start())

	stopLoad := n.startLoad()
	for _, byteCount := range fileSizeLimits {
		// Its peers can finalize blocks while the validator still opens its files.
		n.waitUntil("the validator is ready", func() bool {
			status, err := n.Kestrel.Endpoints()[0].Service.GetStatus(n.ctx, connect.NewRequest(new(proofrelayv1.GetStatusRequest)))
			return err == nil && status.Msg.GetReady()
		})
		n.waitForBlocks(n.Kestrel, 3)
		failing.limitFileSize(byteCount)
		n.waitUntil("the validator has exited", failing.hasExited.Load)
		failing.requireCleanExit()
		failing = n.startPipedValidator(validators[0])
	}
	stopLoad()
	n.requireSettlement()
	n.requireConsistentHistory()
}
