package auditcmd

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/audit"
	"github.com/proofrelay/proofrelay/internal/cli/console"
)

func TestAuditViolationPrintsEvidenceAndFails(t *testing.T) {
	violation := audit.Violation{Promise: audit.PromiseOneOutcome, LedgerID: "osprey", Height: 9, Evidence: "sequence 4 was credited twice"}
	result := &Report{HistoryPruned: true, ViolationCount: 1, Violations: []audit.Violation{violation}}
	var stdout strings.Builder
	require.NoError(t, (&console.Printer{Stdout: &stdout}).PrintReport(result))
	require.Contains(t, stdout.String(), violation.Evidence)
	require.Contains(t, stdout.String(), "were not checked")
	require.Equal(t, console.ExitViolation, console.GetExitCode(errors.Join(result.CheckViolations(), client.ErrUnavailable)))
}
