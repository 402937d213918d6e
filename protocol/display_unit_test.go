package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestApplyHomeUnitsReplacesOnlyTheUnitsOfVouchers(t *testing.T) {
	newDenom := func(name, symbol string, decimals uint8) protocol.DenomStatus {
		return protocol.DenomStatus{DenomParameters: protocol.DenomParameters{Name: name, Symbol: symbol, Decimals: decimals}}
	}
	stored := []protocol.DenomStatus{newDenom("uusd", "OUSD", 9), newDenom("kestrel/uusd", "OLD", 6)}
	home := []protocol.DenomStatus{newDenom("uusd", "USD", 2)}
	require.Equal(t, []protocol.DenomStatus{stored[0], newDenom("kestrel/uusd", "USD", 2)}, protocol.ApplyHomeUnits(stored, home))
	require.Equal(t, []protocol.DenomStatus{stored[0], newDenom("kestrel/uusd", "", 0)}, protocol.ApplyHomeUnits(stored, nil))
	require.Equal(t, "OLD", stored[1].Symbol, "the argument is unchanged")
}
