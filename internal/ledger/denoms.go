package ledger

import (
	"unique"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/protocol"
)

// denomName is an interned name. Prepared items hold names and not indexes, so that listing a denom cannot
// make them stale, and interning keeps the lookup as cheap as that of a pointer.
type denomName = unique.Handle[string]

// unlistedDenom is an index that no ledger reaches, so every balance under it is zero.
const unlistedDenom bank.DenomIndex = protocol.MaxDenoms

// parameterTable is the LedgerParameters with indexes. It is immutable.
type parameterTable struct {
	protocol.LedgerParameters
	// denomIndexes is keyed by a denom's name here, and inboundDenomIndexes by its name on the counterparty.
	denomIndexes        map[denomName]bank.DenomIndex
	inboundDenomIndexes map[denomName]bank.DenomIndex
	hasFlowLimits       bool
}

func newParameterTable(outbound protocol.Route, parameters protocol.LedgerParameters) *parameterTable {
	table := &parameterTable{
		LedgerParameters:    parameters,
		denomIndexes:        map[denomName]bank.DenomIndex{},
		inboundDenomIndexes: map[denomName]bank.DenomIndex{},
	}
	for index, denom := range parameters.Denoms {
		table.denomIndexes[unique.Make(denom.Name)] = bank.DenomIndex(index)
		table.inboundDenomIndexes[unique.Make(outbound.ConvertDenom(denom.Name))] = bank.DenomIndex(index)
		table.hasFlowLimits = table.hasFlowLimits || denom.FlowLimit.WindowSeconds > 0
	}
	return table
}

// findDenom returns the index of name in indexes, or unlistedDenom.
func findDenom(indexes map[denomName]bank.DenomIndex, name denomName) bank.DenomIndex {
	if index, found := indexes[name]; found {
		return index
	}
	return unlistedDenom
}

func (t *parameterTable) getDenomIndex(name string) bank.DenomIndex {
	return findDenom(t.denomIndexes, unique.Make(name))
}

func (t *parameterTable) isNative(denom bank.DenomIndex) bool {
	return !protocol.IsVoucherDenom(t.Denoms[denom].Name)
}

// denomState is what the ledger records about a denom besides its parameters and its bank.Totals.
type denomState struct {
	// nativeSupply is constant, and zero for a voucher.
	nativeSupply protocol.Amount
	flow         flow
	// feeRemainders is nil, or has each validator's unpaid fees in units of 1/(total voting power). The
	// slice is replaced, never modified.
	feeRemainders []uint64
}
