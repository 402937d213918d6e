package paymentcmd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/internal/payoutfile"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// AddHistoryFlag adds --history.
func AddHistoryFlag(command *cobra.Command, skipHistory *bool) {
	command.Flags().Func("history", "`MODE`: recover (the default) searches an upgraded network for payments of earlier releases; ignore may pay those again",
		func(text string) error {
			mode := console.NormalizeName(text)
			if !slices.Contains([]string{"check", "recover", "ignore"}, mode) {
				return errors.New("expected recover or ignore")
			}
			*skipHistory = mode == "ignore"
			return nil
		})
}

// NewHistoryPrinter implements payout.Options.OnHistory.
func NewHistoryPrinter(app *console.Application, ledger *client.Ledger) func(height, lastHeight uint64) {
	return func(height, lastHeight uint64) {
		app.PrintProgress("Searching for payments of earlier releases: block %d of %d on %s", height, lastHeight, ledger.ID())
	}
}

// findEarlierUses returns what payout of a release without payment IDs has paid for the ID. Unless isEnded, which says that the
// result may be reported as proof that nothing was paid, it omits an unreachable other ledger and a search that lacks the key.
func (l *PaymentLookup) findEarlierUses(ctx context.Context, isEnded bool) (uses []paytext.Use) {
	if l.IsShared || (l.PublicKey == nil && (!isEnded || l.SkipHistory)) {
		return nil
	}
	for _, ledger := range []*client.Ledger{l.Ledger, l.Ledger.Counterparty()} {
		if l.isNewNetwork || slices.Contains(l.unpaidLedgers, ledger) {
			continue
		}
		found, err := l.searchEarlier(ctx, ledger)
		if errors.Is(err, client.ErrHistoryPruned) {
			err = fmt.Errorf("%w; list a gateway that has the blocks, or pass --history ignore if payout of an earlier release has not paid this ID", err)
		}
		switch uses = append(uses, found...); {
		case err == nil && len(found) == 0:
			l.unpaidLedgers = append(l.unpaidLedgers, ledger)
		case err == nil:
		case ledger != l.Ledger && !isEnded && len(uses) == 0 && errors.Is(err, client.ErrUnavailable):
			l.printSkipped(err)
		default:
			uses = append(uses, paytext.Use{Slot: paytext.Slot{LedgerID: ledger.ID()}, Kind: paytext.UseUnknown, Err: err})
		}
	}
	return uses
}

// searchEarlier has a store of its own, so that it never locks out a run of payout. A store of release 0.3.0 initializes it.
func (l *PaymentLookup) searchEarlier(ctx context.Context, ledger *client.Ledger) ([]paytext.Use, error) {
	firstHeight, err := migrate.QueryFirstPaymentIDHeight(ctx, chain.Unwrap(ledger))
	switch l.isNewNetwork = firstHeight == 1; {
	case l.isNewNetwork, errors.Is(err, migrate.ErrUpgradeRequired): // The lookup of the payment ID reports the latter.
		return nil, nil
	case err != nil:
		return nil, err
	case l.PublicKey == nil:
		return nil, console.NewExitError(console.ExitUndetermined,
			errors.New("an earlier release may have paid the ID, and only the sender's public key reveals that; pass --key, or --history ignore"))
	}
	networkID, sender := ledger.Identity().NetworkID, protocol.FormatAddress(ledger.ID(), l.Sender)
	directory, err := payoutfile.CreateStateDirectory(networkID)
	if err != nil {
		if directory, err = os.MkdirTemp("", "proofrelay-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(directory)
	}
	file, err := store.OpenFile(filepath.Join(directory, sender+".ids"))
	for errors.Is(err, store.ErrLocked) && ctx.Err() == nil {
		file, err = store.OpenFile(filepath.Join(directory, sender+".ids"))
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := migrate.CopyStore(file, networkID, sender, filepath.Join(directory, sender+".db")); err != nil {
		return nil, err
	}
	ids, err := migrate.LoadDistinctIDs(file, paytext.NormalizeID)
	if err != nil {
		return nil, err
	}
	search := migrate.Search{
		Ledger: chain.Unwrap(ledger), Sender: *l.PublicKey, Store: file, LastHeight: firstHeight - 1, NormalizeID: ids.NormalizeID,
		ListPaymentIDs: ids.ListPaymentIDs, SkipHistory: l.SkipHistory, OnHistory: NewHistoryPrinter(l.App, ledger),
	}
	// Without contents, only the ID decides. An equal payment that was made by hand is another one.
	findings, _, err := search.FindPayments(ctx, []migrate.Withdrawal{{ID: l.Identifier}})
	if err != nil {
		return nil, err
	}
	finding := migrate.Finding{Records: findings[0].Records}
	uses := finding.ListUses(ledger.ID())
	for index := range uses {
		if uses[index].Status, err = describeEarlierPayment(ctx, ledger, uses[index].TransactionID); err != nil {
			return nil, err
		}
	}
	if err = findings[0].Err; errors.Is(err, client.ErrUnavailable) && chain.Unwrap(ledger).GetKnownHeight() < search.LastHeight {
		err = nil // The lookup of the payment ID reports that the ledger accepts none yet.
	}
	return uses, err
}

func describeEarlierPayment(ctx context.Context, ledger *client.Ledger, id protocol.Hash) (*client.Status, error) {
	status, err := ledger.GetStatus(ctx, client.Reference{ID: id})
	if err == nil && status.Included.Height == 0 {
		err = console.NewExitError(console.ExitUndetermined,
			fmt.Errorf("an earlier release has made transaction %s for the ID, and no endpoint of %s shows it", id, ledger.ID()))
	}
	return status, err
}
