package audit

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// segmentFilter hides the validators' segments, which they delete only once all their blocks have expired.
type segmentFilter struct{ http.RoundTripper }

func (f segmentFilter) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasPrefix(request.URL.Path, "/archive/segments/") {
		return nil, os.ErrNotExist
	}
	return f.RoundTripper.RoundTrip(request)
}

func openEditedClient(t *testing.T, network *devnettest.Network, editFile func(*client.Network)) *client.Client {
	file, err := client.LoadNetwork(network.NetworkPath())
	require.NoError(t, err)
	editFile(file)
	sdk, err := client.New(file, client.WithTransportWrapper(func(transport http.RoundTripper) http.RoundTripper {
		return segmentFilter{transport}
	}))
	require.NoError(t, err)
	t.Cleanup(func() { sdk.Close() })
	return sdk
}

func restartWithRetention(t *testing.T, validator *devnet.Process, retention string) {
	require.NoError(t, validator.Kill())
	path := filepath.Join(validator.Directory(), "validator.toml")
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	text = regexp.MustCompile(`(?m)^history_retention.*(\nallow_history_loss.*)?`).
		ReplaceAll(text, []byte("history_retention = '"+retention+"'\nallow_history_loss = true"))
	require.NoError(t, os.WriteFile(path, text, 0o600))
	require.NoError(t, validator.Start())
}

func TestOtherLedgerFollowsARangeThatValidatorsHavePruned(t *testing.T) {
	network := devnettest.Start(t, func(options *devnet.Options) {
		options.SetValidatorCount(1)
		options.GatewayCount = 1
	})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	key := network.LoadAccount(t, "alice")
	sendTransfer := func() *client.Status {
		payment := client.PaymentRequest{Receiver: protocol.FormatAddress("osprey", key.Address()), Denom: "uusd", Amount: protocol.NewAmount(9)}
		signed, err := network.Kestrel.SignTransfer(ctx, key, client.TransferRequest{PaymentRequest: payment})
		require.NoError(t, err)
		status, err := network.Kestrel.SubmitAndWait(ctx, signed, client.WaitOptions{})
		require.NoError(t, err)
		return status
	}
	sendTransfer()
	status := sendTransfer()
	runAudit := func(sdk *client.Client, firstHeight uint64) (*Report, error) {
		return RunRange(ctx, sdk, Range{
			FirstHeights: map[string]uint64{"kestrel": firstHeight},
			LastHeights:  map[string]uint64{"kestrel": status.Settled.Height},
		})
	}

	// Pruning starts only once the gateway has the whole range.
	gatewayOnly := openEditedClient(t, network, func(file *client.Network) {
		file.Ledgers[kestrel].Endpoints, file.Ledgers[osprey].Endpoints = nil, nil
	})
	var complete *Report
	require.NoError(t, poll.WaitUntil(ctx, 200*time.Millisecond, func() bool {
		var err error
		complete, err = runAudit(gatewayOnly, 1)
		return err == nil && !complete.HistoryPruned
	}))
	restartWithRetention(t, network.ListValidators("osprey")[0], "5s")
	require.NoError(t, poll.WaitUntil(ctx, 200*time.Millisecond, func() bool {
		earliestHeight, err := network.Osprey.GetEarliestHeight(ctx)
		return err == nil && earliestHeight > complete.Ledgers[osprey].LastHeight
	}))
	require.NoError(t, network.WaitUntilReady(ctx))

	validatorsOnly := openEditedClient(t, network, func(file *client.Network) { file.Gateways = nil })
	for firstHeight, expectedPackets := range map[uint64]int{1: 2, status.Included.Height: 1} {
		report, err := runAudit(network.Client, firstHeight)
		require.NoError(t, err)
		require.Empty(t, report.Violations)
		require.Equal(t, expectedPackets, report.Ledgers[kestrel].CreditedPackets)
		require.Zero(t, report.Ledgers[kestrel].UncheckedPackets)

		_, err = runAudit(validatorsOnly, firstHeight)
		require.ErrorIs(t, err, client.ErrArchiveUnavailable)
	}
	_, err := RunRange(ctx, validatorsOnly, Range{LastHeights: map[string]uint64{"kestrel": status.Settled.Height}})
	require.ErrorIs(t, err, client.ErrArchiveUnavailable, "with default starts")

	withMirror := openEditedClient(t, network, func(file *client.Network) {
		file.Ledgers[osprey].Archives, file.Gateways = []string{file.Gateways[0] + "/osprey/archive"}, nil
	})
	report, err := runAudit(withMirror, 1)
	require.NoError(t, err)
	require.False(t, report.HistoryPruned)
	require.Equal(t, 2, report.Ledgers[kestrel].CreditedPackets)
}
