package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleOnlineWalletStaysConnectedAndReplacesLostGateways(t *testing.T) {
	transfer := recordTransfer(t)
	killed := gatewayBehavior{isKilled: true, startTime: walletStart + time.Second}
	for name, behavior := range map[string]gatewayBehavior{"healthy": {}, "killed": killed} {
		synctest.Test(t, func(t *testing.T) {
			g := &fakeGateways{recordedTransfer: transfer, behaviors: []gatewayBehavior{behavior, behavior, {}, {}}}
			g.openWallet(t)
			require.NoError(t, g.sdk.Connect(t.Context()))
			time.Sleep(time.Hour)
			g.runLocked(func() {
				require.Equal(t, 2, g.connectionCount, name)
				require.Equal(t, behavior.isKilled, g.dialCount > 2, name)
				require.InDelta(t, 2*3600/75, g.pingCount, 4, name)
			})
		})
	}
}
