package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/client"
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

const denomColumns = "DENOM\tSYMBOL\tDECIMALS\tMINIMUM FEE\tPAUSED\tMAX OUTFLOW\tMAX INFLOW\tWINDOW"

func formatDenomRow(denom *protocol.DenomParameters) string {
	limit := denom.FlowLimit
	return fmt.Sprintf("%s\t%s\t%d\t%s\t%t\t%s\t%s\t%s", denom.Name, formatCell(denom.Symbol), denom.Decimals, denom.MinimumFee,
		denom.Paused, formatCell(limit.MaxOutflow), formatCell(limit.MaxInflow), formatCell(getFlowWindow(limit)))
}

func (t denomTable) listNames() (names []string) {
	for _, denom := range t {
		names = append(names, denom.Name)
	}
	return names
}

// getDenom returns an error for an unknown name, which must not look like a zero balance or fee.
func (t denomTable) getDenom(ledgerID, name string) (*protocol.DenomParameters, error) {
	if index := slices.Index(t.listNames(), name); index >= 0 {
		return &t[index], nil
	}
	return nil, protocol.Rejectf(protocol.CodeUnknownDenom, "denom", name, "ledger %s has only %q",
		ledgerID, t.listNames())
}

func getFlowWindow(limit protocol.FlowLimit) time.Duration {
	return time.Duration(limit.WindowSeconds) * time.Second
}

// queryDenoms returns the ledger's verified denoms. The network file has only those of the genesis.
func queryDenoms(ctx context.Context, ledger *client.Ledger) (denomTable, error) {
	parameters, err := ledger.GetParameters(ctx)
	if err != nil {
		return nil, err
	}
	return parameters.Denoms, nil
}

func queryDenom(ctx context.Context, ledger *client.Ledger, name string) (*protocol.DenomParameters, error) {
	denoms, err := queryDenoms(ctx, ledger)
	if err != nil {
		return nil, err
	}
	return denoms.getDenom(ledger.ID(), name)
}

// symbolTimeout bounds a query whose failure costs only the display units.
const symbolTimeout = 2 * time.Second

// querySymbols returns nil during an outage, and for JSON output, which has base units only.
func (p *printer) querySymbols(ctx context.Context, ledger *client.Ledger) denomTable {
	if p.useJSON {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, symbolTimeout)
	defer cancel()
	denoms, _ := queryDenoms(ctx, ledger)
	return denoms
}

func (t denomTable) formatCoins(coins []protocol.Coin) string {
	var texts []string
	for _, coin := range coins {
		texts = append(texts, t.formatCoin(coin.Amount, coin.Denom))
	}
	return cmp.Or(strings.Join(texts, ", "), "nothing")
}
