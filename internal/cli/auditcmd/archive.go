package auditcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// archiveReport is the result of archive verify.
type archiveReport struct {
	Ledger          string         `json:"ledger"`
	LedgerHeight    uint64         `json:"ledger_height"`
	FirstHeight     uint64         `json:"first_height"`
	LastHeight      uint64         `json:"last_height"`
	BlockCount      uint64         `json:"verified_blocks"`
	OldGaps         layout.Heights `json:"gaps_before_version_4"`
	UnprovenBatches []string       `json:"unproven_batches,omitempty"`
	Faults          []archiveFault `json:"faults"`
}

type archiveFault struct {
	File    string `json:"file"`
	Problem string `json:"problem"`
}

func (r archiveReport) WriteText(output io.Writer) {
	for _, fault := range r.Faults {
		fmt.Fprintf(output, "%s\t%s\n", fault.File, protocol.EscapeText(fault.Problem))
	}
	if r.LastHeight >= r.FirstHeight {
		fmt.Fprintf(output, "Verified %d blocks of %s, from height %d to %d, against its header %d.\n",
			r.BlockCount, r.Ledger, r.FirstHeight, r.LastHeight, r.LedgerHeight)
	}
	if len(r.OldGaps) > 0 {
		fmt.Fprintf(output, "The archive lacks heights %s, from before protocol version 4. They may be lost everywhere.\n", eventlog.Ranges(r.OldGaps))
	}
	if len(r.UnprovenBatches) > 0 {
		fmt.Fprintf(output, "No settlement at those heights proves %d copied batches, which are well-formed. --json names them.\n", len(r.UnprovenBatches))
	}
}

// NewArchiveCommand returns the command "proofrelay archive".
func NewArchiveCommand(app *console.Application) *cobra.Command {
	var ledgerID string
	var heights eventlog.HeightRange
	verify := &cobra.Command{
		Use:   "verify DIRECTORY|URL",
		Short: "Check a copy of a ledger's history against one recent header, and name each missing or damaged file",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if heights.Last != 0 && heights.IsEmpty() {
				return console.NewUsageError("--last-height is %d, expected at least --first-height %d", heights.Last, heights.First)
			}
			ledger, source, err := openArchive(command.Context(), app, ledgerID, arguments[0])
			if err != nil {
				return err
			}
			return verifyArchive(command.Context(), app, ledger, source, heights)
		},
	}
	app.AddLedgerFlag(verify, &ledgerID, "`ID` of the ledger (default: the one that the archive names)")
	verify.Flags().Uint64Var(&heights.First, "first-height", 1, "lowest `HEIGHT` that the copy must have")
	verify.Flags().Uint64Var(&heights.Last, "last-height", 0, "highest `HEIGHT` that the copy must have (default: the last that it lists)")
	return console.NewParentCommand("archive", "Check a copy of a ledger's history", verify)
}

// openArchive returns the source at location, and the ledger ledgerID or else the one that the source's manifest names.
func openArchive(ctx context.Context, app *console.Application, ledgerID, location string) (*client.Ledger, archive.Source, error) {
	ledgers, err := app.SelectLedgers(ledgerID)
	if err != nil {
		return nil, nil, err
	}
	source, err := chain.Unwrap(ledgers[0]).OpenArchive(location)
	if err != nil {
		return nil, nil, console.NewUsageError("the archive's URL is invalid: %w", err)
	} else if len(ledgers) == 1 {
		return ledgers[0], source, nil
	}
	for _, ledger := range ledgers {
		if _, err = archive.ReadManifest(ctx, source, ledger.Identity()); err == nil {
			return ledger, source, nil
		}
	}
	if archive.FindFault(err) == nil {
		return nil, nil, console.NewExitError(console.ExitUnavailable, fmt.Errorf("%s: %w", source, err))
	}
	return nil, nil, console.NewExitError(console.ExitInvalidProof, fmt.Errorf("%s is no archive of this network: %w", source, err))
}

// NewProgressBar returns a function that shows how many of totalCount steps are done, if stderr is a terminal, and one
// that removes the bar.
func NewProgressBar(app *console.Application, description string) (update func(doneCount, totalCount uint64), finish func()) {
	if app.UseJSON || !term.IsTerminal(int(os.Stderr.Fd())) {
		return func(uint64, uint64) {}, func() {}
	}
	var bar *progressbar.ProgressBar
	update = func(doneCount, totalCount uint64) {
		if bar == nil {
			bar = progressbar.Default(int64(totalCount), description)
		}
		_ = bar.Set64(int64(doneCount)) // A failed write to stderr cannot be reported.
	}
	return update, func() {
		if bar != nil {
			_ = bar.Exit()
		}
	}
}

func verifyArchive(ctx context.Context, app *console.Application, ledger *client.Ledger, source archive.Source, heights eventlog.HeightRange) error {
	anchor, err := chain.Unwrap(ledger).GetArchiveAnchor(ctx)
	if err != nil {
		return err
	}
	check := archive.Check{Options: chain.Unwrap(ledger).BuildArchiveOptions(), Subject: source, Anchor: anchor, Heights: heights}
	check.Options.CheckCommit = func(ctx context.Context, header *lightclient.Header) error {
		// A network file that pins a later set cannot check older votes. The block's hash is verified regardless.
		if err := chain.Unwrap(ledger).CheckArchivedCommit(ctx, header); errors.Is(err, lightclient.ErrInvalidHeader) {
			return err
		}
		return nil
	}
	var finishBar func()
	check.ReportProgress, finishBar = NewProgressBar(app, "Verifying")
	result, err := check.Run(ctx)
	if finishBar(); err != nil {
		return console.NewExitError(console.ExitUnavailable, err)
	}
	report := archiveReport{
		Ledger: ledger.ID(), LedgerHeight: anchor.Header.Height(), FirstHeight: result.Heights.First, LastHeight: result.Heights.Last,
		BlockCount: result.BlockCount, OldGaps: layout.Heights(result.OldGaps), UnprovenBatches: result.UnprovenBatchNames, Faults: []archiveFault{},
	}
	for _, fault := range result.Faults {
		report.Faults = append(report.Faults, archiveFault{File: fault.Name, Problem: fault.Describe()})
	}
	if err := app.PrintReport(report); err != nil {
		return err
	}
	switch {
	case len(report.Faults) > 0:
		return console.NewExitError(console.ExitInvalidProof, fmt.Errorf("%s has missing or damaged files (%d); copy them again from another archive", source, len(report.Faults)))
	case report.BlockCount == 0:
		return console.NewExitError(console.ExitInvalidProof, fmt.Errorf("%s has no block from height %d", source, report.FirstHeight))
	}
	return nil
}
