package querycmd

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/denomtable"
	"github.com/proofrelay/proofrelay/protocol"
)

type balanceReport struct {
	Address  string          `json:"address"`
	Height   uint64          `json:"height"`
	Balances []protocol.Coin `json:"balances"`
	units    client.DisplayUnits
}

func (r balanceReport) WriteText(output io.Writer) {
	for _, coin := range r.Balances {
		fmt.Fprintln(output, r.units.FormatCoin(coin.Amount, coin.Denom))
	}
	if len(r.Balances) == 0 {
		fmt.Fprintf(output, "%s holds nothing at height %d\n", r.Address, r.Height)
	}
}

// balanceListReport holds the balances of many accounts at one height.
type balanceListReport struct {
	Height   uint64          `json:"height"`
	Totals   []protocol.Coin `json:"totals"`
	Accounts []balanceReport `json:"accounts"`
	units    client.DisplayUnits
}

func (r *balanceListReport) WriteText(output io.Writer) {
	for _, account := range r.Accounts {
		for _, coin := range account.Balances {
			fmt.Fprintf(output, "%s  %s\n", account.Address, r.units.FormatCoin(coin.Amount, coin.Denom))
		}
	}
	fmt.Fprintf(output, "Total of %d addresses at height %d:\n", len(r.Accounts), r.Height)
	balanceReport{Address: "each", Height: r.Height, Balances: r.Totals, units: r.units}.WriteText(output)
}

func (r *balanceListReport) addToTotals(coins []protocol.Coin) {
	for _, coin := range coins {
		index := slices.IndexFunc(r.Totals, func(total protocol.Coin) bool { return total.Denom == coin.Denom })
		if index < 0 {
			r.Totals = append(r.Totals, coin)
			continue
		}
		// Distinct accounts at one height hold at most the supply, which does not overflow.
		r.Totals[index].Amount, _ = r.Totals[index].Amount.Add(coin.Amount)
	}
}

// NewBalanceCommand returns the command "proofrelay balance".
func NewBalanceCommand(app *console.Application) *cobra.Command {
	var addressesPath, proofPath string
	var past client.StatementRequest
	command := &cobra.Command{
		Use:               "balance {ADDRESS | --addresses FILE} [DENOM...]",
		Short:             "Show the verified balances of an account, or of many at one height",
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) error {
			if addressesPath == "" && len(arguments) == 0 {
				return console.NewUsageError("balance needs ADDRESS or --addresses")
			}
			return showBalances(command.Context(), app, arguments, addressesPath, proofPath, past)
		},
	}
	addAddressesFlag(command, &addressesPath)
	command.Flags().StringVar(&proofPath, "proof", "", "also save a proof of all their balances to `FILE`, for verify")
	command.Flags().Func("at", "`END`: show the balances after this height or UTC date, or just before this RFC 3339 time",
		func(text string) (err error) {
			past.LastHeight, past.EndTime, err = parseRangeBound(text, 1)
			return err
		})
	command.MarkFlagsMutuallyExclusive("at", "proof")
	return command
}

func showBalances(ctx context.Context, app *console.Application, arguments []string, addressesPath, proofPath string, past client.StatementRequest) error {
	ledger, addresses, err := openAccounts(app, arguments, addressesPath)
	if err != nil {
		return err
	}
	if addressesPath == "" {
		arguments = arguments[1:]
	}
	selection, err := selectDenoms(ctx, ledger, arguments)
	if err != nil {
		return err
	}
	balances := make([]client.Balances, 1)
	switch {
	case proofPath != "":
		var proof []byte
		if balances, proof, err = ledger.GetBalanceProof(ctx, addresses); err == nil {
			err = writeProofFile(app, proofPath, proof)
		}
	case past.LastHeight != 0 || !past.EndTime.IsZero():
		balances, err = ledger.GetPastBalances(ctx, addresses, past.LastHeight, past.EndTime)
	case len(addresses) == 1:
		balances[0], err = ledger.GetBalances(ctx, addresses[0])
	default:
		balances, err = ledger.GetManyBalances(ctx, addresses)
	}
	if err != nil {
		return err
	}
	result := selection.buildListReport(balances[0].Height, addresses, balances)
	// Only the unit of a voucher needs the other ledger.
	isNative := func(name string) bool { return !protocol.IsVoucherDenom(name) }
	if vouchers := slices.DeleteFunc(denomtable.ListCoinDenoms(result.Totals), isNative); len(vouchers) > 0 {
		result.units = append(result.units, denomtable.QueryUnits(ctx, &app.Printer, ledger, vouchers...)...)
	}
	if addressesPath != "" {
		return app.PrintReport(result)
	}
	result.Accounts[0].units = result.units
	return app.PrintReport(result.Accounts[0])
}

// denomSelection names the balances to show. Without names it selects all that are not zero.
type denomSelection struct {
	ledgerID string
	units    client.DisplayUnits
	names    []string
}

func selectDenoms(ctx context.Context, ledger *client.Ledger, names []string) (selection denomSelection, err error) {
	selection.ledgerID = ledger.ID()
	denoms, err := denomtable.QueryDenoms(ctx, ledger)
	selection.units = client.SelectNativeUnits(denoms)
	if err != nil {
		return selection, err
	}
	for _, name := range names {
		denom, err := denoms.GetDenom(ledger.ID(), console.NormalizeName(name))
		if err != nil {
			return selection, err
		}
		if !slices.Contains(selection.names, denom.Name) {
			selection.names = append(selection.names, denom.Name)
		}
	}
	return selection, nil
}

func (s denomSelection) buildReport(address protocol.Address, balances client.Balances) balanceReport {
	coins := []protocol.Coin{}
	if len(s.names) == 0 {
		coins = append(coins, balances.Coins...)
	}
	for _, name := range s.names {
		coins = append(coins, protocol.Coin{Denom: name, Amount: balances.GetAmount(name)})
	}
	return balanceReport{Address: protocol.FormatAddress(s.ledgerID, address), Height: balances.Height, Balances: coins}
}

func (s denomSelection) buildListReport(height uint64, addresses []protocol.Address, balances []client.Balances) *balanceListReport {
	result := &balanceListReport{Height: height, Totals: []protocol.Coin{}, units: s.units}
	for index, address := range addresses {
		account := s.buildReport(address, balances[index])
		result.Accounts = append(result.Accounts, account)
		result.addToTotals(account.Balances)
	}
	return result
}
