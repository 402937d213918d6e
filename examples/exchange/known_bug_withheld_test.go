//go:build knownbugs

package main

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
)

func TestKnownBugNewDatabaseWaitsForTheOnlyGateway(t *testing.T) {
	c := startPayerTest(t)
	firstHeight := c.waitForBlocks(c.Kestrel, time.Second)
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusInternalServerError)
	}))
	defer gateway.Close()
	network, err := client.LoadNetwork(c.NetworkPath())
	require.NoError(t, err)
	network.Gateways, network.Ledgers[0].Endpoints = []string{gateway.URL}, nil
	for range 4 {
		network.Ledgers[0].Endpoints = append(network.Ledgers[0].Endpoints, startPrunedProxy(t, c.Kestrel.ValidatorEndpoints()[0], firstHeight))
	}
	require.NoError(t, c.waitForFirstCredit(network), "BUG: a deposit that every validator serves is not credited")
}
