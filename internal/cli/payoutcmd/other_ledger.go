package payoutcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/internal/payoutfile"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// otherLedgerPrefix starts the tables of a store that describe the ledger which does not pay.
const otherLedgerPrefix = "other_ledger/"

// otherLedgerGuard keeps a run from paying an ID that the same key pays from the other ledger. A key has one account on each
// ledger, each with its own payment IDs, and an edited denom suffices to change the paying ledger. Three rules apply before
// each submission:
//
//   - The other ledger attests that it has used none of the IDs.
//   - No run on this host has signed one of them for the other ledger, unless that transaction has expired unused.
//   - payoutfile.DefaultLedger permits a run without --ledger. Two such runs therefore choose one ledger, also on different hosts.
type otherLedgerGuard struct {
	*console.Printer
	flags *payoutFlags
	// selectingDenom has selected the paying ledger. It is empty with --ledger.
	selectingDenom string
	defaultLedger  payoutfile.DefaultLedger
	// signedIDs has no Path if there is no state directory.
	signedIDs payoutfile.SignedIDs
	options   payout.Options
	// payer is nil until the first lookup.
	payer *payout.Payer
	// isUnreachable means that a run with --ledger has continued without the other ledger.
	isUnreachable bool
}

// newOtherLedgerGuard takes the flags of a run whose store is open.
func newOtherLedgerGuard(app *console.Application, flags *payoutFlags, firstDenom string) *otherLedgerGuard {
	other := flags.Ledger.Counterparty()
	g := &otherLedgerGuard{Printer: &app.Printer, flags: flags}
	if flags.ledgerID == "" {
		g.selectingDenom = firstDenom
		g.defaultLedger = payoutfile.DefaultLedger{
			Ledger: flags.Ledger, Signer: flags.Signer, Store: flags.Store, FeeDenom: firstDenom, MaxFeeMultiple: flags.MaxFeeMultiple,
			OnClaim: func() {
				g.PrintProgress("Recording on ledger %s that the key pays from there without --ledger. This takes one block and one fee, once per key.",
					flags.Ledger.ID())
			},
		}
	}
	if flags.stateDirectory != "" {
		path := filepath.Join(flags.stateDirectory, console.GetPublicKey(flags.Signer).String()+".signed")
		g.signedIDs = payoutfile.SignedIDs{Path: path, LedgerID: flags.Ledger.ID(), OtherLedgerID: other.ID()}
	}
	g.options = flags.Options
	g.options.Ledger, g.options.Store, g.options.FirstHeight = other, store.WithPrefix(flags.Store, otherLedgerPrefix), 0
	g.options.OnHistory = newHistoryPrinter(app, other)
	// The height of --first-height is one of the paying ledger, so here either flag skips what every endpoint has pruned.
	if flags.FirstHeight != 0 || flags.ledgerID != "" {
		g.options.OnGap = func(firstHeight, lastHeight uint64) {
			g.PrintProgress("Blocks %d to %d of ledger %s are pruned, and were not searched.", firstHeight, lastHeight, other.ID())
		}
	}
	return g
}

// checkEntries implements payout.Options.CheckUnpaid.
func (g *otherLedgerGuard) checkEntries(ctx context.Context, entries []*payout.Entry) error {
	var validUntilHeight uint64
	ids := make([]string, len(entries))
	signed := make([]payoutfile.SignedID, len(entries))
	for index, entry := range entries {
		ids[index], validUntilHeight = entry.ID, max(validUntilHeight, entry.ValidUntilHeight)
		signed[index] = payoutfile.SignedID{
			PaymentID: protocol.DerivePaymentID(g.flags.NormalizeID(entry.ID)), ValidUntilHeight: entry.ValidUntilHeight, Text: entry.ID,
		}
	}
	// The choice is checked first. If a payment has spent the key's funds on the other ledger, the lookup then finds it.
	choiceErr := g.checkLedgerChoice(ctx, validUntilHeight)
	if errors.Is(choiceErr, client.ErrUnavailable) {
		return g.addLedgerHint(choiceErr)
	}
	unusedHeight, err := g.checkUnusedIDs(ctx, ids)
	if err = cmp.Or(err, choiceErr); err != nil || g.signedIDs.Path == "" {
		return err
	}
	err = g.signedIDs.Reserve(ctx, signed, unusedHeight)
	if errors.Is(err, payoutfile.ErrSignedElsewhere) {
		g.isUnreachable = false // Only a lookup can end this wait.
	}
	return err
}

func (g *otherLedgerGuard) addLedgerHint(err error) error {
	return fmt.Errorf("%w; wait, or pass --ledger %s if no run has paid or signed these ids for ledger %s",
		err, g.flags.Ledger.ID(), g.options.Ledger.ID())
}

// checkLedgerChoice refuses a run without --ledger if the other ledger could pay too.
func (g *otherLedgerGuard) checkLedgerChoice(ctx context.Context, validUntilHeight uint64) error {
	if g.selectingDenom == "" {
		return nil
	}
	parameters, err := g.options.Ledger.GetParameters(ctx)
	if err != nil {
		return err
	}
	if parameters.FindDenom(g.selectingDenom) != nil {
		return console.NewUsageError("both ledgers have denom %q; pass --ledger to select the paying one", g.selectingDenom)
	}
	err = g.defaultLedger.CheckChoice(ctx, validUntilHeight)
	if errors.Is(err, payoutfile.ErrLedgerRequired) {
		return console.NewUsageError("%v; if no other run has signed them, pass --ledger %s to pay from %[2]s", err, g.flags.Ledger.ID())
	}
	return err
}

// checkUnusedIDs is payout.Payer.CheckUnusedIDs on the other ledger. With --ledger an outage gives height 0 and no error.
func (g *otherLedgerGuard) checkUnusedIDs(ctx context.Context, ids []string) (unusedHeight uint64, err error) {
	if g.isUnreachable {
		return 0, nil
	}
	other := g.options.Ledger
	if g.payer == nil {
		if err := g.openPayer(); err != nil {
			return 0, err
		}
	}
	unusedHeight, err = g.payer.CheckUnusedIDs(ctx, ids)
	_, isUnread := errors.AsType[*migrate.UnreadBlockError](err)
	switch {
	case err == nil:
		return unusedHeight, nil
	case errors.Is(err, client.ErrPaymentUnproven):
		// A quorum attests that an ID is used, so --ledger must not skip this error, and no retry can permit the run.
		// The result therefore must not match client.ErrUnavailable.
		return 0, console.NewExitError(console.ExitUnavailable, fmt.Errorf("ledger %s has used one of the new ids: %s", other.ID(), err.Error()))
	case errors.Is(err, client.ErrUnavailable) && g.selectingDenom == "" && ctx.Err() == nil:
		if isUnread && !g.options.SkipHistory {
			// The ledger answers, so the run keeps looking up payment IDs there.
			g.PrintProgress("Not all blocks of ledger %s were searched for the new ids: %v", other.ID(), err)
			g.options.SkipHistory, g.payer = true, nil
			return g.checkUnusedIDs(ctx, ids)
		}
		g.PrintProgress("Ledger %s was not searched for the new ids: %v", other.ID(), err)
		g.isUnreachable = true
		return 0, nil
	case errors.Is(err, client.ErrUnavailable):
		err = g.addLedgerHint(err)
	}
	return 0, fmt.Errorf("search ledger %s for the new ids: %w", other.ID(), err)
}

func (g *otherLedgerGuard) openPayer() (err error) {
	other := g.options.Ledger
	if identity := other.Identity(); identity.GenesisVersion < protocol.Version4 {
		sender := protocol.FormatAddress(other.ID(), console.GetPublicKey(g.flags.Signer).Address())
		paths := migrate.ListOtherLedgerStores(g.flags.stateDirectory, g.flags.storePath, identity.NetworkID, g.flags.formatSender(), sender)
		if err := migrate.CopyStore(g.options.Store, identity.NetworkID, sender, paths...); err != nil {
			return err
		}
	}
	g.payer, err = payout.Open(g.options)
	return err
}
