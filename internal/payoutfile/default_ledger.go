package payoutfile

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// Two runs without --ledger must not pay from different ledgers, also if they share no file. Neither can see a pending
// transaction of the other, and balances change, so the ledgers record the choice. The claim is a cancellation of
// ClaimIdentifier on the second ledger. It is permanent, and a key needs it once. The ledgers are ordered by their IDs, because
// two hosts' network files may list them differently.
//
//   - A run on the first ledger signs, and then submits only if the claim is unused, and if the key had funds there at a
//     height that is at most fundsWindow below the transaction's expiry.
//   - A run on the second ledger executes the claim, and then signs only if the key had no funds on the first ledger at any
//     height of the latest fundsWindow.
//
// Once the claim has executed, no run submits a new transaction to the first ledger. An earlier transaction has a funded height
// within fundsWindow of its expiry, so it has expired when the second condition holds. A lookup of its ID is then final.
// Funds that arrive on the first ledger afterwards change nothing, so the condition must hold only once.

// ClaimIdentifier has uppercase letters, so no normalized id equals it.
const ClaimIdentifier = "proofrelay/payout/DEFAULT-LEDGER"

// fundsWindow exceeds the validity of a run's transactions, so that one balance query covers many rounds. No release may
// raise it for the first ledger, because a run of another release may be paying from the second.
const fundsWindow = client.DefaultValidity + 30*time.Second

// claimsTable has, by the ID of the second ledger, whether the second condition has held after the claim. It is a cache.
const claimsTable store.Table[bool] = "payout/v2/default_ledger"

// ErrLedgerRequired means that a run may pay from its ledger only with --ledger.
var ErrLedgerRequired = errors.New("another run may be paying these ids there")

// DefaultLedger decides whether a run without --ledger may pay from Ledger.
type DefaultLedger struct {
	Ledger *client.Ledger
	Signer crypto.Signer
	Store  store.Store
	// FeeDenom and MaxFeeMultiple are those of the claim.
	FeeDenom       string
	MaxFeeMultiple uint64
	// OnClaim is called before the claim is signed.
	OnClaim func()

	// fundedHeight is the latest height of the first ledger at which the key is known to have had funds.
	fundedHeight uint64
}

// CheckChoice returns nil if the run may submit transactions that are already signed, and expire at validUntilHeight or
// earlier. That height is 0 before any is signed. The caller must then look their IDs up on the other ledger.
func (d *DefaultLedger) CheckChoice(ctx context.Context, validUntilHeight uint64) error {
	publicKey, err := protocol.GetSignerKey(d.Signer)
	switch {
	case err != nil:
		return err
	case d.Ledger.ID() > d.Ledger.Counterparty().ID():
		return d.checkSecondLedger(ctx, publicKey.Address())
	default:
		return d.checkFirstLedger(ctx, publicKey.Address(), validUntilHeight)
	}
}

func (d *DefaultLedger) checkFirstLedger(ctx context.Context, sender protocol.Address, validUntilHeight uint64) error {
	blockCount := d.Ledger.Schedule().CountBlocks(fundsWindow)
	isCovered := func() bool { return d.fundedHeight != 0 && validUntilHeight <= d.fundedHeight+blockCount }
	if !isCovered() {
		balances, err := d.Ledger.GetBalances(ctx, sender)
		if err != nil {
			return err
		}
		if len(balances.Coins) > 0 {
			d.fundedHeight = balances.Height
		}
		switch {
		case validUntilHeight == 0 || isCovered():
		case len(balances.Coins) == 0:
			return protocol.Rejectf(protocol.CodeInsufficientFunds, "sender", protocol.FormatAddress(d.Ledger.ID(), sender), "has no funds")
		default:
			return fmt.Errorf("%w: the balances are those of height %d, expected at least %d",
				client.ErrUnavailable, balances.Height, validUntilHeight-blockCount)
		}
	}
	second := d.Ledger.Counterparty()
	isClaimed, err := findClaim(ctx, second, sender)
	if isClaimed {
		return fmt.Errorf("a run without --ledger has selected ledger %s for the key, and %w", second.ID(), ErrLedgerRequired)
	}
	return err
}

func (d *DefaultLedger) checkSecondLedger(ctx context.Context, sender protocol.Address) error {
	if isConfirmed, err := claimsTable.Read(d.Store, d.Ledger.ID()); isConfirmed || err != nil {
		return err
	}
	first := d.Ledger.Counterparty()
	balances, err := first.GetBalances(ctx, sender)
	if err != nil {
		return err
	}
	if len(balances.Coins) > 0 {
		return fmt.Errorf("the key also has funds on ledger %s, and %w", first.ID(), ErrLedgerRequired)
	}
	if err := d.executeClaim(ctx, sender); err != nil {
		return fmt.Errorf("select ledger %s for the key: %w", d.Ledger.ID(), err)
	}
	if err := checkUnfunded(ctx, first, sender); err != nil {
		return err
	}
	return d.Store.Update(func(tx store.Transaction) error { return claimsTable.Put(tx, d.Ledger.ID(), true) })
}

// findClaim reports whether sender has used ClaimIdentifier. An attestation suffices, because the claim's block may be pruned.
func findClaim(ctx context.Context, ledger *client.Ledger, sender protocol.Address) (bool, error) {
	status, err := ledger.FindPayment(ctx, sender, ClaimIdentifier)
	if errors.Is(err, client.ErrPaymentUnproven) || errors.Is(err, client.ErrUsedInGenesis) {
		return true, nil
	}
	return err == nil && status.Included.Height != 0, err
}

func (d *DefaultLedger) executeClaim(ctx context.Context, sender protocol.Address) error {
	if isClaimed, err := findClaim(ctx, d.Ledger, sender); isClaimed || err != nil {
		return err
	}
	d.OnClaim()
	_, err := d.Ledger.CancelPayment(ctx, d.Signer, client.CancelRequest{ID: ClaimIdentifier, FeeDenom: d.FeeDenom, MaxFeeMultiple: d.MaxFeeMultiple})
	return err
}

// checkUnfunded fails with client.ErrUnavailable while sender has had funds on ledger at a height of the latest fundsWindow.
func checkUnfunded(ctx context.Context, ledger *client.Ledger, sender protocol.Address) error {
	tip, err := ledger.GetTip(ctx)
	if err != nil {
		return err
	}
	firstHeight := tip.Height() - min(tip.Height()-1, ledger.Schedule().CountBlocks(fundsWindow))
	// Unlike GetStatement, this needs no gateway.
	statement, err := ledger.GetCombinedStatement(ctx, []protocol.Address{sender}, client.StatementRequest{FirstHeight: firstHeight, LastHeight: tip.Height()})
	if err != nil {
		return fmt.Errorf("read the key's balance changes on ledger %s: %w", ledger.ID(), err)
	}
	if statement.RowCount > 0 || len(statement.Closing) > 0 {
		return recentFundsError{ledgerID: ledger.ID()}
	}
	return nil
}

// recentFundsError matches client.ErrUnavailable, so that the run retries. Its message omits that error's, because the ledger answers.
type recentFundsError struct{ ledgerID string }

func (e recentFundsError) Error() string {
	return fmt.Sprintf("the key has had funds on ledger %s in the last %s, so a payment may be pending there", e.ledgerID, fundsWindow)
}

func (recentFundsError) Unwrap() error { return client.ErrUnavailable }
