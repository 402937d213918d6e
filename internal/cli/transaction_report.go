package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/statusreport"
)

// transactionReport is the output of every command that submits or looks up a transaction.
type transactionReport statusreport.Transaction

func newTransactionReport(ledger *client.Ledger, status *client.Status) *transactionReport {
	return (*transactionReport)(statusreport.NewTransaction(ledger, status))
}

func (r *transactionReport) writeText(output io.Writer) {
	fmt.Fprintf(output, "id\t%s\nstate\t%s: %s\n", r.ID, r.State, escapeUnprintable(r.Detail))
	if r.Included == nil && r.ValidUntilHeight != 0 {
		fmt.Fprintf(output, "valid until\t%s height %d\n", r.Ledger, r.ValidUntilHeight)
	}
	if payment := r.Payment; payment != nil {
		fmt.Fprintf(output, "sender\t%s\nreceiver\t%s\namount\t%s %s\n", payment.Sender, payment.Receiver, payment.Amount, payment.Denom)
		if payment.Memo != "" {
			fmt.Fprintf(output, "memo\t%q\n", payment.Memo)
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
		fmt.Fprintf(output, "%s\t%s  %s height %d\n", label, milestone.Time.Format(time.RFC3339), milestone.Ledger, milestone.Height)
	}
}

// checkOutcome returns the error, and with it the exit code, for a transaction that did not succeed.
func checkOutcome(status *client.Status) error {
	switch {
	case status.State == client.StateRefunded:
		return &exitError{exitRefunded, fmt.Errorf("transfer %s was refunded", status.ID)}
	case status.State == client.StateNotIncluded:
		return &exitError{exitNotIncluded, fmt.Errorf("transaction %s expired and was not included", status.ID)}
	case status.State == client.StateUnknown && status.HistoryIncomplete:
		return &exitError{exitHistoryPruned, fmt.Errorf("transaction %s is not in the retained history, and older blocks are pruned", status.ID)}
	case status.State == client.StateUnknown:
		return &exitError{exitNotFound, fmt.Errorf("transaction %s was not found; only --ledger with --valid-until can prove that it never will be", status.ID)}
	default:
		return nil
	}
}
