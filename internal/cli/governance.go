package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// governanceState is what a proposal needs to know about a ledger, verified at Height.
type governanceState struct {
	Ledger          string           `json:"ledger"`
	Height          uint64           `json:"height"`
	Sequence        uint64           `json:"governance_sequence"`
	ProtocolVersion protocol.Version `json:"protocol_version"`
	ClientFrozen    bool             `json:"light_client_frozen"`
	// Parameters are read after Sequence, so a proposal that copies outdated ones cannot execute.
	Parameters governedParameters `json:"parameters"`
	// Validators signs the next height.
	Validators protocol.ValidatorSet `json:"validators"`
}

type governedParameters struct {
	Limits protocol.LedgerLimits  `json:"limits"`
	Denoms []protocol.DenomStatus `json:"denoms"`
}

func (s governanceState) writeText(output io.Writer) {
	fmt.Fprintf(output, "%s at height %d, next governance sequence %d\n", s.Ledger, s.Height, s.Sequence)
	writeValidators(output, s.Validators)
	fmt.Fprintf(output, "\nprotocol_version\t%d\n", s.ProtocolVersion)
	writeLimits(output, s.Parameters.Limits)
	fmt.Fprintln(output, "\n"+denomColumns+"\tREMAINING OUTFLOW\tREMAINING INFLOW")
	for _, denom := range s.Parameters.Denoms {
		fmt.Fprintf(output, "%s\t%s\t%s\n",
			formatDenomRow(&denom.DenomParameters), formatCell(denom.RemainingOutflow), formatCell(denom.RemainingInflow))
	}
}

// inspectedProposal is a proposal with the keys whose approvals verified.
type inspectedProposal struct {
	*proposal
	Signers []protocol.PublicKey `json:"signed_by"`
}

func (r inspectedProposal) writeText(output io.Writer) {
	r.proposal.writeText(output)
	writeSigners(output, r.Signers)
}

func writeLimits(output io.Writer, limits protocol.LedgerLimits) {
	fmt.Fprintf(output, "max_transactions_per_second\t%d\n", limits.MaxTransactionsPerSecond)
	fmt.Fprintf(output, "channel_deposit_multiplier\t%d\n", limits.ChannelDepositMultiplier)
}

func writeValidators(output io.Writer, validators protocol.ValidatorSet) {
	fmt.Fprintln(output, "PUBLIC KEY\tPOWER")
	for _, validator := range validators {
		fmt.Fprintf(output, "%s\t%d\n", validator.PublicKey, validator.Power)
	}
	fmt.Fprintln(output, "validators hash", lightclient.HashValidators(validators))
}

func queryGovernanceState(ctx context.Context, ledger *client.Ledger) (governanceState, error) {
	header, summary, err := ledger.GetSummary(ctx)
	if err != nil {
		return governanceState{}, err
	}
	validators := header.NextValidators
	if !header.ChangesValidators() {
		validators = ledger.GetValidators(header)
	}
	version, err := ledger.GetProtocolVersion(ctx)
	if err != nil {
		return governanceState{}, err
	}
	parameters, err := ledger.GetParameters(ctx)
	if err != nil {
		return governanceState{}, err
	}
	denoms, err := ledger.DescribeDenoms(ctx)
	return governanceState{
		Ledger:          ledger.ID(),
		Height:          header.Height(),
		Sequence:        summary.GovernanceSequence,
		ProtocolVersion: version,
		ClientFrozen:    summary.ClientFrozen,
		Parameters:      governedParameters{Limits: parameters.Limits, Denoms: denoms},
		Validators:      validators,
	}, err
}

func (a *application) newGovernanceShowCommand() *cobra.Command {
	return a.newLedgerCommand("show", "Show the verified validators, limits, denoms and remaining flow quotas",
		func(ctx context.Context, ledger *client.Ledger) error {
			state, err := queryGovernanceState(ctx, ledger)
			if err != nil {
				return err
			}
			return a.printReport(state)
		})
}

func (a *application) newGovernanceCommand() *cobra.Command {
	inspect := &cobra.Command{
		Use:   "inspect PROPOSAL [APPROVAL...]",
		Short: "Show what a proposal changes, and verify approvals of it; this needs no network",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			approved, err := loadApprovedProposal(arguments[0], arguments[1:])
			if err != nil {
				return err
			}
			return a.printReport(inspectedProposal{approved, listSigners(approved.operation.Approvals)})
		},
	}
	return newParentCommand("governance", "Change a ledger's validators, denoms, limits, version or light client",
		a.newGovernanceShowCommand(), a.newGovernanceProposeCommand(), inspect, a.newApproveCommand(), a.newExecuteCommand())
}

// addGovernanceAliases keeps the command lines of release 0.2.0 working. The help omits them.
func (a *application) addGovernanceAliases(root, lightClient *cobra.Command) {
	rename := func(name string, command *cobra.Command) *cobra.Command {
		command.Use = name + strings.TrimPrefix(command.Use, command.Name())
		command.Hidden = true
		return command
	}
	root.AddCommand(rename("validator-set", newParentCommand("", "Use proofrelay governance", a.newGovernanceShowCommand(),
		rename("propose", a.newValidatorsCommand()), a.newApproveCommand(), rename("update", a.newExecuteCommand()))))
	lightClient.AddCommand(
		rename("propose", a.newRecoveryCommand()), rename("approve", a.newApproveCommand()), rename("recover", a.newExecuteCommand()))
}

func loadApprovedProposal(path string, approvalPaths []string) (*proposal, error) {
	loaded := new(proposal)
	err := tomlfile.Load(path, loaded)
	if err == nil {
		loaded.operation.Approvals, err = loadApprovals(approvalPaths, loaded.operation.GetApprovalBytes(loaded.LedgerID))
	}
	return loaded, err
}

func (a *application) newApproveCommand() *cobra.Command {
	var key keyFlags
	var outputPath string
	command := &cobra.Command{
		Use:   "approve PROPOSAL --key FILE --output FILE",
		Short: "Sign a proposal with one validator's key; this needs no network",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			approved, err := loadApprovedProposal(arguments[0], nil)
			if err != nil {
				return err
			}
			validatorKey, err := key.loadKey()
			if err != nil {
				return err
			}
			if err := saveApproval(outputPath, approved.operation.SignApproval(approved.LedgerID, validatorKey)); err != nil {
				return err
			}
			a.printProgress("Wrote the approval of this proposal to %s:", outputPath)
			return a.printReport(approved)
		},
	}
	key.addFlags(command)
	addOutputFlag(command, &outputPath, "new `FILE` for the approval")
	return command
}

func (a *application) newExecuteCommand() *cobra.Command {
	var wait waitFlags
	command := &cobra.Command{
		Use:   "submit PROPOSAL APPROVAL...",
		Short: "Submit an approved proposal, and wait until it is in effect",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			approved, err := loadApprovedProposal(arguments[0], arguments[1:])
			if err != nil {
				return err
			}
			ledger, err := a.openLedger(approved.LedgerID)
			if err != nil {
				return err
			}
			return wait.runWithTimeout(command.Context(), func(ctx context.Context) error {
				if err := checkProposalNetwork(ctx, ledger, approved); err != nil {
					return err
				}
				return a.executeProposal(ctx, ledger, &approved.operation)
			})
		},
	}
	wait.addTimeoutFlag(command)
	return command
}

// checkProposalNetwork names the cause where the ledger could only say that the signatures do not match.
func checkProposalNetwork(ctx context.Context, ledger *client.Ledger, approved *proposal) error {
	networkID := ledger.Identity().NetworkID
	if !approved.NetworkID.IsZero() && !networkID.IsZero() && approved.NetworkID != networkID {
		return protocol.Rejectf(protocol.CodeWrongNetwork, "network_id", approved.NetworkID, "the network file has %s",
			networkID)
	}
	version, err := ledger.GetProtocolVersion(ctx)
	if err == nil && version != approved.ProtocolVersion {
		return protocol.Rejectf(protocol.CodeObsoleteVersion, "protocol_version", approved.ProtocolVersion,
			"is not the version of ledger %s; propose and approve again", ledger.ID())
	}
	return err
}

func (a *application) executeProposal(
	ctx context.Context, ledger *client.Ledger, operation *protocol.Governance,
) error {
	if operation.Action == protocol.ActionUpdateValidators {
		return a.updateValidators(ctx, ledger, operation)
	}
	status, err := a.submitGovernance(ctx, ledger, operation)
	if err != nil {
		return err
	}
	switch name := operation.Denom.Name; {
	case operation.Action == protocol.ActionUpgrade && operation.Height == 0:
		activationHeight := status.Included.Height + protocol.MinUpgradeDelay
		if _, err = ledger.WaitForBlock(ctx, activationHeight-1); err == nil {
			a.printProgress("%s activated protocol version %d at height %d", ledger.ID(), operation.Version, activationHeight)
		}
	case operation.Action == protocol.ActionListDenom && !protocol.IsVoucherDenom(name):
		a.printProgress("Transfers of %s are declined until its voucher is listed: proofrelay governance propose list-denom --ledger %s --denom %s",
			name, ledger.Counterparty().ID(), ledger.Route().ConvertDenom(name))
	}
	return errors.Join(err, a.printReport(newTransactionReport(ledger, status)))
}

// submitGovernance returns once a finalized block has executed operation. The approvals authorize
// it and it pays no fee, so an ephemeral key signs the transaction.
func (a *application) submitGovernance(
	ctx context.Context, ledger *client.Ledger, operation *protocol.Governance,
) (*client.Status, error) {
	signed, err := ledger.SignOperation(ctx, protocol.GeneratePrivateKey(), operation, 0)
	if err != nil {
		return nil, err
	}
	status, err := ledger.SubmitAndWait(ctx, signed, a.newWaitOptions(ledger, client.StateExecuted))
	if err != nil {
		return nil, err
	}
	return status, checkOutcome(status)
}
