package main

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/recorder"
)

const modulePath = "github.com/proofrelay/proofrelay"

func TestPromisesHoldUnderLoadAndFaults(t *testing.T) {
	run, _ := recordShortRun(t, buildBinary(t), 2*time.Minute)
	var report strings.Builder
	if err := checkRecord(run, &report); err != nil {
		t.Fatalf("%v\n%s", err, &report)
	}
	t.Log(&report)
	recordPath := filepath.Join(t.TempDir(), "record.gob")
	requireNoError(t, run.WriteFile(recordPath))
	t.Run("EachRuleCatchesAnAlteredRecord", func(t *testing.T) { checkAlterations(t, recordPath) })
	t.Run("AbortedRunFailsWithoutFalseViolations", func(t *testing.T) { checkAbortedRecords(t, recordPath) })
}

func TestCheckerImportsOnlyTheStandardLibrary(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-test", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", "./...").Output()
	requireNoError(t, err)
	if len(output) == 0 {
		t.Fatal("go list printed no package")
	}
	for importPath := range strings.Lines(string(output)) {
		if !strings.HasPrefix(importPath, modulePath+"/test/promisecheck") {
			t.Errorf("the checker depends on %s", importPath)
		}
	}
}

func buildBinary(t *testing.T, buildFlags ...string) string {
	if testing.Short() {
		t.Skip("builds proofrelay and starts validator processes")
	}
	path := filepath.Join(t.TempDir(), "proofrelay")
	arguments := append(append([]string{"build", "-o", path}, buildFlags...), modulePath+"/cmd/proofrelay")
	if output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("go %v: %v\n%s", arguments, err, output)
	}
	return path
}

// recordShortRun returns a run and the directory of its logs, which is kept if the test fails.
func recordShortRun(t *testing.T, binary string, progressTimeout time.Duration) (*record.Record, string) {
	directory, err := os.MkdirTemp("", "checker-")
	requireNoError(t, err)
	// CI shows only the start of a failed test's output, so the list of faults follows the cause.
	var faultLog strings.Builder
	options := recorder.Options{
		Binary: binary, Directory: directory, ValidatorCount: 4, RelayerCount: 2,
		BlockIntervals: [2]time.Duration{400 * time.Millisecond, 700 * time.Millisecond},
		Rate:           200, ProgressTimeout: progressTimeout, Seed: 1,
		Logger: slog.New(slog.NewTextHandler(&faultLog, nil)),
	}
	run, err := recorder.RecordRun(t.Context(), options)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(keepFailedRun(run, options, errors.Join(errors.New(t.Name()+" failed"), err, checkRecord(run, io.Discard))))
			t.Log(faultLog.String())
		} else {
			requireNoError(t, os.RemoveAll(directory))
		}
	})
	requireNoError(t, err)
	return run, directory
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
