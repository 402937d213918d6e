package admission

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// rateClient is one connection. All have the same address.
type rateClient struct{ *requestState }

func connectRateClient(t *testing.T, controller *Controller) rateClient {
	address := netip.MustParseAddr("192.0.2.1")
	ctx := controller.RegisterConnection(t.Context(), &fakeSocket{address: address})
	return rateClient{&requestState{controller: controller, connection: getConnection(ctx), quota: controller.getQuota(address)}}
}

func (c rateClient) sendRequests(requestCount int) (servedCount int) {
	for range requestCount {
		if c.checkRequestRate() == nil {
			servedCount++
		}
	}
	return servedCount
}

func (c rateClient) sendRequestsAndClose(requestCount int) (servedCount int) {
	defer c.controller.connections.handleStateChange(c.connection.socket, http.StateClosed)
	return c.sendRequests(requestCount)
}

func TestReconnectingDoesNotMultiplyTheRequestRate(t *testing.T) {
	const (
		connectionCount = 500
		maxRate         = 10
		maxBurst        = 100
	)
	s := startServer(t, func(limits *Limits) {
		limits.ConnectionRequestRate = 1
		limits.AddressRequestRate = 1
	})
	startTime := time.Now()
	servedCount := 0
	for range connectionCount {
		client := s.newClient()
		if status, _ := s.postBody(client, "/", nil); status == http.StatusOK {
			servedCount++
		}
		client.CloseIdleConnections()
	}
	require.LessOrEqual(t, servedCount, maxBurst+int(maxRate*time.Since(startTime).Seconds()))
}

func TestFloodOverManyConnectionsIsBoundedAndSparesOtherClientsOfItsAddress(t *testing.T) {
	for name, reconnects := range map[string]bool{"lasting connections": false, "new connections": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const seconds, stepsPerSecond = 10, 10
				limits := DefaultLimits
				limits.ConnectionRequestRate = 64
				limits.AddressRequestRate = 100
				controller := NewController(limits, nil)
				busyClient := connectRateClient(t, controller)
				time.Sleep(time.Minute)
				flooders := make([]rateClient, 40)
				servedCount := 0
				for step := range seconds * stepsPerSecond {
					for index := range flooders {
						if step == 0 || (reconnects && step%stepsPerSecond == 0) {
							flooders[index] = connectRateClient(t, controller)
						}
						servedCount += flooders[index].sendRequests(20)
					}
					require.Equal(t, 5, busyClient.sendRequests(5))
					require.Equal(t, 2, connectRateClient(t, controller).sendRequestsAndClose(2))
					time.Sleep(time.Second / stepsPerSecond)
				}
				require.Less(t, servedCount, seconds*16*limits.ConnectionRequestRate)
			})
		})
	}
}

func TestOneAddressCanOpen3000WalletsPerSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestsPerWallet = 4
		controller := NewController(DefaultLimits, nil)
		for range 15 * 3000 {
			require.Equal(t, requestsPerWallet, connectRateClient(t, controller).sendRequestsAndClose(requestsPerWallet))
			time.Sleep(time.Second / 3000)
		}
	})
}

func TestRefusalPausesItsConnectionWithoutAnIntakeRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := DefaultLimits
		limits.ConnectionRequestRate = 0
		limits.AddressRequestRate = 0
		controller := NewController(limits, nil)
		server := controller.NewServer(controller.WrapHandler(Class{MemoryBytes: testMemoryBytes}, http.NotFoundHandler()))
		listener := fakeListener{sockets: make(chan net.Conn)}
		go func() { _ = server.Serve(NewPacedListener(listener)) }()
		defer time.Sleep(time.Second) // The last pause ends.
		defer server.Close()
		clientSocket, serverSocket := net.Pipe()
		listener.sockets <- serverSocket

		startTime := time.Now()
		responses := bufio.NewReader(clientSocket)
		for range 11 {
			_, err := io.WriteString(clientSocket, "GET / HTTP/1.1\r\nHost: test\r\n\r\n")
			require.NoError(t, err)
			response, err := http.ReadResponse(responses, nil)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
		}
		require.GreaterOrEqual(t, time.Since(startTime), 5*retryDelay)
	})
}
