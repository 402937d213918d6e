package relayer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

// This file finds a fork that happened while no relayer watched, from what it left in the host's state: a
// root in the light client, or a receipt. Only the host's blocks have the header that the evidence needs.

// ErrForked means that a ledger has accepted a header that is not in its counterparty's chain.
var ErrForked = errors.New("the counterparty has forked")

const (
	// rootComparisonCount endpoints must serve a root, since the first may be part of the fork.
	rootComparisonCount = 2
	concurrentRequests  = 16
	confirmationTimeout = 5 * time.Second
	// slotReleaseDelay is how long a root counts toward concurrentRequests after an endpoint has answered out_of_range.
	slotReleaseDelay = time.Second
	// searchInterval separates searches of the whole history, which a lying endpoint can make fail.
	searchInterval = 10 * time.Minute
)

// findStateConflict returns an ErrForked that names a conflict, or nil. An incomplete check repeats the previous result.
func (f *forkDetector) findStateConflict(ctx context.Context, view observer.View) error {
	var listedConflicts []protocol.BatchID
	for _, receipt := range view.Inbound.ListConflictingReceipts() {
		listedConflicts = append(listedConflicts, receipt.BatchID)
	}
	// A routine check costs one request, to an endpoint whose listing can only prompt the full check. Such a listing
	// decides neither Options.Once nor the end of a conflict.
	isExhaustive := f.needsExhaustiveCheck || f.getConflict() != nil
	if !isExhaustive && len(listedConflicts) == 0 {
		request := upstream.Request[[]protocol.VerifiedRoot]{Preferred: f.hostRotation.SelectNext(), Send: upstream.ListClaimedRoots}
		if roots, _, err := upstream.Call(ctx, f.host.Pool, request); err != nil || f.compareListedRoots(ctx, view.Counterparty.Height, roots) == nil {
			return nil // The next check asks another endpoint.
		}
	}
	lightClient, _, err := getLightClient(ctx, f.host.Pool.Ledger)
	if lightClient != nil {
		err = f.findProvenConflict(ctx, lightClient, listedConflicts, isExhaustive)
	} else if err == nil {
		err = f.findListedConflict(ctx, view, listedConflicts, isExhaustive)
	}
	if err != nil && !errors.Is(err, ErrForked) {
		if f.needsExhaustiveCheck && ctx.Err() == nil {
			f.sender.logger.Warn("the fork check is incomplete, and will be repeated", "error", err)
		}
		return f.getConflict()
	}
	f.needsExhaustiveCheck = false
	return err
}

// findListedConflict is findProvenConflict before version 4, when the light client has no proof. Its roots and its
// height then count only if more than a third of the endpoints list the same.
func (f *forkDetector) findListedConflict(ctx context.Context, view observer.View, listedConflicts []protocol.BatchID, isExhaustive bool) error {
	roots, err := f.host.Pool.ListVerifiedRoots(ctx, 0)
	if err != nil {
		return err
	}
	if conflict := f.compareListedRoots(ctx, view.Counterparty.Height, roots); conflict != nil {
		return conflict
	}
	getProofHeight := func(receiptHeight uint64) (uint64, error) {
		roots, err := f.host.Pool.ListVerifiedRoots(ctx, receiptHeight)
		return getHighestRootHeight(&protocol.LightClientState{Roots: roots}), err
	}
	if isExhaustive {
		return f.compareAllReceipts(ctx, getProofHeight)
	}
	return f.compareListedReceipts(ctx, listedConflicts, getProofHeight)
}

// compareListedRoots compares those of roots that the counterparty has reached with its headers.
func (f *forkDetector) compareListedRoots(ctx context.Context, counterpartyHeight uint64, roots []protocol.VerifiedRoot) error {
	maps.DeleteFunc(f.rootComparisons, func(root protocol.VerifiedRoot, _ int) bool {
		return len(f.rootComparisons) > 2*maxWatchedHeaders && !slices.Contains(roots, root)
	})
	pending := slices.DeleteFunc(slices.Clone(roots), func(root protocol.VerifiedRoot) bool {
		return f.rootComparisons[root] >= rootComparisonCount || root.Height == 0 || root.Height > counterpartyHeight
	})
	preferred := f.counterpartyRotation.SelectNext()
	results := make([]error, len(pending))
	var comparisons sync.WaitGroup
	runConcurrently(len(pending), func(index int) {
		slot, releaseSlot := context.WithCancel(ctx)
		comparisons.Go(func() {
			defer releaseSlot()
			results[index] = f.compareRoot(ctx, preferred, pending[index], releaseSlot)
		})
		<-slot.Done()
	})
	comparisons.Wait()
	var conflict error
	for index, root := range pending {
		switch err := results[index]; {
		case err == nil, connect.CodeOf(err) == connect.CodeOutOfRange: // Nobody has a pruned header.
			f.rootComparisons[root]++
		case errors.Is(err, ErrForked):
			conflict = cmp.Or(conflict, err)
		}
	}
	return conflict
}

// compareRoot calls releaseSlot if an endpoint has pruned the header. It still awaits a silent endpoint, which may
// have the header, but the timeouts of all roots then overlap.
func (f *forkDetector) compareRoot(ctx context.Context, preferred *upstream.Endpoint, accepted protocol.VerifiedRoot, releaseSlot func()) error {
	counterparty := f.host.Counterparty().Pool
	root, _, err := upstream.Call(ctx, counterparty, upstream.Request[protocol.Hash]{
		Timing:    endpoints.Timing{Latency: &f.latency},
		Preferred: preferred,
		Send: func(ctx context.Context, endpoint *upstream.Endpoint) (protocol.Hash, error) {
			served, err := transport.DownloadHeader(ctx, endpoint, accepted.Height)
			if connect.CodeOf(err) == connect.CodeOutOfRange {
				time.AfterFunc(slotReleaseDelay, releaseSlot)
			}
			if err != nil {
				return protocol.Hash{}, err
			}
			if served.Trailer.ProtocolRoot != accepted.ProtocolRoot {
				_, err = counterparty.Ledger.VerifyHeaderForRelay(ctx, endpoint.Endpoint, served.Encode())
			}
			return served.Trailer.ProtocolRoot, err
		},
	})
	if err != nil || root == accepted.ProtocolRoot {
		return err
	}
	return fmt.Errorf("%w: the light client has protocol_root %s at height %d, but its header has %s",
		ErrForked, accepted.ProtocolRoot, accepted.Height, root)
}

// compareListedReceipts checks the first receipt that one endpoint's listing shows to conflict. A receipt outlives the
// forged root.
func (f *forkDetector) compareListedReceipts(ctx context.Context, conflicts []protocol.BatchID, getProofHeight proofHeightFunc) error {
	if len(conflicts) == 0 {
		return nil
	}
	isSelected, err := f.selectStreams(ctx)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(conflicts, func(id protocol.BatchID) bool { return isSelected(id.StreamID) }); index >= 0 {
		return f.compareReceipt(ctx, conflicts[index], getProofHeight)
	}
	return nil
}

// selectStreams returns a filter of the streams in which a conflicting receipt shows a new fork. A version 1 receipt has
// no commitment, and the receipts of a fork that led to a recovery stay forever, in earlier epochs.
func (f *forkDetector) selectStreams(ctx context.Context) (func(streamID uint64) bool, error) {
	destination, err := f.host.Pool.Ledger.GetTip(ctx)
	if err != nil {
		return nil, err
	}
	source, err := f.host.Pool.Ledger.Counterparty().GetTip(ctx)
	if err != nil {
		return nil, err
	}
	epoch := protocol.ComputeEpoch(source.Trailer.RecoveryID, destination.Trailer.RecoveryID)
	return func(streamID uint64) bool {
		isCurrent := streamID == protocol.BuildStreamID(epoch, protocol.IsOrderedSharedStream(streamID))
		return protocol.IsSharedStream(streamID) && (isCurrent || destination.Trailer.RecoveryID.IsZero())
	}, nil
}

// confirmCondition reports whether holds is true for more than a third of the endpoints, so that a faulty
// one cannot decide it.
func confirmCondition(ctx context.Context, pool *upstream.Pool, holds condition) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	return pool.Confirm(ctx, func(ctx context.Context, endpoint *upstream.Endpoint) error {
		if !holds(ctx, endpoint) {
			return errors.New("not confirmed")
		}
		return nil
	})
}

// searchHistory reads the host's blocks backward until it finds a conflicting header. It returns nil at the
// end of the retained history.
func (f *forkDetector) searchHistory(ctx context.Context, view observer.View) *watchedHeader {
	const blocksPerStep = 16 * concurrentRequests
	for height := view.Host.Height; height > 0 && ctx.Err() == nil; height -= min(height, blocksPerStep) {
		found := make([]*watchedHeader, min(height, blocksPerStep))
		wasRead := make([]bool, len(found))
		runConcurrently(len(found), func(index int) {
			headers, err := f.readBlockHeaders(ctx, height-uint64(index))
			wasRead[index] = err == nil
			for _, header := range headers {
				if header.Height() <= view.Host.LightClient.GetRecoveryHeight() {
					continue
				}
				if conflicting, _ := f.findConflict(ctx, header.Header); conflicting != nil {
					found[index] = header
				}
			}
		})
		if header := cmp.Or(found...); header != nil || !slices.Contains(wasRead, true) {
			return header
		}
	}
	return nil
}

func runConcurrently(count int, run func(index int)) {
	var group errgroup.Group
	group.SetLimit(concurrentRequests)
	for index := range count {
		group.Go(func() error {
			run(index)
			return nil
		})
	}
	_ = group.Wait()
}
