package simulation_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/test/simulation/virtual"
)

func TestOverlayPausesEveryGoroutineAndTimerOfAProcess(t *testing.T) {
	if !virtual.IsAvailable {
		t.Skip("TestSeeds runs this test in the binary that it builds")
	}
	synctest.Test(t, func(t *testing.T) {
		host := virtual.NewNetwork(1, func(int, int) time.Duration { return time.Millisecond }).AddHost("host", 0)
		paused := host.NewProcess()
		address := net.JoinHostPort(host.Address.String(), "1")
		var wakeupCount atomic.Int32
		go paused.Run(func() {
			time.AfterFunc(2*time.Second, func() { wakeupCount.Add(1) })
			go func() {
				time.Sleep(2 * time.Second)
				wakeupCount.Add(1)
			}()
			accepted := mustSucceed(mustSucceed(net.Listen("tcp", address)).Accept())
			wakeupCount.Add(1)
			panicOnError(accepted.Close())
		})
		time.Sleep(time.Second)
		paused.Pause(time.Minute)
		host.NewProcess().Run(func() {
			connection := mustSucceed(net.Dial("tcp", address))
			time.Sleep(59 * time.Second)
			require.Zero(t, wakeupCount.Load())
			require.Empty(t, mustSucceed(io.ReadAll(connection)))
			require.EqualValues(t, 3, wakeupCount.Load())
		})
	})
}
