package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// governanceState is what a proposal needs to know about a ledger, verified at Height.
type governanceState struct {
	Ledger   string `json:"ledger"`
	Height   uint64 `json:"height"`
	Sequence uint64 `json:"governance_sequence"`
	// Validators signs the next height.
	Validators protocol.ValidatorSet `json:"validators"`
}

func (s governanceState) writeText(output io.Writer) {
	fmt.Fprintf(output, "%s at height %d, next governance sequence %d\n", s.Ledger, s.Height, s.Sequence)
	writeValidators(output, s.Validators)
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
	return governanceState{Ledger: ledger.ID(), Height: header.Height(), Sequence: summary.GovernanceSequence, Validators: validators}, nil
}

// newProposeCommand returns a command that writes a proposal. fillProposal receives one that names
// the host's current validators.
func (a *application) newProposeCommand(action protocol.GovernanceAction, summary string, fillProposal func(context.Context, *client.Ledger, *proposal) error) *cobra.Command {
	var outputPath string
	command := a.newLedgerCommand("propose", summary, func(ctx context.Context, ledger *client.Ledger) error {
		host, err := queryGovernanceState(ctx, ledger)
		if err != nil {
			return err
		}
		draft := &proposal{Version: governanceFormatVersion, LedgerID: ledger.ID(), Action: action.String(), Sequence: host.Sequence, Validators: host.Validators}
		if err := fillProposal(ctx, ledger, draft); err != nil {
			return err
		}
		if err := tomlfile.Save(outputPath, draft); err != nil {
			return err
		}
		a.printProgress("Wrote this proposal to %s:", outputPath)
		return a.printReport(draft)
	})
	addOutputFlag(command, &outputPath, "new `FILE` for the proposal")
	return command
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
			if err := saveApproval(outputPath, approved.buildOperation().SignApproval(approved.LedgerID, validatorKey)); err != nil {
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
func (a *application) newExecuteCommand(name string, action protocol.GovernanceAction, summary string, execute func(context.Context, *client.Ledger, *protocol.Governance) error) *cobra.Command {
	var wait waitFlags
	command := &cobra.Command{
		Use:   name + " PROPOSAL APPROVAL...",
		Short: summary,
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			approved, err := loadProposal(arguments[0], action)
			if err != nil {
				return err
			}
			operation := approved.buildOperation()
			if operation.Approvals, err = loadApprovals(arguments[1:]); err != nil {
				return err
			}
			ledger, err := a.openLedger(approved.LedgerID)
			if err != nil {
				return err
			}
			return wait.runWithTimeout(command.Context(), func(ctx context.Context) error { return execute(ctx, ledger, operation) })
		},
	}
	wait.addTimeoutFlag(command)
	return command
}

// submitGovernance returns once a finalized block has executed operation. The approvals authorize
// it and it pays no fee, so an ephemeral key signs the transaction.
func (a *application) submitGovernance(ctx context.Context, ledger *client.Ledger, operation *protocol.Governance) (*client.Status, error) {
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
