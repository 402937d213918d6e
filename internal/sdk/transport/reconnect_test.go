package transport

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlineClientReconnectsWithBackoffUntilItIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isConnected, isGatewayUp atomic.Bool
		var attemptCount atomic.Int32
		r := &Reconnector{IsConnected: isConnected.Load, Connect: func(context.Context) {
			attemptCount.Add(1)
			isConnected.Store(isGatewayUp.Load())
		}}
		countAttemptsAfterClose := func(duration time.Duration) int {
			isConnected.Store(false)
			r.ReportClose()
			r.ReportClose()
			time.Sleep(duration)
			return int(attemptCount.Swap(0))
		}
		require.Zero(t, countAttemptsAfterClose(time.Hour), "the client has not called Connect")

		r.Enable()
		require.InDelta(t, 65, countAttemptsAfterClose(time.Hour), 35, "about one attempt per minute")
		isGatewayUp.Store(true)
		require.Equal(t, 1, countAttemptsAfterClose(time.Hour))
		require.Equal(t, 1, countAttemptsAfterClose(minReconnectDelay+initialReconnectSpread), "a success resets the spread")

		require.Zero(t, countAttemptsAfterClose(minReconnectDelay/2))
		r.Disable()
		require.Zero(t, countAttemptsAfterClose(time.Hour))
	})
}
