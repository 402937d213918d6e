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

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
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

type verifiedRoot struct {
	height uint64
	root   protocol.Hash
}

// findStateConflict returns an ErrForked that names a proven conflict, or nil.
func (f *forkDetector) findStateConflict(ctx context.Context, view observer.View) error {
	if err := f.compareRoots(ctx, view); err != nil {
		return err
	}
	return f.compareReceipts(ctx, view)
}

func listRoots(ctx context.Context, endpoint *upstream.Endpoint) (roots []verifiedRoot, err error) {
	response, err := endpoint.Relay.ListVerifiedRoots(ctx, connect.NewRequest(new(proofrelayv1.ListVerifiedRootsRequest)))
	if err != nil {
		return nil, err
	}
	for _, listed := range response.Msg.GetRoots() {
		if len(roots) == maxWatchedHeaders || len(listed.GetProtocolRoot()) != protocol.HashSize {
			return nil, fmt.Errorf("expected at most %d roots of %d bytes", maxWatchedHeaders, protocol.HashSize)
		}
		roots = append(roots, verifiedRoot{height: listed.GetHeight(), root: protocol.Hash(listed.GetProtocolRoot())})
	}
	return roots, nil
}

// compareRoots compares every root that the light client retains with the counterparty's header.
func (f *forkDetector) compareRoots(ctx context.Context, view observer.View) error {
	roots, _, err := upstream.Call(ctx, f.host.Pool, upstream.Request[[]verifiedRoot]{Preferred: f.hostRotation.SelectNext(), Send: listRoots})
	if err != nil {
		return f.getConflict()
	}
	maps.DeleteFunc(f.rootComparisons, func(root verifiedRoot, _ int) bool {
		return len(f.rootComparisons) > 2*maxWatchedHeaders && !slices.Contains(roots, root)
	})
	pending := slices.DeleteFunc(roots, func(root verifiedRoot) bool {
		return f.rootComparisons[root] >= rootComparisonCount || root.height == 0 || root.height > view.Counterparty.Height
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
		case !errors.Is(err, ErrForked) || conflict != nil:
		case f.isRootRetained(ctx, root):
			conflict = err
		default:
			return nil // The endpoint invented the root. The next check asks another.
		}
	}
	return conflict
}

// compareRoot calls releaseSlot if an endpoint has pruned the header. It still awaits a silent endpoint, which may
// have the header, but the timeouts of all roots then overlap.
func (f *forkDetector) compareRoot(ctx context.Context, preferred *upstream.Endpoint, accepted verifiedRoot, releaseSlot func()) error {
	counterparty := f.host.Counterparty().Pool
	root, _, err := upstream.Call(ctx, counterparty, upstream.Request[protocol.Hash]{
		Timing:    endpoints.Timing{Latency: &f.latency},
		Preferred: preferred,
		Send: func(ctx context.Context, endpoint *upstream.Endpoint) (protocol.Hash, error) {
			served, err := transport.DownloadHeader(ctx, endpoint, accepted.height)
			if connect.CodeOf(err) == connect.CodeOutOfRange {
				time.AfterFunc(slotReleaseDelay, releaseSlot)
			}
			if err != nil {
				return protocol.Hash{}, err
			}
			if served.Trailer.ProtocolRoot != accepted.root {
				_, err = counterparty.Ledger.VerifyHeaderForRelay(ctx, endpoint.Endpoint, served.Encode())
			}
			return served.Trailer.ProtocolRoot, err
		},
	})
	if err != nil || root == accepted.root {
		return err
	}
	return fmt.Errorf("%w: the light client has protocol_root %s at height %d, but its header has %s",
		ErrForked, accepted.root, accepted.height, root)
}

func (f *forkDetector) isRootRetained(ctx context.Context, root verifiedRoot) bool {
	return confirmCondition(ctx, f.host.Pool, func(ctx context.Context, endpoint *upstream.Endpoint) bool {
		roots, _ := listRoots(ctx, endpoint)
		return slices.Contains(roots, root)
	})
}

// compareReceipts finds the receipt of a batch that the counterparty never sent. It outlives the forged root.
func (f *forkDetector) compareReceipts(ctx context.Context, view observer.View) error {
	conflicts := view.Inbound.ListConflictingReceipts()
	if len(conflicts) == 0 {
		return nil
	}
	if view.Counterparty.Height < view.Host.LightClient.GetLatestHeight() {
		return f.getConflict() // The listing of batches is older than a receipt's proof.
	}
	if view.Host.LightClient.GetRecoveryHeight() > 0 {
		// The receipts of the fork that led to the recovery stay forever, in earlier epochs.
		epoch, err := f.getInboundEpoch(ctx)
		if err != nil {
			return f.getConflict()
		}
		conflicts = slices.DeleteFunc(conflicts, func(receipt plan.Receipt) bool {
			return receipt.StreamID != protocol.BuildStreamID(epoch, protocol.IsOrderedSharedStream(receipt.StreamID))
		})
	}
	if len(conflicts) == 0 || !f.isReceiptContradicted(ctx, &conflicts[0], view.Host.LightClient.GetLatestHeight()) {
		return nil
	}
	return fmt.Errorf("%w: batch %d of stream %d was received with commitment %s, which it never sent",
		ErrForked, conflicts[0].BatchIndex, conflicts[0].StreamID, conflicts[0].Commitment)
}

func (f *forkDetector) getInboundEpoch(ctx context.Context) (uint64, error) {
	destination, err := f.host.Pool.Ledger.GetTip(ctx)
	if err != nil {
		return 0, err
	}
	source, err := f.host.Pool.Ledger.Counterparty().GetTip(ctx)
	if err != nil {
		return 0, err
	}
	return protocol.ComputeEpoch(source.Trailer.RecoveryID, destination.Trailer.RecoveryID), nil
}

// isReceiptContradicted asks both ledgers. The receipt's batch was proven at or below proofHeight.
func (f *forkDetector) isReceiptContradicted(ctx context.Context, receipt *plan.Receipt, proofHeight uint64) bool {
	hasReceipt := func(ctx context.Context, endpoint *upstream.Endpoint) bool {
		start := &proofrelayv1.BatchPosition{StreamId: receipt.StreamID, BatchIndex: receipt.BatchIndex}
		page, err := endpoint.Relay.ListReceipts(ctx, connect.NewRequest(&proofrelayv1.ListReceiptsRequest{Start: start, Limit: 1}))
		if err != nil || len(page.Msg.GetReceipts()) == 0 {
			return false
		}
		listed, err := plan.NewReceipt(page.Msg.GetReceipts()[0], nil)
		return err == nil && listed.BatchID == receipt.BatchID && listed.Commitment == receipt.Commitment
	}
	lacksBatch := func(ctx context.Context, endpoint *upstream.Endpoint) bool {
		notice, err := endpoint.Service.WaitForBlock(ctx, connect.NewRequest(new(proofrelayv1.WaitForBlockRequest)))
		if err != nil || notice.Msg.GetHeight() < proofHeight {
			return false
		}
		batches, err := observer.ListLatestBatches(ctx, endpoint, receipt.BatchID)
		return err == nil && batches.Contradicts(receipt)
	}
	return confirmCondition(ctx, f.host.Pool, hasReceipt) && confirmCondition(ctx, f.host.Counterparty().Pool, lacksBatch)
}

// confirmCondition reports whether holds is true for more than a third of the endpoints, so that a faulty
// one can neither raise an alarm nor start a search.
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
