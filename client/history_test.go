package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// addMirror lists a mirror with all current blocks of source for Kestrel, and reopens the client. The mirror answers 404
// while the result is true.
func (n *testNetwork) addMirror(source *ledgertest.Ledger) (isEmpty *atomic.Bool) {
	node := startValidator(n.t, source, senderKey)
	node.publishBlocks()
	isEmpty = new(atomic.Bool)
	mirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isEmpty.Load() {
			http.NotFound(writer, request)
		} else {
			node.store.GetArchive().ServeHTTP(writer, request)
		}
	}))
	n.t.Cleanup(mirror.Close)
	n.config.Ledgers[0].Archives = append(n.config.Ledgers[0].Archives, mirror.URL)
	n.openClient()
	return isEmpty
}

// retireValidators replaces Kestrel's set, and pins the new one in the network file.
func (n *testNetwork) retireValidators() {
	n.replaceValidators(4)
	n.config.Ledgers[0].Validators = n.Kestrel.State().Validators()
}

// pruneKestrel publishes the blocks so that no validator of Kestrel has the current ones.
func (n *testNetwork) pruneKestrel() {
	pruneHistory(n.kestrel.validators, n.Kestrel.Height())
	n.publishFirstBlocks()
}

func (n *testNetwork) readDepositIDs() (ids []string, _ error) {
	for page, err := range n.kestrel.sdk.ReadDeposits(n.ctx, receiver, client.Cursor{}, n.Kestrel.Height()) {
		if err != nil {
			return ids, err
		}
		for _, deposit := range page.Deposits {
			ids = append(ids, deposit.ID)
		}
	}
	return ids, nil
}

func TestMirrorServesDepositsFromBeforeThePinnedSet(t *testing.T) {
	n := startNetwork(t)
	var expectedIDs []string
	for _, deposit := range n.commitDeposits() {
		expectedIDs = append(expectedIDs, deposit.ID)
	}
	n.retireValidators()
	n.pruneKestrel()
	isEmpty := n.addMirror(n.Kestrel)

	isEmpty.Store(true)
	ids, err := n.readDepositIDs()
	require.Empty(t, ids)
	require.ErrorIs(t, err, client.ErrArchiveUnavailable)
	require.NotErrorIs(t, err, client.ErrHistoryPruned)
	_, err = n.kestrel.sdk.FindOldestHeight(n.ctx)
	require.ErrorIs(t, err, client.ErrArchiveUnavailable)

	isEmpty.Store(false)
	ids, err = n.readDepositIDs()
	require.NoError(t, err)
	require.Equal(t, expectedIDs, ids)
	header, err := n.kestrel.sdk.GetHeader(n.ctx, 1)
	require.NoError(t, err)
	require.Equal(t, n.Kestrel.GetBlock(2).Header.Time(), header.CommitTime())
}

func TestMirrorOfRetiredKeysForgesNoDeposit(t *testing.T) {
	n := startNetwork(t)
	fork := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	commitDeposit(fork)
	fork.CommitEmptyBlocks(10)
	n.replaceValidators(4)
	n.pruneKestrel()

	n.addMirror(fork)
	ids, err := n.readDepositIDs()
	require.ErrorIs(t, err, client.ErrArchiveUnavailable)
	require.Empty(t, ids)

	n.addMirror(n.Kestrel)
	ids, err = n.readDepositIDs()
	require.NoError(t, err)
	require.Empty(t, ids)
}

func TestAccumulatorRefusesAHeaderOfRetiredKeys(t *testing.T) {
	n := startNetwork(t)
	fork := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	commitDeposit(fork)
	n.replaceValidators(4)
	n.pruneKestrel()
	n.addMirror(n.Kestrel)

	endpoint := n.kestrel.sdk.Endpoints()[0]
	_, err := n.kestrel.sdk.VerifyHeader(n.ctx, endpoint, fork.GetBlock(1).Header.Encode())
	require.ErrorContains(t, err, "finalized another block")
	_, err = n.kestrel.sdk.VerifyHeader(n.ctx, endpoint, n.Kestrel.GetBlock(1).Header.Encode())
	require.NoError(t, err)
}

func TestStatusIsReadFromAMirror(t *testing.T) {
	n := startNetwork(t)
	paid, expired := n.commitTransfer(7), n.newReference(n.signTransfer(8))
	n.RelayUntilIdle()
	n.Kestrel.CommitEmptyBlocks(int(expired.ValidUntilHeight))
	n.retireValidators()
	n.pruneKestrel()
	isEmpty := n.addMirror(n.Kestrel)

	isEmpty.Store(true)
	for _, reference := range []client.Reference{paid, expired, {ID: paid.ID}} {
		status := n.getStatus(reference)
		require.Equal(t, client.StateUnknown, status.State)
		require.ErrorIs(t, status.Cause, client.ErrArchiveUnavailable)
		require.False(t, status.HistoryIncomplete)
	}
	require.NoError(t, n.kestrel.sdk.QueryWait(n.ctx, paid), "a wait continues")

	isEmpty.Store(false)
	status := n.getStatus(paid)
	require.Equal(t, client.StateAcknowledged, status.State)
	require.NotZero(t, status.Settled.Height)
	require.Equal(t, client.StateNotIncluded, n.getStatus(expired).State)
}

func TestPaymentIDIsProvenFromAMirror(t *testing.T) {
	n := startNetwork(t)
	paid := n.Kestrel.SignPayment(0, "paid", n.Kestrel.BuildPayment(7))
	n.commitTogether(paid)
	n.Kestrel.CommitEmptyBlocks(3)
	n.pruneKestrel()
	isEmpty := n.addMirror(n.Kestrel)

	isEmpty.Store(true)
	_, err := n.kestrel.sdk.FindPayments(n.ctx, senderKey.Address(), searchedIDs)
	require.ErrorIs(t, err, client.ErrPaymentUnproven)

	isEmpty.Store(false)
	statuses, err := n.kestrel.sdk.FindPayments(n.ctx, senderKey.Address(), searchedIDs)
	require.NoError(t, err)
	require.Equal(t, paid.ID(), statuses[0].ID)
	require.EqualValues(t, 1, statuses[0].Included.Height)
}

func TestLongRangeIsReadFromSegments(t *testing.T) {
	n := startNetwork(t)
	const blockCount = 900
	n.Kestrel.CommitEmptyBlocks(blockCount)
	n.publishBlocks()
	var apiBlockCount atomic.Int64
	injectFault(n.kestrel.validators, editResponses(func(page *proofrelayv1.GetBlockEventsResponse) { apiBlockCount.Add(int64(len(page.GetBlocks()))) }))
	_, err := n.kestrel.sdk.GetTip(n.ctx)
	require.NoError(t, err)

	var height uint64
	for block, err := range n.kestrel.sdk.ReadEvents(n.ctx, 1, blockCount, protocol.EventBlockSummary) {
		require.NoError(t, err)
		height++
		require.Equal(t, n.Kestrel.GetBlock(height).Header.Hash(), block.Header.Hash())
		require.Len(t, block.Events, 1)
	}
	require.EqualValues(t, blockCount, height)
	require.Less(t, apiBlockCount.Load(), int64(blockCount*2/3))
}

func TestOldGapNeedsTheAnswerOfEveryMirror(t *testing.T) {
	n := startVersion3Network(t)
	n.commitDeposits()
	n.pruneKestrel()
	_, err := n.readDepositIDs()
	require.ErrorIs(t, err, client.ErrHistoryPruned)

	isEmpty := n.addMirror(n.Kestrel)
	ids, err := n.readDepositIDs()
	require.NoError(t, err)
	require.NotEmpty(t, ids)

	isEmpty.Store(true)
	_, err = n.readDepositIDs()
	require.ErrorIs(t, err, client.ErrArchiveUnavailable)
}

func TestEndpointsThatLackTheStateCannotDeclareAGap(t *testing.T) {
	n := startNetwork(t)
	n.commitDeposits()
	n.pruneKestrel()
	injectFault(n.kestrel.validators, func(ctx context.Context, response proto.Message) error {
		if _, isState := response.(*proofrelayv1.GetStateProofResponse); isState {
			return failWithCode(connect.CodeOutOfRange)(ctx, response)
		}
		return nil
	})
	_, err := n.readDepositIDs()
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NotErrorIs(t, err, client.ErrHistoryPruned)
}

// No quorum serves the block, and the gateway serves no later header, so only the accumulator can confirm it.
func TestSilentRetiredHostsHideNoTransferOfAGateway(t *testing.T) {
	n := startNetworkOfSize(t, 7)
	gateway := n.startMockGateway()
	reference := n.commitTransfer(7)
	n.commitValidatorSet(n.Kestrel.DeriveValidators(7, 4))
	n.pruneKestrel()
	publishBlocksTo(gateway.listServers())
	n.openGatewayClient(gateway)
	injectFault(n.kestrel.validators[4:], withholdResponses)
	injectFault(gateway.listServers(), replaceResponses(new(proofrelayv1.GetBlockEventsResponse)))

	status, err := n.kestrel.sdk.GetInclusion(n.ctx, client.Reference{ID: reference.ID})
	require.NoError(t, err)
	require.Equal(t, client.StateSaved, status.State)
}

// A gateway of release 0.3.0 refuses a block that it may still copy with this header. A client must not skip that block.
func TestRefusalWithAFailedUpstreamIsNoGap(t *testing.T) {
	n := startVersion3Network(t)
	n.commitDeposits()
	n.publishBlocks()
	injectFault(n.kestrel.validators, hideBlocks(1))
	_, err := n.readDepositIDs()
	require.ErrorIs(t, err, client.ErrHistoryPruned)

	injectFault(n.kestrel.validators[:1], func(ctx context.Context, response proto.Message) error {
		err := hideBlocks(1)(ctx, response)
		if refusal, isRefusal := errors.AsType[*connect.Error](err); isRefusal {
			refusal.Meta().Set("Proofrelay-Upstream-Failed", "true")
		}
		return err
	})
	_, err = n.readDepositIDs()
	require.ErrorIs(t, err, client.ErrArchiveUnavailable)
}
