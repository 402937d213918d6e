package main

import (
	"log/slog"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/recorder"
	"github.com/proofrelay/proofrelay/test/promisecheck/rules"
)

const modulePath = "github.com/proofrelay/proofrelay"

func TestPromisesHoldUnderLoadAndFaults(t *testing.T) {
	run := recordShortRun(t, buildBinary(t), 2*time.Minute)
	report := rules.CheckRecord(run)
	t.Logf("\n%v", report)
	recordPath := filepath.Join(t.ArtifactDir(), "record.gob")
	requireNoError(t, run.WriteFile(recordPath))
	if report.HasViolations() {
		t.Fatal("the record violates a rule; pass -artifacts to keep it and the logs")
	}
	t.Run("EachRuleCatchesAnAlteredRecord", func(t *testing.T) { checkAlterations(t, recordPath) })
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

func recordShortRun(t *testing.T, binary string, progressTimeout time.Duration) *record.Record {
	run, err := recorder.RecordRun(t.Context(), recorder.Options{
		Binary: binary, Directory: t.ArtifactDir(), ValidatorCount: 4, RelayerCount: 2,
		BlockIntervals: [2]time.Duration{400 * time.Millisecond, 700 * time.Millisecond},
		Rate:           200, ProgressTimeout: progressTimeout, Seed: 1,
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	requireNoError(t, err)
	return run
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
