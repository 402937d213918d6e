package lightclient_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestLargestStateEntriesAreProvable(t *testing.T) {
	name := strings.Repeat("u", protocol.MaxDenomLength)
	amount := protocol.NewReader(append([]byte{32}, strings.Repeat("\xff", 32)...)).ReadAmount("amount")
	parameters := protocol.LedgerParameters{Denoms: slices.Repeat([]protocol.DenomParameters{{
		Name: name, MinimumFee: amount, Symbol: strings.Repeat("S", protocol.MaxSymbolLength),
		FlowLimit: protocol.FlowLimit{WindowSeconds: protocol.MaxFlowWindowSeconds, MaxOutflow: amount, MaxInflow: amount},
	}}, protocol.MaxDenoms)}
	changes := slices.Repeat([]protocol.InboundChange{{FirstHeight: math.MaxUint64}}, protocol.MaxInboundChanges)
	history := slices.Repeat(protocol.InboundHistory{{Denom: name, Changes: changes}}, protocol.MaxDenoms)
	for _, entry := range []lightclient.Entry{
		{Key: protocol.BuildParametersKey(), Value: parameters.Encode()},
		{Key: protocol.BuildInboundHistoryKey(), Value: history.Encode()},
	} {
		editor := buildTree(t).Edit()
		editor.Set(entry.Key, entry.Value)
		tree := exampleTree{Tree: editor.Commit(), t: t}
		require.NoError(t, tree.verifyEntry(entry, tree.proveKey(entry.Key)))
	}
}
