package peer_test

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
)

func TestSendPaddingReturnsOnceThePeerHasReadAllOfIt(t *testing.T) {
	const byteCount = 3_000_000
	traffic := telemetry.NewTraffic(prometheus.NewRegistry(), "peer")
	receiverConfig := peertest.NewConfig(t)
	receiverConfig.Listener = traffic.WrapListener(receiverConfig.Listener)
	senderConfig := peertest.NewConfig(t)
	senderConfig.Peers = []peer.Endpoint{peertest.GetEndpoint(receiverConfig)}
	sender, _ := startMesh(t, senderConfig)
	receiver, _ := startMesh(t, receiverConfig, sender.LocalID())
	peertest.WaitForPeerCount(t, sender, 1)

	require.NoError(t, sender.SendPadding(t.Context(), receiver.LocalID(), byteCount))
	require.InDelta(t, 1.01*byteCount, testutil.ToFloat64(traffic.Ingress), 0.01*byteCount)
	require.ErrorIs(t, sender.SendPadding(t.Context(), peer.ID{1}, byteCount), peer.ErrNotConnected)
}
