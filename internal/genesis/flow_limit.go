package genesis

import (
	"errors"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// FlowLimit is the protocol.FlowLimit with which a denom starts on one ledger.
type FlowLimit struct {
	// Denom is a native denom of the ledger, or a voucher of the other's, such as "kestrel/uusd".
	Denom         string `toml:"denom"`
	WindowSeconds uint64 `toml:"window_seconds"`
	// MaxOutflow and MaxInflow are zero for no limit in that direction.
	MaxOutflow protocol.Amount `toml:"max_outflow"`
	MaxInflow  protocol.Amount `toml:"max_inflow"`
}

// GetFlowLimit returns the initial limit of denom, or the zero value.
func (l *Ledger) GetFlowLimit(denom string) protocol.FlowLimit {
	for _, limit := range l.FlowLimits {
		if limit.Denom == denom {
			return protocol.FlowLimit{WindowSeconds: limit.WindowSeconds, MaxOutflow: limit.MaxOutflow, MaxInflow: limit.MaxInflow}
		}
	}
	return protocol.FlowLimit{}
}

// BuildLedgerParameters returns the host's initial parameters.
func (v View) BuildLedgerParameters() protocol.LedgerParameters {
	parameters := protocol.LedgerParameters{Limits: v.Host.GetLimits()}
	for _, denom := range v.ListDenoms() {
		built := denom.BuildParameters()
		built.FlowLimit = v.Host.GetFlowLimit(denom.Name)
		parameters.Denoms = append(parameters.Denoms, built)
	}
	return parameters
}

// ValidateFlowLimits checks the host's FlowLimits against the denoms of both ledgers.
func (v View) ValidateFlowLimits() error {
	if len(v.Host.FlowLimits) > 0 && v.Version < protocol.Version4 {
		return errors.New("flow_limits needs version 4")
	}
	parameters := v.BuildLedgerParameters()
	for index, limit := range v.Host.FlowLimits {
		denom := parameters.FindDenom(limit.Denom)
		switch {
		case denom == nil:
			return fmt.Errorf("flow_limits[%d]: denom is %q, expected a denom of %s or a voucher such as %q",
				index, limit.Denom, v.Host.ID, protocol.FormatVoucherDenom(v.Counterparty.ID, v.Counterparty.Denoms[0].Name))
		case slices.ContainsFunc(v.Host.FlowLimits[:index], func(earlier FlowLimit) bool { return earlier.Denom == limit.Denom }):
			return fmt.Errorf("flow_limits repeats %q", limit.Denom)
		case denom.FlowLimit == protocol.FlowLimit{}:
			return fmt.Errorf("flow_limits[%d]: %q needs window_seconds, and max_outflow or max_inflow", index, limit.Denom)
		}
		if err := denom.Validate(); err != nil {
			return fmt.Errorf("flow_limits[%d]: %w", index, err)
		}
	}
	return nil
}

// appendFlowLimits appends the limit of every denom of the host, so the order of Ledger.FlowLimits has no effect.
func (v View) appendFlowLimits(buffer []byte) []byte {
	for _, denom := range v.ListDenoms() {
		buffer = protocol.AppendFlowLimit(buffer, v.Host.GetFlowLimit(denom.Name))
	}
	return buffer
}
