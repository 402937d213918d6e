package chain

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// displayUnitTimeout bounds a query whose failure costs only the display units.
const displayUnitTimeout = 2 * time.Second

// DisplayUnits holds the Name, Symbol and Decimals of denoms, as one ledger names them. The nil value has none.
type DisplayUnits []protocol.DenomParameters

// FormatAmount returns a text such as "1.5 USD", or "" if denom has no known symbol.
func (u DisplayUnits) FormatAmount(amount protocol.Amount, denom string) string {
	if unit := (&protocol.LedgerParameters{Denoms: u}).FindDenom(denom); unit != nil {
		return unit.FormatAmount(amount)
	}
	return ""
}

// FormatCoin returns a text such as "1500000 uusd (1.5 USD)".
func (u DisplayUnits) FormatCoin(amount protocol.Amount, denom string) string {
	if display := u.FormatAmount(amount, denom); display != "" {
		return fmt.Sprintf("%s %s (%s)", amount, denom, display)
	}
	return fmt.Sprintf("%s %s", amount, denom)
}

// GetDisplayUnits returns the proven display units of at least the denoms in names, or of all without names. Each is
// that of the token's home ledger, so a voucher has the unit of its native denom. The result omits the tokens of a
// ledger that does not answer within two seconds.
func (l *Ledger) GetDisplayUnits(ctx context.Context, names ...string) DisplayUnits {
	ctx, cancel := context.WithTimeout(ctx, displayUnitTimeout)
	defer cancel()
	var nativeUnits, voucherUnits DisplayUnits
	var queries sync.WaitGroup
	if len(names) == 0 || slices.ContainsFunc(names, protocol.IsVoucherDenom) {
		queries.Go(func() { voucherUnits = l.counterparty.queryNativeUnits(ctx) })
	}
	if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return !protocol.IsVoucherDenom(name) }) {
		nativeUnits = l.queryNativeUnits(ctx)
	}
	queries.Wait()
	for index := range voucherUnits {
		voucherUnits[index].Name = protocol.FormatVoucherDenom(l.counterparty.ID(), voucherUnits[index].Name)
	}
	return append(nativeUnits, voucherUnits...)
}

func (l *Ledger) queryNativeUnits(ctx context.Context) DisplayUnits {
	parameters, err := l.GetParameters(ctx)
	if err != nil {
		return nil
	}
	return SelectNativeUnits(parameters.Denoms)
}

// SelectNativeUnits returns the display units that the denoms of one ledger prove, which excludes those of vouchers.
func SelectNativeUnits(denoms []protocol.DenomParameters) (units DisplayUnits) {
	for _, denom := range denoms {
		if !protocol.IsVoucherDenom(denom.Name) {
			units = append(units, protocol.DenomParameters{Name: denom.Name, Symbol: denom.Symbol, Decimals: denom.Decimals})
		}
	}
	return units
}
