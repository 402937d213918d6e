// Package testprogram finds the external programs that tests run.
package testprogram

import (
	"os"
	"os/exec"
	"testing"
)

// FindExecutable returns the path of the first installed one of candidates, each of which is a name on PATH or an absolute
// path. If none is installed, it skips the test, or fails it if the environment variable CI is set.
func FindExecutable(t testing.TB, candidates ...string) string {
	t.Helper()
	for _, candidate := range candidates {
		if path, err := exec.LookPath(candidate); err == nil {
			return path
		}
	}
	if os.Getenv("CI") != "" {
		t.Fatalf("none of %q is installed, and CI is set", candidates)
	} else {
		t.Skipf("none of %q is installed", candidates)
	}
	return ""
}
