package systemd_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResumeSigningCommandsKeepOtherSettings(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the runbook's commands need GNU sed")
	}
	const settings = "PROOFRELAY_DISABLE_IFMA=1"
	const fakeCommands = "journalctl() { :; }; jq() { echo 7; }; systemctl() { cat kestrel-0.env; }\n"
	commands := regexp.MustCompile("HEIGHT=[^`]*--resume-signing-height[^`]*").FindString(readProjectFile(t, "docs/runbook.md"))
	command := exec.CommandContext(t.Context(), "sh", "-ec", fakeCommands+strings.ReplaceAll(commands, "/etc/proofrelay/", ""))
	command.Dir = t.TempDir()
	path := filepath.Join(command.Dir, "kestrel-0.env")
	require.NoError(t, os.WriteFile(path, []byte(settings), 0o600))
	settingsAtRestart, err := command.CombinedOutput()
	require.NoError(t, err)
	require.Equal(t, []string{settings, "VALIDATOR_FLAGS=--resume-signing-height=7"}, strings.Fields(string(settingsAtRestart)))
	finalSettings, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, settings, strings.TrimSpace(string(finalSettings)))
}
