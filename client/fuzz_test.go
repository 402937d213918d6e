package client_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/apiserver/apicodec"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// fuzzResponses makes every Kestrel validator answer with a mutation of the response of type R that
// query gets from an honest one. query must then refuse it with a verification error, or return a result that
// check accepts. A timeout is neither, and the honest response itself must be accepted.
func fuzzResponses[R proto.Message, T any](
	f *testing.F, n *testNetwork, query func(context.Context) (T, error), check func(t *testing.T, expected, actual T),
) {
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
		var err error
		alloctest.RequireAtMost(t, 8*(apicodec.FixedOverheadBytes+apicodec.OverheadPerWireByte*len(encoded)), func() {
			err = apicodec.Unmarshal(encoded, mutated)
		})
		if err != nil {
			return
		}
		n.hasServedBlocks.Store(false)
		injectFault(n.kestrel.validators, func(ctx context.Context, response proto.Message) error {
			switch response.(type) {
			case *proofrelayv1.GetBlockEventsResponse, *archiveResponse:
				n.hasServedBlocks.Store(true)
			}
			return replaceResponses(mutated)(ctx, response)
		})
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		actual, err := query(ctx)
		require.NoError(t, ctx.Err(), "the query did not end by itself")
		switch {
		case err == nil:
			check(t, expected, actual)
		case proto.Equal(mutated, seed):
			require.NoError(t, err)
		case !errors.Is(err, lightclient.ErrUntrustedValidators) && !errors.Is(err, lightclient.ErrWrongNetwork):
			require.ErrorIs(t, err, client.ErrUnavailable)
			require.NotContains(t, err.Error(), "deadline")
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
		return n.kestrel.sdk.GetStateEntry(ctx, protocol.BuildSendStateKey(streamID))
	}
	fuzzResponses[*proofrelayv1.GetStateProofResponse](f, n, query, requireSameResult)
}

func FuzzBlockEventsResponse(f *testing.F) {
	n := startNetworkOfSize(f, 4)
	n.commitDeposits()
	query := func(ctx context.Context) ([]*client.EncodedBlock, error) {
		return n.kestrel.sdk.GetEncodedBlocks(ctx, nil, 1, int(n.Kestrel.Height()))
	}
	fuzzResponses[*proofrelayv1.GetBlockEventsResponse](f, n, query, func(t *testing.T, expected, actual []*client.EncodedBlock) {
		require.NotEmpty(t, actual)
		for index, block := range actual {
			require.Equal(t, expected[index].Header.Hash(), block.Header.Hash())
			require.Equal(t, expected[index].Events, block.Events)
		}
	})
}

// fuzzStatus allows only the true status, or withheldState if the response proves nothing.
func fuzzStatus[R proto.Message](f *testing.F, withheldState client.State) {
	n := startNetworkOfSize(f, 4)
	reference := n.commitTogether(n.signTransfer(7), n.signTransfer(8, setTimeoutHeight(1)))[0]
	n.RelayUntilIdle()
	query := func(ctx context.Context) (*client.Status, error) { return n.kestrel.sdk.GetStatus(ctx, reference) }
	fuzzResponses[R](f, n, query, func(t *testing.T, expected, actual *client.Status) {
		if actual.State == client.StateAcknowledged && actual.Settled.Height == 0 {
			actual.Settled = expected.Settled // The deleted commitment proves the state without its block.
		}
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
	// If every validator claims to lack the validity window, the client reads those blocks and proves the absence itself.
	for range 2 {
		f.Add([]byte("\x10G"))
	}
	fuzzResponses[*proofrelayv1.GetTransactionResponse](f, n, query, func(t *testing.T, _, actual *client.Status) {
		isProvenByBlocks := actual.State == client.StateNotIncluded && n.hasServedBlocks.Load()
		require.Equal(t, isProvenByBlocks, actual.State.IsFinal(), "all attestations have the same signer")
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
