//go:build knownbugs

package admission

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// See journal/connections-multiply-request-rate.md.
func TestKnownBugConnectionsMultiplyTheRequestRate(t *testing.T) {
	const (
		connectionCount = 500
		// maxRate and maxBurst are far above both configured rates together.
		maxRate  = 10
		maxBurst = 100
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
	elapsed := time.Since(startTime)
	require.LessOrEqual(t, servedCount, maxBurst+int(maxRate*elapsed.Seconds()),
		"BUG: one address with a limit of 1 request/s was served %d requests in %s", servedCount, elapsed)
}
