package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/protocol"
)

// corruptField returns a fault that flips a bit in every bytes field called name.
func corruptField(name string) fault {
	return func(_ context.Context, response proto.Message) error {
		return protorange.Range(response.ProtoReflect(), func(values protopath.Values) error {
			last := values.Index(-1)
			field := last.Step.FieldDescriptor()
			if value, ok := last.Value.Interface().([]byte); ok && field != nil && field.TextName() == name {
				value[len(value)/2] ^= 1
			}
			return nil
		})
	}
}

// requireCorrectAnswers checks every kind of query after the acknowledgement of a transfer of 7.
func requireCorrectAnswers(n *testNetwork, reference client.Reference) {
	t := n.t
	ctx := n.ctx
	n.openClient()
	status := n.getStatus(reference)
	require.Equal(t, client.StateAcknowledged, status.State)
	require.Equal(t, []uint64{1, 1, 2}, []uint64{status.Included.Height, status.Credited.Height, status.Settled.Height})
	require.Equal(t, protocol.NewAmount(7), status.Packet.Amount)

	balances, err := n.osprey.sdk.GetBalances(ctx, receiver)
	require.NoError(t, err)
	require.Equal(t, client.Balances{Height: n.Osprey.Height(), Coins: n.Osprey.State().GetBalances(receiver)}, balances)

	entry, err := n.kestrel.sdk.GetStateEntry(ctx, protocol.BuildSendStateKey(streamID))
	require.NoError(t, err)
	sendState, err := protocol.DecodeSendState(entry.Value)
	require.NoError(t, err)
	require.Equal(t, protocol.SendState{NextBatchIndex: 1, SettledBelow: 1, ClosedAt: protocol.NeverClosed}, sendState)

	n.openClient()
	header, err := n.kestrel.sdk.GetHeader(ctx, 1)
	require.NoError(t, err)
	require.Equal(t, n.Kestrel.GetBlock(1).Header.Encode(), header.Encode())

	n.openClient()
	tip, summary, err := n.kestrel.sdk.GetSummary(ctx)
	require.NoError(t, err)
	require.Equal(t, n.Kestrel.Height(), tip.Height())
	require.Equal(t, n.Kestrel.State().ListSupplies(), summary.Supplies)

	n.openClient()
	header, err = n.kestrel.sdk.WaitForBlock(ctx, 1)
	require.NoError(t, err)
	require.Equal(t, tip.Hash(), header.Hash())

	n.openClient()
	for block, err := range n.kestrel.sdk.FollowEvents(ctx, 1, protocol.EventBatchSent) {
		require.NoError(t, err)
		require.Len(t, block.Events, 1)
		require.Contains(t, n.Kestrel.GetBlock(1).Events, protocol.EncodeEvent(block.Events[0]))
		break
	}
}

func TestOneFaultyValidatorChangesNoAnswer(t *testing.T) {
	t.Parallel()
	for name, injected := range map[string]fault{
		"unavailable":        failWithCode(connect.CodeUnavailable),
		"claims pruning":     failWithCode(connect.CodeOutOfRange),
		"blames the request": failWithCode(connect.CodeInvalidArgument),
		"withheld response":  withholdResponses,
		"empty response":     clearResponses,
		"corrupt header":     corruptField("header"),
		"corrupt proof":      corruptField("proof"),
		"corrupt value":      corruptField("value"),
		"corrupt body":       corruptField("body"),
		"corrupt body_hash":  corruptField("body_hash"),
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t)
			reference := n.commitTransfer(7)
			n.RelayUntilIdle()
			n.publishBlocks()
			injectFault([]*testValidator{n.kestrel.validators[0], n.osprey.validators[0]}, injected)
			requireCorrectAnswers(n, reference)
		})
	}
}

func TestRequestsStayWithTheValidatorThatAnswered(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(1)
	n.publishBlocks()
	// A canceled request of the first call can arrive during the second, so the context identifies the call.
	type secondCallKey struct{}
	var secondCallCount atomic.Int32
	injectFault(n.kestrel.validators[:2], func(ctx context.Context, response proto.Message) error {
		if ctx.Value(secondCallKey{}) != nil {
			secondCallCount.Add(1)
		}
		return failWithCode(connect.CodeUnavailable)(ctx, response)
	})

	_, err := n.kestrel.sdk.GetHeader(n.ctx, 1)
	require.NoError(t, err)
	_, err = n.kestrel.sdk.GetHeader(context.WithValue(n.ctx, secondCallKey{}, true), 1)
	require.NoError(t, err)
	require.Zero(t, secondCallCount.Load())
}

func TestOneValidatorCannotEstablishFreshnessOrAbsence(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(1)
	n.publishBlocks()
	injectFault(n.kestrel.validators[1:], func(context.Context, proto.Message) error { return errors.New("\x1b[2J") })

	_, err := n.kestrel.sdk.GetBalances(n.ctx, receiver)
	require.ErrorIs(t, err, client.ErrUnavailable)
	_, err = n.kestrel.sdk.GetStatus(n.ctx, client.Reference{ID: protocol.Hash{1}})
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NotContains(t, err.Error(), "\x1b")
}

func TestContextEndsAWithheldQuery(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(1)
	n.publishBlocks()
	injectFault(n.kestrel.validators, withholdResponses)
	ctx, cancel := context.WithTimeout(n.ctx, 50*time.Millisecond)
	defer cancel()

	_, err := n.kestrel.sdk.GetTip(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	_, err = n.kestrel.sdk.WaitForBlock(ctx, 0)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestRedirectsAreNotFollowed(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		http.Redirect(writer, request, "/other", http.StatusTemporaryRedirect)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	n := startNetwork(t)
	n.config.Ledgers[0].Endpoints = []string{server.URL}
	sdk, err := client.New(n.config)
	require.NoError(t, err)
	defer sdk.Close()

	_, err = sdk.Ledgers()[0].GetTip(n.ctx)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.EqualValues(t, 1, requestCount.Load())
}

// replaceBodies returns a client whose requests for method to the given validators all get body.
func (n *testNetwork) replaceBodies(
	validators []*testValidator, method string, statusCode int, body []byte,
) *client.Ledger {
	sdk, err := client.New(n.config, client.WithTransportWrapper(func(transport http.RoundTripper) http.RoundTripper {
		return roundTripFunc(func(request *http.Request) (*http.Response, error) {
			isTarget := func(v *testValidator) bool { return v.address == request.URL.Host }
			if path.Base(request.URL.Path) != method || !slices.ContainsFunc(validators, isTarget) {
				return transport.RoundTrip(request)
			}
			response := newResponse(request, io.NopCloser(bytes.NewReader(body)))
			response.StatusCode = statusCode
			return response, nil
		})
	}))
	require.NoError(n.t, err)
	n.t.Cleanup(sdk.Close)
	return sdk.Ledgers()[0]
}

func TestResponseOfEmptyListElementsIsRefusedBeforeDecoding(t *testing.T) {
	n := startNetworkOfSize(t, 4)
	n.publishFirstBlocks()
	for statusCode, body := range map[int][]byte{
		http.StatusOK:                 bytes.Repeat([]byte{0x0a, 0}, 2<<20),
		http.StatusServiceUnavailable: []byte(`{"code":"unavailable","details":[` + strings.Repeat("{},", 1<<20) + `{}]}`),
	} {
		n.kestrel.sdk = n.replaceBodies(n.kestrel.validators[:1], "GetBlockEvents", statusCode, body)
		alloctest.RequireAtMost(t, 12*len(body), func() {
			n.kestrel.sdk.UseFileOrder()
			_, err := collectDeposits(n.ctx, n.kestrel, client.Cursor{})
			require.NoError(t, err)
		})
	}
}

func TestOneOversizedAnswerDoesNotFailTheOtherStatuses(t *testing.T) {
	// Beside the parallel tests, a busy machine does not copy the large responses within the request timeout.
	n := startNetworkOfSize(t, 4)
	oversizedBody := make([]byte, 17<<20)
	references := []client.Reference{n.commitTransfer(7), n.commitTransfer(8)}
	n.publishFirstBlocks()
	injectFault(n.kestrel.validators, editResponses(func(response *proofrelayv1.GetTransactionResponse) {
		if response.GetBlock().GetHeight() == 2 {
			response.Block.Events[0].Body = oversizedBody
		}
	}))

	statuses, err := n.kestrel.sdk.GetStatuses(n.ctx, references)
	require.NoError(t, err)
	require.Equal(t, client.StateSaved, statuses[0].State)
	require.Equal(t, client.StateUnknown, statuses[1].State)
	require.ErrorIs(t, statuses[1].Cause, client.ErrUnavailable)
}
