package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/proofrelay/proofrelay/internal/payout"
	"github.com/proofrelay/proofrelay/protocol"
)

type withdrawalReport struct {
	payout.Withdrawal
	State         payout.State  `json:"state"`
	TransactionID protocol.Hash `json:"transaction_id,omitzero"`
	Failure       string        `json:"failure,omitempty"`
}

type payoutReport struct {
	Journal string `json:"journal"`
	// PaidCount includes PaidEarlierCount, the rows that the journal had as paid when this run started.
	PaidCount        int                `json:"paid_count"`
	PaidEarlierCount int                `json:"paid_earlier_count"`
	Withdrawals      []withdrawalReport `json:"withdrawals"`
}

func (r payoutReport) writeText(output io.Writer) {
	for _, row := range r.Withdrawals {
		if row.Failure != "" || row.State == payout.StateRefunded {
			fmt.Fprintf(output, "id %q\t%s\t%s\t%s\n", row.ID, row.State, row.TransactionID, escapeUnprintable(row.Failure))
		}
	}
	fmt.Fprintf(output, "%d of %d withdrawals are paid, %d of them by earlier runs. Keep %s with the file.\n",
		r.PaidCount, len(r.Withdrawals), r.PaidEarlierCount, r.Journal)
}

type payoutFlags struct {
	payout.Options
	key      keyFlags
	wait     waitFlags
	ledgerID string
}

func (a *application) newPayoutCommand() *cobra.Command {
	var options payoutFlags
	command := &cobra.Command{
		Use:   "payout FILE --key FILE",
		Short: "Pay each row of a CSV file exactly once; after a crash, run it again",
		Long: "Pay each row of a CSV file exactly once. After a crash, run the same command again.\n\n" +
			"The columns are id, receiver, amount, denom and, optionally, memo. A receiver may be on either ledger.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return a.runPayout(command.Context(), arguments[0], &options)
		},
	}
	options.key.addFlags(command)
	options.wait.addTimeoutFlag(command)
	a.addLedgerFlag(command, &options.ledgerID,
		"`ID` of the paying ledger (default: the ledger that has the first row's denom)")
	command.Flags().StringVar(&options.JournalPath, "journal", "",
		"`FILE` that records what is signed and paid (default: FILE.journal)")
	command.Flags().Func("history",
		"`MODE` for rows that the ledger has paid and the journal lacks: check (the default) refuses, recover or ignore",
		func(text string) error {
			options.History = payout.HistoryMode(normalizeName(text))
			modes := []payout.HistoryMode{payout.HistoryCheck, payout.HistoryRecover, payout.HistoryIgnore}
			if !slices.Contains(modes, options.History) {
				return errors.New("expected check, recover or ignore")
			}
			return nil
		})
	return command
}

func (a *application) runPayout(ctx context.Context, path string, options *payoutFlags) error {
	network, err := a.loadNetwork()
	if err != nil {
		return err
	}
	withdrawals, err := payout.ReadWithdrawals(path, network)
	if err != nil {
		return err
	}
	if options.Ledger, err = a.openPayingLedger(ctx, options.ledgerID, withdrawals[0].Denom); err != nil {
		return err
	}
	if options.Key, err = options.key.loadKey(); err != nil {
		return err
	}
	progress := &payoutProgress{printer: &a.printer}
	options.OnProgress = progress.showEntries
	options.JournalPath = cmp.Or(options.JournalPath, path+".journal")
	var entries []*payout.Entry
	err = options.wait.runWithTimeout(ctx, func(ctx context.Context) (err error) {
		entries, err = payout.Run(ctx, withdrawals, options.Options)
		return err
	})
	if progress.endLine(); entries == nil {
		return err
	}
	result := payoutReport{
		Journal:          options.JournalPath,
		PaidCount:        countEntries(entries)[payout.StatePaid],
		PaidEarlierCount: progress.paidEarlierCount,
	}
	for _, entry := range entries {
		result.Withdrawals = append(result.Withdrawals, newWithdrawalReport(entry))
	}
	return errors.Join(cmp.Or(err, checkPayoutOutcome(entries)), a.printReport(result))
}

func newWithdrawalReport(entry *payout.Entry) withdrawalReport {
	result := withdrawalReport{Withdrawal: entry.Withdrawal, State: entry.State}
	if entry.Transaction != nil {
		result.TransactionID = entry.Transaction.ID()
	}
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
	if refundedCount := countEntries(entries)[payout.StateRefunded]; refundedCount > 0 {
		return &exitError{exitRefunded, fmt.Errorf("%d withdrawals were refunded; to pay one again, give it a new id", refundedCount)}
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
	*printer
	bar              *progressbar.ProgressBar
	previousText     string
	paidEarlierCount int
}

func (p *payoutProgress) showEntries(entries []*payout.Entry, outage error) {
	counts := countEntries(entries)
	text := fmt.Sprintf("%d of %d paid, %d saved, %d signed",
		counts[payout.StatePaid], len(entries), counts[payout.StateSaved], counts[payout.StateSigned])
	if p.previousText == "" {
		p.paidEarlierCount = counts[payout.StatePaid]
		if !p.useJSON && term.IsTerminal(int(os.Stderr.Fd())) {
			// Each withdrawal takes two steps: saved, then final.
			p.bar = progressbar.NewOptions(2*len(entries), progressbar.OptionSetWriter(p.stderr), progressbar.OptionFullWidth())
		}
	}
	switch {
	case outage != nil:
		p.endLine()
		p.printProgress("Retrying: %v", outage)
	case p.bar != nil:
		p.bar.Describe(text)
		// A failed write to stderr cannot be reported.
		_ = p.bar.Set(counts[payout.StateSaved] + 2*(counts[payout.StatePaid]+counts[payout.StateRefunded]))
	case text != p.previousText:
		p.printProgress("%s", text)
	}
	p.previousText = text
}

func (p *payoutProgress) endLine() {
	if p.bar != nil {
		fmt.Fprintln(p.stderr)
	}
}
