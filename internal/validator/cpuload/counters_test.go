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

// writeFixture writes a proc file system in which the process may run on cores 0 and 1.
func writeFixture(t *testing.T, processTicks int, cores [3]coreTicks) string {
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
	return mountPoint
}

func readFixture(t *testing.T, unixSeconds int64, mountPoint string) Counters {
	t.Helper()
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
			earlier := readFixture(t, 1, writeFixture(t, 0, [3]coreTicks{}))
			later := readFixture(t, 2, writeFixture(t, test.processTicks, test.cores))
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

// Each group has half a core, of which other processes use 0.45 s in one second.
func TestUtilizationFollowsTheQuotaOfAControlGroup(t *testing.T) {
	for name, test := range map[string]struct {
		membership, mountRoot, fileSystem string
		// In files, USAGE is replaced by the CPU time in units of 10 ms.
		files    map[string]string
		expected float64
	}{
		"version 2": {"0::/", "/", "cgroup2 cgroup2 rw", map[string]string{"cpu.max": "50000 100000", "cpu.stat": "usage_usec USAGE0000"}, 0.9},
		"quota of an ancestor": {"0::/pod/validator", "/", "cgroup2 cgroup2 rw", map[string]string{
			"pod/cpu.max": "50000 100000", "pod/cpu.stat": "usage_usec USAGE0000", "pod/validator/cpu.max": "max 100000",
		}, 0.9},
		"no quota": {"0::/", "/", "cgroup2 cgroup2 rw", map[string]string{"cpu.max": "max 100000", "cpu.stat": "usage_usec USAGE0000"}, 0},
		"version 1 in a container": {"3:cpu,cpuacct:/docker/1", "/docker/1", "cgroup cgroup rw,cpu,cpuacct", map[string]string{
			"cpu.cfs_quota_us": "50000", "cpu.cfs_period_us": "100000", "cpuacct.usage": "USAGE0000000",
		}, 0.9},
	} {
		t.Run(name, func(t *testing.T) {
			mountPoint := writeFixture(t, 0, [3]coreTicks{})
			test.files["7/cgroup"] = test.membership
			test.files["7/mountinfo"] = fmt.Sprintf("30 24 0:26 %s %s rw - %s", test.mountRoot, mountPoint, test.fileSystem)
			var readings [2]Counters
			for index, usage := range []string{"10", "55"} {
				for name, content := range test.files {
					path := filepath.Join(mountPoint, name)
					require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
					require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(content, "USAGE", usage)+"\n"), 0o600))
				}
				readings[index] = readFixture(t, int64(index), mountPoint)
			}
			require.InDelta(t, test.expected, readings[1].ComputeUtilization(readings[0]), 1e-9)
		})
	}
}
