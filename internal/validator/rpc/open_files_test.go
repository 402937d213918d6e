package rpc

import (
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

// The limit applies to the whole process, so this test must not be parallel.
func TestConnectionsStayWithinTheOpenFileLimit(t *testing.T) {
	const fileLimit, connectionLimit = 400, 100
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: fileLimit, Max: original.Max}))
	registry := prometheus.NewRegistry()
	node := startKestrelNode(t, func(options *Options) { options.Registerer = registry })
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original))

	for range connectionLimit + 20 {
		connection, err := net.Dial("tcp", node.address)
		require.NoError(t, err)
		defer connection.Close()
	}
	require.Eventually(t, func() bool {
		return testutil.GatherAndCompare(registry, strings.NewReader(`
# HELP proofrelay_api_limit_hits_total Connections and requests that an API limit refused or aborted.
# TYPE proofrelay_api_limit_hits_total counter
proofrelay_api_limit_hits_total{limit="admission_queue",listener="api"} 0
proofrelay_api_limit_hits_total{limit="connections",listener="api"} 20
`), "proofrelay_api_limit_hits_total") == nil
	}, time.Minute, 10*time.Millisecond)
}
