package auditcmd

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/internal/audit"
	"github.com/proofrelay/proofrelay/internal/cli/console"
)

// Report is the printable form of an audit's result.
type Report audit.Report

// WriteText implements console.Report.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintln(output, "LEDGER\tHEIGHTS\tSENT\tCREDITED\tACKNOWLEDGED\tREFUNDED\tPENDING\tUNCHECKED")
	for _, ledger := range r.Ledgers {
		fmt.Fprintf(output, "%s\t%d-%d\t%d\t%d\t%d\t%d\t%d\t%d\n", ledger.LedgerID, ledger.FirstHeight, ledger.LastHeight, ledger.SentPackets,
			ledger.CreditedPackets, ledger.AcknowledgedPackets, ledger.RefundedPackets, ledger.PendingPackets, ledger.UncheckedPackets)
	}
	if r.HistoryPruned {
		fmt.Fprintln(output, "Earlier blocks are pruned or outside the range, and were not checked.")
	}
	for _, violation := range r.Violations {
		fmt.Fprintln(output, console.EscapeMultiline(violation.String()))
	}
	fmt.Fprintf(output, "Violations in these heights: %d\n", r.ViolationCount)
}

// CheckViolations returns an error with console.ExitViolation if the audit found a violation.
func (r *Report) CheckViolations() error {
	if r.ViolationCount > 0 {
		return console.NewExitError(console.ExitViolation, fmt.Errorf("the audit failed with violation_count %d", r.ViolationCount))
	}
	return nil
}

// NewAuditCommand returns the command "proofrelay audit".
func NewAuditCommand(app *console.Application) *cobra.Command {
	selected := audit.Range{FirstHeights: map[string]uint64{}, LastHeights: map[string]uint64{}}
	command := &cobra.Command{
		Use:   "audit",
		Short: "Check both ledgers' blocks: one outcome per packet, backed vouchers, ordered delivery",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			sdk, err := app.OpenClient()
			if err != nil {
				return err
			}
			findings, err := audit.RunRange(command.Context(), sdk, selected)
			if findings == nil {
				return err
			}
			result := (*Report)(findings)
			return errors.Join(result.CheckViolations(), err, app.PrintReport(result))
		},
	}
	command.Flags().Func("from", "start at `LEDGER=HEIGHT`; repeat for the other ledger (default the oldest retained block)",
		func(text string) error { return parseLedgerHeight(text, selected.FirstHeights) })
	command.Flags().Func("to", "end at `LEDGER=HEIGHT`; repeat for the other ledger (default the latest block)",
		func(text string) error { return parseLedgerHeight(text, selected.LastHeights) })
	return command
}

// parseLedgerHeight adds the entry LEDGER=HEIGHT to heights.
func parseLedgerHeight(text string, heights map[string]uint64) error {
	ledgerID, heightText, _ := strings.Cut(strings.ToLower(text), "=")
	height, err := strconv.ParseUint(strings.ReplaceAll(heightText, "_", ""), 10, 64)
	if err != nil || height == 0 || heights[ledgerID] != 0 {
		return errors.New("expected LEDGER=HEIGHT with a height from 1, at most once per ledger")
	}
	heights[ledgerID] = height
	return nil
}
