package faults

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

// startProcess starts an idle process in place of a validator, and returns the steps of each fault.
func startProcess(t *testing.T, faults ...scenario.Fault) (*Injector, *devnet.Process, [][]step) {
	t.Helper()
	network, err := devnet.Create(devnet.NewOptions(t.TempDir()))
	require.NoError(t, err)
	process := network.Processes[0]
	process.Executable = "sleep"
	process.Arguments = []string{"600"}
	require.NoError(t, os.MkdirAll(process.DataDirectory(), 0o700))
	require.NoError(t, process.Start())
	t.Cleanup(func() { require.NoError(t, process.Kill()) })
	injector, err := NewInjector(faults, []*devnet.Process{process})
	require.NoError(t, err)
	var plans [][]step
	for faultIndex := range faults {
		plans = append(plans, injector.planFault(faultIndex, injector.processes[0]))
	}
	return injector, process, plans
}

func applySteps(t *testing.T, steps ...step) {
	t.Helper()
	for _, current := range steps {
		require.NoError(t, current.apply())
	}
}

func TestWipeDeletesDataAndKeepsKeyAndConfiguration(t *testing.T) {
	injector, process, plans := startProcess(t, scenario.Fault{Action: scenario.ActionWipe})
	originalPID := process.PID()
	applySteps(t, plans[0]...)
	require.NoDirExists(t, process.DataDirectory())
	require.FileExists(t, process.KeyPath())
	require.FileExists(t, process.ConfigPath())
	require.NotEqual(t, originalPID, process.PID())
	require.NoError(t, injector.CheckProcesses())
}

func TestRollbackRestoresACopyFromAtLeastThirtySecondsEarlier(t *testing.T) {
	injector, process, plans := startProcess(t, scenario.Fault{Action: scenario.ActionRollback, At: 10})
	backup := plans[0][0]
	rollback := plans[0][1:]
	require.GreaterOrEqual(t, rollback[0].offset-backup.offset, 30*time.Second)
	require.Equal(t, -backup.offset, injector.GetLeadTime())

	oldPath := filepath.Join(process.DataDirectory(), "old")
	newPath := filepath.Join(process.DataDirectory(), "new")
	require.NoError(t, os.WriteFile(oldPath, nil, 0o600))
	applySteps(t, backup)
	require.NoError(t, os.Rename(oldPath, newPath))
	applySteps(t, rollback...)
	require.FileExists(t, oldPath)
	require.NoFileExists(t, newPath)
	require.True(t, process.IsRunning())
}

func TestProcessRestartsOnlyAfterItsLastOverlappingOutage(t *testing.T) {
	kill := scenario.Fault{Action: scenario.ActionKill}
	injector, process, plans := startProcess(t, kill, kill, scenario.Fault{Action: scenario.ActionPause})
	applySteps(t, plans[2][0], plans[0][0], plans[1][0], plans[0][1], plans[2][1])
	require.False(t, process.IsRunning())
	applySteps(t, plans[1][1])
	require.True(t, process.IsRunning())
	require.NoError(t, injector.CheckProcesses())
}

func TestRestartDoesNotHideAnUnexpectedExit(t *testing.T) {
	injector, process, plans := startProcess(t, scenario.Fault{Action: scenario.ActionKill})
	require.NoError(t, process.Kill())
	applySteps(t, plans[0]...)
	require.ErrorContains(t, injector.CheckProcesses(), "kestrel/validator/0 exited unexpectedly")
}
