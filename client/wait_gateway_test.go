package client_test

import (
	"context"
	"errors"
	"net/http"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
)

func TestOverdueStateIsRequestedFromTwoMoreGatewaysBeforeTheNextSlot(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	network := networkfile.Build(pair.Genesis, nil)
	network.Gateways = []string{"http://first.invalid", "http://second.invalid", "http://third.invalid"}
	network.Ledgers[0].BlockInterval.Duration = 12 * time.Second
	signed := pair.Kestrel.SignOperation(0, pair.Kestrel.BuildTransfer(7))
	synctest.Test(t, func(t *testing.T) {
		network.GenesisTime = time.Now()
		refuseRequest := roundTripFunc(func(request *http.Request) (*http.Response, error) {
			return nil, errors.Join(errors.ErrUnsupported, request.Body.Close())
		})
		sendHeartbeats := replaceStream(new(proofrelayv1.WatchTransactionResponse))
		watchOffsets := make(chan time.Duration, 100)
		sdk, err := client.New(network, client.WithHTTPClient(&http.Client{
			Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
				if path.Base(request.URL.Path) == "WatchTransaction" {
					watchOffsets <- time.Since(network.GenesisTime)
				}
				return sendHeartbeats(request, refuseRequest)
			}),
		}))
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Second)
		defer cancel()
		_, err = sdk.Ledgers()[0].SubmitAndWait(ctx, signed, client.WaitOptions{})
		require.ErrorIs(t, err, context.DeadlineExceeded)

		require.Len(t, watchOffsets, 3)
		require.Zero(t, <-watchOffsets)
		require.InDelta(t, 13, (<-watchOffsets).Seconds(), 0.11)
		require.InDelta(t, 14.2, (<-watchOffsets).Seconds(), 0.61)
	})
}
