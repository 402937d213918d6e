package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
)

func TestNewDatabaseDoesNotWaitForASilentValidator(t *testing.T) {
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		// The server notices a closed connection only after the body has been read.
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	}))
	defer silent.Close()
	requireStartAtOldestBlock(t, silent.URL)
}

func TestNewDatabaseDoesNotWaitForAValidatorThatWithholdsBlocks(t *testing.T) {
	for name, chunk := range map[string][]byte{"silent": nil, "slow": {0}} {
		t.Run(name, func(t *testing.T) {
			withholding := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				// An empty body is a valid response of any method.
				writer.Header().Set("Content-Type", "application/proto")
				for strings.HasSuffix(request.URL.Path, "/GetBlockEvents") && poll.Sleep(request.Context(), time.Second) == nil {
					_, _ = writer.Write(chunk)
					_ = http.NewResponseController(writer).Flush()
				}
			}))
			defer withholding.Close()
			requireStartAtOldestBlock(t, withholding.URL)
		})
	}
}

func TestNewDatabaseDoesNotWaitForTheOnlyEndpointWithOlderBlocks(t *testing.T) {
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
	require.NoError(t, c.waitForFirstCredit(network))
}

func TestNewDatabaseDoesNotWaitForTheOnlyGateway(t *testing.T) {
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
	require.NoError(t, c.waitForFirstCredit(network), "a deposit that every validator serves is not credited")
}

// waitForFirstCredit fails unless a new database that uses network credits a new deposit within 30 s.
func (c *crashTest) waitForFirstCredit(network *client.Network) error {
	t := c.t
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
	return waitErr
}
