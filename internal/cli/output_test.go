package cli

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/audit"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestErrorTextCannotControlTheTerminal(t *testing.T) {
	var stderr strings.Builder
	(&printer{stderr: &stderr}).printError(errors.New("a\x1b[2J\r\u202eb é"))
	require.Equal(t, `Error: a\x1b[2J\r\u202eb é`+"\n", stderr.String())
}

func TestUncertainOutcomeNeverGetsTheExitCodeOfACertainOne(t *testing.T) {
	malformedAnswer := protocol.Rejectf(protocol.CodeMalformed, "header", "", "is truncated")
	require.Equal(t, exitUnavailable, getExitCode(errors.Join(malformedAnswer, client.ErrUnavailable)))
	require.Equal(t, exitHistoryPruned, getExitCode(errors.Join(client.ErrUnavailable, client.ErrHistoryPruned)))
	require.Equal(t, exitHistoryPruned, getExitCode(checkOutcome(&client.Status{State: client.StateUnknown, HistoryIncomplete: true})))
	require.Equal(t, exitViolation, getExitCode(fmt.Errorf("kestrel: %w", relayer.ErrFrozen)))
}

func TestAuditViolationPrintsEvidenceAndFails(t *testing.T) {
	violation := audit.Violation{Promise: audit.PromiseOneOutcome, LedgerID: "osprey", Height: 9, Evidence: "sequence 4 was credited twice"}
	result := &auditReport{HistoryPruned: true, ViolationCount: 1, Violations: []audit.Violation{violation}}
	var stdout strings.Builder
	require.NoError(t, (&printer{stdout: &stdout}).printReport(result))
	require.Contains(t, stdout.String(), violation.Evidence)
	require.Contains(t, stdout.String(), "were not checked")
	require.Equal(t, exitViolation, getExitCode(errors.Join(result.checkViolations(), client.ErrUnavailable)))
}

func TestReferenceNamesEveryCommandAndFlag(t *testing.T) {
	// cli.md links to the pages of governance and of each role.
	reference, err := os.ReadFile("../../docs/cli.md")
	require.NoError(t, err)
	for _, link := range regexp.MustCompile(`\]\((\w+\.md)`).FindAllStringSubmatch(string(reference), -1) {
		page, err := os.ReadFile("../../docs/" + link[1])
		require.NoError(t, err)
		reference = append(reference, page...)
	}
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		path := strings.Replace(command.CommandPath(), "governance propose ", "| `", 1)
		names := []string{strings.TrimPrefix(path, "proofrelay ")}
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) { names = append(names, "--"+flag.Name) })
		for _, name := range names {
			assert.True(t, strings.Contains(string(reference), name), "no page of docs/ mentions %q", name)
		}
		for _, subcommand := range command.Commands() {
			if !subcommand.Hidden {
				checkCommand(subcommand)
			}
		}
	}
	checkCommand(new(application).newRootCommand())
}
