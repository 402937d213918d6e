package client_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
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
	entry, err := n.kestrel.sdk.GetStateEntry(n.ctx, protocol.BuildCommitmentKey(protocol.BatchID{StreamID: streamID}))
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

	key := protocol.BuildCommitmentKey(protocol.BatchID{StreamID: streamID})
	_, oldAbsence, err := oldState.Channels().ProveKey(key)
	require.NoError(t, err)
	_, otherAbsence, err := n.Kestrel.State().Channels().ProveKey(protocol.BuildCommitmentKey(protocol.BatchID{StreamID: streamID, BatchIndex: 1}))
	require.NoError(t, err)
	for _, proof := range [][]byte{oldAbsence, otherAbsence, nil} {
		injectFault(n.kestrel.validators, editResponses(func(response *proofrelayv1.GetStateProofResponse) {
			response.Value = nil
			response.Proof = proof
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
		response.Height = 99
		response.Balances = []*proofrelayv1.Coin{{Denom: "ukes", Amount: "5"}}
	}))

	balances, err := n.kestrel.sdk.GetBalances(n.ctx, protocol.Address{1})
	require.NoError(t, err)
	require.Equal(t, client.Balances{Height: 1}, balances)
	require.True(t, balances.GetAmount("ukes").IsZero())
}

func TestManyBalancesShareOneHeightWhileBlocksArrive(t *testing.T) {
	t.Parallel()
	addresses := append(generateAddresses(3000), senderKey.Address(), protocol.Address{1})
	n := startNetworkWith(t, ledgertest.Options{ExtraAddresses: addresses[:3000]})
	n.publishFirstBlocks()
	var mutex sync.Mutex
	injectFault(n.kestrel.validators, editResponses(func(*proofrelayv1.GetBalanceProofsResponse) {
		mutex.Lock()
		defer mutex.Unlock()
		if n.Kestrel.Height() == 1 {
			n.commitTransfer(7)
			n.publishBlocks()
		}
	}))

	balances, err := n.kestrel.sdk.GetManyBalances(n.ctx, addresses)
	require.NoError(t, err)
	require.Len(t, balances, len(addresses))
	height := balances[0].Height
	for index, address := range addresses {
		require.Equal(t, client.Balances{Height: height, Coins: n.Kestrel.GetBlock(height).State.GetBalances(address)}, balances[index])
	}

	injectFault(n.kestrel.validators, editResponses(func(response *proofrelayv1.GetBalanceProofsResponse) { slices.Reverse(response.Proofs) }))
	_, err = n.kestrel.sdk.GetManyBalances(n.ctx, addresses)
	require.ErrorContains(t, err, "invalid balance proof")
}

// Anyone can enlarge a proof, by paying many denoms to addresses next to the proven one.
func TestManyBalancesArriveWhenAPageOfProofsExceedsTheResponseLimit(t *testing.T) {
	t.Parallel()
	addresses := generateAddresses(1024)
	n := startNetworkWith(t, ledgertest.Options{ExtraAddresses: addresses})
	n.publishFirstBlocks()
	injectFault(n.kestrel.validators, editResponses(func(response *proofrelayv1.GetBalanceProofsResponse) {
		const unknownField, paddingPerProof = 100, 17 << 10
		tag := protowire.AppendTag(nil, unknownField, protowire.BytesType)
		response.ProtoReflect().SetUnknown(protowire.AppendBytes(tag, make([]byte, paddingPerProof*len(response.GetProofs()))))
	}))

	balances, err := n.kestrel.sdk.GetManyBalances(n.ctx, addresses)
	require.NoError(t, err)
	for index, address := range addresses {
		require.Equal(t, n.Kestrel.GetBlock(1).State.GetBalances(address), balances[index].Coins)
	}
}
