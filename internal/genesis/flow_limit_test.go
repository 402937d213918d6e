package genesis

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func buildLimitedGenesis() *Genesis {
	document := &Genesis{Version: FormatVersion, Time: time.Unix(1e9, 0).UTC()}
	for index, id := range []string{"kestrel", "osprey"} {
		key := protocol.NewPrivateKey(protocol.Hash{byte(index)}).PublicKey()
		ledger := Ledger{ID: id, Denoms: []Denom{{Name: "uusd"}}, Validators: protocol.ValidatorSet{{PublicKey: key, Power: 1}}}
		ledger.BlockInterval.Duration = time.Second
		document.Ledgers = append(document.Ledgers, ledger)
	}
	document.Ledgers[0].FlowLimits = []FlowLimit{
		{Denom: "uusd", WindowSeconds: 60, MaxInflow: protocol.NewAmount(5)},
		{Denom: "osprey/uusd", WindowSeconds: 90, MaxOutflow: protocol.NewAmount(7)},
	}
	return document
}

func TestNetworkIDCoversEachFlowLimitButNotTheirOrder(t *testing.T) {
	path := filepath.Join(t.TempDir(), "genesis.toml")
	require.NoError(t, buildLimitedGenesis().Save(path))
	loaded, err := Load(path)
	require.NoError(t, err)
	slices.Reverse(loaded.Ledgers[0].FlowLimits)
	networkID := buildLimitedGenesis().ComputeNetworkID()
	require.Equal(t, networkID, loaded.ComputeNetworkID())

	for name, mutate := range map[string]func(*Genesis){
		"window":  func(g *Genesis) { g.Ledgers[0].FlowLimits[0].WindowSeconds++ },
		"inflow":  func(g *Genesis) { g.Ledgers[0].FlowLimits[0].MaxInflow = protocol.NewAmount(6) },
		"outflow": func(g *Genesis) { g.Ledgers[0].FlowLimits[1].MaxOutflow = protocol.NewAmount(8) },
		"ledger": func(g *Genesis) {
			g.Ledgers[1].FlowLimits = g.Ledgers[0].FlowLimits[:1]
			g.Ledgers[0].FlowLimits = g.Ledgers[0].FlowLimits[1:]
		},
	} {
		changed := buildLimitedGenesis()
		mutate(changed)
		require.NoError(t, changed.Validate(), name)
		require.NotEqual(t, networkID, changed.ComputeNetworkID(), name)
	}
}

func TestInvalidFlowLimitIsNamed(t *testing.T) {
	for expectedError, mutate := range map[string]func(*Genesis, *FlowLimit){
		"flow_limits needs version 4":     func(g *Genesis, _ *FlowLimit) { g.Version = 3 },
		`a voucher such as "osprey/uusd"`: func(_ *Genesis, limit *FlowLimit) { limit.Denom = "kestrel/uusd" },
		`repeats "uusd"`:                  func(_ *Genesis, limit *FlowLimit) { limit.Denom = "uusd" },
		"needs window_seconds":            func(_ *Genesis, limit *FlowLimit) { *limit = FlowLimit{Denom: limit.Denom} },
		"flow_limits[1]: window_seconds":  func(_ *Genesis, limit *FlowLimit) { limit.WindowSeconds = 0 },
	} {
		document := buildLimitedGenesis()
		mutate(document, &document.Ledgers[0].FlowLimits[1])
		require.ErrorContains(t, document.Validate(), expectedError)
	}
}
