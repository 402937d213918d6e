package payoutcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/paymentcmd"
	"github.com/proofrelay/proofrelay/internal/cli/tracking"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/internal/payoutfile"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

type payoutFlags struct {
	payout.Options
	key          console.KeyFlags
	wait         tracking.WaitFlags
	ledgerID     string
	storePath    string
	journalPaths []string
	isVerbatim   bool
	// stateDirectory has the default stores of the network. It is empty if it cannot be created.
	stateDirectory string
}

// NewPayoutCommand returns the command "proofrelay payout".
func NewPayoutCommand(app *console.Application) *cobra.Command {
	var options payoutFlags
	command := &cobra.Command{
		Use:   "payout FILE --key FILE",
		Short: "Pay each row of a CSV file exactly once; after a crash, run it again",
		Long: "Pay each row of a CSV file exactly once. After a crash, run the same command again.\n\n" +
			"The columns are id, receiver, amount, denom and, optionally, memo. A receiver may be on either ledger.\n" +
			"An id names one payment among all files of the sender, and the ledger executes it at most once.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runPayout(command.Context(), app, arguments[0], &options)
		},
	}
	options.key.AddFlags(command)
	options.wait.AddTimeoutFlag(command)
	app.AddLedgerFlag(command, &options.ledgerID,
		"`ID` of the paying ledger (default: the ledger that has the first row's denom)")
	paymentcmd.AddConfirmUnusualFlag(command, &options.ConfirmUnusual)
	paymentcmd.AddMaxFeeMultipleFlag(command, &options.MaxFeeMultiple)
	flags := command.Flags()
	flags.StringVar(&options.storePath, "store", "",
		"`FILE` that caches the states of the sender's ids (default: one per sender in $XDG_STATE_HOME/proofrelay/payout)")
	flags.StringArrayVar(&options.journalPaths, "journal", nil,
		"journal `FILE` of release 0.2.0 to import, besides the one beside the CSV file; repeatable")
	flags.BoolVar(&options.isVerbatim, "verbatim", false, "accept an id or a memo that looks rewritten by a spreadsheet")
	flags.BoolVar(&options.AllowRepeats, "allow-repeats", false,
		"pay a new id although a payment with an unknown id has its receiver, denom and amount")
	flags.Uint64Var(&options.FirstHeight, "first-height", 0,
		"on an upgraded network, `HEIGHT` below which no earlier release paid an id of this file that the store lacks")
	paymentcmd.AddHistoryFlag(command, &options.SkipHistory)
	return command
}

// openStore opens the file of --store or the default one, whose name does not depend on the CSV file.
func openStore(options *payoutFlags) (*store.File, error) {
	directory, err := payoutfile.CreateStateDirectory(options.Ledger.Identity().NetworkID)
	switch {
	case err == nil:
		options.stateDirectory = directory
		options.storePath = cmp.Or(options.storePath, filepath.Join(directory, options.formatSender()+".db"))
	case options.storePath == "":
		return nil, fmt.Errorf("create the default store: %w; pass --store", err)
	}
	return store.OpenFile(options.storePath)
}

func (f *payoutFlags) formatSender() string {
	return protocol.FormatAddress(f.Ledger.ID(), console.GetPublicKey(f.Signer).Address())
}

// openPayer imports the journals, and records the rows of listing. If it refuses those, it returns the payer too.
func openPayer(app *console.Application, listing payoutfile.Listing, options *payoutFlags) (*payout.Payer, error) {
	ids, err := migrate.LoadDistinctIDs(options.Store, paytext.NormalizeID)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", options.storePath, err)
	}
	options.NormalizeID, options.ListPaymentIDs, listing.NormalizeID = ids.NormalizeID, ids.ListPaymentIDs, ids.NormalizeID
	options.OnHistory = paymentcmd.NewHistoryPrinter(app, options.Ledger)
	options.OnLongSearch = func(rowCount, paymentCount int) {
		app.PrintProgress("Comparing %d new ids with %d payments of earlier releases that the store lacks. To avoid this, first run "+
			"their files again, or pass --first-height.", rowCount, paymentCount)
	}
	guard := &otherLedgerGuard{app: app, flags: options, firstDenom: listing.Withdrawals[0].Denom}
	options.BothLedgers, options.CheckUnpaid, options.PrepareOtherSearch = true, guard.checkEntries, guard.prepareSearch
	payer, err := payout.Open(options.Options)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", options.storePath, err)
	}
	for index, journalPath := range append([]string{listing.Path + ".journal"}, options.journalPaths...) {
		entries, err := migrate.ReadJournal(journalPath, options.Ledger.Identity().NetworkID, options.formatSender())
		if errors.Is(err, fs.ErrNotExist) {
			// A script for release 0.2.0 names the journal that it expects the run to create.
			if index > 0 {
				app.PrintProgress("Journal %s does not exist, and is no longer written: see --store.", journalPath)
			}
			continue
		}
		if err == nil {
			err = migrate.ImportJournal(options.Store, ids, entries)
		}
		if err != nil {
			return nil, fmt.Errorf("journal %s: %w", journalPath, err)
		}
		app.PrintProgress("The store has the %d ids of %s, which is no longer needed.", len(entries), journalPath)
		for _, entry := range entries {
			if index == 0 {
				listing.JournalIDs = append(listing.JournalIDs, entry.ID)
			}
		}
	}
	return payer, payoutfile.RecordListing(payer, options.Store, listing)
}

// addPayoutHint names the flag that resolves err.
func addPayoutHint(err error) error {
	switch {
	case errors.Is(err, payout.ErrUnattributedPayment):
		return fmt.Errorf("%w; restore its original id, or pass --allow-repeats if it is a new payment", err)
	case errors.Is(err, payout.ErrReservedID):
		return fmt.Errorf("%w; run the file that pays it from there again, or run proofrelay cancel with that --ledger", err)
	case errors.Is(err, payout.ErrReusedID):
		return fmt.Errorf("%w; restore or remove the row, or give it a new id if it is a new payment", err)
	case errors.Is(err, client.ErrHistoryPruned):
		return fmt.Errorf("%w; list a gateway that has the blocks, or pass --first-height with a height before the first run of these rows", err)
	default:
		return err
	}
}

// loadEarlierEntries returns the entries to report for a run that signed nothing, because a transaction of an earlier
// run may still pay a row. It returns nil if no row ever had one.
func loadEarlierEntries(payer *payout.Payer, withdrawals []payout.Withdrawal) ([]*payout.Entry, error) {
	entries, err := payer.GetEntries(payoutfile.ListIDs(withdrawals))
	if err != nil || !slices.ContainsFunc(entries, func(entry *payout.Entry) bool { return entry != nil }) {
		return nil, err
	}
	for index, withdrawal := range withdrawals {
		if entries[index] == nil {
			entries[index] = &payout.Entry{Withdrawal: withdrawal, State: payout.StateUnsigned}
		} else if err := entries[index].CheckReuse(withdrawal); err != nil {
			entries[index] = &payout.Entry{Withdrawal: withdrawal, State: payout.StateUnsigned, Failure: err}
		}
	}
	return entries, nil
}

// isRefusedBeforeSigning reports whether err is a usage error, and none of entries has a transaction. An entry leaves
// payout.StateUnsigned for good before its transaction is submitted, and one with a Failure may have an unproven payment.
func isRefusedBeforeSigning(err error, entries []*payout.Entry) bool {
	return err != nil && console.GetExitCode(err) == console.ExitUsage &&
		!slices.ContainsFunc(entries, func(entry *payout.Entry) bool { return entry.State != payout.StateUnsigned || entry.Failure != nil })
}

func runPayout(ctx context.Context, app *console.Application, path string, options *payoutFlags) error {
	network, err := app.LoadNetwork()
	if err != nil {
		return err
	}
	withdrawals, err := payoutfile.ReadWithdrawals(path, network, options.isVerbatim, options.ConfirmUnusual)
	if err != nil {
		return err
	}
	if options.Ledger, err = paymentcmd.AwaitPayingLedger(ctx, app, &options.wait, options.ledgerID, withdrawals[0].Denom); err != nil {
		return err
	}
	if options.Signer, err = options.key.LoadSigner(); err != nil {
		return err
	}
	file, err := openStore(options)
	if err != nil {
		return err
	}
	defer file.Close()
	options.Store = file
	listing := payoutfile.Listing{Path: path, Withdrawals: withdrawals, AllowRepeats: options.AllowRepeats}
	payer, err := openPayer(app, listing, options)
	if err = addPayoutHint(err); payer == nil {
		return err
	}
	progress := &payoutProgress{Printer: &app.Printer}
	var entries []*payout.Entry
	if err == nil {
		err = options.wait.RunWithTimeout(ctx, func(ctx context.Context) (err error) {
			paymentcmd.PrintFeeNotice(ctx, app, options.Ledger, protocol.Amount{}, options.MaxFeeMultiple)
			entries, err = payer.Pay(ctx, withdrawals, func(entries []*payout.Entry, outage error) {
				if entries != nil && !app.Payment.MayBeSubmitted {
					app.Payment.MarkSubmitted()
				}
				progress.showEntries(entries, outage)
			})
			return addPayoutHint(err)
		})
	}
	if progress.endLine(); entries == nil {
		var loadErr error
		if entries, loadErr = loadEarlierEntries(payer, withdrawals); entries == nil {
			return errors.Join(err, loadErr)
		}
		app.Payment.MarkSubmitted()
		progress.paidEarlierCount = countEntries(entries)[payout.StatePaid]
	} else {
		app.Payment.MayBeSubmitted = !isRefusedBeforeSigning(err, entries)
		err = cmp.Or(err, payoutfile.ForgetRemovedIDs(file, path, withdrawals))
	}
	err = cmp.Or(err, checkPayoutOutcome(entries))
	result := payoutReport{
		Store:            options.storePath,
		PaidCount:        countEntries(entries)[payout.StatePaid],
		PaidEarlierCount: progress.paidEarlierCount,
		listsPaid:        err != nil && console.GetExitCode(err) != console.ExitRefunded,
	}
	for _, entry := range entries {
		result.Withdrawals = append(result.Withdrawals, newWithdrawalReport(entry, options.NormalizeID(entry.ID)))
	}
	printErr := app.PrintReport(result)
	app.Payment.HasPrintedID = printErr == nil
	return errors.Join(err, printErr)
}
