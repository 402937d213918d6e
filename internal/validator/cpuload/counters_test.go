package cpuload

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// coreTicks is one line of /proc/stat, in units of 10 ms.
type coreTicks struct{ user, nice, system, idle, steal int }

// readFixture reads a proc file system in which the process may run on cores 0 and 1.
func readFixture(t *testing.T, unixSeconds int64, processTicks int, cores [3]coreTicks) Counters {
	t.Helper()
	mountPoint := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(mountPoint, "7"), 0o700))
	require.NoError(t, os.Symlink("7", filepath.Join(mountPoint, "self")))
	var stat strings.Builder
	for index, core := range cores {
		fmt.Fprintf(&stat, "cpu%d %d %d %d %d 0 0 0 %d 0 0\n", index, core.user, core.nice, core.system, core.idle, core.steal)
	}
	for name, content := range map[string]string{
		"stat":     stat.String(),
		"7/status": "Cpus_allowed_list:\t0-1\n",
		"7/stat":   fmt.Sprintf("7 (proofrelay) R%s %d%s\n", strings.Repeat(" 0", 10), processTicks, strings.Repeat(" 0", 38)),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(mountPoint, name), []byte(content), 0o600))
	}
	counters, err := ReadCounters(mountPoint, time.Unix(unixSeconds, 0))
	require.NoError(t, err)
	return counters
}

func TestComputeUtilization(t *testing.T) {
	for name, test := range map[string]struct {
		processTicks int
		cores        [3]coreTicks
		expected     float64
	}{
		"other processes count":           {0, [3]coreTicks{{user: 80, system: 20}, {steal: 50, idle: 50}}, 0.75},
		"other cores do not count":        {0, [3]coreTicks{{idle: 100}, {idle: 100}, {user: 100}}, 0},
		"low-priority processes are idle": {0, [3]coreTicks{{nice: 100}, {user: 100}}, 0.5},
		"the process is near its quota":   {90 * runtime.GOMAXPROCS(0), [3]coreTicks{{idle: 100}, {user: 100}}, 0.9},
		"no counter advances":             {0, [3]coreTicks{}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			earlier, later := readFixture(t, 1, 0, [3]coreTicks{}), readFixture(t, 2, test.processTicks, test.cores)
			require.InDelta(t, test.expected, later.ComputeUtilization(earlier), 1e-9)
			require.Zero(t, earlier.ComputeUtilization(later), "counters that decrease")
		})
	}
}

func TestReadCountersNamesAMissingMountPoint(t *testing.T) {
	mountPoint := filepath.Join(t.TempDir(), "proc")
	_, err := ReadCounters(mountPoint, time.Now())
	require.ErrorContains(t, err, "reading CPU times from "+mountPoint)
}
