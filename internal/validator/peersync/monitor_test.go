package peersync

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
)

func TestAnswersExpireWhileTheHostIsSuspended(t *testing.T) {
	meshes := peertest.StartMeshes(t, 2)
	meshes[1].HandleRequest(peer.TypeTipQuery, func(context.Context, peer.ID, []byte) ([]byte, error) {
		return encodeStatus(Status{Height: 7, LocalTime: time.Now()})
	})
	monitor := NewMonitor(meshes[0], ledgerclock.New(time.Now))
	require.Eventually(t, func() bool {
		monitor.QueryPeers(t.Context(), time.Minute)
		return len(monitor.ListResponses()) == 1
	}, time.Minute, time.Millisecond)

	bootclock.SimulateSuspension(ResponseLifetime)
	require.False(t, monitor.IsResponsive(meshes[1].LocalID()))
	require.Empty(t, monitor.ListResponses())
}
