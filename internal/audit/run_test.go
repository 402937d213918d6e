package audit

import (
	"context"
	"testing"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/protocol"
	"github.com/stretchr/testify/require"
)

func TestRangeSelectsTheBlocksThatAGatewayServes(t *testing.T) {
	network := devnettest.Start(t, func(options *devnet.Options) {
		options.SetValidatorCount(1)
		options.GatewayCount = 1
	})
	file, err := client.LoadNetwork(network.NetworkPath())
	require.NoError(t, err)
	for index := range file.Ledgers {
		file.Ledgers[index].Endpoints = nil
	}
	sdk, err := client.New(file)
	require.NoError(t, err)
	defer sdk.Close()
	key := network.LoadAccount(t, "alice")
	var statuses [2]*client.Status
	for index := range statuses {
		payment := client.PaymentRequest{Receiver: protocol.FormatAddress("osprey", key.Address()), Denom: "uusd", Amount: protocol.NewAmount(9)}
		signed, err := network.Kestrel.SignTransfer(t.Context(), key, client.TransferRequest{PaymentRequest: payment})
		require.NoError(t, err)
		statuses[index], err = network.Kestrel.SubmitAndWait(t.Context(), signed, client.WaitOptions{})
		require.NoError(t, err)
	}

	// Validators may have answered the waits, while the gateway was behind or still copying the first blocks.
	for _, ledger := range []*client.Ledger{network.Kestrel, network.Osprey} {
		tip, err := ledger.GetTip(t.Context())
		require.NoError(t, err)
		mirrored, err := sdk.GetLedger(ledger.ID())
		require.NoError(t, err)
		_, err = mirrored.WaitForBlock(t.Context(), tip.Height()-1)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			earliestHeight, err := mirrored.GetEarliestHeight(t.Context())
			return err == nil && earliestHeight == 1
		}, time.Minute, 50*time.Millisecond)
	}

	secondHeight := statuses[1].Included.Height
	for name, test := range map[string]struct {
		selected            Range
		expectedFirstHeight uint64
		expectedPackets     int
	}{
		"everything":                {Range{}, 1, 2},
		"from the second transfer":  {Range{FirstHeights: map[string]uint64{"kestrel": secondHeight}}, secondHeight, 1},
		"up to the second transfer": {Range{LastHeights: map[string]uint64{"kestrel": secondHeight - 1}}, 1, 1},
	} {
		report, err := RunRange(t.Context(), sdk, test.selected)
		require.NoError(t, err, name)
		require.Empty(t, report.Violations, name)
		require.Equal(t, test.expectedFirstHeight, report.Ledgers[kestrel].FirstHeight, name)
		require.Equal(t, test.expectedPackets, report.Ledgers[kestrel].SentPackets, name)
		require.Equal(t, test.expectedPackets, report.Ledgers[kestrel].AcknowledgedPackets, name)
		require.Zero(t, report.Ledgers[kestrel].UncheckedPackets, name)
	}
	for expected, selected := range map[string]Range{
		"heron":        {FirstHeights: map[string]uint64{"heron": 1}},
		"1 to 9000000": {LastHeights: map[string]uint64{"osprey": 9_000_000}},
		"2 to 1":       {FirstHeights: map[string]uint64{"kestrel": 2}, LastHeights: map[string]uint64{"kestrel": 1}},
	} {
		_, err := RunRange(t.Context(), sdk, selected)
		require.ErrorContains(t, err, expected)
	}
}

func TestRangeThatEndsInPrunedHistoryFails(t *testing.T) {
	network := devnettest.Start(t, func(options *devnet.Options) {
		options.SetValidatorCount(1)
		options.GatewayCount = 0
		options.EditConfig = func(_ *devnet.Process, validator *config.Validator) {
			validator.HistoryRetention.Duration = 5 * time.Second
			validator.AllowHistoryLoss = true
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	require.NoError(t, poll.WaitUntil(ctx, 200*time.Millisecond, func() bool {
		earliestHeight, err := network.Kestrel.GetEarliestHeight(ctx)
		return err == nil && earliestHeight > 2
	}))
	_, err := RunRange(ctx, openEditedClient(t, network, func(*client.Network) {}), Range{LastHeights: map[string]uint64{"kestrel": 1}})
	require.ErrorIs(t, err, client.ErrArchiveUnavailable)
}
