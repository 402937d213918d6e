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
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/tracking"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestErrorTextCannotControlTheTerminal(t *testing.T) {
	var stderr strings.Builder
	(&console.Printer{Stderr: &stderr}).PrintError(errors.New("a\x1b[2J\r\u202eb é"))
	require.Equal(t, `Error: a\x1b[2J\r\u202eb é`+"\n", stderr.String())
}

func TestUncertainOutcomeNeverGetsTheExitCodeOfACertainOne(t *testing.T) {
	malformedAnswer := protocol.Rejectf(protocol.CodeMalformed, "header", "", "is truncated")
	require.Equal(t, console.ExitUnavailable, console.GetExitCode(errors.Join(malformedAnswer, client.ErrUnavailable)))
	require.Equal(t, console.ExitHistoryPruned, console.GetExitCode(errors.Join(client.ErrUnavailable, client.ErrHistoryPruned)))
	require.Equal(t, console.ExitHistoryPruned, console.GetExitCode(tracking.CheckOutcome(&client.Status{State: client.StateUnknown, HistoryIncomplete: true})))
	require.Equal(t, console.ExitViolation, console.GetExitCode(fmt.Errorf("kestrel: %w", relayer.ErrFrozen)))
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
	checkCommand(newRootCommand(new(console.Application)))
}
