package governancecmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/approvalfile"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/denomtable"
	"github.com/proofrelay/proofrelay/internal/cli/ledgerstatus"
	"github.com/proofrelay/proofrelay/internal/cli/tracking"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// announcementTimeout bounds the wait for a late block after one that executed a governance operation.
const announcementTimeout = time.Minute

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
	ledgerstatus.ScheduledUpgrade

	summary *protocol.BlockSummary
}

// hasEffectOf reports whether the sequence of operation is used, and s is what operation would leave.
func (s governanceState) hasEffectOf(ctx context.Context, ledger *client.Ledger, operation *protocol.Governance) (bool, error) {
	if s.Sequence <= operation.Sequence {
		return false, nil
	}
	if hasEffect, err := s.matchesOperation(ctx, ledger, operation); !hasEffect || operation.Supply.IsZero() {
		return hasEffect, err
	}
	return hasListedSupply(ctx, ledger, operation, s.Height)
}

// matchesOperation fails if a query that it needs has no answer, which is no evidence against the effect.
func (s governanceState) matchesOperation(ctx context.Context, ledger *client.Ledger, operation *protocol.Governance) (bool, error) {
	switch operation.Action {
	case protocol.ActionUpdateValidators:
		return slices.Equal(s.Validators, operation.Validators), nil
	case protocol.ActionRecoverClient:
		isRecovered := !s.ClientFrozen && s.summary.ClientHeight >= operation.Height &&
			s.summary.ClientValidatorsHash == lightclient.HashValidators(operation.Validators)
		if !isRecovered || s.summary.ClientHeight == operation.Height {
			return isRecovered, nil
		}
		err := checkClientState(ctx, ledger.Counterparty(), s.summary)
		if errors.Is(err, client.ErrUnavailable) {
			return false, err
		}
		return err == nil, ctx.Err()
	case protocol.ActionFreezeClient:
		return s.ClientFrozen, nil
	case protocol.ActionUpgrade:
		scheduled := ledgerstatus.ScheduledUpgrade{ScheduledVersion: operation.Version, ScheduledHeight: operation.Height}
		return s.ProtocolVersion >= operation.Version || s.ScheduledUpgrade == scheduled, nil
	case protocol.ActionSealHistory:
		anchor, err := chain.Unwrap(ledger).GetArchiveAnchor(ctx)
		return err == nil && anchor.Seal == operation.Seal, err
	case protocol.ActionUpdateLimits:
		return s.Parameters.Limits == operation.Limits, nil
	default:
		return slices.ContainsFunc(s.Parameters.Denoms,
			func(denom protocol.DenomStatus) bool { return denom.DenomParameters == operation.Denom }), nil
	}
}

type governedParameters struct {
	Limits protocol.LedgerLimits  `json:"limits"`
	Denoms []protocol.DenomStatus `json:"denoms"`
}

func (s governanceState) WriteText(output io.Writer) {
	fmt.Fprintf(output, "%s at height %d, next governance sequence %d\n", s.Ledger, s.Height, s.Sequence)
	s.WriteSchedule(output, "")
	writeValidators(output, s.Validators)
	fmt.Fprintf(output, "\nprotocol_version\t%d\n", s.ProtocolVersion)
	writeLimits(output, s.Parameters.Limits)
	fmt.Fprintln(output, "\n"+denomtable.Columns+"\tREMAINING OUTFLOW\tREMAINING INFLOW")
	for _, denom := range s.Parameters.Denoms {
		fmt.Fprintf(output, "%s\t%s\t%s\n",
			denomtable.FormatRow(&denom.DenomParameters), console.FormatCell(denom.RemainingOutflow), console.FormatCell(denom.RemainingInflow))
	}
}

// inspectedProposal is a proposal with the keys whose approvals verified.
type inspectedProposal struct {
	*proposal
	Signers []protocol.PublicKey `json:"signed_by"`
}

func (r inspectedProposal) WriteText(output io.Writer) {
	r.proposal.WriteText(output)
	approvalfile.WriteSigners(output, r.Signers)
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

// queryAnnouncedSummary is GetSummary for a tip whose header names the validators that its summary's governance
// operations have left. Block h executes a set change, but only header h+1 announces it.
func queryAnnouncedSummary(ctx context.Context, ledger *client.Ledger) (*lightclient.Header, *protocol.BlockSummary, error) {
	for {
		header, summary, err := ledger.GetSummary(ctx)
		if err != nil || summary.GovernanceSequence == 0 {
			return header, summary, err
		}
		if isExecuting, err := executesGovernance(ctx, ledger, header.Height()); err != nil || !isExecuting {
			return header, summary, err
		}
		waitCtx, cancel := context.WithTimeout(ctx, announcementTimeout+ledger.Schedule().BlockInterval)
		_, err = ledger.WaitForBlock(waitCtx, header.Height())
		cancel()
		if err != nil {
			return nil, nil, fmt.Errorf("block %d of %s may have changed the validators, and only the next block shows them: %w",
				header.Height(), ledger.ID(), err)
		}
	}
}

func executesGovernance(ctx context.Context, ledger *client.Ledger, height uint64) (bool, error) {
	isGovernance := func(entry protocol.IncludedTransaction) bool { return entry.Kind == protocol.OperationGovernance }
	events, err := readBlockEvents(ctx, ledger, height, protocol.EventTransactionsIncluded)
	return slices.ContainsFunc(events, func(event protocol.Event) bool {
		included, ok := event.(*protocol.TransactionsIncluded)
		return ok && slices.ContainsFunc(included.Transactions, isGovernance)
	}), err
}

func readBlockEvents(ctx context.Context, ledger *client.Ledger, height uint64, kinds ...protocol.EventKind) ([]protocol.Event, error) {
	ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
	defer cancel()
	for block, err := range ledger.FollowEvents(ctx, height, kinds...) {
		if err != nil {
			return nil, err
		}
		return block.Events, nil
	}
	return nil, ctx.Err()
}

func queryGovernanceState(ctx context.Context, ledger *client.Ledger) (governanceState, error) {
	header, summary, err := queryAnnouncedSummary(ctx, ledger)
	if err != nil {
		return governanceState{}, err
	}
	validators := header.NextValidators
	if !header.ChangesValidators() {
		validators = ledger.GetValidators(header)
	}
	version, err := ledgerstatus.QueryVersionState(ctx, ledger, summary)
	if err != nil {
		return governanceState{}, err
	}
	parameters, err := ledger.GetParameters(ctx)
	if err != nil {
		return governanceState{}, err
	}
	denoms, err := ledger.DescribeDenoms(ctx)
	return governanceState{
		Ledger:           ledger.ID(),
		Height:           header.Height(),
		Sequence:         summary.GovernanceSequence,
		ProtocolVersion:  version.Active,
		ScheduledUpgrade: version.Scheduled,
		ClientFrozen:     summary.ClientFrozen,
		Parameters:       governedParameters{Limits: parameters.Limits, Denoms: denoms},
		Validators:       validators,
		summary:          summary,
	}, err
}

func newGovernanceShowCommand(app *console.Application) *cobra.Command {
	return app.NewLedgerCommand("show", "Show the verified validators, limits, denoms and remaining flow quotas",
		func(ctx context.Context, ledger *client.Ledger) error {
			state, err := queryGovernanceState(ctx, ledger)
			if err != nil {
				return err
			}
			return printGovernanceState(ctx, app, ledger, state)
		})
}

// NewGovernanceCommand returns the command "proofrelay governance".
func NewGovernanceCommand(app *console.Application) *cobra.Command {
	inspect := &cobra.Command{
		Use:   "inspect PROPOSAL [APPROVAL...]",
		Short: "Show what a proposal changes, and verify approvals of it; this needs no network",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			approved, err := loadApprovedProposal(arguments[0], arguments[1:])
			if err != nil {
				return err
			}
			return app.PrintReport(inspectedProposal{approved, approvalfile.ListSigners(approved.operation.Approvals)})
		},
	}
	return console.NewParentCommand("governance", "Change a ledger's validators, denoms, limits, version or light client",
		newGovernanceShowCommand(app), newGovernanceProposeCommand(app), inspect, newApproveCommand(app), newExecuteCommand(app))
}

func loadApprovedProposal(path string, approvalPaths []string) (*proposal, error) {
	loaded := new(proposal)
	err := tomlfile.Load(path, loaded)
	if err == nil {
		loaded.operation.Approvals, err = approvalfile.LoadAll(approvalPaths, loaded.operation.GetApprovalBytes(loaded.LedgerID))
	}
	return loaded, err
}

func newApproveCommand(app *console.Application) *cobra.Command {
	var key console.KeyFlags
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
			signer, err := key.LoadSigner()
			if err != nil {
				return err
			}
			signature, err := protocol.SignMessage(signer, approved.operation.GetApprovalBytes(approved.LedgerID))
			if err != nil {
				return err
			}
			if err := approvalfile.Save(outputPath, signature); err != nil {
				return err
			}
			app.PrintProgress("Wrote the approval of this proposal to %s:", outputPath)
			return app.PrintReport(approved)
		},
	}
	key.AddFlags(command)
	console.AddOutputFlag(command, &outputPath, "new `FILE` for the approval")
	return command
}

func newExecuteCommand(app *console.Application) *cobra.Command {
	var wait tracking.WaitFlags
	command := &cobra.Command{
		Use:   "submit PROPOSAL APPROVAL...",
		Short: "Submit an approved proposal, and wait until it is in effect",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			approved, err := loadApprovedProposal(arguments[0], arguments[1:])
			if err != nil {
				return err
			}
			ledger, err := app.OpenLedger(approved.LedgerID)
			if err != nil {
				return err
			}
			return wait.RunWithTimeout(command.Context(), func(ctx context.Context) error {
				return executeProposal(ctx, app, ledger, approved)
			})
		},
	}
	wait.AddTimeoutFlag(command)
	return command
}

// submitProposal returns the status of its own transaction or, if the proposal is in effect without that, a nil status
// and the state that shows it.
func submitProposal(
	ctx context.Context, app *console.Application, ledger *client.Ledger, approved *proposal,
) (_ *client.Status, host governanceState, err error) {
	// For another network or version, the ledger could only say that the signatures do not match.
	networkID := ledger.Identity().NetworkID
	if !approved.NetworkID.IsZero() && !networkID.IsZero() && approved.NetworkID != networkID {
		return nil, host, protocol.Rejectf(protocol.CodeWrongNetwork, "network_id", approved.NetworkID,
			"the network file has %s", networkID)
	}
	operation := &approved.operation
	if host, err = queryGovernanceState(ctx, ledger); err != nil {
		return nil, host, err
	}
	if hasEffect, err := host.hasEffectOf(ctx, ledger, operation); err != nil || hasEffect {
		return nil, host, err
	}
	// Version 4 executes the proposals of version 3.
	if host.ProtocolVersion != approved.ProtocolVersion && (host.ProtocolVersion != protocol.Version4 || approved.ProtocolVersion != protocol.Version3) {
		return nil, host, protocol.Rejectf(protocol.CodeObsoleteVersion, "protocol_version", approved.ProtocolVersion,
			"is not the version of ledger %s; propose and approve again", ledger.ID())
	}
	if err := checkVoucherUnit(ctx, ledger, host, &operation.Denom); err != nil {
		return nil, host, err
	}
	status, submitErr := submitGovernance(ctx, app, ledger, operation)
	if code := console.GetExitCode(submitErr); code != console.ExitRejected && code != console.ExitNotIncluded {
		return status, host, submitErr
	}
	// The transaction of an interrupted run, or of another operator, may have executed first.
	host, err = queryGovernanceState(ctx, ledger)
	if err == nil && operation.Action == protocol.ActionUpgrade && host.Sequence > operation.Sequence {
		if _, err = ledger.WaitForBlock(ctx, host.Height); err == nil {
			host, err = queryGovernanceState(ctx, ledger)
		}
	}
	if err != nil {
		return nil, host, err
	}
	switch hasEffect, err := host.hasEffectOf(ctx, ledger, operation); {
	case err != nil || hasEffect:
		return nil, host, err
	case host.Sequence > operation.Sequence:
		return nil, host, fmt.Errorf("%w; this or another proposal has used the sequence: see proofrelay governance show", submitErr)
	default:
		return nil, host, submitErr
	}
}

// executeProposal can be repeated after an interruption.
func executeProposal(ctx context.Context, app *console.Application, ledger *client.Ledger, approved *proposal) error {
	operation := &approved.operation
	status, host, err := submitProposal(ctx, app, ledger, approved)
	changesValidators := operation.Action == protocol.ActionUpdateValidators
	switch {
	case err != nil:
		return err
	case changesValidators && status != nil:
		return waitForSetChange(ctx, app, ledger, status.Included.Height+1)
	case changesValidators:
		app.PrintProgress("%s already has the proposed validator set", ledger.ID())
		return waitForSetChange(ctx, app, ledger, host.Height)
	case status == nil:
		app.PrintProgress("The proposal is already in effect on %s", ledger.ID())
		return printGovernanceState(ctx, app, ledger, host)
	}
	switch name := operation.Denom.Name; {
	case operation.Action == protocol.ActionUpgrade && operation.Height == 0:
		activationHeight := status.Included.Height + protocol.MinUpgradeDelay
		if _, err = ledger.WaitForBlock(ctx, activationHeight-1); err == nil {
			app.PrintProgress("%s activated protocol version %d at height %d", ledger.ID(), operation.Version, activationHeight)
		}
	case operation.Action == protocol.ActionListDenom && !protocol.IsVoucherDenom(name):
		app.PrintProgress("Transfers of %s are declined until its voucher is listed: proofrelay governance propose list-denom --ledger %s --denom %s",
			name, ledger.Counterparty().ID(), ledger.Route().ConvertDenom(name))
	}
	return errors.Join(err, app.PrintReport(tracking.NewTransactionReport(ledger, status)))
}

// submitGovernance returns once a finalized block has executed operation. The approvals authorize
// it and it pays no fee, so an ephemeral key signs the transaction.
func submitGovernance(
	ctx context.Context, app *console.Application, ledger *client.Ledger, operation *protocol.Governance,
) (*client.Status, error) {
	signed, err := ledger.SignOperation(ctx, protocol.GeneratePrivateKey(), operation, 0)
	if err != nil {
		return nil, err
	}
	status, err := ledger.SubmitAndWait(ctx, signed, tracking.NewWaitOptions(&app.Printer, ledger, client.StateExecuted))
	if err != nil {
		return nil, err
	}
	return status, tracking.CheckOutcome(status)
}
