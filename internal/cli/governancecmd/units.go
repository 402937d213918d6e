package governancecmd

import (
	"context"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/denomtable"
	"github.com/proofrelay/proofrelay/protocol"
)

// checkVoucherUnit refuses a proposal that gives a voucher another display unit than its native denom has. One that keeps
// the stored unit needs no answer from the home ledger, so a voucher can be paused during that ledger's outage.
func checkVoucherUnit(ctx context.Context, ledger *client.Ledger, host governanceState, proposed *protocol.DenomParameters) error {
	hasProposedUnit := func(denom *protocol.DenomParameters) bool {
		return denom.Symbol == proposed.Symbol && denom.Decimals == proposed.Decimals
	}
	isUnchanged := func(stored protocol.DenomStatus) bool {
		return stored.Name == proposed.Name && hasProposedUnit(&stored.DenomParameters)
	}
	if !protocol.IsVoucherDenom(proposed.Name) || slices.ContainsFunc(host.Parameters.Denoms, isUnchanged) {
		return nil
	}
	home := ledger.Counterparty()
	native, err := denomtable.QueryDenom(ctx, home, ledger.Route().ConvertDenom(proposed.Name))
	if err != nil || hasProposedUnit(native) {
		return err
	}
	return protocol.Rejectf(protocol.CodeInvalidField, "denom", proposed.Name,
		"has the display unit of %s on %s, which is symbol %q with %d decimals; change it there",
		native.Name, home.ID(), native.Symbol, native.Decimals)
}

// printGovernanceState shows each voucher with the display unit of its native denom.
func printGovernanceState(ctx context.Context, app *console.Application, ledger *client.Ledger, state governanceState) error {
	var homeDenoms []protocol.DenomStatus
	for _, unit := range ledger.Counterparty().GetDisplayUnits(ctx) {
		homeDenoms = append(homeDenoms, protocol.DenomStatus{DenomParameters: unit})
	}
	state.Parameters.Denoms = protocol.ApplyHomeUnits(state.Parameters.Denoms, homeDenoms)
	return app.PrintReport(state)
}
