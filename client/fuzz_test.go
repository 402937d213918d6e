package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// fuzzQueryTimeout ends a query that retries an invalid response.
const fuzzQueryTimeout = 50 * time.Millisecond

// fuzzResponses makes every Kestrel validator answer with a mutation of the response of type R that
// query gets from an honest one. query must then fail, or return a result that check accepts.
func fuzzResponses[R proto.Message, T any](f *testing.F, n *testNetwork, query func(context.Context) (T, error), check func(t *testing.T, expected, actual T)) {
	n.publishBlocks()
	var seed R
	var recordSeed sync.Once
	injectFault(n.kestrel.validators, editResponses(func(response R) { recordSeed.Do(func() { seed = proto.CloneOf(response) }) }))
	expected, err := query(n.ctx)
	require.NoError(f, err)
	encodedSeed, err := proto.Marshal(seed)
	require.NoError(f, err)
	f.Add(encodedSeed)
	f.Add([]byte{})

	f.Fuzz(func(t *testing.T, encoded []byte) {
		mutated := seed.ProtoReflect().New().Interface()
		if proto.Unmarshal(encoded, mutated) != nil {
			return
		}
		injectFault(n.kestrel.validators, replaceResponses(mutated))
		ctx, cancel := context.WithTimeout(t.Context(), fuzzQueryTimeout)
		defer cancel()
		if actual, err := query(ctx); err == nil {
			check(t, expected, actual)
		}
	})
}

func requireSameResult[T any](t *testing.T, expected, actual T) { require.Equal(t, expected, actual) }

func FuzzBalancesResponse(f *testing.F) {
	n := startNetworkOfSize(f, 4)
	n.commitDeposits()
	query := func(ctx context.Context) (client.Balances, error) { return n.kestrel.sdk.GetBalances(ctx, receiver) }
	fuzzResponses[*proofrelayv1.GetBalancesResponse](f, n, query, requireSameResult)
}

func FuzzStateProofResponse(f *testing.F) {
	n := startNetworkOfSize(f, 4)
	n.commitTransfer(7)
	query := func(ctx context.Context) (client.StateEntry, error) {
		return n.kestrel.sdk.GetStateEntry(ctx, protocol.BuildSendStateKey(0))
	}
	fuzzResponses[*proofrelayv1.GetStateProofResponse](f, n, query, requireSameResult)
}

func FuzzBlockEventsResponse(f *testing.F) {
	n := startNetworkOfSize(f, 4)
	n.commitDeposits()
	query := func(ctx context.Context) ([]client.Deposit, error) {
		return collectDeposits(ctx, n.kestrel, client.Cursor{})
	}
	fuzzResponses[*proofrelayv1.GetBlockEventsResponse](f, n, query, requireSameResult)
}

// fuzzStatus allows only the true status, or withheldState if the response proves nothing.
func fuzzStatus[R proto.Message](f *testing.F, withheldState client.State) {
	n := startNetworkOfSize(f, 4)
	reference := n.commitTogether(n.signTransfer(7), n.signTransfer(8, setTimeoutHeight(1)))[0]
	n.RelayUntilIdle()
	query := func(ctx context.Context) (*client.Status, error) { return n.kestrel.sdk.GetStatus(ctx, reference) }
	fuzzResponses[R](f, n, query, func(t *testing.T, expected, actual *client.Status) {
		if actual.State != withheldState && actual.State != client.StatePending {
			require.Equal(t, expected, actual)
		}
	})
}

func FuzzTransactionResponse(f *testing.F) {
	fuzzStatus[*proofrelayv1.GetTransactionResponse](f, client.StateUnknown)
}

func FuzzBatchEventsResponse(f *testing.F) {
	fuzzStatus[*proofrelayv1.GetBatchEventsResponse](f, client.StateCredited)
}

func FuzzNonInclusionResponse(f *testing.F) {
	n := startNetworkOfSize(f, 4)
	reference := n.expireTransfer()
	query := func(ctx context.Context) (*client.Status, error) { return n.kestrel.sdk.GetStatus(ctx, reference) }
	fuzzResponses[*proofrelayv1.GetTransactionResponse](f, n, query, func(t *testing.T, _, actual *client.Status) {
		require.False(t, actual.State.IsFinal(), "all responses have the same signer")
	})
}

func FuzzEventBodiesResponse(f *testing.F) {
	n := startNetworkOfSize(f, 4)
	n.commitTransfer(7)
	block := n.Kestrel.GetBlock(1)
	query := func(ctx context.Context) ([]protocol.EncodedEvent, error) {
		return n.kestrel.sdk.DownloadBodies(ctx, block.Header, block.Events)
	}
	fuzzResponses[*proofrelayv1.GetEventBodiesResponse](f, n, query, requireSameResult)
}
