package cli

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

func (l twoLedgerTest) newCommand(commandLine string) *exec.Cmd {
	return exec.CommandContext(l.t.Context(), l.Executable, append(strings.Fields(commandLine), "--network", l.NetworkPath())...)
}

func TestCommandsWithAnIDWaitForEveryQuery(t *testing.T) {
	l := startTwoLedgerTest(t)
	alice, receiver := l.GetAccountKeyPath("alice"), protocol.FormatAddress("kestrel", protocol.Address{1})
	proposal := filepath.Join(t.TempDir(), "proposal.toml")
	l.runCommand("governance propose list-denom --ledger kestrel --denom ueur --supply 5000 --minimum-fee 3 --symbol EUR --decimals 6 --output " +
		proposal + " --receiver " + protocol.FormatAddress("kestrel", l.LoadAccount(t, "alice").Address()))
	l.runCommand("governance approve " + proposal + " --output " + proposal + ".approval --key " + filepath.Join(l.Directory, "kestrel/validator/0/validator.key"))
	l.runCommand("governance submit " + proposal + " " + proposal + ".approval")
	l.runCommand("send " + receiver + " 1 uusd --id 1 --key " + alice + " --sign-only " + proposal + ".tx")

	endpoints := slices.Concat(l.ListProcesses(devnet.RoleGateway), l.ListProcesses(devnet.RoleValidator)[:1])
	for _, process := range endpoints {
		require.NoError(t, process.Signal(syscall.SIGSTOP))
	}
	// A query outside the wait would take the request timeout of 10 s.
	startTime := time.Now()
	submit := l.newCommand("submit " + proposal + ".tx --wait-timeout 100ms")
	require.Error(t, submit.Run())
	require.Equal(t, console.ExitUnavailable, submit.ProcessState.ExitCode())
	require.Less(t, time.Since(startTime), 10*time.Second)

	for _, process := range endpoints {
		require.NoError(t, process.Kill())
	}
	var commands []*exec.Cmd
	for _, arguments := range []string{"ueur --id 2", "uusd --id 3 --sequence next"} {
		command := l.newCommand("send " + receiver + " 1 " + arguments + " --key " + alice)
		progress, err := command.StderrPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		line, _ := bufio.NewReader(progress).ReadString('\n')
		require.Contains(t, line, "Retrying", arguments)
		commands = append(commands, command)
	}
	for _, process := range endpoints {
		require.NoError(t, process.Start())
	}
	for _, command := range commands {
		require.NoError(t, command.Wait())
	}
}
