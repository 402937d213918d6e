package cli

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestScheduledUpgradeIsShownAndNotDue(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, func(options *devnet.Options) {
		options.SetValidatorCount(1)
		options.GenesisVersion = protocol.Version2
	})
	directory := t.TempDir()
	runCommand := func(expectedExitCode int, arguments ...string) string {
		command := exec.CommandContext(t.Context(), network.Executable, append(arguments, "--network", network.NetworkPath())...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "%v: %v: %s", arguments, err, output)
		return string(output)
	}
	require.Contains(t, runCommand(0, "status", "--ledger", "kestrel"), "is due")

	keyPath := filepath.Join(network.ListValidators("kestrel")[0].Directory(), "validator.key")
	for _, height := range []string{"100000", "200000"} {
		runCommand(0, "governance", "propose", "upgrade", "--ledger", "kestrel", "--height", height, "--output", height+".toml")
		runCommand(0, "governance", "approve", height+".toml", "--key", keyPath, "--output", height+".approval")
		runCommand(0, "governance", "submit", height+".toml", height+".approval")

		expected := "The upgrade to protocol version 3 is scheduled for height " + height
		status := runCommand(0, "status", "--ledger", "kestrel")
		assert.NotContains(t, status, "is due")
		assert.Contains(t, status, expected)
		assert.Contains(t, runCommand(0, "governance", "show", "--ledger", "kestrel"), expected)
		assert.Contains(t, runCommand(0, "governance", "submit", height+".toml", height+".approval"), expected)
	}
	// The second proposal has replaced the first one's height.
	runCommand(int(console.ExitRejected), "governance", "submit", "100000.toml", "100000.approval")
}
