package client_test

import (
	"bytes"
	"io"
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
)

// startRealTimeRunner returns a function with which a synctest bubble runs a task outside of it. The bubble's clock
// stands still meanwhile, so a slow machine causes no hedge.
func startRealTimeRunner(t *testing.T) func(task func()) {
	tasks := make(chan func())
	finished := make(chan struct{})
	go func() {
		for {
			select {
			case task := <-tasks:
				task()
				finished <- struct{}{}
			case <-t.Context().Done():
				return
			}
		}
	}()
	return func(task func()) {
		tasks <- task
		<-finished
	}
}

// forwardRequest sends request with httpClient, and buffers the response.
func forwardRequest(httpClient *http.Client, request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Post(request.URL.String(), request.Header.Get("Content-Type"), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return &http.Response{StatusCode: response.StatusCode, Header: response.Header, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestWalletOn21ValidatorsSubmitsTwiceAndMakes28Requests(t *testing.T) {
	t.Parallel()
	n := startNetworkOfSize(t, 21)
	n.publishFirstBlocks()
	httpClient, err := client.NewHTTPClient(n.config)
	require.NoError(t, err)
	defer httpClient.CloseIdleConnections()
	runInRealTime := startRealTimeRunner(t)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(n.config.GenesisTime))
		var requestCount atomic.Int64
		serveRequest := func(request *http.Request) (response *http.Response, err error) {
			requestCount.Add(1)
			if path.Base(request.URL.Path) == "GetTransaction" {
				time.Sleep(time.Second)
				runInRealTime(func() {
					// The transfer must survive the loss of one validator without waiting for a block.
					var holderCount int
					for _, validator := range n.kestrel.validators {
						holderCount += min(validator.CountTransactions(), 1)
					}
					assert.Equal(n.t, 2, holderCount)
					n.Kestrel.CommitTransactions(listPooled(n.kestrel.validators...)[0])
					n.RelayOnce()
					n.publishBlocks()
				})
			}
			runInRealTime(func() { response, err = forwardRequest(httpClient, request) }) //nolint:bodyclose // The SDK closes it.
			return response, err
		}
		sdk, err := client.New(n.config, client.WithHTTPClient(&http.Client{Transport: roundTripFunc(serveRequest)}))
		require.NoError(t, err)
		source := sdk.Ledgers()[0]
		signed, err := source.SignTransfer(t.Context(), senderKey, newTransferRequest())
		require.NoError(t, err)
		status, err := source.SubmitAndWait(t.Context(), signed, client.WaitOptions{Until: client.StateCredited})
		require.NoError(t, err)
		balances, err := source.Counterparty().GetBalances(t.Context(), receiver)
		require.NoError(t, err)
		require.Equal(t, status.Credited.Height, balances.Height)
		// Three quorums of 8, two submissions and two long polls.
		require.EqualValues(t, 28, requestCount.Load())
	})
}
