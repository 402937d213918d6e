package command

import (
	"fmt"
	"testing"

	"github.com/proofrelay/proofrelay/internal/bench/faultygateway"
	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/stretchr/testify/require"
)

func TestWalletsGetTheOutcomesThatTheCheckersFind(t *testing.T) {
	for _, gatewayCount := range []int{0, 2} {
		t.Run(fmt.Sprint(gatewayCount, " gateways"), func(t *testing.T) {
			w := newWorkspace(t, fmt.Sprintf(`"gateways": %d, "trace_client": "wallet",
			"faults": [{"at_s": 0, "duration_s": 10, "action": "pause", "target": "relayer/honest/0"}],
			"require": {"live_protocol_entries": [0, 0], "wallet.failed": [0, 0]}`, gatewayCount))
			w.writeFile("trace.csv", `
			500,kestrel,unordered,1,2,uusd,70,0
			500,kestrel,ordered,1,2,uusd,70,0
			500,osprey,own,3,9999,uosp,5,0
			500,osprey,unordered,4,2,uosp,0,0
			500,kestrel,own,5,2,ukes,9,4
			18000,kestrel,own,5,2,ukes,9,0
			18000,kestrel,own,9999,2,uosp,1,0`)
			w.startCommand(runCommandLine + " --trace trace.csv --cpu-profiles profiles").requireExit(exitPassed)

			result := w.loadReport("report.json")
			require.Equal(t, report.Counts{Offered: 7, Saved: 6, Rejected: 1, Credited: 5, Refunded: 1}, result.Counts)
			require.Equal(t, map[string]uint64{"kestrel": 1, "osprey": 0}, result.RefundedBySource)
			require.Equal(t, map[string]uint64{"invalid_field": 1}, result.RejectedByReason)
			require.EqualValues(t, 7, result.Wallet.Completed)
			require.EqualValues(t, 4, result.CreditLatency["kestrel"].Count)
			require.GreaterOrEqual(t, result.Wallet.Connections, result.Saved, "no two wallets share a connection")
			require.GreaterOrEqual(t, result.Wallet.Requests, 3*result.Saved, "a wallet reads a tip, submits and reads a balance")
			require.Greater(t, result.Wallet.BytesPerTransfer, 1000.0)
			require.False(t, result.Wallet.Multiplexed)
			require.EqualValues(t, 1, result.RefundLatency["kestrel"].Count)
			for _, role := range []string{report.RoleWallets, report.RoleValidators, report.RoleHarness} {
				require.Positive(t, result.RoleCPU.PerTransfer[role], role)
			}
			require.FileExists(t, w.resolvePath("profiles/harness.pprof"))
		})
	}
}

func TestWalletsAndTheBatchingClientOutlastFaultsOfGateways(t *testing.T) {
	w := newWorkspace(t, `"gateways": 3, "load": [
			{"source": "kestrel", "rate": 10, "duration_s": 10, "client": "wallet", "ordered_fraction": 0.3},
			{"source": "osprey", "rate": 50, "duration_s": 10, "own_channels": 5, "transfers_per_channel": 5, "name": "own"}],
		"faults": [
			{"at_s": 1, "duration_s": 3, "action": "partition", "target": "gateway/0"},
			{"at_s": 5, "duration_s": 1, "action": "wipe", "target": "gateway/1"},
			{"at_s": 8, "duration_s": 2, "action": "pause", "target": "gateway/2"}],
		"require": {"wallet.failed": [0, 0], "wallet.completed": [50, null], "phases.own.credited": [300, null],
			"refunded": [0, 0], "deleted_channels.osprey": [1, null], "wallet.gateway_cpu_per_transfer_us": [1, null]}`)
	w.startCommand(runCommandLine).requireExit(exitPassed)
}

func TestMisbehavingGatewayCausesNoFalseResult(t *testing.T) {
	for _, behavior := range faultygateway.ListBehaviors() {
		t.Run(behavior, func(t *testing.T) {
			w := newWorkspace(t, `"gateways": 4, "gateway_behaviors": {"`+behavior+`": 1},
				"load": [{"source": "kestrel", "rate": 20, "duration_s": 4, "client": "wallet"}],
				"require": {"wallet.failed": [0, 0], "rejected": [0, 0], "misbehavior_attempts.`+behavior+`": [5, null]}`)
			w.startCommand(runCommandLine).requireExit(exitPassed)
		})
	}
}

// These behaviors open their own connections, which the SDK configures differently for gateways.
func TestSlowClientsReachAGateway(t *testing.T) {
	w := newWorkspace(t, `"gateways": 1, "relayers": {"slow_upload": 1}, "customers": {"heavy_reads": 1},
		"load": [{"source": "kestrel", "rate": 10, "duration_s": 5}], "require": {"rejected": [0, 0]}`)
	w.startCommand(runCommandLine).requireExit(exitPassed)
	result := w.loadReport("report.json")
	require.Positive(t, result.MisbehaviorAttempts["slow_upload"])
	require.Positive(t, result.CustomersAccepted["heavy_reads"])
}

func TestNewAndOnlineWalletsUseTLSAcrossSitesAndACut(t *testing.T) {
	w := newWorkspace(t, `"gateways": 4, "gateway_operators": 2, "tls": true, "online_wallets": 3,
		"sites": {"count": 2, "round_trip_ms": 20, "client_round_trip_ms": 10},
		"load": [
			{"source": "kestrel", "rate": 5, "duration_s": 4, "client": "wallet"},
			{"source": "osprey", "rate": 20, "duration_s": 4, "client": "online"}],
		"faults": [{"at_s": 1, "duration_s": 2, "action": "cut", "target": "gateway/0", "peers": "*/validator/0"}],
		"require": {"wallet.failed": [0, 0], "rejected": [0, 0], "slowest": [20, 20], "missed_slots": [0, null]}`)
	w.startCommand(runCommandLine).requireExit(exitPassed)
	result := w.loadReport("report.json")
	require.True(t, result.TLS)
	require.Equal(t, result.Offered, result.Wallet.Completed)
	slowest := result.Slowest[0]
	require.InDelta(t, result.CreditLatency[slowest.Source].Max, slowest.Latency, 0.002)
	require.IsIncreasing(t, []float64{slowest.Scheduled, slowest.Signed, slowest.Saved.Time, slowest.Credited.Time, slowest.Verified})
}

func TestPaymentThatIsSignedTwiceCountsAsOneTransfer(t *testing.T) {
	w := newWorkspace(t, `"gateways": 2, "initial_payment_ids": 1000, "online_wallets": 2, "load": [
			{"source": "kestrel", "rate": 100, "duration_s": 2, "payment_ids": true, "repeated_fraction": 1, "name": "batch"},
			{"source": "kestrel", "rate": 10, "duration_s": 2, "payment_ids": true, "repeated_fraction": 0.5, "client": "wallet"},
			{"source": "osprey", "rate": 10, "duration_s": 2, "payment_ids": true, "repeated_fraction": 0.5, "client": "online", "fee_multiple": 2},
			{"source": "osprey", "rate": 50, "duration_s": 2, "fee_multiple": 10, "name": "unkeyed"}],
		"require": {"wallet.failed": [0, 0], "wallet.completed": [10, null], "repeated_payment_ids": [0, 0]}`)
	w.startCommand(runCommandLine).requireExit(exitPassed)
	result := w.loadReport("report.json")
	require.Equal(t, result.Offered, result.Credited)
	require.Equal(t, result.Offered-result.Phases["unkeyed"].Offered, result.ExecutedPaymentIDs)
	require.Positive(t, result.LoadGenerator.RepeatedTransactions)
	require.Greater(t, result.Fees.ByBehavior["honest"].Total, float64(20*result.Phases["unkeyed"].Credited), "a fee of 30 has two shares of 10")
}
