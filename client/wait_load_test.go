package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
)

// countingGateways is an http.RoundTripper for all gateways of one wallet. It proves that a transfer is saved, and
// from faultTime on counts the requests and passes them to fault.
type countingGateways struct {
	encodedTips []byte
	savedProof  []byte
	faultTime   time.Time
	fault       roundTripFunc

	mutex           sync.Mutex
	requestCount    int
	openStreams     []*http.Request
	peakStreamCount int
}

func (g *countingGateways) RoundTrip(request *http.Request) (*http.Response, error) {
	_ = request.Body.Close()
	isStream := path.Base(request.URL.Path) == "WatchTransaction"
	isFaulty := !time.Now().Before(g.faultTime)
	g.mutex.Lock()
	if isStream {
		isCanceled := func(stream *http.Request) bool { return stream.Context().Err() != nil }
		g.openStreams = append(slices.DeleteFunc(g.openStreams, isCanceled), request)
		g.peakStreamCount = max(g.peakStreamCount, len(g.openStreams))
	}
	if isFaulty {
		g.requestCount++
	}
	g.mutex.Unlock()
	switch {
	case isFaulty:
		return g.fault(request)
	case isStream:
		state := proofrelayv1.TransactionState_TRANSACTION_STATE_SAVED
		return streamWithHeartbeats(request, &proofrelayv1.WatchTransactionResponse{State: state, Proof: g.savedProof})
	default:
		return newResponse(request, io.NopCloser(bytes.NewReader(g.encodedTips))), nil
	}
}

// streamWithHeartbeats answers request with firstUpdate, and then with a heartbeat every second.
func streamWithHeartbeats(request *http.Request, firstUpdate *proofrelayv1.WatchTransactionResponse) (*http.Response, error) {
	encoded, err := proto.Marshal(firstUpdate)
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(context.Canceled) })
	go func() {
		_, _ = writer.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...))
		for poll.Sleep(request.Context(), time.Second) == nil {
			_, _ = writer.Write(binary.BigEndian.AppendUint32([]byte{0}, 0))
		}
	}()
	return newResponse(request, reader), err
}

func sendOnlyHeartbeats(request *http.Request) (*http.Response, error) {
	return streamWithHeartbeats(request, nil)
}

func refuseAsLagging(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	failure := connect.NewError(connect.CodeUnavailable, errors.New("the gateway is catching up"))
	err := connect.NewErrorWriter().Write(recorder, request, failure)
	return recorder.Result(), err
}

// refuseAsOverloaded makes gateway 0 lag, and gives the others a full admission queue.
func refuseAsOverloaded(request *http.Request) (*http.Response, error) {
	response, err := refuseAsLagging(request)
	if request.URL.Host != "gateway0.invalid" {
		response.Header.Set("Retry-After", "1")
	}
	return response, err
}

func withholdResponse(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestSavedTransferHasOneStreamAndBoundedRequests(t *testing.T) {
	n := startNetwork(t)
	signed, proof, encodedTips := n.commitProvenTransfer(t)
	for index := range 8 {
		n.config.Gateways = append(n.config.Gateways, fmt.Sprintf("http://gateway%d.invalid", index))
	}
	n.config.Ledgers[0].Endpoints = nil
	n.config.Ledgers[1].Endpoints = nil

	// The clock is simulated, and the mean over many wallets removes the effect of jitter. A wallet that
	// waits until StateSaved then repeats a quorum query, as it does to read a balance.
	const maxWalletCount, sufficientRequestCount = 100, 7000
	for name, test := range map[string]struct {
		fault           roundTripFunc
		until           client.State
		maxMeanRequests float64
	}{
		"wait without relayers":        {sendOnlyHeartbeats, client.StateCredited, 3.5},
		"wait at lagging gateways":     {refuseAsLagging, client.StateCredited, 780},
		"wait at overloaded gateways":  {refuseAsOverloaded, client.StateCredited, 10},
		"wait at silent gateways":      {withholdResponse, client.StateCredited, 8.5},
		"query at overloaded gateways": {refuseAsOverloaded, client.StateSaved, 72},
		"query at silent gateways":     {withholdResponse, client.StateSaved, 26},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var walletCount, requestCount, peakStreamCount int
				for ; walletCount < maxWalletCount && requestCount < sufficientRequestCount; walletCount++ {
					n.config.GenesisTime = time.Now()
					gateways := &countingGateways{
						encodedTips: encodedTips, savedProof: proof, faultTime: time.Now().Add(time.Second), fault: test.fault,
					}
					sdk, err := client.New(n.config, client.WithHTTPClient(&http.Client{Transport: gateways}))
					require.NoError(t, err)
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					status, _ := sdk.Ledgers()[0].SubmitAndWait(ctx, signed, client.WaitOptions{Until: test.until})
					for poll.Sleep(ctx, time.Second) == nil {
						_, _ = sdk.Ledgers()[1].GetTip(ctx)
					}
					cancel()
					synctest.Wait()
					require.NotZero(t, status.Included.Height)
					requestCount += gateways.requestCount
					peakStreamCount = max(peakStreamCount, gateways.peakStreamCount)
				}
				meanRequests := float64(requestCount) / float64(walletCount)
				t.Logf("%.1f requests per wallet, at most %d streams", meanRequests, peakStreamCount)
				require.LessOrEqual(t, meanRequests, test.maxMeanRequests)
				require.Equal(t, 1, peakStreamCount)
			})
		})
	}
}
