package cli

import (
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// denomTable holds the symbols of one ledger's denoms. The nil table has none.
type denomTable []protocol.DenomParameters

// formatDisplayAmount returns a text such as "1.5 USD", or "" if denom has no symbol.
func (t denomTable) formatDisplayAmount(amount protocol.Amount, denom string) string {
	if parameters := (&protocol.LedgerParameters{Denoms: t}).FindDenom(denom); parameters != nil {
		return parameters.FormatAmount(amount)
	}
	return ""
}

// formatCoin returns a text such as "1500000 uusd (1.5 USD)".
func (t denomTable) formatCoin(amount protocol.Amount, denom string) string {
	if display := t.formatDisplayAmount(amount, denom); display != "" {
		return fmt.Sprintf("%s %s (%s)", amount, denom, display)
	}
	return fmt.Sprintf("%s %s", amount, denom)
}
