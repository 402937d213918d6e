package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// lightClientReport describes the light client that Host keeps of Counterparty.
type lightClientReport struct {
	Host           string        `json:"host"`
	Counterparty   string        `json:"counterparty"`
	Frozen         bool          `json:"frozen"`
	LatestHeight   uint64        `json:"latest_height"`
	ValidatorsHash protocol.Hash `json:"validators_hash"`
	// LagBlocks is the distance to the counterparty's tip, if that was queried.
	LagBlocks *uint64 `json:"lag_blocks,omitempty"`
}

func newLightClientReport(host *client.Ledger, summary *protocol.BlockSummary) lightClientReport {
	return lightClientReport{
		Host: host.ID(), Counterparty: host.Counterparty().ID(),
		Frozen: summary.ClientFrozen, LatestHeight: summary.ClientHeight, ValidatorsHash: summary.ClientValidatorsHash,
	}
}

func (r *lightClientReport) setLag(counterpartyHeight uint64) {
	r.LagBlocks = new(max(counterpartyHeight, r.LatestHeight) - r.LatestHeight)
}

func (r *lightClientReport) formatState() string {
	if r.Frozen {
		return "frozen"
	}
	return "active"
}

func checkNotFrozen(host *client.Ledger, summary *protocol.BlockSummary) error {
	if summary.ClientFrozen {
		return &exitError{exitViolation, fmt.Errorf("the light client on %s is frozen: %s misbehaved, or governance froze it",
			host.ID(), host.Counterparty().ID())}
	}
	return nil
}

type lightClientsReport struct {
	LightClients []lightClientReport `json:"light_clients"`
}

func (r lightClientsReport) writeText(output io.Writer) {
	fmt.Fprintln(output, "HOST\tCOUNTERPARTY\tSTATE\tHEIGHT\tLAG\tVALIDATORS HASH")
	for _, entry := range r.LightClients {
		lag := "-"
		if entry.LagBlocks != nil {
			lag = strconv.FormatUint(*entry.LagBlocks, 10)
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%s\t%s\n",
			entry.Host, entry.Counterparty, entry.formatState(), entry.LatestHeight, lag, entry.ValidatorsHash)
	}
}

func (a *application) newLightClientCommand() *cobra.Command {
	var ledgerID string
	status := &cobra.Command{
		Use:   "status",
		Short: "Show each ledger's light client of the other",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return a.showLightClients(command.Context(), ledgerID) },
	}
	a.addLedgerFlag(status, &ledgerID, "`ID` of the host ledger (default: both)")
	return newParentCommand("light-client", "Inspect the light clients", status)
}

func (a *application) newRecoveryCommand() *cobra.Command {
	return a.newProposeCommand("recover", "Restart a frozen light client from the other ledger's current validators and tip",
		protocol.ActionRecoverClient, fillRecoveryProposal)
}

func (a *application) showLightClients(ctx context.Context, ledgerID string) error {
	ledgers, err := a.queryLedgers(ctx, ledgerID)
	if len(ledgers) == 0 {
		return err
	}
	var result lightClientsReport
	for _, ledger := range ledgers {
		result.LightClients = append(result.LightClients, ledger.LightClient)
	}
	return errors.Join(err, a.printReport(result))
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
