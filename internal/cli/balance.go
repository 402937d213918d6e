package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

type balanceReport struct {
	Address  string          `json:"address"`
	Height   uint64          `json:"height"`
	Balances []protocol.Coin `json:"balances"`
}

func (r balanceReport) writeText(output io.Writer) {
	for _, coin := range r.Balances {
		fmt.Fprintf(output, "%s %s\n", coin.Amount, coin.Denom)
	}
	if len(r.Balances) == 0 {
		fmt.Fprintf(output, "%s holds nothing at height %d\n", r.Address, r.Height)
	}
}

func (a *application) newBalanceCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "balance ADDRESS [DENOM...]",
		Short:             "Show an account's verified balances",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) error {
			return a.showBalances(command.Context(), arguments[0], arguments[1:])
		},
	}
}

// showBalances prints the balances of denoms, or all nonzero balances if denoms is empty.
func (a *application) showBalances(ctx context.Context, addressText string, denoms []string) error {
	ledger, address, err := a.openAccount(addressText)
	if err != nil {
		return err
	}
	balances, err := ledger.GetBalances(ctx, address)
	if err != nil {
		return err
	}
	coins := []protocol.Coin{}
	if len(denoms) == 0 {
		coins = append(coins, balances.Coins...)
	}
	for _, denom := range denoms {
		denom = normalizeName(denom)
		if _, err := ledger.Config().GetMinimumFee(denom); err != nil {
			return err // an unknown denom must not look like a zero balance
		}
		coins = append(coins, protocol.Coin{Denom: denom, Amount: balances.GetAmount(denom)})
	}
	return a.printReport(balanceReport{Address: protocol.FormatAddress(ledger.ID(), address), Height: balances.Height, Balances: coins})
}

// openAccount parses an address and opens the ledger that its prefix names.
func (a *application) openAccount(addressText string) (*client.Ledger, protocol.Address, error) {
	ledgerID, address, err := protocol.ParseAnyAddress("address", addressText)
	if err != nil {
		return nil, address, err
	}
	ledger, err := a.openLedger(ledgerID)
	return ledger, address, err
}
