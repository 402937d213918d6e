// Package simulation_test runs a whole network in one process, on virtual time and an in-memory network.
// docs/simulation.md describes its use.
//
// A seed draws a plan. A cluster executes it while a recorder observes, and the checks then read that record.
package simulation_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/test/simulation/virtual"
)

// seedVariable makes the test binary simulate one seed.
const seedVariable = "PROOFRELAY_SIMULATION_SEED"

var (
	// The default seeds cover liars, each extent of pruning, and an upgrade. That one has no payers, which would double its duration.
	seedRanges      = flag.String("seeds", "1,2,6,40", "comma-separated seeds, or inclusive ranges such as 1-1000")
	outputDirectory = flag.String("output-directory", "", "directory for the report and the logs of each failed seed (default: a new temporary one)")
)

func TestSeeds(t *testing.T) {
	if seed := os.Getenv(seedVariable); seed != "" {
		simulateAndExit(t, mustSucceed(strconv.ParseUint(seed, 10, 64)))
	}
	if testing.Short() {
		t.Skip("compiles the standard library")
	}
	t.Parallel()
	seeds, err := parseSeeds(*seedRanges)
	require.NoError(t, err)
	executable := getSimulationExecutable(t)
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkSeed(t, executable, seed)
		})
	}
}

func parseSeeds(ranges string) (seeds []uint64, err error) {
	for element := range strings.SplitSeq(ranges, ",") {
		firstText, lastText, isRange := strings.Cut(element, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(firstText, 10, 32)
		last, lastErr := strconv.ParseUint(lastText, 10, 32)
		if firstErr != nil || lastErr != nil || first > last {
			return nil, fmt.Errorf("-seeds has %q, expected a seed or FIRST-LAST", element)
		}
		for seed := first; seed <= last; seed++ {
			seeds = append(seeds, seed)
		}
	}
	return seeds, nil
}

func getSimulationExecutable(t *testing.T) string {
	if virtual.IsAvailable {
		return mustSucceed(os.Executable())
	}
	path := buildExecutable(t)
	output, err := exec.CommandContext(t.Context(), path, "-test.run=^TestOverlay").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// buildExecutable takes the optional arguments of command build.
func buildExecutable(t *testing.T, defect ...string) string {
	path := filepath.Join(t.TempDir(), "simulation.test")
	output, err := exec.CommandContext(t.Context(), "go", append([]string{"run", "./build", path}, defect...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// runSeedProcess gives each seed an operating system process, because the goroutines of a killed virtual process never end.
func runSeedProcess(t *testing.T, executable string, seed uint64, variables ...string) (report, logs []byte, err error) {
	var stderr bytes.Buffer
	timeout := 20*time.Minute + *outageDuration/2
	command := exec.CommandContext(t.Context(), executable, "-test.run=^TestSeeds$", "-test.timeout="+timeout.String())
	// One thread needs the least CPU time. GOGC keeps the virtual processes from tuning their shared garbage collector.
	command.Env = append(command.Environ(), fmt.Sprintf("%s=%d", seedVariable, seed), "TMPDIR="+t.TempDir(),
		"GOMAXPROCS=1", "GOGC="+cmp.Or(os.Getenv("GOGC"), "100"))
	command.Env = append(command.Env, variables...)
	command.Stderr = &stderr
	report, err = command.Output()
	require.NotNil(t, command.ProcessState, "%v", err)
	t.Logf("%.0f s of CPU time\n%s", (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds(), report)
	return report, stderr.Bytes(), err
}

// checkSeed keeps the report and the logs of a seed that fails.
func checkSeed(t *testing.T, executable string, seed uint64, variables ...string) {
	report, logs, err := runSeedProcess(t, executable, seed, variables...)
	if err == nil {
		return
	}
	directory := *outputDirectory
	if directory == "" {
		directory = mustSucceed(os.MkdirTemp("", "simulation-failure"))
	}
	pathPrefix := filepath.Join(directory, "seed-"+filepath.Base(t.Name()))
	require.NoError(t, os.MkdirAll(directory, 0o755))
	require.NoError(t, os.WriteFile(pathPrefix+".txt", report, 0o644))
	require.NoError(t, os.WriteFile(pathPrefix+".log", logs, 0o644))
	t.Errorf("seed %d failed (%v); the logs are in %s.log", seed, err, pathPrefix)
}

func simulateAndExit(t *testing.T, seed uint64) {
	require.True(t, virtual.IsAvailable, "%s requires a binary from test/simulation/build", seedVariable)
	synctest.Test(t, func(t *testing.T) {
		drawn := drawPlan(seed)
		if duration := os.Getenv(outageVariable); duration != "" {
			drawn = drawOutagePlan(seed, mustSucceed(time.ParseDuration(duration)))
		}
		if os.Getenv(repairVariable) != "" {
			drawn = drawRepairPlan(seed)
		}
		c := newCluster(drawn, t.TempDir())
		c.operator.Run(c.executePlan)
		pprof.StopCPUProfile() // os.Exit skips the end of -test.cpuprofile.
		if c.recorder.writeReport(os.Stdout, c.plan) > 0 {
			os.Exit(1)
		}
		os.Exit(0)
	})
}

// mustSucceed is for errors of the simulation itself. Those of the product are violations.
func mustSucceed[T any](value T, err error) T {
	panicOnError(err)
	return value
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}
