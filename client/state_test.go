package client_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestStaleAnswerLosesAlthoughItArrivesFirst(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(1)
	n.Osprey.CommitEmptyBlocks(1)
	n.publishBlocks()
	reference := n.commitTransfer(7)
	publishBlocksTo(n.kestrel.validators[1:])
	injectFault(n.kestrel.validators[1:], delayResponses(50*time.Millisecond))

	balances, err := n.kestrel.sdk.GetBalances(n.ctx, senderKey.Address())
	require.NoError(t, err)
	require.Equal(t, client.Balances{Height: 2, Coins: n.Kestrel.State().GetBalances(senderKey.Address())}, balances)
	n.openClient()
	entry, err := n.kestrel.sdk.GetStateEntry(n.ctx, protocol.BuildCommitmentKey(protocol.BatchID{}))
	require.NoError(t, err)
	require.NotNil(t, entry.Value)
	n.openClient()
	require.Equal(t, client.StateSaved, n.getStatus(reference).State)
}

func TestBalancesAreNeverOlderThanAnEarlierAnswer(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(1)
	n.publishBlocks()
	reference := n.commitTransfer(7)
	foremost := n.kestrel.validators[:1]
	publishBlocksTo(foremost)
	status, err := n.kestrel.sdk.GetInclusion(n.ctx, reference)
	require.NoError(t, err)

	injectFault(foremost, delayResponses(100*time.Millisecond))
	balances, err := n.kestrel.sdk.GetBalances(n.ctx, senderKey.Address())
	require.NoError(t, err)
	require.Equal(t, status.Included.Height, balances.Height)

	injectFault(foremost, failWithCode(connect.CodeUnavailable))
	_, err = n.kestrel.sdk.GetBalances(n.ctx, senderKey.Address())
	require.ErrorIs(t, err, client.ErrUnavailable)
}

func TestForgedStateIsRefusedEvenFromEveryValidator(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(1)
	oldState := n.Kestrel.State()
	n.commitTransfer(7)
	n.publishBlocks()

	injectFault(n.kestrel.validators, editResponses(func(response *proofrelayv1.GetBalancesResponse) {
		response.Proof = oldState.ProveBalances(senderKey.Address())
	}))
	_, err := n.kestrel.sdk.GetBalances(n.ctx, senderKey.Address())
	require.ErrorContains(t, err, "invalid balance proof")

	key := protocol.BuildCommitmentKey(protocol.BatchID{})
	_, oldAbsence, err := oldState.Channels().ProveKey(key)
	require.NoError(t, err)
	_, otherAbsence, err := n.Kestrel.State().Channels().ProveKey(protocol.BuildCommitmentKey(protocol.BatchID{BatchIndex: 1}))
	require.NoError(t, err)
	for _, proof := range [][]byte{oldAbsence, otherAbsence, nil} {
		injectFault(n.kestrel.validators, editResponses(func(response *proofrelayv1.GetStateProofResponse) {
			response.Value, response.Proof = nil, proof
		}))
		_, err = n.kestrel.sdk.GetStateEntry(n.ctx, key)
		require.ErrorIs(t, err, client.ErrUnavailable)
	}
}

func TestUnprovenResponseFieldsAreIgnored(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(1)
	n.publishBlocks()
	injectFault(n.kestrel.validators, editResponses(func(response *proofrelayv1.GetBalancesResponse) {
		response.Height, response.Balances = 99, []*proofrelayv1.Coin{{Denom: "ukes", Amount: "5"}}
	}))

	balances, err := n.kestrel.sdk.GetBalances(n.ctx, protocol.Address{1})
	require.NoError(t, err)
	require.Equal(t, client.Balances{Height: 1}, balances)
	require.True(t, balances.GetAmount("ukes").IsZero())
}
