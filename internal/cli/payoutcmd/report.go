package payoutcmd

import (
	"fmt"
	"io"
	"os"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/protocol"
)

type withdrawalReport struct {
	payout.Withdrawal
	// Identifier is the normalized id, from which the payment ID derives.
	Identifier    string        `json:"identifier"`
	State         payout.State  `json:"state"`
	TransactionID protocol.Hash `json:"transaction_id,omitzero"`
	Failure       string        `json:"failure,omitempty"`
}

type payoutReport struct {
	Store string `json:"store"`
	// PaidCount includes PaidEarlierCount, the rows that were paid when this run started.
	PaidCount        int                `json:"paid_count"`
	PaidEarlierCount int                `json:"paid_earlier_count"`
	Withdrawals      []withdrawalReport `json:"withdrawals"`
	// listsPaid is set for a failed run, whose exit code would permit signing again if no ID were printed.
	listsPaid bool
}

func (r payoutReport) WriteText(output io.Writer) {
	writeRows := func(isPaid bool) {
		for _, row := range r.Withdrawals {
			if (row.State == payout.StatePaid) == isPaid {
				details := console.EscapeMultiline(row.Failure)
				if row.Identifier != row.ID {
					details = fmt.Sprintf("identifier %q %s", row.Identifier, details)
				}
				fmt.Fprintf(output, "id %q\t%s\t%s\t%s\n", row.ID, row.State, console.FormatCell(row.TransactionID), details)
			}
		}
	}
	if r.listsPaid {
		writeRows(true)
	}
	writeRows(false)
	fmt.Fprintf(output, "%d of %d withdrawals are paid, %d of them by earlier runs. The store is %s.\n",
		r.PaidCount, len(r.Withdrawals), r.PaidEarlierCount, r.Store)
}

func newWithdrawalReport(entry *payout.Entry, identifier string) withdrawalReport {
	result := withdrawalReport{Withdrawal: entry.Withdrawal, Identifier: identifier, State: entry.State, TransactionID: entry.TransactionID}
	if entry.Failure != nil {
		result.Failure = entry.Failure.Error()
	}
	return result
}

func checkPayoutOutcome(entries []*payout.Entry) error {
	for _, entry := range entries {
		if entry.Failure != nil {
			return fmt.Errorf("withdrawal %q has no final outcome, so do not pay it another way: %w", entry.ID, entry.Failure)
		}
	}
	if counts := countEntries(entries); counts[payout.StateRefunded]+counts[payout.StateCancelled] > 0 {
		return console.NewExitError(console.ExitRefunded, fmt.Errorf("%d withdrawals were refunded and %d cancelled; to pay one again, give it a new id",
			counts[payout.StateRefunded], counts[payout.StateCancelled]))

	}
	return nil
}

func countEntries(entries []*payout.Entry) map[payout.State]int {
	counts := make(map[payout.State]int)
	for _, entry := range entries {
		counts[entry.State]++
	}
	return counts
}

// payoutProgress draws a bar on a terminal, and elsewhere prints a line per change.
type payoutProgress struct {
	*console.Printer
	bar              *progressbar.ProgressBar
	previousText     string
	previousOutage   string
	paidEarlierCount int
}

func (p *payoutProgress) showEntries(entries []*payout.Entry, outage error) {
	if outage == nil {
		p.previousOutage = ""
	}
	if entries == nil {
		p.showOutage(outage)
		return
	}
	counts := countEntries(entries)
	text := fmt.Sprintf("%d of %d paid, %d saved, %d signed",
		counts[payout.StatePaid], len(entries), counts[payout.StateSaved], counts[payout.StateSigned])
	if p.previousText == "" {
		p.paidEarlierCount = counts[payout.StatePaid]
		if !p.UseJSON && term.IsTerminal(int(os.Stderr.Fd())) {
			// Each withdrawal takes two steps: saved, then final.
			p.bar = progressbar.NewOptions(2*len(entries), progressbar.OptionSetWriter(p.Stderr), progressbar.OptionFullWidth())
		}
	}
	switch {
	case outage != nil:
		p.showOutage(outage)
	case p.bar != nil:
		p.bar.Describe(text)
		// A failed write to stderr cannot be reported.
		_ = p.bar.Set(counts[payout.StateSaved] + 2*(counts[payout.StatePaid]+counts[payout.StateRefunded]+counts[payout.StateCancelled]))
	case text != p.previousText:
		p.PrintProgress("%s", text)
	}
	p.previousText = text
}

// showOutage prints outage, unless the previous attempt failed with the same message.
func (p *payoutProgress) showOutage(outage error) {
	if text := fmt.Sprint(outage); text != p.previousOutage {
		p.previousOutage = text
		p.endLine()
		p.PrintProgress("Retrying: %s", text)
	}
}

func (p *payoutProgress) endLine() {
	if p.bar != nil {
		fmt.Fprintln(p.Stderr)
	}
}
