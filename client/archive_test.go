package client_test

import (
	"context"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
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

func TestGatewayWhoseProofFailsHasNotPruned(t *testing.T) {
	for _, proofErr := range []error{
		context.DeadlineExceeded, connect.NewError(connect.CodeResourceExhausted, nil), connect.NewError(connect.CodeInternal, nil),
	} {
		t.Run(proofErr.Error(), func(t *testing.T) {
			n := startNetwork(t)
			reference := n.commitTransfer(7)
			gateway := n.startMockGateway()
			gateway.transferProofErr = proofErr
			pruneHistory(append([]*testValidator{gateway.kestrel}, n.kestrel.validators...), n.Kestrel.Height())
			n.publishFirstBlocks()
			publishBlocksTo(gateway.listServers())
			n.openGatewayClient(gateway)

			status, err := n.kestrel.sdk.GetInclusion(n.ctx, reference)
			if err == nil {
				err = status.Cause
			}
			require.ErrorIs(t, err, client.ErrArchiveUnavailable)
			require.ErrorContains(t, err, "which may retain more blocks, has failed")
		})
	}
}

func TestLinkingContinuesAfterTheTimeoutOfItsQuery(t *testing.T) {
	n := startVersion3Network(t)
	n.Kestrel.CommitEmptyBlocks(4*layout.SegmentBlocks + 10)
	pruneHistory(n.kestrel.validators[:3], n.Kestrel.Height())
	n.replaceValidators(4)
	n.publishBlocks()
	// An attempt ends at its first request for a sealed segment that no earlier one has requested.
	newestName := layout.Blocks.FormatSegmentName(n.Kestrel.Height(), layout.SealedSuffix) // It is still partial.
	var requestedPaths sync.Map
	var cancelAttempt atomic.Pointer[context.CancelFunc]
	injectFault(n.kestrel.validators[3:], func(_ context.Context, response proto.Message) error {
		if file, _ := response.(*archiveResponse); strings.HasSuffix(file.GetValue(), layout.SealedSuffix) && !strings.HasSuffix(file.GetValue(), newestName) {
			if _, wasRequested := requestedPaths.LoadOrStore(file.GetValue(), true); !wasRequested {
				(*cancelAttempt.Load())()
				return context.Canceled
			}
		}
		return nil
	})

	var err error
	attemptCount := 0
	n.kestrel.sdk.RepeatWhileLinking(func() bool {
		ctx, cancel := context.WithCancel(n.ctx)
		defer cancel()
		cancelAttempt.Store(&cancel)
		attemptCount++
		_, err = n.kestrel.sdk.VerifyHeader(ctx, n.kestrel.sdk.Endpoints()[0], n.Kestrel.GetBlock(1).Header.Encode())
		return err == nil
	})
	require.NoError(t, err)
	require.Equal(t, 5, attemptCount)
}

func TestInclusionIsFoundWhenLinkingOutlastsItsTimeout(t *testing.T) {
	// The delays add up to more than the grace period of 3 s and the request's timeout of 10 s.
	const segmentCount, segmentDelay = 8, 2 * time.Second
	n := startVersion3Network(t)
	reference := n.commitTransfer(7)
	n.Kestrel.CommitEmptyBlocks(segmentCount * layout.SegmentBlocks)
	pruneHistory(n.kestrel.validators[:3], n.Kestrel.Height())
	n.replaceValidators(4)
	n.publishBlocks()
	var requestedPaths sync.Map
	injectFault(n.kestrel.validators[3:], func(ctx context.Context, response proto.Message) error {
		if file, _ := response.(*archiveResponse); strings.HasSuffix(file.GetValue(), layout.SealedSuffix) {
			if _, wasRequested := requestedPaths.LoadOrStore(file.GetValue(), true); !wasRequested {
				return delayResponses(segmentDelay)(ctx, response)
			}
		}
		return nil
	})

	// With a whole reference, a scan of the archive would find the transfer too.
	status, err := n.kestrel.sdk.GetInclusion(n.ctx, client.Reference{ID: reference.ID})
	require.NoError(t, err)
	require.NoError(t, status.Cause)
	require.Equal(t, client.StateSaved, status.State)
}

// verifyKestrelHeader verifies header as the answer of Kestrel's first validator.
func (n *testNetwork) verifyKestrelHeader(header *lightclient.Header) error {
	_, err := n.kestrel.sdk.VerifyHeader(n.ctx, n.kestrel.sdk.Endpoints()[0], header.Encode())
	return err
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

	n.addMirror(n.Kestrel)
	require.ErrorContains(t, n.verifyKestrelHeader(fork.GetBlock(1).Header), archive.ErrWrongBlock.Error()+" at height 1 ", "the later headers are genuine")
	require.NoError(t, n.verifyKestrelHeader(n.Kestrel.GetBlock(1).Header))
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
	// Every commit in the mirror names the finalized hash, but its header 2 names parent as the previous block.
	verifyAsParent := func(parent *lightclient.Header) error {
		mirrored, err := archivestore.Open(vfs.NewMem(), "archive", n.Kestrel.Parameters.Identity())
		require.NoError(t, err)
		for height := uint64(2); height <= n.Kestrel.Height(); height++ {
			header := *n.Kestrel.GetBlock(height).Header
			if height == 2 {
				header.Consensus.LastBlockID.Hash = parent.Commit.BlockID.Hash
			}
			require.NoError(t, mirrored.AppendEncoded(height, header.Encode(), n.Kestrel.GetBlock(height).Events))
		}
		mirror := httptest.NewServer(mirrored)
		defer mirror.Close()
		n.config.Ledgers[0].Archives = []string{mirror.URL}
		n.openClient()
		return n.verifyKestrelHeader(parent)
	}
	require.NoError(t, verifyAsParent(n.Kestrel.GetBlock(1).Header))
	err := verifyAsParent(fork.GetBlock(1).Header)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "no archive serves height 2")
}

func TestStatusOfAnArchivedTransferSaysThatItNeedsTheReference(t *testing.T) {
	n := startNetwork(t)
	reference := n.commitTransfer(7)
	n.pruneKestrel()
	n.addMirror(n.Kestrel)

	status := n.getStatus(client.Reference{ID: reference.ID})
	require.ErrorIs(t, status.Cause, client.ErrArchiveUnavailable)
	require.ErrorContains(t, status.Cause, "pass the transaction's reference")
	require.Equal(t, client.StateSaved, n.getStatus(reference).State)
}
