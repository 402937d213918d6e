package networkcmd

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/genesis/spec"
)

const genesisHelp = `Build the files of a new network from public keys, addresses and initial balances.
Each operator then runs "proofrelay validator init --config FILE" once, before the validator's first start.

SPEC is a TOML file with two [[ledgers]] tables like this one:

  version = 1
  genesis_time = 2030-01-01T00:00:00Z   # optional; the default is now

  [[ledgers]]
  id = "kestrel"
  block_interval = "2s"
  accounts_csv = "kestrel.csv"          # columns: address, denom, amount
  denoms = [{ name = "uusd", minimum_fee = 3, symbol = "USD", decimals = 6 }]
  parameters = { max_transactions_per_second = 40_000, channel_deposit_multiplier = 1_000 }   # optional
  flow_limits = [{ denom = "uusd", window_seconds = 86_400, max_inflow = 1_000_000_000_000 }]  # optional

  [[ledgers.validators]]
  public_key = "<from proofrelay keys show>"
  power = 1
  api_url = "http://10.0.0.1:7100"
  consensus_address = "10.0.0.1:7101"
  peer_address = "10.0.0.1:7102"`

type genesisReport spec.Summary

func (r *genesisReport) WriteText(output io.Writer) {
	console.FilesReport{Files: r.Files}.WriteText(output)
	fmt.Fprintln(output, "\nLEDGER\tDENOM\tACCOUNTS\tMINIMUM FEE\tSUPPLY")
	for _, denom := range r.Denoms {
		units := client.DisplayUnits{{Name: denom.Denom, Symbol: denom.Symbol, Decimals: denom.Decimals}}
		fmt.Fprintf(output, "%s\t%s\t%d\t%s\t%s\n", denom.LedgerID, denom.Denom, denom.AccountCount, denom.MinimumFee,
			units.FormatCoin(denom.Supply, denom.Denom))
	}
	r.writeRisks(output)
	fmt.Fprintln(output, "\nnetwork ID", r.NetworkID)
}

func (r *genesisReport) writeRisks(output io.Writer) {
	var warnings []string
	fmt.Fprintln(output, "\nLEDGER\tVALIDATORS\tFAILURES SURVIVED\tVALIDATORS THAT CAN FORGE")
	for _, ledger := range r.Ledgers {
		fmt.Fprintf(output, "%s\t%d\t%d\t%d\n", ledger.LedgerID, ledger.ValidatorCount, ledger.ToleratedFailures, ledger.ForgingCount)
		if ledger.ToleratedFailures == 0 {
			warnings = append(warnings, fmt.Sprintf("one validator can stop %s, because it has at least a third of the power", ledger.LedgerID))
		}
		if ledger.ForgingCount == 1 {
			warnings = append(warnings, fmt.Sprintf(
				"one validator can forge any block of %s, and take the other ledger's escrow, because it has over two thirds of the power", ledger.LedgerID))
		}
	}
	fmt.Fprintln(output, "\nLEDGER\tDENOM\tINFLOW LIMIT\tFEES FOR 1 GB OF NEW ACCOUNTS")
	for _, denom := range r.Denoms {
		cost := "more than any supply"
		if denom.GigabyteCost != nil {
			cost = client.DisplayUnits{{Name: denom.Denom, Symbol: denom.Symbol, Decimals: denom.Decimals}}.FormatCoin(*denom.GigabyteCost, denom.Denom)
		}
		inflowLimit := "none"
		if denom.HasInflowLimit {
			inflowLimit = "set"
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\n", denom.LedgerID, denom.Denom, inflowLimit, cost)
		if denom.MinimumFee.IsZero() {
			warnings = append(warnings, fmt.Sprintf("any holder of %s of %s can fill the validators' memory without a fee", denom.Denom, denom.LedgerID))
		}
	}
	if len(warnings) > 0 {
		fmt.Fprintln(output)
	}
	for _, warning := range warnings {
		fmt.Fprintf(output, "Warning: %s.\n", warning)
	}
}

// NewGenesisCommand returns the command "proofrelay genesis".
func NewGenesisCommand(app *console.Application) *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "genesis SPEC --output DIRECTORY",
		Short: "Build the genesis, network file and validator configurations from public keys",
		Long:  genesisHelp,
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			network, err := spec.Load(arguments[0])
			if err != nil {
				return err
			}
			summary, err := network.WriteFiles(outputDirectory)
			if err != nil {
				return err
			}
			return app.PrintReport((*genesisReport)(summary))
		},
	}
	console.AddOutputFlag(command, &outputDirectory, "new `DIRECTORY` for the files")
	return command
}
