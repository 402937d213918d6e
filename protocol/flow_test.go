package protocol

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargestFlowUsageIsStoredInProvableValues(t *testing.T) {
	amount, err := ParseAmount("amount", strings.Repeat("9", 77))
	require.NoError(t, err)
	usage := make(FlowUsage, MaxDenoms)
	for index := range usage {
		entry := FlowEntry{FirstHeight: math.MaxUint64 - uint64(index), LastHeight: math.MaxUint64, Amount: amount, Offset: amount}
		history := slices.Repeat(FlowHistory{entry}, MaxFlowEntries)
		usage[index] = DenomFlow{Outflow: history, Inflow: history}
	}
	pages := make(map[string]FlowUsage)
	for index, flow := range usage {
		key := string(BuildFlowUsageKey(index))
		pages[key] = append(pages[key], flow)
	}
	denoms := slices.Repeat([]DenomParameters{{FlowLimit: FlowLimit{WindowSeconds: 1}}}, MaxDenoms)
	loaded, err := LoadFlowUsage(denoms, func(key []byte) ([]byte, error) {
		encoded := pages[string(key)].Encode()
		require.LessOrEqual(t, len(encoded), MaxStateValueSize)
		return encoded, nil
	})
	require.NoError(t, err)
	require.Equal(t, usage, loaded)
}
