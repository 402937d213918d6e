package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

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

  [[ledgers.validators]]
  public_key = "<from proofrelay keys show>"
  power = 1
  api_url = "http://10.0.0.1:7100"
  consensus_address = "10.0.0.1:7101"
  peer_address = "10.0.0.1:7102"`

type genesisReport spec.Summary

func (r *genesisReport) writeText(output io.Writer) {
	filesReport{r.Files}.writeText(output)
	fmt.Fprintln(output, "\nLEDGER\tDENOM\tACCOUNTS\tMINIMUM FEE\tSUPPLY")
	for _, denom := range r.Denoms {
		units := denomTable{{Name: denom.Denom, Symbol: denom.Symbol, Decimals: denom.Decimals}}
		fmt.Fprintf(output, "%s\t%s\t%d\t%s\t%s\n", denom.LedgerID, denom.Denom, denom.AccountCount, denom.MinimumFee,
			units.formatCoin(denom.Supply, denom.Denom))
	}
	fmt.Fprintln(output, "\nnetwork ID", r.NetworkID)
}

func (a *application) newGenesisCommand() *cobra.Command {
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
			return a.printReport((*genesisReport)(summary))
		},
	}
	addOutputFlag(command, &outputDirectory, "new `DIRECTORY` for the files")
	return command
}
