package protocol

import (
	"slices"
	"strings"
)

// ApplyHomeUnits returns a copy of denoms in which each voucher has the Symbol and Decimals of its native denom in
// homeDenoms, which are the other ledger's. If homeDenoms lacks that denom, the voucher has no symbol.
//
// A token has one display unit, that of its home ledger. The other ledger stores a copy with the voucher, but
// governance of the home ledger cannot update that copy, so it must not be displayed.
func ApplyHomeUnits(denoms, homeDenoms []DenomStatus) []DenomStatus {
	denoms = slices.Clone(denoms)
	for index := range denoms {
		_, baseDenom, isVoucher := strings.Cut(denoms[index].Name, "/")
		if !isVoucher {
			continue
		}
		var native DenomStatus
		if homeIndex := slices.IndexFunc(homeDenoms, func(home DenomStatus) bool { return home.Name == baseDenom }); homeIndex >= 0 {
			native = homeDenoms[homeIndex]
		}
		denoms[index].Symbol, denoms[index].Decimals = native.Symbol, native.Decimals
	}
	return denoms
}
