package console

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCrashOfAContainersFirstProcessDoesNotExitWithUsage(t *testing.T) {
	const actionVariable = "PROOFRELAY_TEST_FIRST_PROCESS_ACTION"
	if action := os.Getenv(actionVariable); action != "" {
		new(PaymentState).MarkSubmitted()
		if action == "exit" {
			os.Exit(ExitUndetermined)
		}
		go func() { panic("injected") }()
		select {}
	}
	// A null filter is refused with EFAULT only if filters are available.
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, 0); !errors.Is(errno, unix.EFAULT) {
		t.Skipf("seccomp filters are unavailable: %v", errno)
	}
	runFirstProcess := func(action string) (syscall.WaitStatus, []byte) {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), actionVariable+"="+action)
		command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWPID}
		output, err := command.CombinedOutput()
		if command.ProcessState == nil {
			t.Skipf("PID namespaces are unavailable: %v", err)
		}
		status, _ := command.ProcessState.Sys().(syscall.WaitStatus)
		return status, output
	}

	status, output := runFirstProcess("exit")
	require.Equal(t, ExitUndetermined, status.ExitStatus(), "%s", output)
	status, output = runFirstProcess("panic")
	require.Contains(t, string(output), "panic: injected")
	require.Equal(t, syscall.SIGSYS, status.Signal(), "exit status %d", status.ExitStatus())
}
