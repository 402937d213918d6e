//go:build knownbugs

package custody

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestKnownBugCancelledIDIsPaidFromALedgerThatHadNoFunds(t *testing.T) {
	network := devnettest.Start(t, func(options *devnet.Options) { options.GatewayCount = 1 })
	w := newEmptyWallet(t, network)
	w.addFunds(network.Kestrel, "uusd", 1000)
	r := w.startReplica("custody.db", "")
	require.Equal(t, "cancelled", r.awaitOutcome(http.MethodDelete, "w-1", ""))

	w.addFunds(network.Osprey, "uosp", 1000)
	payment := client.PaymentRequest{ID: "w-1", Receiver: w.formatReceiver("osprey"), Denom: "uosp", Amount: protocol.NewAmount(60)}
	status, err := network.Osprey.Pay(t.Context(), w.signer, client.TransferRequest{PaymentRequest: payment}, client.WaitOptions{})
	require.NoError(t, err)
	require.NotEqual(t, client.StateExecuted, status.State, "BUG: the SDK paid an ID that the service had called cancelled")
}
