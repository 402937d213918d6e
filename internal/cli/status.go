package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

type statusFlags struct {
	wait      waitFlags
	ledgerID  string
	reference client.Reference
}

func (a *application) newStatusCommand() *cobra.Command {
	var options statusFlags
	command := &cobra.Command{
		Use:               "status [ID]",
		Short:             "Show where a transaction is or, without ID, the state of both ledgers",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if len(arguments) == 0 {
				if options.wait.until != "" || options.reference.ValidUntilHeight != 0 {
					return newUsageError("--wait and --valid-until need a transaction ID")
				}
				return a.showLedgers(command.Context(), options.ledgerID)
			}
			if options.reference.ValidUntilHeight != 0 && options.ledgerID == "" {
				return newUsageError("--valid-until needs --ledger")
			}
			if options.reference.ID, err = protocol.ParseHash("id", arguments[0]); err != nil {
				return err
			}
			return a.showTransaction(command.Context(), &options)
		},
	}
	options.wait.addFlags(command)
	a.addLedgerFlag(command, &options.ledgerID, "`ID` of the ledger to ask (default: both)")
	command.Flags().Uint64Var(&options.reference.ValidUntilHeight, "valid-until", 0, "the transaction's own valid_until_height, a `HEIGHT` that enables the answer not_included")
	return command
}

func (a *application) showTransaction(ctx context.Context, options *statusFlags) error {
	status, ledger, err := a.findTransaction(ctx, options)
	if err != nil {
		return err
	}
	if until := options.wait.until; until != "" && ledger != nil && !status.State.HasReached(until) {
		err = options.wait.runWithTimeout(ctx, func(ctx context.Context) (err error) {
			status, err = ledger.Wait(ctx, options.reference, a.newWaitOptions(ledger, until))
			return err
		})
	}
	if err == nil {
		err = checkOutcome(status)
	}
	return errors.Join(err, a.printReport(newTransactionReport(ledger, status)))
}

func (a *application) findTransaction(ctx context.Context, options *statusFlags) (*client.Status, *client.Ledger, error) {
	sdk, err := a.openClient()
	if err != nil {
		return nil, nil, err
	}
	if options.ledgerID == "" {
		return sdk.FindStatus(ctx, options.reference.ID)
	}
	ledger, err := sdk.GetLedger(normalizeName(options.ledgerID))
	if err != nil {
		return nil, nil, err
	}
	status, err := ledger.GetStatus(ctx, options.reference)
	return status, ledger, err
}
