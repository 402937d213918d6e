package governancecmd

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/cli/auditcmd"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/ledgerstatus"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

func newSealCommand(app *console.Application) *cobra.Command {
	var location string
	command := newProposeCommand(app, "seal-history", "Commit to the blocks before protocol version 4 that an archive has", protocol.ActionSealHistory,
		func(ctx context.Context, ledger *client.Ledger, host governanceState, draft *proposal) error {
			if host.ProtocolVersion < protocol.Version4 {
				return protocol.Rejectf(protocol.CodeUpgradePending, "action", protocol.ActionSealHistory, "needs protocol version 4; %s",
					ledgerstatus.FormatUpgradeStep(ledger.ID()))
			}
			source, err := chain.Unwrap(ledger).OpenArchive(location)
			if err != nil {
				return console.NewUsageError("--archive is invalid: %w", err)
			}
			seal, err := computeSeal(ctx, app, ledger, source)
			draft.Seal = &proposedSeal{LeafCount: seal.LeafCount, Root: seal.Root}
			return err
		})
	command.Flags().StringVar(&location, "archive", "", "`DIRECTORY` or URL of the archive that has the most of those blocks")
	console.RequireFlags(command, "archive")
	return command
}

// computeSeal verifies every block before the accumulator that source lists, and returns their seal.
func computeSeal(ctx context.Context, app *console.Application, ledger *client.Ledger, source archive.Source) (seal protocol.HistorySeal, err error) {
	anchor, err := chain.Unwrap(ledger).GetArchiveAnchor(ctx)
	if err != nil {
		return seal, err
	}
	manifest, err := archive.ReadManifest(ctx, source, ledger.Identity())
	if err != nil {
		return seal, fmt.Errorf("%s: %w", source, err)
	}
	oldHeights := eventlog.HeightRange{First: 1, Last: min(anchor.GetLastOldHeight(), anchor.Header.Height())}
	if err := archive.CheckConversion(manifest, oldHeights); err != nil {
		return seal, console.NewExitError(console.ExitUnavailable, fmt.Errorf("%s: %w", source, err))
	}
	sealed := eventlog.Ranges(manifest.Blocks).Intersect(oldHeights)
	if len(sealed) == 0 || anchor.Accumulator.LeafCount == 0 {
		return seal, protocol.Rejectf(protocol.CodeInvalidField, "archive", source.String(), "has no block of %s before the block accumulator", ledger.ID())
	}
	options := chain.Unwrap(ledger).BuildArchiveOptions()
	options.Sources, options.ProofSources = []archive.Source{source}, append([]archive.Source{source}, options.Sources...)
	reader := archive.NewReader(options)
	var builder archive.SealBuilder
	updateBar, finishBar := auditcmd.NewProgressBar(app, "Verifying")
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
		return seal, console.NewExitError(console.ExitUnavailable, err)
	}
	app.PrintProgress("Verified heights %s of %s.", sealed, ledger.ID())
	return builder.GetSeal(), nil
}
