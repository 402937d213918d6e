package protocol

import (
	"regexp"
	"strings"
)

// Length limits of names.
const (
	MaxLedgerIDLength  = 32
	MaxBaseDenomLength = 32
	MaxDenomLength     = MaxLedgerIDLength + 1 + MaxBaseDenomLength
)

// MaxNativeDenoms is the most denoms that one ledger issues. A ledger holds up to twice as many,
// counting vouchers.
const MaxNativeDenoms = 127

var (
	ledgerIDPattern  = regexp.MustCompile(`^[a-z][a-z0-9-]*$`)
	baseDenomPattern = regexp.MustCompile(`^[a-z][a-z0-9]*$`)
)

// Coin is an amount of one denom.
type Coin struct {
	Denom  string `json:"denom"`
	Amount Amount `json:"amount"`
}

// ValidateLedgerID checks the syntax of a ledger ID.
func ValidateLedgerID(ledgerID string) error {
	if len(ledgerID) > MaxLedgerIDLength || !ledgerIDPattern.MatchString(ledgerID) {
		return Rejectf(CodeInvalidField, "ledger_id", ledgerID,
			"expected up to %d lowercase letters, digits and hyphens, starting with a letter", MaxLedgerIDLength)
	}
	return nil
}

// ValidateBaseDenom checks the syntax of a native denom.
func ValidateBaseDenom(denom string) error {
	if len(denom) > MaxBaseDenomLength || !baseDenomPattern.MatchString(denom) {
		return Rejectf(CodeInvalidField, "denom", denom,
			"expected up to %d lowercase letters and digits, starting with a letter", MaxBaseDenomLength)
	}
	return nil
}

// FormatVoucherDenom returns the name that baseDenom of homeLedgerID has on the other ledger.
func FormatVoucherDenom(homeLedgerID, baseDenom string) string {
	return homeLedgerID + "/" + baseDenom
}

// IsVoucherDenom reports whether denom names a voucher rather than a native token.
func IsVoucherDenom(denom string) bool { return strings.Contains(denom, "/") }

// Route is one direction of a ledger pair.
type Route struct {
	NetworkID     Hash
	SourceID      string
	DestinationID string
}

// Reverse returns the opposite direction.
func (r Route) Reverse() Route {
	return Route{NetworkID: r.NetworkID, SourceID: r.DestinationID, DestinationID: r.SourceID}
}

// ConvertDenom returns the destination's name for sourceDenom: the native denom for a voucher that
// returns to its home ledger, and a voucher otherwise.
func (r Route) ConvertDenom(sourceDenom string) string {
	if homeLedgerID, baseDenom, found := strings.Cut(sourceDenom, "/"); found && homeLedgerID == r.DestinationID {
		return baseDenom
	}
	return FormatVoucherDenom(r.SourceID, sourceDenom)
}
