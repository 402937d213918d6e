package faults_test

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
		require.InDelta(t, -validatorSkews[process.Index].Seconds(), getClockOffset(t, process), 5, process.Name)
	}
}

// getClockOffset returns the seconds that a validator adds to its clock.
func getClockOffset(t *testing.T, process *devnet.Process) float64 {
	response, err := http.Get("http://" + process.MetricsAddress + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^proofrelay_clock_offset_seconds (.+)$`).FindSubmatch(metrics)
	require.NotNil(t, match)
	offset, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	return offset
}
