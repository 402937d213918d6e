package querycmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/fileio/csvfile"
	"github.com/proofrelay/proofrelay/internal/hashindex"
	"github.com/proofrelay/proofrelay/protocol"
)

var addressesSchema = csvfile.Schema{Required: []string{"address"}, AllowsNoHeader: true}

func addAddressesFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "addresses", "",
		"instead of ADDRESS, a `FILE` with one address per line, or CSV with the column address")
}

// openAccount parses an address and opens the ledger that its prefix names.
func openAccount(app *console.Application, addressText string) (*client.Ledger, protocol.Address, error) {
	ledgerID, address, err := protocol.ParseAnyAddress("address", addressText)
	if err != nil {
		return nil, address, err
	}
	ledger, err := app.OpenLedger(ledgerID)
	return ledger, address, err
}

// openAccounts opens the accounts in the file at addressesPath or, without one, that of the first argument.
func openAccounts(app *console.Application, arguments []string, addressesPath string) (*client.Ledger, []protocol.Address, error) {
	if addressesPath != "" {
		return openAccountList(app, addressesPath)
	}
	ledger, address, err := openAccount(app, arguments[0])
	return ledger, []protocol.Address{address}, err
}

// openAccountList reads addresses of one ledger, and opens that ledger. It drops a repeated address, which
// would count twice in a total.
func openAccountList(app *console.Application, path string) (ledger *client.Ledger, addresses []protocol.Address, err error) {
	var distinct hashindex.Index[protocol.Address]
	err = csvfile.ScanFile(path, addressesSchema, func(row csvfile.Row) (err error) {
		if ledger == nil {
			if ledger, _, err = openAccount(app, row.GetText("address")); err != nil {
				return err
			}
		}
		address, err := protocol.ParseAddress("address", ledger.ID(), row.GetText("address"))
		if _, isNew := distinct.Insert(address); isNew {
			addresses = append(addresses, address)
		}
		return err
	})
	if err == nil && len(addresses) == 0 {
		err = fmt.Errorf("%s has no address", path)
	}
	return ledger, addresses, err
}
