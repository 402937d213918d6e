package relayer

import (
	"bytes"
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

// findStateConflict returns an ErrForked that names a proven conflict, or nil.
func (f *forkDetector) findStateConflict(ctx context.Context, view observer.View) error {
	if err := f.compareRoots(ctx, view); err != nil {
		return err
	}
	return f.compareReceipts(ctx, view)
}

// compareRoots compares every root that the light client retains with the counterparty's header. A conflict, and its
// end, follow only from a listing that more than a third of the endpoints give.
func (f *forkDetector) compareRoots(ctx context.Context, view observer.View) error {
	if !f.needsAgreedRoots && f.getConflict() == nil {
		request := upstream.Request[[]upstream.VerifiedRoot]{Preferred: f.hostRotation.SelectNext(), Send: upstream.ListClaimedRoots}
		if roots, _, err := upstream.Call(ctx, f.host.Pool, request); err != nil || f.compareListedRoots(ctx, view, roots) == nil {
			return nil // The next check asks another endpoint.
		}
	}
	roots, err := f.host.Pool.ListVerifiedRoots(ctx, 0)
	if err != nil && connect.CodeOf(err) != connect.CodeUnimplemented {
		return f.getConflict()
	}
	f.needsAgreedRoots = false
	return f.compareListedRoots(ctx, view, roots)
}

func (f *forkDetector) compareListedRoots(ctx context.Context, view observer.View, roots []upstream.VerifiedRoot) error {
	maps.DeleteFunc(f.rootComparisons, func(root upstream.VerifiedRoot, _ int) bool {
		return len(f.rootComparisons) > 2*maxWatchedHeaders && !slices.Contains(roots, root)
	})
	pending := slices.DeleteFunc(roots, func(root upstream.VerifiedRoot) bool {
		return f.rootComparisons[root] >= rootComparisonCount || root.Height == 0 || root.Height > view.Counterparty.Height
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
func (f *forkDetector) compareRoot(ctx context.Context, preferred *upstream.Endpoint, accepted upstream.VerifiedRoot, releaseSlot func()) error {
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
			if served.Trailer.ProtocolRoot != accepted.Root {
				_, err = counterparty.Ledger.VerifyHeaderForRelay(ctx, endpoint.Endpoint, served.Encode())
			}
			return served.Trailer.ProtocolRoot, err
		},
	})
	if err != nil || root == accepted.Root {
		return err
	}
	return fmt.Errorf("%w: the light client has protocol_root %s at height %d, but its header has %s",
		ErrForked, accepted.Root, accepted.Height, root)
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
	epoch, isRecovered, err := f.getInboundEpoch(ctx)
	if err != nil {
		return f.getConflict()
	}
	if isRecovered {
		// The receipts of the fork that led to the recovery stay forever, in earlier epochs.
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

// getInboundEpoch also reports whether the host has recovered its light client.
func (f *forkDetector) getInboundEpoch(ctx context.Context) (epoch uint64, isRecovered bool, err error) {
	destination, err := f.host.Pool.Ledger.GetTip(ctx)
	if err != nil {
		return 0, false, err
	}
	source, err := f.host.Pool.Ledger.Counterparty().GetTip(ctx)
	if err != nil {
		return 0, false, err
	}
	return protocol.ComputeEpoch(source.Trailer.RecoveryID, destination.Trailer.RecoveryID), !destination.Trailer.RecoveryID.IsZero(), nil
}

// isReceiptContradicted reports whether the proven states of both ledgers confirm the conflict of a listed receipt. The
// receipt's batch was proven at or below proofHeight.
func (f *forkDetector) isReceiptContradicted(ctx context.Context, receipt *plan.Receipt, proofHeight uint64) bool {
	entry, err := f.host.Pool.Ledger.GetStateEntry(ctx, protocol.BuildReceiptKey(receipt.BatchID))
	if err != nil || entry.Value == nil {
		return false
	}
	if proven, err := protocol.DecodeReceipt(receipt.StreamID, entry.Value); err != nil || proven.Commitment != receipt.Commitment {
		return false
	}
	source := f.host.Pool.Ledger.Counterparty()
	if entry, err = source.GetStateEntry(ctx, protocol.BuildSendStateKey(receipt.StreamID)); err != nil || entry.Height < proofHeight {
		return false
	}
	state, _ := protocol.DecodeSendState(entry.Value) // An absent stream has sent no batch.
	if receipt.BatchIndex >= state.NextBatchIndex {
		return true
	}
	entry, err = source.GetStateEntry(ctx, protocol.BuildCommitmentKey(receipt.BatchID))
	return err == nil && entry.Value != nil && !bytes.Equal(entry.Value, receipt.Commitment[:])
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
