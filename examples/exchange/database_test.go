package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterruptedCreationLeavesNoDamagedDatabase(t *testing.T) {
	path := filepath.Join(t.TempDir(), "exchange.db")
	runReport := func(script string) (string, error) {
		command := exec.CommandContext(t.Context(), "sh", "-c", script+`exec "$@"`, "sh", os.Args[0], "-database", path, "-report")
		command.Env = append(os.Environ(), runMainVariable+"=1")
		output, err := command.CombinedOutput()
		return string(output), err
	}
	// The file size limit truncates the first write, as a power loss can.
	output, err := runReport("ulimit -f 8; ")
	require.Error(t, err)
	require.Contains(t, output, syscall.EFBIG.Error())

	output, err = runReport("")
	require.NoError(t, err, output)
	require.Contains(t, output, `"credits":{}`)
}
