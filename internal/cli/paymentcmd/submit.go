package paymentcmd

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/tracking"
	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/internal/fileio/textfile"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/protocol"
)

var errUnsigned = errors.New("is unsigned; run proofrelay multisig sign and combine")

// NewSubmitCommand returns the command "proofrelay submit".
func NewSubmitCommand(app *console.Application) *cobra.Command {
	var wait tracking.WaitFlags
	command := &cobra.Command{
		Use:   "submit FILE",
		Short: "Submit a transaction that --sign-only wrote; repeating this is always safe",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			signed, transaction, err := ReadSignedTransaction(arguments[0])
			if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errUnsigned) {
				app.Payment.MarkSubmitted()
			}
			if err != nil {
				return err
			}
			ledger, err := app.OpenLedger(transaction.LedgerID)
			if err != nil {
				return err
			}
			if !transaction.PaymentID.IsZero() {
				// A file that was built offline may be too early. After any other failure, the submission is still safe.
				if err := wait.RunWithTimeout(command.Context(), ledger.CheckPaymentIDs); protocol.GetRejectionCode(err) == protocol.CodeUpgradePending {
					return errors.Join(err, tracking.PrintTransaction(command.Context(), app, ledger, newSignedReport(arguments[0], &transaction, signed)))
				}
			}
			return submitTransaction(command.Context(), app, ledger, signed, wait)
		},
	}
	// A repeated submission must report what happened to the first, so it always awaits inclusion.
	wait.Until = client.StateSaved
	wait.AddFlags(command)
	return command
}

// ReadSignedTransaction reads a transaction file, and refuses one that holds an unsigned transaction.
func ReadSignedTransaction(path string) (protocol.SignedTransaction, protocol.Transaction, error) {
	signed, transaction, err := ReadTransactionFile(path, protocol.DecodeTransaction)
	if _, unsignedErr := protocol.DecodeUnsignedTransaction(signed); err != nil && unsignedErr == nil {
		err = fmt.Errorf("transaction file %s %w", path, errUnsigned)
	}
	return signed, transaction, err
}

// ReadTransactionFile returns the bytes of the base64 file at path, and the transaction that decode finds in them.
func ReadTransactionFile(
	path string, decode func([]byte) (protocol.Transaction, error),
) (encoded []byte, transaction protocol.Transaction, _ error) {
	text, err := textfile.ReadFile(path)
	if err == nil {
		encoded, err = base64.StdEncoding.AppendDecode(nil, bytes.Join(bytes.Fields(text), nil))
	}
	if err == nil {
		transaction, err = decode(encoded)
	}
	if err != nil {
		err = fmt.Errorf("transaction file %s: %w", path, err)
	}
	return encoded, transaction, err
}

// WriteTransactionFile syncs encoded to a new file. It never overwrites one, which could hold a payment
// that is already submitted.
func WriteTransactionFile(path string, encoded []byte) error {
	return durablefile.Create(path, append(base64.StdEncoding.AppendEncode(nil, encoded), '\n'), 0o600)
}

// SaveTransaction writes signed to a transaction file at path, and prints its reference. It submits nothing.
func SaveTransaction(app *console.Application, path string, ledger *client.Ledger, signed protocol.SignedTransaction) error {
	reference, err := client.NewReference(signed)
	if err != nil {
		return err
	}
	if err := WriteTransactionFile(path, signed); err != nil {
		return err
	}
	transaction, _ := ledger.DecodeReference(reference) // The signer has checked the ledger and the network.
	result := newSignedReport(path, transaction, signed)
	result.SetReference(reference)
	return app.PrintReport(result)
}

// newSignedReport describes the transaction file at path before its submission.
func newSignedReport(path string, transaction *protocol.Transaction, signed protocol.SignedTransaction) *tracking.TransactionReport {
	return &tracking.TransactionReport{Transaction: &statusreport.Transaction{
		ID: signed.ID(), Ledger: transaction.LedgerID, PaymentID: transaction.PaymentID,
		State: "signed", Detail: "not submitted; run: proofrelay submit " + path,
	}}
}

// submitTransaction submits signed, waits as requested, and prints the last known status. It prints
// that after a failure too, because the caller needs the ID to learn the outcome.
func submitTransaction(
	ctx context.Context, app *console.Application, ledger *client.Ledger, signed protocol.SignedTransaction, wait tracking.WaitFlags,
) error {
	reference, err := client.NewReference(signed)
	if err != nil {
		return err
	}
	if app.Payment.MayBeSubmitted {
		app.PrintProgress("Transaction %s\nReference %s", reference.ID, reference)
	} else if err := tracking.PrintReference(&app.Printer, reference); err != nil {
		// No file has these bytes, so only the reference could reveal their outcome if the process were killed.
		return fmt.Errorf("print the reference before the submission: %w", err)
	}
	app.Payment.MarkSubmitted()
	transaction, _ := ledger.DecodeReference(reference) // The submission reports a wrong ledger or network.
	var status *client.Status
	if wait.Until == "" {
		status, err = submitOnce(ctx, ledger, signed)
	} else {
		err = wait.RunWithTimeout(ctx, func(ctx context.Context) (err error) {
			status, err = ledger.SubmitAndWait(ctx, signed, tracking.NewWaitOptions(&app.Printer, ledger, wait.Until))
			status, err = ResolveSignedStatus(ctx, ledger, transaction, status, err)
			return err
		})
	}
	ctx, cancel := wait.NewReportContext(ctx)
	defer cancel()
	result := tracking.QueryTransactionReport(ctx, ledger, cmp.Or(status, &client.Status{ID: reference.ID, State: client.StateUnknown}))
	result.SetReference(reference)
	if err = CheckResult(transaction, status, err); console.GetExitCode(err) == console.ExitRejected {
		result.State = "rejected"
		result.Detail = "the validators refused it; a refusal is not final before valid_until_height"
	}
	return errors.Join(err, tracking.PrintTransaction(ctx, app, ledger, result))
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
