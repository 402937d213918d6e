package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// disseminationDelay is ample time for a pooled transaction to reach the other validators.
const disseminationDelay = time.Second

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
		err = options.wait.runWithTimeout(ctx, func(ctx context.Context) error {
			latest, err := ledger.Wait(ctx, options.reference, a.newWaitOptions(ledger, until))
			if latest.State != client.StateUnknown { // a wait that ends before its first answer has learned nothing
				status = latest
			}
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
		return searchBothLedgers(ctx, sdk, options.reference.ID)
	}
	ledger, err := sdk.GetLedger(normalizeName(options.ledgerID))
	if err != nil {
		return nil, nil, err
	}
	status, err := ledger.GetStatus(ctx, options.reference)
	return status, ledger, err
}

// searchBothLedgers asks again before it gives up, because a transaction that was just submitted is
// known to one validator only.
func searchBothLedgers(ctx context.Context, sdk *client.Client, id protocol.Hash) (*client.Status, *client.Ledger, error) {
	status, ledger, err := sdk.FindStatus(ctx, id)
	if err != nil || ledger != nil {
		return status, ledger, err
	}
	select {
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	case <-time.After(disseminationDelay):
		return sdk.FindStatus(ctx, id)
	}
}
