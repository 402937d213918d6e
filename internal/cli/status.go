package cli

import (
	"cmp"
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
	payment   paymentSelector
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
			"The answer not_included needs the REFERENCE that the signing command printed, or the FILE of --sign-only.\n" +
			"A payment that was made with --id is also found by that ID and its sender.",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.payment.isSet() {
				return a.showPayment(command.Context(), arguments, &options)
			}
			if len(arguments) == 0 {
				if options.wait.until != "" || options.validUntilHeight != 0 || options.proofPath != "" {
					return newUsageError("--wait, --valid-until and --proof need a transaction ID")
				}
				return a.showLedgers(command.Context(), options.ledgerID)
			}
			reference, err := options.resolveReference(arguments[0])
			if getExitCode(err) != exitUsage {
				a.payment.markSubmitted()
			}
			if err != nil {
				return err
			}
			return a.showTransaction(command.Context(), reference, &options)
		},
	}
	options.wait.addFlags(command)
	options.payment.addFlags(command)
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

	// status is nil until a query has succeeded.
	status *client.Status
	// ledger is nil while neither ledger knows a bare ID.
	ledger *client.Ledger
}

// provesLedger reports whether the ledger that gave status is the transaction's. Any endpoint can claim StatePending.
func (s *transactionSearch) provesLedger(status *client.Status) bool {
	return s.reference.LedgerID() != "" || status.Included.Height != 0
}

func (s *transactionSearch) refreshStatus(ctx context.Context) error {
	var status *client.Status
	var err error
	ledger := s.firstLedger
	if ledger != nil {
		status, err = ledger.GetStatus(ctx, s.reference)
	}
	if ledger == nil || (err == nil && !s.provesLedger(status)) {
		status, ledger, err = s.sdk.FindStatus(ctx, s.reference.ID)
	}
	if err == nil {
		s.status = status
		s.ledger = ledger
	}
	return err
}

// findTransaction asks twice for an unknown ID, because a transaction that was just submitted is known to one
// validator only.
func (s *transactionSearch) findTransaction(ctx context.Context) error {
	if err := s.refreshStatus(ctx); err != nil || s.ledger != nil {
		return err
	}
	if err := poll.Sleep(ctx, disseminationDelay); err != nil {
		return err
	}
	return s.refreshStatus(ctx)
}

// waitForLedger searches, also through outages, until the transaction's ledger is proven or firstLedger has passed
// validUntilHeight, which may be 0.
func (a *application) waitForLedger(ctx context.Context, search *transactionSearch, validUntilHeight uint64) error {
	var hasExpired, hasFailed bool
	for {
		switch err := search.refreshStatus(ctx); {
		case err == nil && search.provesLedger(search.status):
			return nil
		case err == nil && hasExpired:
			search.status.State = client.StateUnknown // A claim that it is still pooled must not pass for success.
			return nil
		case err != nil && (hasExpired || getExitCode(err) != exitUnavailable || ctx.Err() != nil):
			return err
		case err != nil && !hasFailed:
			hasFailed = true
			a.printProgress("Retrying: %v", err)
		}
		if err := poll.Sleep(ctx, disseminationDelay); err != nil {
			return err
		}
		if validUntilHeight != 0 && search.reference.LedgerID() == "" {
			tip, err := search.firstLedger.GetTip(ctx)
			hasExpired = err == nil && tip.Height() > validUntilHeight
		}
	}
}

// showTransaction prints a status after a failure too, as submitTransaction does.
func (a *application) showTransaction(ctx context.Context, reference client.Reference, options *statusFlags) error {
	search := &transactionSearch{reference: reference}
	proofPathErr := checkAbsent("proof", options.proofPath)
	if proofPathErr != nil {
		options.wait.until = "" // The command fails in any case, so it only reports the current state.
	}
	err := options.wait.runWithTimeout(ctx, func(ctx context.Context) error { return a.followTransaction(ctx, search, options) })
	status := cmp.Or(search.status, &client.Status{ID: reference.ID, State: client.StateUnknown, Cause: err})
	err = cmp.Or(proofPathErr, err)
	// The reference of a transaction that has lost its payment ID gives the proof of the winner.
	if err == nil && options.proofPath != "" && cmp.Or(status.Winner, status).Included.Height != 0 {
		err = a.saveProof(ctx, search.ledger, reference, options.proofPath)
	}
	var transaction *protocol.Transaction
	if search.ledger != nil {
		transaction, _ = search.ledger.DecodeReference(reference) // The query has reported a wrong network.
	}
	err = checkResult(transaction, status, err)
	if err == nil && options.proofPath != "" && status.Included.Height == 0 {
		err = &exitError{exitUnavailable, errors.New("a pending transaction has no proof yet; add --wait")}
	}
	ctx, cancel := options.wait.newReportContext(ctx)
	defer cancel()
	return errors.Join(err, a.printTransaction(ctx, search.ledger, queryTransactionReport(ctx, search.ledger, status)))
}

// endsWait reports whether status needs no wait for until. In an outage of the destination, the source alone shows that a transfer is saved.
func endsWait(status *client.Status, until client.State) bool {
	return (status.State != client.StateUndetermined || status.HistoryIncomplete) && status.State.HasReached(until)
}

func (a *application) followTransaction(ctx context.Context, search *transactionSearch, options *statusFlags) (err error) {
	if search.sdk, err = a.openClient(); err != nil {
		return err
	}
	if options.ledgerID != "" {
		if search.firstLedger, err = search.sdk.GetLedger(normalizeName(options.ledgerID)); err != nil {
			return err
		}
	}
	until := options.wait.until
	if until == "" {
		return search.findTransaction(ctx)
	}
	err = a.waitForLedger(ctx, search, options.validUntilHeight)
	if err != nil || !search.provesLedger(search.status) || endsWait(search.status, until) {
		return err
	}
	latest, err := search.ledger.Wait(ctx, search.reference, a.newWaitOptions(search.ledger, until))
	// A wait that ends before its first answer has learned nothing.
	if latest != nil && (latest.State != client.StateUnknown || latest.Cause != nil) {
		search.status = latest
	}
	return err
}
