package tracking

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/denomtable"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// TransactionReport is the output of every command that submits or looks up a transaction.
type TransactionReport struct {
	*statusreport.Transaction
	// Reference is set by a command that has the signed bytes.
	Reference string `json:"reference,omitempty"`
	// Identifier is the text from which PaymentID derives, if the command has it.
	Identifier string `json:"identifier,omitempty"`
	units      client.DisplayUnits
}

// NewTransactionReport returns the report of status, without any further query.
func NewTransactionReport(ledger *client.Ledger, status *client.Status) *TransactionReport {
	return &TransactionReport{Transaction: statusreport.NewTransaction(chain.Unwrap(ledger), status, statusreport.Conditions{})}
}

// QueryTransactionReport also asks the ledgers why an unsettled transfer waits.
func QueryTransactionReport(ctx context.Context, ledger *client.Ledger, status *client.Status) *TransactionReport {
	status = statusreport.ResolveDeclineCause(status, func(key []byte, minHeight uint64) []byte {
		if entry, err := ledger.Counterparty().GetStateEntry(ctx, key); err == nil && entry.Height >= minHeight {
			return entry.Value
		}
		return nil
	})
	conditions := statusreport.QueryConditions(ctx, chain.Unwrap(ledger), status)
	return &TransactionReport{Transaction: statusreport.NewTransaction(chain.Unwrap(ledger), status, conditions)}
}

// SetReference adds reference and its last valid height to the report.
func (r *TransactionReport) SetReference(reference client.Reference) {
	r.Reference = reference.String()
	r.ValidUntilHeight = reference.ValidUntilHeight
}

// PrintTransaction prints result with the display units of ledger.
func PrintTransaction(ctx context.Context, app *console.Application, ledger *client.Ledger, result *TransactionReport) error {
	if result.Payment != nil {
		result.units = denomtable.QueryUnits(ctx, &app.Printer, ledger, result.Payment.Denom)
	} else if result.Cancel != nil {
		result.units = denomtable.QueryUnits(ctx, &app.Printer, ledger, result.Cancel.Fee.Denom)
	}
	if err := app.PrintReport(result); err != nil {
		return fmt.Errorf("print state %s of transaction %s: %w", result.State, result.ID, err)
	}
	app.Payment.HasPrintedID = true
	return nil
}

// PrintReference writes reference to standard error, in both formats.
func PrintReference(printer *console.Printer, reference client.Reference) (err error) {
	if printer.UseJSON {
		return json.NewEncoder(printer.Stderr).Encode(map[string]string{"id": reference.ID.String(), "reference": reference.String()})
	}
	_, err = fmt.Fprintf(printer.Stderr, "Transaction %s\nReference %s\n", reference.ID, reference)
	return err
}

// WriteText implements console.Report.
func (r *TransactionReport) WriteText(output io.Writer) {
	if !r.ID.IsZero() {
		fmt.Fprintf(output, "id\t%s\n", r.ID)
	}
	fmt.Fprintf(output, "state\t%s: %s\n", r.State, console.EscapeMultiline(r.Detail))
	if r.Identifier != "" {
		fmt.Fprintf(output, "payment ID\t%s, from %s\n", r.PaymentID, protocol.QuoteText(r.Identifier))
	} else if !r.PaymentID.IsZero() {
		fmt.Fprintf(output, "payment ID\t%s\n", r.PaymentID)
	}
	if cancel := r.Cancel; cancel != nil {
		fmt.Fprintf(output, "sender\t%s\nfee\t%s\n", cancel.Sender, r.units.FormatCoin(cancel.Fee.Amount, cancel.Fee.Denom))
	}
	if r.Included == nil && r.ValidUntilHeight != 0 {
		fmt.Fprintf(output, "valid until\t%s height %d\nreference\t%s\n", r.Ledger, r.ValidUntilHeight, r.Reference)
	}
	if payment := r.Payment; payment != nil {
		fmt.Fprintf(output, "sender\t%s\nreceiver\t%s\n", payment.Sender, payment.Receiver)
		fmt.Fprintf(output, "amount\t%s\n", r.units.FormatCoin(payment.Amount, payment.Denom))
		if !payment.Fee.IsZero() {
			fmt.Fprintf(output, "fee\t%s\n", r.units.FormatCoin(payment.Fee, payment.Denom))
		}
		if payment.Memo != "" {
			fmt.Fprintf(output, "memo\t%s\n", protocol.QuoteText(payment.Memo))
		}
	}
	if r.ChannelID != nil {
		fmt.Fprintf(output, "channel\t%d\n", *r.ChannelID)
	}
	if r.Packet != nil {
		fmt.Fprintf(output, "sequence\t%d, in batch %d\n", r.Packet.Sequence, r.Packet.BatchIndex)
	}
	writeMilestone(output, "included", r.Included)
	writeMilestone(output, "credited", r.Credited)
	writeMilestone(output, "settled", r.Settled)
}

func writeMilestone(output io.Writer, label string, milestone *statusreport.Milestone) {
	if milestone != nil {
		fmt.Fprintf(output, "%s\t%s  %s height %d\n",
			label, milestone.Time.Format(time.RFC3339), milestone.Ledger, milestone.Height)
	}
}

// CheckOutcome returns the error, and with it the exit code, for a transaction that did not succeed.
func CheckOutcome(status *client.Status) error {
	switch {
	case status.State == client.StateRefunded:
		return console.NewExitError(console.ExitRefunded, fmt.Errorf("transfer %s was refunded", status.ID))
	case status.State == client.StateCancelled:
		return console.NewExitError(console.ExitCancelled, fmt.Errorf("transaction %s cancelled the payment ID", status.ID))
	case status.State == client.StateConflict:
		return fmt.Errorf("%w: %s %s", client.ErrPaymentConflict, status.Winner.Kind, status.Winner.ID)
	case status.State == client.StateUnknown && status.ID.IsZero() && status.UnusedHeight != 0:
		return console.NewExitError(console.ExitNotFound, fmt.Errorf("payment ID %s is not used yet; only a cancel rules out a later payment", status.PaymentID))
	case status.State == client.StateNotIncluded:
		return console.NewExitError(console.ExitNotIncluded, fmt.Errorf("transaction %s was not included, and can no longer execute", status.ID))
	case status.State == client.StateUndetermined:
		return console.NewExitError(console.ExitUndetermined, fmt.Errorf("the outcome of transfer %s cannot be determined: %w", status.ID, status.Cause))
	case status.State == client.StateUnknown && errors.Is(status.Cause, lightclient.ErrUntrustedValidators):
		return console.NewExitError(console.ExitHistoryPruned, fmt.Errorf("whether transaction %s was executed cannot be determined: %w", status.ID, status.Cause))
	case status.State == client.StateUnknown && status.HistoryIncomplete:
		return console.NewExitError(console.ExitHistoryPruned, fmt.Errorf("transaction %s is not in the retained history, and older blocks are pruned", status.ID))
	case status.State == client.StateUnknown && status.Cause != nil:
		return console.NewExitError(console.ExitUndetermined, fmt.Errorf("whether transaction %s was executed cannot be determined: %w", status.ID, status.Cause))
	case status.State == client.StateUnknown:
		return console.NewExitError(console.ExitNotFound, fmt.Errorf("transaction %s was not found; only its reference or its file can prove that it never will be", status.ID))
	default:
		return nil
	}
}
