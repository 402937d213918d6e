package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// streamUpdates answers request with the result of getUpdate every 100 ms, unless that is nil.
func streamUpdates(request *http.Request, getUpdate func() *proofrelayv1.WatchTransactionResponse) *http.Response {
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(context.Canceled) })
	go func() {
		for poll.Sleep(request.Context(), 100*time.Millisecond) == nil {
			if update := getUpdate(); update != nil {
				encoded, _ := proto.Marshal(update)
				_, _ = writer.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...))
			}
		}
	}()
	return newResponse(request, reader)
}

// commitProvenTransfer returns a saved transfer, its encoded proof, and the GetTips answer that confirms it.
func (n *testNetwork) commitProvenTransfer(t *testing.T) (signed protocol.SignedTransaction, proof, encodedTips []byte) {
	signed = n.signTransfer(7)
	n.Osprey.CommitEmptyBlocks(1)
	proof = n.getProof(n.commitTogether(signed)[0]).Transfer.Encode()
	validatorsHash := n.Kestrel.GetBlock(1).Header.NextValidatorsHash()
	tip := &proofrelayv1.LedgerTip{LedgerId: "kestrel", Height: 1, NextValidatorsHash: validatorsHash[:]}
	encodedTips, err := proto.Marshal(&proofrelayv1.GetTipsResponse{Tips: []*proofrelayv1.LedgerTip{tip}})
	require.NoError(t, err)
	return signed, proof, encodedTips
}

func TestLateGatewayStillDeliversWhileTheNextOneWithholds(t *testing.T) {
	type update = proofrelayv1.WatchTransactionResponse
	n := startNetwork(t)
	signed, proof, encodedTips := n.commitProvenTransfer(t)
	n.config.Gateways = []string{"http://first.invalid", "http://second.invalid"}
	n.config.Ledgers[0].Endpoints = nil

	// The heartbeat is overdue after 1.9 s, and the state after 3 s.
	const proofDelay = 3500 * time.Millisecond
	for _, laterHeartbeat := range []*update{nil, {}} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			n.config.GenesisTime = start
			getLateUpdate := func() *update {
				switch elapsed := time.Since(start); {
				case elapsed <= 100*time.Millisecond:
					return new(update)
				case elapsed < proofDelay:
					return laterHeartbeat
				default:
					return &update{State: proofrelayv1.TransactionState_TRANSACTION_STATE_SAVED, Proof: proof}
				}
			}
			var watchCount atomic.Int32
			serveRequest := func(request *http.Request) (*http.Response, error) {
				if path.Base(request.URL.Path) != "WatchTransaction" {
					return newResponse(request, io.NopCloser(bytes.NewReader(encodedTips))), nil
				}
				if watchCount.Add(1) == 1 {
					return streamUpdates(request, getLateUpdate), nil
				}
				return replaceStream(new(update))(request, nil)
			}
			sdk, err := client.New(n.config, client.WithHTTPClient(&http.Client{Transport: roundTripFunc(serveRequest)}))
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), 2*proofDelay)
			defer cancel()
			_, err = sdk.Ledgers()[0].SubmitAndWait(ctx, signed, client.WaitOptions{Until: client.StateSaved})
			require.NoError(t, err)
			require.WithinDuration(t, start.Add(proofDelay), time.Now(), 100*time.Millisecond)
			require.Greater(t, watchCount.Load(), int32(1))
		})
	}
}
