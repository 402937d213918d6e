package cli

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/proofrelay/proofrelay/internal/devnet"
)

const (
	scriptPortCount = 16
	retryTimeout    = 2 * time.Minute
	retryInterval   = 100 * time.Millisecond
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"proofrelay": func() { os.Exit(Run(os.Args[1:])) }, "test-signer": runTestSigner})
}

// TestScripts runs each file of testdata against the real command, and real validator processes.
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata",
		RequireExplicitExec: true,
		Setup:               prepareScript,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"expect-exit":  expectExitCode,
			"capture":      captureOutput,
			"expand-file":  expandFile,
			"wait-success": waitUntilSuccess,
			"kill-process": killDevnetProcess,
		},
	})
}

// prepareScript sets PORT0, PORT1, ... to free ports, and stops ./devnet when the script ends.
func prepareScript(environment *testscript.Env) error {
	basePort, releasePorts, err := devnet.ReservePorts(scriptPortCount)
	if err != nil {
		return err
	}
	environment.Defer(releasePorts)
	for index := range scriptPortCount {
		environment.Setenv("PORT"+strconv.Itoa(index), strconv.Itoa(basePort+index))
	}
	environment.Defer(func() {
		if network, err := devnet.Open(filepath.Join(environment.WorkDir, "devnet")); err == nil {
			if err := network.Down(); err != nil {
				environment.T().Fatal(err)
			}
		}
	})
	return nil
}

// expectExitCode implements "expect-exit CODE PROGRAM ARGUMENT...".
func expectExitCode(script *testscript.TestScript, _ bool, arguments []string) {
	err := script.Exec(arguments[1], arguments[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || strconv.Itoa(exit.ExitCode()) != arguments[0] {
		script.Fatalf("result is %v, expected exit status %s", err, arguments[0])
	}
}

// captureOutput implements "capture VARIABLE [PATTERN]". It stores the last command's standard
// output, or the first group of PATTERN in it.
func captureOutput(script *testscript.TestScript, _ bool, arguments []string) {
	value := strings.TrimSpace(script.ReadFile("stdout"))
	if len(arguments) > 1 {
		match := regexp.MustCompile(arguments[1]).FindStringSubmatch(value)
		if match == nil {
			script.Fatalf("stdout does not match %q", arguments[1])
		}
		value = match[1]
	}
	script.Setenv(arguments[0], value)
}

// expandFile implements "expand-file FILE...", which substitutes environment variables in place.
func expandFile(script *testscript.TestScript, _ bool, paths []string) {
	for _, path := range paths {
		script.Check(os.WriteFile(script.MkAbs(path), []byte(os.Expand(script.ReadFile(path), script.Getenv)), 0o600))
	}
}

// waitUntilSuccess implements "wait-success PROGRAM ARGUMENT...".
func waitUntilSuccess(script *testscript.TestScript, _ bool, arguments []string) {
	deadline := time.Now().Add(retryTimeout)
	for script.Exec(arguments[0], arguments[1:]...) != nil {
		if time.Now().After(deadline) {
			script.Fatalf("command did not succeed within %s", retryTimeout)
		}
		time.Sleep(retryInterval)
	}
}

// killDevnetProcess implements "kill-process NAME" for a process of ./devnet.
func killDevnetProcess(script *testscript.TestScript, _ bool, arguments []string) {
	network, err := devnet.Open(script.MkAbs("devnet"))
	script.Check(err)
	script.Check(network.FindProcess(arguments[0]).Kill())
}
