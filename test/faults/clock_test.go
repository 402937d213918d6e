package faults_test

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

func TestClockSkewChangesNoOutcome(t *testing.T) {
	n := createNetwork(t, func(options *devnet.Options) {
		options.GenesisTime = time.Now().Add(-24 * time.Hour).UTC().Truncate(time.Second)
	})
	// The relayer and the client keep the real time. No skew is a multiple of a block interval.
	ledgerSkews := []time.Duration{3*time.Hour + 130*time.Millisecond, -5*time.Hour - 410*time.Millisecond}
	validatorSkews := []time.Duration{-time.Hour - 70*time.Millisecond, 0, 1100 * time.Millisecond, 2*time.Hour + 50*time.Millisecond}
	for ledgerIndex, ledger := range n.Client.Ledgers() {
		for index, process := range n.ListValidators(ledger.ID()) {
			setClockSkew(process, ledgerSkews[ledgerIndex]+validatorSkews[index])
		}
	}
	n.startValidators()

	// Timeout height 0 selects the SDK's default of ten minutes, far less than the skew.
	n.saveTransfers(0, expiredTimeout)
	require.NoError(t, n.relayer.Start())
	n.saveTransfers(0, 0)
	n.requireSettlement()
	n.requireConsistentHistory()
	for _, process := range n.ListProcesses(devnet.RoleValidator) {
		require.InDelta(t, -validatorSkews[process.Index].Seconds(), getGauge(t, process, "clock_offset_seconds"), 5, process.Name)
	}

	// One transfer in each direction stays unsettled, an hour before its timeout.
	require.NoError(t, n.relayer.Kill())
	for index, ledger := range n.Client.Ledgers() {
		timeoutHeight, err := ledger.Counterparty().ComputeTimeoutHeight(n.ctx, time.Hour)
		require.NoError(t, err)
		n.saveTransfersFrom([]*client.Ledger{ledger}, timeoutHeight)
		tip, _ := n.getSummary(ledger)
		require.WithinDuration(t, time.Now().Add(ledgerSkews[index]), tip.CommitTime(), testTimeout, "vote timestamps are skewed")
		for _, process := range n.ListValidators(ledger.ID()) {
			n.waitUntil(process.Name+" has a backlog", func() bool { return getGauge(t, process, "backlog_packets") == 1 })
			require.Zero(t, getGauge(t, process, "packets_near_timeout"), process.Name)
		}
	}
}

// getGauge returns the value of a validator's metric, whose name has no prefix.
func getGauge(t *testing.T, process *devnet.Process, name string) float64 {
	response, err := http.Get("http://" + process.MetricsAddress + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^proofrelay_` + name + ` (.+)$`).FindSubmatch(metrics)
	require.NotNil(t, match)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	return value
}
