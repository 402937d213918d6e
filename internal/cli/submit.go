package cli

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/internal/fileio/textfile"
	"github.com/proofrelay/proofrelay/protocol"
)

func (a *application) newSubmitCommand() *cobra.Command {
	var wait waitFlags
	command := &cobra.Command{
		Use:   "submit FILE",
		Short: "Submit a transaction that --sign-only wrote; repeating this is always safe",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			signed, ledgerID, err := readTransactionFile(arguments[0])
			if err != nil {
				return fmt.Errorf("transaction file %s: %w", arguments[0], err)
			}
			ledger, err := a.openLedger(ledgerID)
			if err != nil {
				return err
			}
			return a.submitTransaction(command.Context(), ledger, signed, wait)
		},
	}
	// A repeated submission must report what happened to the first, so it always awaits inclusion.
	wait.until = client.StateSaved
	wait.addFlags(command)
	return command
}

func readTransactionFile(path string) (signed protocol.SignedTransaction, ledgerID string, err error) {
	text, err := textfile.ReadFile(path)
	if err != nil {
		return nil, "", err
	}
	if signed, err = base64.StdEncoding.AppendDecode(nil, bytes.TrimSpace(text)); err != nil {
		return nil, "", err
	}
	transaction, err := protocol.DecodeTransaction(signed)
	return signed, transaction.LedgerID, err
}

// saveTransaction syncs signed to a new file. It never overwrites one, which could hold a payment
// that is already submitted.
func (a *application) saveTransaction(path string, ledger *client.Ledger, signed protocol.SignedTransaction) error {
	reference, err := client.NewReference(signed)
	if err != nil {
		return err
	}
	if err := durablefile.Create(path, append(base64.StdEncoding.AppendEncode(nil, signed), '\n'), 0o600); err != nil {
		return err
	}
	return a.printReport(&transactionReport{
		ID: reference.ID, Ledger: ledger.ID(), ValidUntilHeight: reference.ValidUntilHeight,
		State: "signed", Detail: "not submitted; run: proofrelay submit " + path,
	})
}

// submitTransaction submits signed, waits as requested, and prints the last known status. It prints
// that after a failure too, because the caller needs the ID to learn the outcome.
func (a *application) submitTransaction(ctx context.Context, ledger *client.Ledger, signed protocol.SignedTransaction, wait waitFlags) error {
	reference, err := client.NewReference(signed)
	if err != nil {
		return err
	}
	var status *client.Status
	if wait.until == "" {
		status, err = submitOnce(ctx, ledger, signed)
	} else {
		a.printProgress("Transaction %s", reference.ID)
		err = wait.runWithTimeout(ctx, func(ctx context.Context) (err error) {
			status, err = ledger.SubmitAndWait(ctx, signed, a.newWaitOptions(ledger, wait.until))
			return err
		})
	}
	result := newTransactionReport(ledger, status)
	result.ValidUntilHeight = reference.ValidUntilHeight
	if err == nil {
		err = checkOutcome(status)
	} else if getExitCode(err) == exitRejected {
		result.State, result.Detail = "rejected", "the validators refused it; a refusal is not final before valid_until_height"
	}
	return errors.Join(err, a.printReport(result))
}

func submitOnce(ctx context.Context, ledger *client.Ledger, signed protocol.SignedTransaction) (*client.Status, error) {
	status := &client.Status{ID: signed.ID(), State: client.StateUnknown}
	rejections, err := ledger.Submit(ctx, signed)
	if err != nil {
		return status, err
	}
	if rejections[0] == nil {
		status.State = client.StatePending
	}
	return status, rejections[0]
}
