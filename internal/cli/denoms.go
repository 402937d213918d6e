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

// denomTable holds the parameters of one ledger's denoms. Amounts are displayed with client.DisplayUnits instead.
type denomTable []protocol.DenomParameters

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

// queryUnits is GetDisplayUnits. It returns nil for JSON output, which has base units only.
func (p *printer) queryUnits(ctx context.Context, ledger *client.Ledger, names ...string) client.DisplayUnits {
	if p.useJSON {
		return nil
	}
	return ledger.GetDisplayUnits(ctx, names...)
}

func formatCoins(units client.DisplayUnits, coins []protocol.Coin) string {
	var texts []string
	for _, coin := range coins {
		texts = append(texts, units.FormatCoin(coin.Amount, coin.Denom))
	}
	return cmp.Or(strings.Join(texts, ", "), "nothing")
}

// listCoinDenoms returns the denom of each of coins.
func listCoinDenoms(coins []protocol.Coin) (names []string) {
	for _, coin := range coins {
		names = append(names, coin.Denom)
	}
	return names
}
