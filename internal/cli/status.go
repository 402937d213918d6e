package cli

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// disseminationDelay is ample time for a pooled transaction to reach the other validators.
const disseminationDelay = time.Second

type statusFlags struct {
	wait      waitFlags
	proofPath string
	// ledgerID and validUntilHeight may be mistyped, so they only choose where the search starts and when a
	// wait ends. No conclusion rests on them.
	ledgerID         string
	validUntilHeight uint64
}

func (a *application) newStatusCommand() *cobra.Command {
	var options statusFlags
	command := &cobra.Command{
		Use:   "status [ID | REFERENCE | FILE]",
		Short: "Show where a transaction is or, without an argument, the state of both ledgers",
		Long: "Show where a transaction is or, without an argument, the state of both ledgers.\n\n" +
			"The answer not_included needs the REFERENCE that the signing command printed, or the FILE of --sign-only.",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				if options.wait.until != "" || options.validUntilHeight != 0 || options.proofPath != "" {
					return newUsageError("--wait, --valid-until and --proof need a transaction ID")
				}
				return a.showLedgers(command.Context(), options.ledgerID)
			}
			reference, err := options.resolveReference(arguments[0])
			if err = errors.Join(err, checkAbsent("proof", options.proofPath)); err != nil {
				return err
			}
			return a.showTransaction(command.Context(), reference, &options)
		},
	}
	options.wait.addFlags(command)
	a.addLedgerFlag(command, &options.ledgerID, "`ID` of the ledger to show, or to search first (default: both)")
	command.Flags().Uint64Var(&options.validUntilHeight, "valid-until", 0,
		"`HEIGHT` of --ledger after which --wait gives up on an unknown ID")
	command.Flags().StringVar(&options.proofPath, "proof", "",
		"save a proof of the state to a new `FILE`, for proofrelay verify")
	return command
}

func (f *statusFlags) resolveReference(argument string) (client.Reference, error) {
	reference, err := client.ParseReference(argument)
	if _, statErr := os.Stat(argument); err != nil && statErr == nil {
		var signed protocol.SignedTransaction
		if signed, _, err = readSignedTransaction(argument); err == nil {
			reference, err = client.NewReference(signed)
		}
	}
	if reference.LedgerID() != "" {
		f.ledgerID = reference.LedgerID()
	} else if err == nil && f.validUntilHeight != 0 && f.ledgerID == "" {
		err = newUsageError("--valid-until needs --ledger")
	}
	return reference, err
}

// transactionSearch finds the ledger and the status of a transaction.
type transactionSearch struct {
	sdk       *client.Client
	reference client.Reference
	// firstLedger is asked first, if it is not nil.
	firstLedger *client.Ledger

	status *client.Status
	// ledger is nil while neither ledger knows a bare ID.
	ledger *client.Ledger
}

func (s *transactionSearch) refreshStatus(ctx context.Context) error {
	var status *client.Status
	var err error
	ledger := s.firstLedger
	if ledger != nil {
		status, err = ledger.GetStatus(ctx, s.reference)
	}
	if ledger == nil || (err == nil && status.State == client.StateUnknown && s.reference.LedgerID() == "") {
		status, ledger, err = s.sdk.FindStatus(ctx, s.reference.ID)
	}
	if err == nil {
		s.status = status
		s.ledger = ledger
	}
	return err
}

// repeatUntilFound asks at least once more, because a transaction that was just submitted is known to one
// validator only. With --wait it continues until --valid-until has passed.
func (s *transactionSearch) repeatUntilFound(ctx context.Context, options *statusFlags) error {
	for isLast := false; s.ledger == nil && !isLast; {
		if err := poll.Sleep(ctx, disseminationDelay); err != nil {
			return err
		}
		isLast = options.wait.until == ""
		if !isLast && options.validUntilHeight != 0 {
			tip, err := s.firstLedger.GetTip(ctx)
			isLast = err == nil && tip.Height() > options.validUntilHeight
		}
		if err := s.refreshStatus(ctx); err != nil && (isLast || !errors.Is(err, client.ErrUnavailable)) {
			return err
		}
	}
	return nil
}

func (a *application) showTransaction(
	ctx context.Context, reference client.Reference, options *statusFlags,
) (err error) {
	search := &transactionSearch{reference: reference}
	if search.sdk, err = a.openClient(); err != nil {
		return err
	}
	if options.ledgerID != "" {
		if search.firstLedger, err = search.sdk.GetLedger(normalizeName(options.ledgerID)); err != nil {
			return err
		}
	}
	if err := search.refreshStatus(ctx); err != nil {
		return err
	}
	err = options.wait.runWithTimeout(ctx,
		func(ctx context.Context) error { return a.followTransaction(ctx, search, options) })
	if err == nil && options.proofPath != "" && search.status.Included.Height != 0 {
		err = a.saveProof(ctx, search.ledger, reference, options.proofPath)
	}
	if err == nil {
		err = checkOutcome(search.status)
	}
	if err == nil && options.proofPath != "" && search.status.Included.Height == 0 {
		err = &exitError{exitUnavailable, errors.New("a pending transaction has no proof yet; add --wait")}
	}
	report := queryTransactionReport(ctx, search.ledger, search.status)
	return errors.Join(err, a.printTransaction(ctx, search.ledger, report))
}

func (a *application) followTransaction(ctx context.Context, search *transactionSearch, options *statusFlags) error {
	until := options.wait.until
	err := search.repeatUntilFound(ctx, options)
	if err != nil || until == "" || search.ledger == nil || search.status.State.HasReached(until) {
		return err
	}
	latest, err := search.ledger.Wait(ctx, search.reference, a.newWaitOptions(search.ledger, until))
	// A wait that ends before its first answer has learned nothing.
	if latest != nil && latest.State != client.StateUnknown {
		search.status = latest
	}
	return err
}
