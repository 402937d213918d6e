package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

type balanceReport struct {
	Address  string          `json:"address"`
	Height   uint64          `json:"height"`
	Balances []protocol.Coin `json:"balances"`
	denoms   denomTable
}

func (r balanceReport) writeText(output io.Writer) {
	for _, coin := range r.Balances {
		fmt.Fprintln(output, r.denoms.formatCoin(coin.Amount, coin.Denom))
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
	denoms   denomTable
}

func (r *balanceListReport) writeText(output io.Writer) {
	for _, account := range r.Accounts {
		for _, coin := range account.Balances {
			fmt.Fprintf(output, "%s  %s\n", account.Address, r.denoms.formatCoin(coin.Amount, coin.Denom))
		}
	}
	fmt.Fprintf(output, "Total of %d addresses at height %d:\n", len(r.Accounts), r.Height)
	balanceReport{Address: "each", Height: r.Height, Balances: r.Totals, denoms: r.denoms}.writeText(output)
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

func (a *application) newBalanceCommand() *cobra.Command {
	var addressesPath string
	command := &cobra.Command{
		Use:               "balance {ADDRESS | --addresses FILE} [DENOM...]",
		Short:             "Show the verified balances of an account, or of many at one height",
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) error {
			if addressesPath != "" {
				return a.showBalanceList(command.Context(), addressesPath, arguments)
			}
			if len(arguments) == 0 {
				return newUsageError("balance needs ADDRESS or --addresses")
			}
			return a.showBalances(command.Context(), arguments[0], arguments[1:])
		},
	}
	addAddressesFlag(command, &addressesPath)
	return command
}

func (a *application) showBalances(ctx context.Context, addressText string, denomNames []string) error {
	ledger, address, err := a.openAccount(addressText)
	if err != nil {
		return err
	}
	balances, err := ledger.GetBalances(ctx, address)
	if err != nil {
		return err
	}
	selection, err := selectDenoms(ctx, ledger, denomNames)
	if err != nil {
		return err
	}
	return a.printReport(selection.buildReport(address, balances))
}

func (a *application) showBalanceList(ctx context.Context, path string, denomNames []string) error {
	ledger, addresses, err := a.openAccountList(path)
	if err != nil {
		return err
	}
	selection, err := selectDenoms(ctx, ledger, denomNames)
	if err != nil {
		return err
	}
	balances, err := ledger.GetManyBalances(ctx, addresses)
	if err != nil {
		return err
	}
	result := &balanceListReport{Height: balances[0].Height, Totals: []protocol.Coin{}, denoms: selection.denoms}
	for index, address := range addresses {
		account := selection.buildReport(address, balances[index])
		result.Accounts = append(result.Accounts, account)
		result.addToTotals(account.Balances)
	}
	return a.printReport(result)
}

// denomSelection names the balances to show. Without names it selects all that are not zero.
type denomSelection struct {
	ledgerID string
	denoms   denomTable
	names    []string
}

func selectDenoms(ctx context.Context, ledger *client.Ledger, names []string) (selection denomSelection, err error) {
	selection.ledgerID = ledger.ID()
	if selection.denoms, err = queryDenoms(ctx, ledger); err != nil {
		return selection, err
	}
	for _, name := range names {
		denom, err := selection.denoms.getDenom(ledger.ID(), normalizeName(name))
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
	return balanceReport{Address: protocol.FormatAddress(s.ledgerID, address), Height: balances.Height, Balances: coins, denoms: s.denoms}
}
