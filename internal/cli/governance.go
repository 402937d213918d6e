package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// anyAction makes a command accept a proposal of every action.
const anyAction protocol.GovernanceAction = 0

// governanceState is what a proposal needs to know about a ledger, verified at Height.
type governanceState struct {
	Ledger          string           `json:"ledger"`
	Height          uint64           `json:"height"`
	Sequence        uint64           `json:"governance_sequence"`
	ProtocolVersion protocol.Version `json:"protocol_version"`
	// Parameters are read after Sequence, so a proposal that copies outdated ones cannot execute.
	Parameters *protocol.LedgerParameters `json:"parameters"`
	// Validators signs the next height.
	Validators protocol.ValidatorSet `json:"validators"`
}

func (s governanceState) writeText(output io.Writer) {
	fmt.Fprintf(output, "%s at height %d, next governance sequence %d\n", s.Ledger, s.Height, s.Sequence)
	writeValidators(output, s.Validators)
}

// parametersReport is a governanceState whose text has the parameters too.
type parametersReport struct{ governanceState }

func (r parametersReport) writeText(output io.Writer) {
	r.governanceState.writeText(output)
	fmt.Fprintf(output, "\nprotocol_version\t%d\n", r.ProtocolVersion)
	writeLimits(output, r.Parameters.Limits)
	fmt.Fprintln(output)
	denomTable(r.Parameters.Denoms).writeText(output)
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
	parameters, err := ledger.GetParameters(ctx)
	return governanceState{
		Ledger:          ledger.ID(),
		Height:          header.Height(),
		Sequence:        summary.GovernanceSequence,
		ProtocolVersion: header.Trailer.Version(),
		Parameters:      parameters,
		Validators:      validators,
	}, err
}

func (a *application) newGovernanceCommand() *cobra.Command {
	show := a.newLedgerCommand("show", "Show the verified validators, limits and denoms",
		func(ctx context.Context, ledger *client.Ledger) error {
			state, err := queryGovernanceState(ctx, ledger)
			if err != nil {
				return err
			}
			return a.printReport(parametersReport{state})
		})
	inspect := &cobra.Command{
		Use:   "inspect PROPOSAL [APPROVAL...]",
		Short: "Show what a proposal changes, and verify approvals of it; this needs no network",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			approved, err := loadApprovedProposal(arguments[0], arguments[1:], anyAction)
			if err != nil {
				return err
			}
			return a.printReport(inspectedProposal{approved, listSigners(approved.operation.Approvals)})
		},
	}
	return newParentCommand("governance", "Upgrade a ledger; list, limit and pause denoms; change fees; freeze",
		show, a.newGovernanceProposeCommand(), inspect, a.newApproveCommand(anyAction),
		a.newExecuteCommand("submit", anyAction, "Submit an approved proposal, and wait until it is executed",
			a.executeProposal),
	)
}

func loadApprovedProposal(path string, approvalPaths []string, action protocol.GovernanceAction) (*proposal, error) {
	loaded, err := loadProposal(path, action)
	if err == nil {
		loaded.operation.Approvals, err = loadApprovals(approvalPaths, loaded.operation.GetApprovalBytes(loaded.LedgerID))
	}
	return loaded, err
}

func (a *application) newApproveCommand(action protocol.GovernanceAction) *cobra.Command {
	var key keyFlags
	var outputPath string
	command := &cobra.Command{
		Use:   "approve PROPOSAL --key FILE --output FILE",
		Short: "Sign a proposal with one validator's key; this needs no network",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			approved, err := loadProposal(arguments[0], action)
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

// newExecuteCommand returns a command that passes a proposal with its approvals to execute.
func (a *application) newExecuteCommand(
	name string, action protocol.GovernanceAction, summary string, execute func(context.Context, *client.Ledger, *protocol.Governance) error,
) *cobra.Command {
	var wait waitFlags
	command := &cobra.Command{
		Use:   name + " PROPOSAL APPROVAL...",
		Short: summary,
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			approved, err := loadApprovedProposal(arguments[0], arguments[1:], action)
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
				return execute(ctx, ledger, &approved.operation)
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
	signingID, err := ledger.GetSigningNetworkID(ctx)
	if err == nil && signingID != approved.operation.NetworkID {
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
		err = a.waitForActivation(ctx, ledger, operation.Version, status.Included.Height)
	case operation.Action == protocol.ActionListDenom && !protocol.IsVoucherDenom(name):
		a.printProgress("Transfers of %s are refunded until its voucher is listed: proofrelay governance propose list-denom --ledger %s --denom %s",
			name, ledger.Counterparty().ID(), ledger.Route().ConvertDenom(name))
	}
	return errors.Join(err, a.printReport(newTransactionReport(ledger, status)))
}

func (a *application) waitForActivation(
	ctx context.Context, ledger *client.Ledger, version protocol.Version, height uint64,
) error {
	for {
		header, err := ledger.WaitForBlock(ctx, height)
		if err != nil {
			return err
		}
		if header.Trailer.Version() >= version {
			a.printProgress("%s activated protocol version %d at height %d",
				ledger.ID(), version, header.Trailer.ActivationHeight)
			return nil
		}
		height = header.Height()
	}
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
