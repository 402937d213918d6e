package governancecmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/ledgerstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

type lightClientsReport struct {
	LightClients []ledgerstatus.LightClientReport `json:"light_clients"`
}

func (r lightClientsReport) WriteText(output io.Writer) {
	fmt.Fprintln(output, "HOST\tCOUNTERPARTY\tSTATE\tHEIGHT\tLAG\tVALIDATORS HASH")
	for _, entry := range r.LightClients {
		lag := "-"
		if entry.LagBlocks != nil {
			lag = strconv.FormatUint(*entry.LagBlocks, 10)
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%s\t%s\n",
			entry.Host, entry.Counterparty, entry.FormatState(), entry.LatestHeight, lag, entry.ValidatorsHash)
	}
}

// NewLightClientCommand returns the command "proofrelay light-client".
func NewLightClientCommand(app *console.Application) *cobra.Command {
	var ledgerID string
	status := &cobra.Command{
		Use:   "status",
		Short: "Show each ledger's light client of the other",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return showLightClients(command.Context(), app, ledgerID)
		},
	}
	app.AddLedgerFlag(status, &ledgerID, "`ID` of the host ledger (default: both)")
	return console.NewParentCommand("light-client", "Inspect the light clients", status)
}

func newRecoveryCommand(app *console.Application) *cobra.Command {
	return newProposeCommand(app, "recover", "Restart a frozen light client from the other ledger's current validators and tip",
		protocol.ActionRecoverClient, fillRecoveryProposal)
}

func showLightClients(ctx context.Context, app *console.Application, ledgerID string) error {
	ledgers, err := ledgerstatus.QueryLedgers(ctx, app, ledgerID)
	if len(ledgers) == 0 {
		return err
	}
	var result lightClientsReport
	for _, ledger := range ledgers {
		result.LightClients = append(result.LightClients, ledger.LightClient)
	}
	return errors.Join(err, app.PrintReport(result))
}

func fillRecoveryProposal(ctx context.Context, host *client.Ledger, state governanceState, draft *proposal) error {
	if !state.ClientFrozen && state.ProtocolVersion >= protocol.Version3 {
		return protocol.Rejectf(protocol.CodeInvalidField, "ledger", host.ID(),
			"its light client is not frozen; first run: proofrelay governance propose freeze --ledger %s", host.ID())
	}
	counterparty, err := queryGovernanceState(ctx, host.Counterparty())
	draft.Height = counterparty.Height
	draft.Validators = counterparty.Validators
	return err
}
