package paytext

import (
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// HomeIdentifier is the ID whose use proposes a ledger as the key's home. It has uppercase letters, so no normalized ID equals it.
// With its use on the second ledger, payout of release 0.4.0 selected that ledger too, and refuses to pay from the first by default.
const HomeIdentifier = "proofrelay/payout/DEFAULT-LEDGER"

// ClaimMemoPrefix starts the memo of a claim, which is a send of ClaimAmount from an account to itself. A claim is no cancel,
// because programs of release 0.4.0 would report a cancel as proof that nothing was paid.
const ClaimMemoPrefix = "proofrelay/claim/v1/"

// ClaimAmount is the amount of every claim, in base units of any denom.
var ClaimAmount = protocol.NewAmount(1)

// Slot is a payment ID of one sender on one ledger.
type Slot struct {
	LedgerID  string
	PaymentID protocol.PaymentID
}

// FormatClaimMemo returns the memo of a claim that names target.
func FormatClaimMemo(target Slot) string {
	return ClaimMemoPrefix + target.LedgerID + "/" + target.PaymentID.String()
}

// parseClaim returns the slot that a send names, if that is a claim.
func parseClaim(sender, receiver protocol.Address, amount protocol.Amount, memo string) (target Slot, isClaim bool) {
	suffix, hasPrefix := strings.CutPrefix(memo, ClaimMemoPrefix)
	if !hasPrefix || sender != receiver || amount != ClaimAmount {
		return Slot{}, false
	}
	ledgerID, digits, _ := strings.Cut(suffix, "/")
	id, err := protocol.ParsePaymentID("memo", digits)
	target = Slot{LedgerID: ledgerID, PaymentID: id}
	return target, err == nil && FormatClaimMemo(target) == memo
}

// IsClaim reports whether a send is a claim, which pays nobody.
func IsClaim(sender, receiver protocol.Address, amount protocol.Amount, memo string) bool {
	_, isClaim := parseClaim(sender, receiver, amount, memo)
	return isClaim
}

// Home says whether the paying ledger is the key's home ledger.
type Home string

const (
	// HomeUndecided means that the other ledger has not used HomeIdentifier, and that the paying one has not won yet.
	HomeUndecided Home = "undecided"
	// HomeOwn is final.
	HomeOwn Home = "own"
	// HomeOther means that the other ledger may be the home. Acting on it is always safe.
	HomeOther Home = "other"
)

// HomeRecord is what one ledger shows about HomeIdentifier.
type HomeRecord struct {
	LedgerID string
	IsUsed   bool
	// Time is the consensus time of the block that used the ID, or of one that had not. If the former is not served, it is that
	// of a later block, and IsUpperBound is set.
	Time         time.Time
	IsUpperBound bool
}

// DecideHome compares only the times in finalized headers, which rise with the height. Neither a lagging endpoint nor a wrong
// clock can therefore give HomeOwn on both ledgers.
func DecideHome(own, other HomeRecord) Home {
	switch {
	case !other.IsUsed && own.IsUsed && !other.Time.Before(own.Time):
		return HomeOwn
	case !other.IsUsed:
		return HomeUndecided
	case !own.IsUsed || other.IsUpperBound:
		return HomeOther
	case own.Time.Before(other.Time) || (own.Time.Equal(other.Time) && own.LedgerID < other.LedgerID):
		return HomeOwn
	default:
		return HomeOther
	}
}
