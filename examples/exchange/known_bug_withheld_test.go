//go:build knownbugs

package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
)

func TestKnownBugNewDatabaseWaitsForTheOnlyEndpointWithOlderBlocks(t *testing.T) {
	c := startPayerTest(t)
	validator := c.Kestrel.ValidatorEndpoints()[0]
	firstHeight := c.waitForBlocks(c.Kestrel, time.Second)
	// This endpoint proves block 1, and fails for the next ones without saying that they are pruned.
	target, err := url.Parse(startProxyWithRanges(t, validator,
		&proofrelayv1.HeightRange{FirstHeight: 1, LastHeight: 1}, &proofrelayv1.HeightRange{FirstHeight: firstHeight, LastHeight: 1 << 60}))
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode != http.StatusOK {
			return client.ErrUnavailable
		}
		return nil
	}
	withholding := httptest.NewServer(proxy)
	defer withholding.Close()
	network, err := client.LoadNetwork(c.NetworkPath())
	require.NoError(t, err)
	network.Gateways, network.Ledgers[0].Endpoints = nil, []string{withholding.URL}
	for range 3 {
		network.Ledgers[0].Endpoints = append(network.Ledgers[0].Endpoints, startPrunedProxy(t, validator, firstHeight))
	}
	sdk, err := client.New(network, client.WithHTTPClient(http.DefaultClient))
	require.NoError(t, err)

	db := c.createDatabase(nil).db
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	results := make(chan error, 1)
	go func() { results <- creditDeposits(ctx, db, sdk.Ledgers()[0], c.hotWallet) }()
	c.addDeposits(c.Kestrel)
	waitErr := poll.WaitUntil(ctx, roundInterval, func() bool {
		contents, err := buildReport[*withdrawal](db)
		require.NoError(t, err)
		return len(contents.Credits) > 0
	})
	cancel()
	require.ErrorIs(t, <-results, ctx.Err())
	require.NoError(t, waitErr, "BUG: a deposit that three of four validators serve is not credited")
}
