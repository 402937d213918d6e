package governancecmd

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/denomtable"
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
func newProposeCommand(
	app *console.Application, name, summary string, action protocol.GovernanceAction, fill proposalFiller,
) *cobra.Command {
	var outputPath string
	var validity time.Duration
	command := app.NewLedgerCommand(name, summary, func(ctx context.Context, ledger *client.Ledger) error {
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
		app.PrintProgress("Wrote this proposal to %s:", outputPath)
		return app.PrintReport(draft)
	})
	console.AddOutputFlag(command, &outputPath, "new `FILE` for the proposal")
	command.Flags().DurationVar(&validity, "validity", defaultProposalValidity,
		fmt.Sprintf("how long the proposal can execute, at most %s; needs protocol version 3", protocol.MaxProposalValidity))
	return command
}

func newGovernanceProposeCommand(app *console.Application) *cobra.Command {
	return console.NewParentCommand("propose", "Write a proposal, which changes nothing until it is approved and submitted",
		newValidatorsCommand(app),
		newRecoveryCommand(app),
		newUpgradeCommand(app),
		newListDenomCommand(app),
		newFeeCommand(app),
		newSymbolCommand(app),
		newFlowLimitCommand(app),
		newUpdateDenomCommand(app, "pause", "Stop a denom's transfers out of and into the ledger",
			func(denom *proposedDenom, _ *pflag.FlagSet) { denom.Paused = true }),
		newUpdateDenomCommand(app, "resume", "End a denom's pause",
			func(denom *proposedDenom, _ *pflag.FlagSet) { denom.Paused = false }),
		newLimitsCommand(app),
		newSealCommand(app),
		newProposeCommand(app, "freeze", "Freeze the ledger's light client of the other ledger", protocol.ActionFreezeClient,
			func(context.Context, *client.Ledger, governanceState, *proposal) error { return nil }),
	)
}

func newUpgradeCommand(app *console.Application) *cobra.Command {
	var height uint64
	command := newProposeCommand(app, "upgrade", "Activate the next protocol version", protocol.ActionUpgrade,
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
	console.RequireFlags(command, "denom")
}

func addMinimumFeeFlag(flags *pflag.FlagSet, fee *protocol.Amount) {
	flags.Var((*console.AmountValue)(fee), "minimum-fee", "lowest fee of a transaction, an `AMOUNT` of base units")
}

func addSymbolFlags(command *cobra.Command, denom *proposedDenom) {
	command.Flags().StringVar(&denom.Symbol, "symbol", "", "display `SYMBOL`, such as USD")
	command.Flags().Uint8Var(&denom.Decimals, "decimals", 0, "one SYMBOL is 10^`COUNT` base units")
	command.MarkFlagsRequiredTogether("symbol", "decimals")
}

func newListDenomCommand(app *console.Application) *cobra.Command {
	var denom proposedDenom
	var supply protocol.Amount
	var receiver string
	var flags *pflag.FlagSet
	command := newProposeCommand(app, "list-denom", "List a native denom with its supply, or the voucher of one",
		protocol.ActionListDenom,
		func(ctx context.Context, ledger *client.Ledger, host governanceState, draft *proposal) error {
			denom.Name = console.NormalizeName(denom.Name)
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
				return console.NewUsageError("the native denom %s needs --supply, --receiver and --minimum-fee", denom.Name)
			}
			return nil
		})
	flags = command.Flags()
	addDenomFlag(command, &denom.Name)
	addMinimumFeeFlag(flags, &denom.MinimumFee)
	addSymbolFlags(command, &denom)
	flags.Var((*console.AmountValue)(&supply), "supply", "total supply of a native denom, an `AMOUNT` of base units")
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
	native, err := denomtable.QueryDenom(ctx, home, baseDenom)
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
func newUpdateDenomCommand(
	app *console.Application, name, summary string, edit func(*proposedDenom, *pflag.FlagSet),
) (command *cobra.Command) {
	var denomName string
	command = newProposeCommand(app, name, summary, protocol.ActionUpdateDenom,
		func(ctx context.Context, ledger *client.Ledger, _ governanceState, draft *proposal) error {
			current, err := denomtable.QueryDenom(ctx, ledger, console.NormalizeName(denomName))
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

func newFeeCommand(app *console.Application) *cobra.Command {
	var fee protocol.Amount
	command := newUpdateDenomCommand(app, "fee", "Change a denom's minimum fee",
		func(denom *proposedDenom, _ *pflag.FlagSet) { denom.MinimumFee = fee })
	addMinimumFeeFlag(command.Flags(), &fee)
	console.RequireFlags(command, "minimum-fee")
	return command
}

func newSymbolCommand(app *console.Application) *cobra.Command {
	var typed proposedDenom
	command := newUpdateDenomCommand(app, "symbol", "Change a native denom's symbol and decimals, which also apply to its voucher",
		func(denom *proposedDenom, _ *pflag.FlagSet) {
			denom.Symbol = typed.Symbol
			denom.Decimals = typed.Decimals
		})
	addSymbolFlags(command, &typed)
	console.RequireFlags(command, "symbol")
	return command
}

func newFlowLimitCommand(app *console.Application) *cobra.Command {
	var typed proposedDenom
	command := newUpdateDenomCommand(app, "flow-limit", "Limit a denom's net flow out of and into the ledger",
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
	flags.Var((*console.AmountValue)(&typed.MaxOutflow), "max-outflow",
		"net `AMOUNT` that may leave per window; 0 removes the limit")
	flags.Var((*console.AmountValue)(&typed.MaxInflow), "max-inflow",
		"net `AMOUNT` that may arrive per window; 0 removes the limit")
	flags.DurationVar(&typed.FlowWindow.Duration, "window", defaultFlowWindow,
		"length of the window; an existing limit keeps its own")
	command.MarkFlagsOneRequired("max-outflow", "max-inflow", "window")
	return command
}

func newLimitsCommand(app *console.Application) *cobra.Command {
	const rateFlag = "max-transactions-per-second"
	const depositFlag = "channel-deposit-multiplier"
	var typed protocol.LedgerLimits
	var flags *pflag.FlagSet
	command := newProposeCommand(app, "limits", "Change the ledger's transaction rate or channel deposit",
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
