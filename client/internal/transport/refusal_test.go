package transport

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClientHelloWaitsOnlyIfARefusalIsLikely(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var dialDuration, closeDelay time.Duration
		// helloDelays gets the time from each dial's end to its ClientHello, or -1 if the server closes before that.
		helloDelays := make(chan time.Duration, 1)
		transport := NewHTTP(func(context.Context, string, string) (net.Conn, error) {
			time.Sleep(dialDuration)
			clientSide, serverSide := net.Pipe()
			go func() {
				defer serverSide.Close()
				start := time.Now()
				_ = serverSide.SetReadDeadline(start.Add(closeDelay))
				if _, err := io.ReadFull(serverSide, make([]byte, 1)); err != nil {
					helloDelays <- -1
					return
				}
				helloDelays <- time.Since(start)
			}()
			return clientSide, nil
		}, nil, true)
		measureHelloDelay := func(nextDialDuration, nextCloseDelay time.Duration) time.Duration {
			dialDuration, closeDelay = nextDialDuration, nextCloseDelay
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://gateway.example", http.NoBody)
			require.NoError(t, err)
			request.Header.Set("Upgrade", "websocket")
			_, err = transport.RoundTrip(request) //nolint:bodyclose // There is no response.
			require.ErrorIs(t, err, ErrRefused)
			return <-helloDelays
		}
		require.Zero(t, measureHelloDelay(roundTrip, time.Minute), "the first connection")
		require.Negative(t, measureHelloDelay(roundTrip, roundTrip), "after a refusal")
		require.Equal(t, roundTrip*3/2, measureHelloDelay(roundTrip, time.Minute), "after a wrong prediction")

		time.Sleep(refusalMemory + time.Second)
		require.Zero(t, measureHelloDelay(roundTrip+minQueueDelay, time.Minute), "after a usual TCP handshake")
		time.Sleep(refusalMemory + time.Second)
		require.Equal(t, maxResetTimeout, measureHelloDelay(time.Second, time.Minute), "after a slow TCP handshake")
	})
}
