package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	defaultFlowWindow       = 24 * time.Hour
	defaultProposalValidity = 48 * time.Hour
)

// proposalFiller sets the fields of draft that belong to its action.
type proposalFiller func(ctx context.Context, ledger *client.Ledger, host governanceState, draft *proposal) error

// newProposeCommand returns a command that writes a proposal.
func (a *application) newProposeCommand(
	name, summary string, action protocol.GovernanceAction, fill proposalFiller,
) *cobra.Command {
	var outputPath string
	var validity time.Duration
	command := a.newLedgerCommand(name, summary, func(ctx context.Context, ledger *client.Ledger) error {
		host, err := queryGovernanceState(ctx, ledger)
		if err != nil {
			return err
		}
		draft := &proposal{
			Version:         proposalFormatVersion,
			NetworkID:       ledger.Identity().NetworkID,
			ProtocolVersion: host.ProtocolVersion,
			LedgerID:        ledger.ID(),
			Action:          action.String(),
			Sequence:        host.Sequence,
		}
		if draft.ValidUntilHeight, err = ledger.GetProposalExpiry(ctx, validity); err != nil {
			return err
		}
		if err := fill(ctx, ledger, host, draft); err != nil {
			return err
		}
		if denom := draft.Denom; denom != nil {
			proposed := &protocol.DenomParameters{Name: denom.Name, Symbol: denom.Symbol, Decimals: denom.Decimals}
			if err := checkVoucherUnit(ctx, ledger, host, proposed); err != nil {
				return err
			}
		}
		if err := tomlfile.Save(outputPath, draft); err != nil {
			return err
		}
		a.printProgress("Wrote this proposal to %s:", outputPath)
		return a.printReport(draft)
	})
	addOutputFlag(command, &outputPath, "new `FILE` for the proposal")
	command.Flags().DurationVar(&validity, "validity", defaultProposalValidity,
		fmt.Sprintf("how long the proposal can execute, at most %s; needs protocol version 3", protocol.MaxProposalValidity))
	return command
}

func (a *application) newGovernanceProposeCommand() *cobra.Command {
	return newParentCommand("propose", "Write a proposal, which changes nothing until it is approved and submitted",
		a.newValidatorsCommand(),
		a.newRecoveryCommand(),
		a.newUpgradeCommand(),
		a.newListDenomCommand(),
		a.newFeeCommand(),
		a.newSymbolCommand(),
		a.newFlowLimitCommand(),
		a.newUpdateDenomCommand("pause", "Stop a denom's transfers out of and into the ledger",
			func(denom *proposedDenom, _ *pflag.FlagSet) { denom.Paused = true }),
		a.newUpdateDenomCommand("resume", "End a denom's pause",
			func(denom *proposedDenom, _ *pflag.FlagSet) { denom.Paused = false }),
		a.newLimitsCommand(),
		a.newSealCommand(),
		a.newProposeCommand("freeze", "Freeze the ledger's light client of the other ledger", protocol.ActionFreezeClient,
			func(context.Context, *client.Ledger, governanceState, *proposal) error { return nil }),
	)
}

func (a *application) newUpgradeCommand() *cobra.Command {
	var height uint64
	command := a.newProposeCommand("upgrade", "Activate the next protocol version", protocol.ActionUpgrade,
		func(_ context.Context, _ *client.Ledger, host governanceState, draft *proposal) error {
			if host.ProtocolVersion >= protocol.LatestVersion {
				return protocol.Rejectf(protocol.CodeInvalidField, "ledger", host.Ledger,
					"is at protocol version %d, the latest that this release knows", host.ProtocolVersion)
			}
			draft.UpgradeVersion = host.ProtocolVersion + 1
			draft.Height = height
			return nil
		})
	command.Flags().Uint64Var(&height, "height", 0,
		"earliest activation `HEIGHT` (default: two blocks after the execution)")
	return command
}

func addDenomFlag(command *cobra.Command, name *string) {
	command.Flags().StringVar(name, "denom", "", "the `DENOM` as this ledger names it, such as uusd or kestrel/uusd")
	RequireFlags(command, "denom")
}

func addMinimumFeeFlag(flags *pflag.FlagSet, fee *protocol.Amount) {
	flags.Var((*amountValue)(fee), "minimum-fee", "lowest fee of a transaction, an `AMOUNT` of base units")
}

func addSymbolFlags(command *cobra.Command, denom *proposedDenom) {
	command.Flags().StringVar(&denom.Symbol, "symbol", "", "display `SYMBOL`, such as USD")
	command.Flags().Uint8Var(&denom.Decimals, "decimals", 0, "one SYMBOL is 10^`COUNT` base units")
	command.MarkFlagsRequiredTogether("symbol", "decimals")
}

func (a *application) newListDenomCommand() *cobra.Command {
	var denom proposedDenom
	var supply protocol.Amount
	var receiver string
	var flags *pflag.FlagSet
	command := a.newProposeCommand("list-denom", "List a native denom with its supply, or the voucher of one",
		protocol.ActionListDenom,
		func(ctx context.Context, ledger *client.Ledger, host governanceState, draft *proposal) error {
			denom.Name = normalizeName(denom.Name)
			if slices.ContainsFunc(host.Parameters.Denoms, func(listed protocol.DenomStatus) bool { return listed.Name == denom.Name }) {
				return protocol.Rejectf(protocol.CodeDuplicate, "denom", denom.Name, "is already listed on %s", ledger.ID())
			}
			draft.Denom = &denom
			draft.SupplyReceiver = receiver
			if flags.Changed("supply") {
				draft.Supply = &supply
			}
			if protocol.IsVoucherDenom(denom.Name) {
				return copyNativeDenom(ctx, ledger.Counterparty(), &denom, flags)
			}
			if !flags.Changed("minimum-fee") || !flags.Changed("supply") {
				return newUsageError("the native denom %s needs --supply, --receiver and --minimum-fee", denom.Name)
			}
			return nil
		})
	flags = command.Flags()
	addDenomFlag(command, &denom.Name)
	addMinimumFeeFlag(flags, &denom.MinimumFee)
	addSymbolFlags(command, &denom)
	flags.Var((*amountValue)(&supply), "supply", "total supply of a native denom, an `AMOUNT` of base units")
	flags.StringVar(&receiver, "receiver", "", "`ADDRESS` that receives the supply")
	command.MarkFlagsRequiredTogether("supply", "receiver")
	return command
}

// copyNativeDenom gives voucher those parameters of its native denom that no flag has set.
func copyNativeDenom(ctx context.Context, home *client.Ledger, voucher *proposedDenom, flags *pflag.FlagSet) error {
	baseDenom, isVoucherOfHome := strings.CutPrefix(voucher.Name, home.ID()+"/")
	if !isVoucherOfHome {
		return protocol.Rejectf(protocol.CodeInvalidField, "denom", voucher.Name, "a voucher on this ledger starts with %s/",
			home.ID())
	}
	native, err := queryDenom(ctx, home, baseDenom)
	if err != nil {
		return err
	}
	if !flags.Changed("minimum-fee") {
		voucher.MinimumFee = native.MinimumFee
	}
	if !flags.Changed("symbol") {
		voucher.Symbol = native.Symbol
		voucher.Decimals = native.Decimals
	}
	return nil
}

// newUpdateDenomCommand returns a command that proposes a listed denom's parameters as edit leaves them.
func (a *application) newUpdateDenomCommand(
	name, summary string, edit func(*proposedDenom, *pflag.FlagSet),
) (command *cobra.Command) {
	var denomName string
	command = a.newProposeCommand(name, summary, protocol.ActionUpdateDenom,
		func(ctx context.Context, ledger *client.Ledger, _ governanceState, draft *proposal) error {
			current, err := queryDenom(ctx, ledger, normalizeName(denomName))
			if err != nil {
				return err
			}
			draft.Denom = newProposedDenom(current)
			if edit(draft.Denom, command.Flags()); *draft.Denom == *newProposedDenom(current) {
				return protocol.Rejectf(protocol.CodeInvalidField, "denom", current.Name, "already has these parameters on %s",
					ledger.ID())
			}
			return nil
		})
	addDenomFlag(command, &denomName)
	return command
}

func (a *application) newFeeCommand() *cobra.Command {
	var fee protocol.Amount
	command := a.newUpdateDenomCommand("fee", "Change a denom's minimum fee",
		func(denom *proposedDenom, _ *pflag.FlagSet) { denom.MinimumFee = fee })
	addMinimumFeeFlag(command.Flags(), &fee)
	RequireFlags(command, "minimum-fee")
	return command
}

func (a *application) newSymbolCommand() *cobra.Command {
	var typed proposedDenom
	command := a.newUpdateDenomCommand("symbol", "Change a native denom's symbol and decimals, which also apply to its voucher",
		func(denom *proposedDenom, _ *pflag.FlagSet) {
			denom.Symbol = typed.Symbol
			denom.Decimals = typed.Decimals
		})
	addSymbolFlags(command, &typed)
	RequireFlags(command, "symbol")
	return command
}

func (a *application) newFlowLimitCommand() *cobra.Command {
	var typed proposedDenom
	command := a.newUpdateDenomCommand("flow-limit", "Limit a denom's net flow out of and into the ledger",
		func(denom *proposedDenom, flags *pflag.FlagSet) {
			assignIfChanged(flags, "max-outflow", &denom.MaxOutflow, typed.MaxOutflow)
			assignIfChanged(flags, "max-inflow", &denom.MaxInflow, typed.MaxInflow)
			if denom.MaxOutflow.IsZero() && denom.MaxInflow.IsZero() {
				denom.FlowWindow.Duration = 0
			} else if flags.Changed("window") || denom.FlowWindow.Duration == 0 {
				denom.FlowWindow = typed.FlowWindow
			}
		})
	flags := command.Flags()
	flags.Var((*amountValue)(&typed.MaxOutflow), "max-outflow",
		"net `AMOUNT` that may leave per window; 0 removes the limit")
	flags.Var((*amountValue)(&typed.MaxInflow), "max-inflow",
		"net `AMOUNT` that may arrive per window; 0 removes the limit")
	flags.DurationVar(&typed.FlowWindow.Duration, "window", defaultFlowWindow,
		"length of the window; an existing limit keeps its own")
	command.MarkFlagsOneRequired("max-outflow", "max-inflow", "window")
	return command
}

func (a *application) newLimitsCommand() *cobra.Command {
	const rateFlag = "max-transactions-per-second"
	const depositFlag = "channel-deposit-multiplier"
	var typed protocol.LedgerLimits
	var flags *pflag.FlagSet
	command := a.newProposeCommand("limits", "Change the ledger's transaction rate or channel deposit",
		protocol.ActionUpdateLimits,
		func(_ context.Context, _ *client.Ledger, host governanceState, draft *proposal) error {
			draft.Limits = new(host.Parameters.Limits)
			assignIfChanged(flags, rateFlag, &draft.Limits.MaxTransactionsPerSecond, typed.MaxTransactionsPerSecond)
			assignIfChanged(flags, depositFlag, &draft.Limits.ChannelDepositMultiplier, typed.ChannelDepositMultiplier)
			return nil
		})
	flags = command.Flags()
	flags.Uint64Var(&typed.MaxTransactionsPerSecond, rateFlag, 0, "`RATE` that sizes the ledger's blocks")
	flags.Uint64Var(&typed.ChannelDepositMultiplier, depositFlag, 0,
		"a channel's deposit is `FACTOR` times the minimum fee")
	command.MarkFlagsOneRequired(rateFlag, depositFlag)
	return command
}

// assignIfChanged keeps the current value of a parameter whose flag was omitted.
func assignIfChanged[T any](flags *pflag.FlagSet, name string, parameter *T, value T) {
	if flags.Changed(name) {
		*parameter = value
	}
}
