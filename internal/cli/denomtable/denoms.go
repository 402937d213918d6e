package denomtable

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/protocol"
)

// Table holds the parameters of one ledger's denoms. Amounts are displayed with client.DisplayUnits instead.
type Table []protocol.DenomParameters

// Columns is the tab-separated heading of the rows of FormatRow.
const Columns = "DENOM\tSYMBOL\tDECIMALS\tMINIMUM FEE\tPAUSED\tMAX OUTFLOW\tMAX INFLOW\tWINDOW"

// FormatRow returns the parameters of denom as tab-separated cells.
func FormatRow(denom *protocol.DenomParameters) string {
	limit := denom.FlowLimit
	return fmt.Sprintf("%s\t%s\t%d\t%s\t%t\t%s\t%s\t%s", denom.Name, console.FormatCell(denom.Symbol), denom.Decimals, denom.MinimumFee,
		denom.Paused, console.FormatCell(limit.MaxOutflow), console.FormatCell(limit.MaxInflow), console.FormatCell(GetFlowWindow(limit)))
}

// ListNames returns the name of each denom, in the order of the table.
func (t Table) ListNames() (names []string) {
	for _, denom := range t {
		names = append(names, denom.Name)
	}
	return names
}

// GetDenom returns an error for an unknown name, which must not look like a zero balance or fee.
func (t Table) GetDenom(ledgerID, name string) (*protocol.DenomParameters, error) {
	if index := slices.Index(t.ListNames(), name); index >= 0 {
		return &t[index], nil
	}
	return nil, protocol.Rejectf(protocol.CodeUnknownDenom, "denom", name, "ledger %s has only %q",
		ledgerID, t.ListNames())
}

// GetFlowWindow returns the duration of the window of limit.
func GetFlowWindow(limit protocol.FlowLimit) time.Duration {
	return time.Duration(limit.WindowSeconds) * time.Second
}

// QueryDenoms returns the ledger's verified denoms. The network file has only those of the genesis.
func QueryDenoms(ctx context.Context, ledger *client.Ledger) (Table, error) {
	parameters, err := ledger.GetParameters(ctx)
	if err != nil {
		return nil, err
	}
	return parameters.Denoms, nil
}

// QueryDenom returns the current parameters of the denom name on ledger.
func QueryDenom(ctx context.Context, ledger *client.Ledger, name string) (*protocol.DenomParameters, error) {
	denoms, err := QueryDenoms(ctx, ledger)
	if err != nil {
		return nil, err
	}
	return denoms.GetDenom(ledger.ID(), name)
}

// QueryUnits is GetDisplayUnits. It returns nil for JSON output, which has base units only.
func QueryUnits(ctx context.Context, printer *console.Printer, ledger *client.Ledger, names ...string) client.DisplayUnits {
	if printer.UseJSON {
		return nil
	}
	return ledger.GetDisplayUnits(ctx, names...)
}

// FormatCoins returns coins as a comma-separated list, or "nothing" if there are none.
func FormatCoins(units client.DisplayUnits, coins []protocol.Coin) string {
	var texts []string
	for _, coin := range coins {
		texts = append(texts, units.FormatCoin(coin.Amount, coin.Denom))
	}
	return cmp.Or(strings.Join(texts, ", "), "nothing")
}

// ListCoinDenoms returns the denom of each of coins.
func ListCoinDenoms(coins []protocol.Coin) (names []string) {
	for _, coin := range coins {
		names = append(names, coin.Denom)
	}
	return names
}
