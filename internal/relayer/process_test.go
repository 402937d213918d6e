package relayer_test

import (
	"context"
	"io"
	"net/http"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestOnceCommandFinishesAnUnrelayedTransferWithAValidatorDownOnEachLedger(t *testing.T) {
	network := devnettest.Start(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	process := network.FindProcess("relayer/honest/0")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		response, err := http.Get("http://" + process.MetricsAddress + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(text), `proofrelay_relayer_uploads_total{kind="header",ledger="osprey",result="accepted"}`)
		require.Regexp(t, `proofrelay_relayer_height\{ledger="kestrel"\} [1-9]`, string(text))
	}, time.Minute, 100*time.Millisecond)
	require.NoError(t, process.Kill())

	receiver := network.LoadAccount(t, "bob").Address()
	payment := client.PaymentRequest{Receiver: protocol.FormatAddress("osprey", receiver), Denom: "uusd", Amount: protocol.NewAmount(25)}
	signed, err := network.Kestrel.SignTransfer(ctx, network.LoadAccount(t, "alice"), client.TransferRequest{PaymentRequest: payment})
	require.NoError(t, err)
	_, err = network.Kestrel.SubmitAndWait(ctx, signed, client.WaitOptions{Until: client.StateSaved})
	require.NoError(t, err)
	require.NoError(t, network.FindProcess("kestrel/validator/0").Signal(syscall.SIGSTOP))
	require.NoError(t, network.FindProcess("osprey/validator/0").Kill())

	once := exec.CommandContext(ctx, network.Executable, append(process.Arguments, "--once")...)
	once.Dir = network.Directory
	output, err := once.CombinedOutput()
	require.NoError(t, err, "%s", output)
	status, err := network.Kestrel.GetStatus(ctx, client.Reference{ID: signed.ID()})
	require.NoError(t, err)
	require.Equal(t, client.StateAcknowledged, status.State)
}
