package cli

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
	"github.com/proofrelay/proofrelay/internal/eventlog"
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

func (r archiveReport) writeText(output io.Writer) {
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

func (a *application) newArchiveCommand() *cobra.Command {
	var ledgerID string
	var heights eventlog.HeightRange
	verify := &cobra.Command{
		Use:   "verify DIRECTORY|URL",
		Short: "Check a copy of a ledger's history against one recent header, and name each missing or damaged file",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if heights.Last != 0 && heights.IsEmpty() {
				return newUsageError("--last-height is %d, expected at least --first-height %d", heights.Last, heights.First)
			}
			ledger, source, err := a.openArchive(command.Context(), ledgerID, arguments[0])
			if err != nil {
				return err
			}
			return a.verifyArchive(command.Context(), ledger, source, heights)
		},
	}
	a.addLedgerFlag(verify, &ledgerID, "`ID` of the ledger (default: the one that the archive names)")
	verify.Flags().Uint64Var(&heights.First, "first-height", 1, "lowest `HEIGHT` that the copy must have")
	verify.Flags().Uint64Var(&heights.Last, "last-height", 0, "highest `HEIGHT` that the copy must have (default: the last that it lists)")
	return newParentCommand("archive", "Check a copy of a ledger's history", verify)
}

// openArchive returns the source at location, and the ledger ledgerID or else the one that the source's manifest names.
func (a *application) openArchive(ctx context.Context, ledgerID, location string) (*client.Ledger, archive.Source, error) {
	ledgers, err := a.selectLedgers(ledgerID)
	if err != nil {
		return nil, nil, err
	}
	source, err := ledgers[0].OpenArchive(location)
	if err != nil {
		return nil, nil, newUsageError("the archive's URL is invalid: %w", err)
	} else if len(ledgers) == 1 {
		return ledgers[0], source, nil
	}
	for _, ledger := range ledgers {
		if _, err = archive.ReadManifest(ctx, source, ledger.Identity()); err == nil {
			return ledger, source, nil
		}
	}
	if archive.FindFault(err) == nil {
		return nil, nil, &exitError{exitUnavailable, fmt.Errorf("%s: %w", source, err)}
	}
	return nil, nil, &exitError{exitInvalidProof, fmt.Errorf("%s is no archive of this network: %w", source, err)}
}

// newProgressBar returns a function that shows how many of totalCount steps are done, if stderr is a terminal, and one
// that removes the bar.
func (a *application) newProgressBar(description string) (update func(doneCount, totalCount uint64), finish func()) {
	if a.useJSON || !term.IsTerminal(int(os.Stderr.Fd())) {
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

func (a *application) verifyArchive(ctx context.Context, ledger *client.Ledger, source archive.Source, heights eventlog.HeightRange) error {
	anchor, err := ledger.GetArchiveAnchor(ctx)
	if err != nil {
		return err
	}
	check := archive.Check{Options: ledger.BuildArchiveOptions(), Subject: source, Anchor: anchor, Heights: heights}
	check.Options.CheckCommit = func(ctx context.Context, header *lightclient.Header) error {
		// A network file that pins a later set cannot check older votes. The block's hash is verified regardless.
		if err := ledger.CheckArchivedCommit(ctx, header); errors.Is(err, lightclient.ErrInvalidHeader) {
			return err
		}
		return nil
	}
	var finishBar func()
	check.ReportProgress, finishBar = a.newProgressBar("Verifying")
	result, err := check.Run(ctx)
	if finishBar(); err != nil {
		return &exitError{exitUnavailable, err}
	}
	report := archiveReport{
		Ledger: ledger.ID(), LedgerHeight: anchor.Header.Height(), FirstHeight: result.Heights.First, LastHeight: result.Heights.Last,
		BlockCount: result.BlockCount, OldGaps: layout.Heights(result.OldGaps), UnprovenBatches: result.UnprovenBatchNames, Faults: []archiveFault{},
	}
	for _, fault := range result.Faults {
		report.Faults = append(report.Faults, archiveFault{File: fault.Name, Problem: fault.Describe()})
	}
	if err := a.printReport(report); err != nil {
		return err
	}
	switch {
	case len(report.Faults) > 0:
		return &exitError{exitInvalidProof, fmt.Errorf("%s has missing or damaged files (%d); copy them again from another archive", source, len(report.Faults))}
	case report.BlockCount == 0:
		return &exitError{exitInvalidProof, fmt.Errorf("%s has no block from height %d", source, report.FirstHeight)}
	}
	return nil
}

func (a *application) newSealCommand() *cobra.Command {
	var location string
	command := a.newProposeCommand("seal-history", "Commit to the blocks before protocol version 4 that an archive has", protocol.ActionSealHistory,
		func(ctx context.Context, ledger *client.Ledger, host governanceState, draft *proposal) error {
			if host.ProtocolVersion < protocol.Version4 {
				return protocol.Rejectf(protocol.CodeUpgradePending, "action", protocol.ActionSealHistory, "needs protocol version 4; %s",
					formatUpgradeStep(ledger.ID()))
			}
			source, err := ledger.OpenArchive(location)
			if err != nil {
				return newUsageError("--archive is invalid: %w", err)
			}
			seal, err := a.computeSeal(ctx, ledger, source)
			draft.Seal = &proposedSeal{LeafCount: seal.LeafCount, Root: seal.Root}
			return err
		})
	command.Flags().StringVar(&location, "archive", "", "`DIRECTORY` or URL of the archive that has the most of those blocks")
	RequireFlags(command, "archive")
	return command
}

// computeSeal verifies every block before the accumulator that source lists, and returns their seal.
func (a *application) computeSeal(ctx context.Context, ledger *client.Ledger, source archive.Source) (seal protocol.HistorySeal, err error) {
	anchor, err := ledger.GetArchiveAnchor(ctx)
	if err != nil {
		return seal, err
	}
	manifest, err := archive.ReadManifest(ctx, source, ledger.Identity())
	if err != nil {
		return seal, fmt.Errorf("%s: %w", source, err)
	}
	sealed := eventlog.Ranges(manifest.Blocks).Intersect(eventlog.HeightRange{First: 1, Last: min(anchor.GetLastOldHeight(), anchor.Header.Height())})
	if len(sealed) == 0 || anchor.Accumulator.LeafCount == 0 {
		return seal, protocol.Rejectf(protocol.CodeInvalidField, "archive", source.String(), "has no block of %s before the block accumulator", ledger.ID())
	}
	options := ledger.BuildArchiveOptions()
	options.Sources, options.ProofSources = []archive.Source{source}, append([]archive.Source{source}, options.Sources...)
	reader := archive.NewReader(options)
	var builder archive.SealBuilder
	updateBar, finishBar := a.newProgressBar("Verifying")
	var blockCount uint64
	for index := 0; index < len(sealed) && err == nil; index++ {
		err = reader.ScanBlocks(ctx, anchor, sealed[index], nil, func(block *archive.Block) error {
			builder.AddLeaf(protocol.BlockLeaf{Height: block.Header.Height(), BlockHash: block.Header.Hash()})
			blockCount++
			updateBar(blockCount, sealed.Count())
			return nil
		})
	}
	if finishBar(); err != nil {
		return seal, &exitError{exitUnavailable, err}
	}
	a.printProgress("Verified heights %s of %s.", sealed, ledger.ID())
	return builder.GetSeal(), nil
}
