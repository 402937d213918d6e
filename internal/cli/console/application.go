package console

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/proofrelay/proofrelay/client"
)

// NetworkVariable names the environment variable that holds the default of --network.
const NetworkVariable = "PROOFRELAY_NETWORK"

// Application holds what all commands share.
type Application struct {
	Printer
	NetworkPath string
	// CommandStarted is false while an error can only come from the command line's syntax.
	CommandStarted bool
	Payment        PaymentState
}

// LoadNetwork reads the network file that --network names.
func (app *Application) LoadNetwork() (*client.Network, error) {
	network, err := client.LoadNetwork(app.NetworkPath)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; pass --network FILE or set %s", err, NetworkVariable)
	}
	return network, err
}

// OpenClient returns a client whose connections last until the process exits.
func (app *Application) OpenClient() (*client.Client, error) {
	network, err := app.LoadNetwork()
	if err != nil {
		return nil, err
	}
	return client.New(network)
}

// OpenLedger is OpenClient for the ledger ledgerID, in any letter case.
func (app *Application) OpenLedger(ledgerID string) (*client.Ledger, error) {
	sdk, err := app.OpenClient()
	if err != nil {
		return nil, err
	}
	return sdk.GetLedger(NormalizeName(ledgerID))
}

// SelectLedgers returns the ledger ledgerID, or both ledgers if ledgerID is empty.
func (app *Application) SelectLedgers(ledgerID string) ([]*client.Ledger, error) {
	if ledgerID != "" {
		ledger, err := app.OpenLedger(ledgerID)
		return []*client.Ledger{ledger}, err
	}
	sdk, err := app.OpenClient()
	if err != nil {
		return nil, err
	}
	ledgers := sdk.Ledgers()
	return ledgers[:], nil
}
