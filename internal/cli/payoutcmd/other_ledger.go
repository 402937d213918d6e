package payoutcmd

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/paymentcmd"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/internal/payoutfile"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/protocol"
)

// otherLedgerGuard adds to payout.Options.BothLedgers what only the command knows: its flags, and the files of earlier releases.
type otherLedgerGuard struct {
	app   *console.Application
	flags *payoutFlags
	// firstDenom has selected the paying ledger, unless the run has --ledger.
	firstDenom string
	isPassed   bool
}

// checkEntries implements payout.Options.CheckUnpaid. Its first call has all unpaid entries, so one success suffices.
func (g *otherLedgerGuard) checkEntries(ctx context.Context, entries []*payout.Entry) error {
	if g.isPassed {
		return nil
	}
	other := g.flags.Ledger.Counterparty()
	if g.flags.ledgerID == "" {
		parameters, err := other.GetParameters(ctx)
		if err != nil {
			return err
		}
		if parameters.FindDenom(g.firstDenom) != nil {
			return console.NewUsageError("both ledgers have denom %q; pass --ledger to select the paying one", g.firstDenom)
		}
	}
	err := g.checkSignedIDs(ctx, entries)
	g.isPassed = err == nil
	return err
}

// checkSignedIDs fails while the other ledger can execute a transaction that release 0.4.0 has signed for one of entries. The
// lookup before each submission then shows whether it has.
func (g *otherLedgerGuard) checkSignedIDs(ctx context.Context, entries []*payout.Entry) error {
	if g.flags.stateDirectory == "" {
		return nil
	}
	other := g.flags.Ledger.Counterparty()
	ids := make([]protocol.PaymentID, len(entries))
	for index, entry := range entries {
		ids[index] = protocol.DerivePaymentID(g.flags.NormalizeID(entry.ID))
	}
	path := filepath.Join(g.flags.stateDirectory, console.GetPublicKey(g.flags.Signer).String()+".signed")
	expiry, err := payoutfile.ReadSignedExpiry(ctx, path, other.ID(), ids)
	if err != nil || expiry == 0 {
		return err
	}
	tip, err := other.GetTip(ctx)
	if err == nil && tip.Height() < expiry {
		err = fmt.Errorf("%w: release 0.4.0 has signed one of the new ids for ledger %s, which can execute that until height %d",
			client.ErrUnavailable, other.ID(), expiry)
	}
	return err
}

// prepareSearch implements payout.Options.PrepareOtherSearch.
func (g *otherLedgerGuard) prepareSearch(options *payout.Options) error {
	other := options.Ledger
	options.OnHistory = paymentcmd.NewHistoryPrinter(g.app, other)
	// The height of --first-height is one of the paying ledger, so here the flag skips what every endpoint has pruned.
	if g.flags.FirstHeight != 0 {
		options.OnGap = func(firstHeight, lastHeight uint64) {
			g.app.PrintProgress("Blocks %d to %d of ledger %s are pruned, and were not searched.", firstHeight, lastHeight, other.ID())
		}
	}
	networkID, sender := other.Identity().NetworkID, protocol.FormatAddress(other.ID(), console.GetPublicKey(g.flags.Signer).Address())
	paths := migrate.ListOtherLedgerStores(g.flags.stateDirectory, g.flags.storePath, networkID, g.flags.formatSender(), sender)
	return migrate.CopyStore(options.Store, networkID, sender, paths...)
}
