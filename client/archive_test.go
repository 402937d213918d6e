package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func (n *testNetwork) requireOutageOfArchive(reference client.Reference, archive []*testValidator) {
	require.Equal(n.t, client.StateAcknowledged, n.getStatus(reference).State)
	injectFault(archive, failWithCode(connect.CodeUnavailable))
	n.openClient()
	status := n.getStatus(reference)
	require.NotErrorIs(n.t, status.Cause, client.ErrHistoryPruned)
	require.ErrorIs(n.t, status.Cause, client.ErrUnavailable)
	require.ErrorContains(n.t, status.Cause, archive[0].address)
	require.False(n.t, status.HistoryIncomplete)
}

func TestInclusionAtAnUnreachableArchiveIsNotPruned(t *testing.T) {
	n := startNetwork(t)
	reference := n.commitTransfer(7)
	n.RelayUntilIdle()
	n.requireOutageOfArchive(reference, n.pruneAllButOneValidator())
}

func TestCreditAtAnUnreachableArchiveIsNotPruned(t *testing.T) {
	n := startVersion3Network(t)
	reference := n.commitTransfer(7)
	n.RelayUntilIdle()
	pruneHistory(n.osprey.validators[:3], n.Osprey.Height())
	n.publishFirstBlocks()
	firstHeight := n.Kestrel.Height()
	injectFault(n.kestrel.validators, func(ctx context.Context, response proto.Message) error {
		if events, isSearch := response.(*proofrelayv1.GetBatchEventsResponse); isSearch {
			proto.Reset(events)
			events.FirstHeight = firstHeight
		}
		return hideBlocks(2)(ctx, response)
	})
	n.requireOutageOfArchive(reference, n.osprey.validators[3:])
}

func TestOnlyArchiveIsUsableAfterSetTurnover(t *testing.T) {
	n := startNetwork(t)
	reference := n.commitTransfer(7)
	pruneHistory(n.kestrel.validators[1:], 1)
	n.replaceValidators(4)
	n.publishBlocks()

	status, err := n.kestrel.sdk.GetInclusion(n.ctx, reference)
	require.NoError(t, err)
	require.Equal(t, client.StateSaved, status.State)
}

func TestWaitEndsIfTheOnlyArchiveHasABlockBeforeThePinnedSet(t *testing.T) {
	n := startVersion3Network(t)
	reference := n.commitTransfer(7)
	pruneHistory(n.kestrel.validators[:3], 1)
	n.replaceValidators(4)
	n.config.Ledgers[0].Validators = n.Kestrel.State().Validators()
	n.Kestrel.CommitEmptyBlocks(int(reference.ValidUntilHeight))
	n.publishBlocks()
	n.openClient()
	injectFault(n.kestrel.validators, refuseArchive)

	status := n.getStatus(reference)
	require.Equal(t, client.StateUnknown, status.State)
	require.ErrorIs(t, status.Cause, lightclient.ErrUntrustedValidators)
	_, err := n.kestrel.sdk.Wait(n.ctx, reference, client.WaitOptions{})
	require.ErrorIs(t, err, lightclient.ErrUntrustedValidators)

	// An endpoint that has failed may retain a block that the network file can verify.
	injectFault(n.kestrel.validators[:1], failWithCode(connect.CodeUnavailable))
	n.openClient()
	status = n.getStatus(reference)
	require.ErrorIs(t, status.Cause, client.ErrArchiveUnavailable)
	require.ErrorContains(t, status.Cause, n.kestrel.validators[0].address)
	require.False(t, status.HistoryIncomplete)
}

func TestBlockOfTheOnlyArchiveIsVerifiedAfterTheGracePeriod(t *testing.T) {
	n := startNetwork(t)
	reference := n.commitTransfer(7)
	pruneHistory(n.kestrel.validators[:3], 1)
	n.replaceValidators(4)
	n.publishBlocks()
	injectFault(n.kestrel.validators[3:], func(ctx context.Context, response proto.Message) error {
		if _, isPage := response.(*proofrelayv1.GetBlockEventsResponse); isPage {
			return delayResponses(3500*time.Millisecond)(ctx, response)
		}
		return nil
	})

	status, err := n.kestrel.sdk.GetInclusion(n.ctx, reference)
	require.NoError(t, err)
	require.NoError(t, status.Cause)
	require.Equal(t, client.StateSaved, status.State)
}

func TestSlowArchiveIsAwaitedAfterTheGracePeriod(t *testing.T) {
	for name, testCase := range map[string]struct {
		prunedCount   int
		expectedState client.State
		expectedCause error
	}{
		"retained": {3, client.StateSaved, nil},
		"pruned":   {4, client.StateUnknown, client.ErrHistoryPruned},
	} {
		t.Run(name, func(t *testing.T) {
			n := startVersion3Network(t)
			reference := n.commitTransfer(7)
			pruneHistory(n.kestrel.validators[:testCase.prunedCount], n.Kestrel.Height())
			n.publishFirstBlocks()
			injectFault(n.kestrel.validators[3:], func(ctx context.Context, response proto.Message) error {
				if _, isLookup := response.(*proofrelayv1.GetTransactionResponse); isLookup {
					return delayResponses(4*time.Second)(ctx, response)
				}
				return nil
			})

			status, err := n.kestrel.sdk.GetInclusion(n.ctx, reference)
			require.NoError(t, err)
			require.ErrorIs(t, status.Cause, testCase.expectedCause)
			require.Equal(t, testCase.expectedState, status.State)
		})
	}
}

func TestGatewayWhoseProofTimesOutHasNotPruned(t *testing.T) {
	n := startNetwork(t)
	reference := n.commitTransfer(7)
	gateway := n.startMockGateway()
	gateway.transferProofErr = context.DeadlineExceeded
	pruneHistory(append([]*testValidator{gateway.kestrel}, n.kestrel.validators...), n.Kestrel.Height())
	n.publishFirstBlocks()
	publishBlocksTo(gateway.listServers())
	n.openGatewayClient(gateway)

	status, err := n.kestrel.sdk.GetInclusion(n.ctx, reference)
	if err == nil {
		err = status.Cause
	}
	require.ErrorIs(t, err, client.ErrArchiveUnavailable)
}

func TestLinkingContinuesAfterTheTimeoutOfItsQuery(t *testing.T) {
	n := startVersion3Network(t)
	reference := n.commitTransfer(7)
	n.Kestrel.CommitEmptyBlocks(apilimits.MaxBlocksPerPage + 10)
	pruneHistory(n.kestrel.validators[:3], n.Kestrel.Height())
	n.replaceValidators(4)
	n.publishBlocks()
	var hasWithheld atomic.Bool
	injectFault(n.kestrel.validators[3:], func(ctx context.Context, response proto.Message) error {
		page, isPage := response.(*proofrelayv1.GetBlockEventsResponse)
		if isPage && len(page.GetBlocks()) < apilimits.MaxBlocksPerPage && !hasWithheld.Swap(true) {
			return withholdResponses(ctx, response)
		}
		return nil
	})

	status, err := n.kestrel.sdk.GetInclusion(n.ctx, reference)
	require.NoError(t, err)
	require.Equal(t, client.StateSaved, status.State)
	require.True(t, hasWithheld.Load())
}

func TestOnlyArchiveForgesNoBlockWithRetiredKeys(t *testing.T) {
	n := startVersion3Network(t)
	fork := n.forkFirstValidator(ledgertest.Options{Version: protocol.Version3})
	commitDeposit(fork)
	fork.CommitEmptyBlocks(5)
	n.Kestrel.CommitEmptyBlocks(3)
	pruneHistory(n.kestrel.validators[1:], 3)
	n.replaceValidators(4)
	n.publishBlocks()
	_, err := n.kestrel.sdk.GetHeader(n.ctx, 1)
	require.ErrorIs(t, err, client.ErrUnavailable, "the later headers are forged too")

	injectFault(n.kestrel.validators[:1], editResponses(func(page *proofrelayv1.GetBlockEventsResponse) {
		for _, block := range page.GetBlocks() {
			block.Header = n.Kestrel.GetBlock(block.GetHeight()).Header.Encode()
		}
	}))
	_, err = n.kestrel.sdk.VerifyHeader(n.ctx, n.kestrel.sdk.Endpoints()[0], fork.GetBlock(1).Header.Encode())
	require.ErrorContains(t, err, "the finalized block has hash", "the later headers are genuine")
}

func TestOnlyArchiveForgesNoParentHash(t *testing.T) {
	n := startVersion3Network(t)
	fork := n.forkFirstValidator(ledgertest.Options{Version: protocol.Version3})
	commitDeposit(fork)
	fork.CommitEmptyBlocks(5)
	n.Kestrel.CommitEmptyBlocks(3)
	pruneHistory(n.kestrel.validators[1:], 3)
	n.replaceValidators(4)
	n.publishBlocks()
	forged := fork.GetBlock(1).Header
	// Every commit names the finalized hash, but header 2 names the forged block as its parent.
	injectFault(n.kestrel.validators[:1], editResponses(func(page *proofrelayv1.GetBlockEventsResponse) {
		for _, block := range page.GetBlocks() {
			header := *n.Kestrel.GetBlock(block.GetHeight()).Header
			if header.Height() == 2 {
				header.Consensus.LastBlockID = forged.Commit.BlockID
			}
			block.Header = header.Encode()
		}
	}))
	_, err := n.kestrel.sdk.VerifyHeader(n.ctx, n.kestrel.sdk.Endpoints()[0], forged.Encode())
	require.ErrorContains(t, err, "block 2 has hash")
}
