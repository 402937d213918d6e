package relayer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

// This file checks the host's state for a fork by proofs. From protocol version 4, the host proves the roots of its
// light client. At any version it proves its receipts. A non-existence proof names the next key, so the receipts can be
// enumerated, and an endpoint cannot hide one.
//
// A receipt shows a fork if the source never sent its batch. That can be judged only from a state of the source that is
// at least as new as the root that proved the batch. The host's proven light client bounds the height of that root, so
// a lagging endpoint can delay a check, but cannot cause an alarm.

// errLagging means that a proof is too old to decide a check.
var errLagging = errors.New("a proven state is older than the evidence to compare")

// getLightClient returns the proven light client of ledger and the height of its proof. It returns nil before version 4.
func getLightClient(ctx context.Context, ledger *chain.Ledger) (state *protocol.LightClientState, height uint64, err error) {
	entry, err := ledger.GetStateEntry(ctx, protocol.BuildLightClientKey())
	if err == nil && entry.Value != nil {
		state, err = protocol.DecodeLightClientState(entry.Value)
	}
	return state, entry.Height, err
}

// findProvenConflict returns an ErrForked, nil if there is no conflict, or why the check is incomplete. It enumerates
// the receipts if isExhaustive, and otherwise checks those of listedConflicts.
func (f *forkDetector) findProvenConflict(
	ctx context.Context, lightClient *protocol.LightClientState, listedConflicts []protocol.BatchID, isExhaustive bool,
) error {
	tip, err := f.host.Pool.Ledger.Counterparty().GetTip(ctx)
	if err != nil {
		return err
	}
	if conflict := f.compareListedRoots(ctx, tip.Height(), lightClient.Roots); conflict != nil {
		return conflict
	}
	getProofHeight := func(receiptHeight uint64) (uint64, error) {
		lightClient, height, err := getLightClient(ctx, f.host.Pool.Ledger)
		if err != nil || lightClient == nil || height < receiptHeight {
			return 0, cmp.Or(err, errLagging)
		}
		return getHighestRootHeight(lightClient), nil
	}
	if !isExhaustive {
		return f.compareListedReceipts(ctx, listedConflicts, getProofHeight)
	}
	if err := f.compareAllReceipts(ctx, getProofHeight); err != nil {
		return err
	}
	if height := getHighestRootHeight(lightClient); height > tip.Height() {
		return fmt.Errorf("%w: the light client has a root at height %d, but the counterparty's tip is %d", errLagging, height, tip.Height())
	}
	return nil
}

// getHighestRootHeight ignores the height of a recovery, which the counterparty need not have reached.
func getHighestRootHeight(lightClient *protocol.LightClientState) uint64 {
	if len(lightClient.Roots) == 0 {
		return 0
	}
	return lightClient.LatestHeight()
}

// proofHeightFunc returns an upper bound of the heights that proved the receipts of the host's state at receiptHeight.
type proofHeightFunc func(receiptHeight uint64) (uint64, error)

// compareAllReceipts applies compareReceipt to every receipt of the streams that selectStreams accepts, except those
// whose batches the source has deleted.
func (f *forkDetector) compareAllReceipts(ctx context.Context, getProofHeight proofHeightFunc) error {
	streamIDs, err := listStreamIDs(ctx, f.host.Pool.Ledger, protocol.KeyPrefixReceipt)
	if err != nil {
		return err
	}
	isSelected, err := f.selectStreams(ctx)
	if err != nil {
		return err
	}
	var failure error
	for _, streamID := range streamIDs {
		if isSelected(streamID) {
			failure = selectConflict(failure, f.compareStream(ctx, streamID, getProofHeight))
		}
	}
	return failure
}

// selectConflict returns the first ErrForked of results, or else their first error.
func selectConflict(results ...error) error {
	if index := slices.IndexFunc(results, func(err error) bool { return errors.Is(err, ErrForked) }); index >= 0 {
		return results[index]
	}
	return cmp.Or(results...)
}

func (f *forkDetector) compareStream(ctx context.Context, streamID uint64, getProofHeight proofHeightFunc) error {
	state, err := f.compareUnsentBatches(ctx, streamID, getProofHeight)
	if err != nil {
		return err
	}
	// One enumeration is sequential, so several share the batches in flight.
	segmentLength := (state.NextBatchIndex-state.SettledBelow)/concurrentRequests + 1
	results := make([]error, concurrentRequests)
	runConcurrently(len(results), func(index int) {
		start := protocol.BatchID{StreamID: streamID, BatchIndex: state.SettledBelow + uint64(index)*segmentLength}
		endIndex := min(start.BatchIndex+segmentLength, state.NextBatchIndex)
		for start.BatchIndex < endIndex && results[index] == nil {
			id, err := findBatchKey(ctx, f.host.Pool.Ledger, protocol.KeyPrefixReceipt, start)
			if id == nil || id.StreamID != streamID || id.BatchIndex >= endIndex {
				results[index] = err
				return
			}
			results[index] = f.compareReceipt(ctx, *id, getProofHeight)
			start.BatchIndex = id.BatchIndex + 1
		}
	})
	return selectConflict(results...)
}

// compareUnsentBatches returns a state of the source's stream for which the host has no receipt from NextBatchIndex on.
func (f *forkDetector) compareUnsentBatches(ctx context.Context, streamID uint64, getProofHeight proofHeightFunc) (protocol.SendState, error) {
	host := f.host.Pool.Ledger
	for {
		state, err := getSendState(ctx, host.Counterparty(), streamID)
		if err != nil {
			return state, err
		}
		id, err := findBatchKey(ctx, host, protocol.KeyPrefixReceipt, protocol.BatchID{StreamID: streamID, BatchIndex: state.NextBatchIndex})
		if id == nil || id.StreamID != streamID {
			return state, err
		}
		// Without a conflict, the source has sent that batch after state.
		if err := cmp.Or(f.compareReceipt(ctx, *id, getProofHeight), poll.Sleep(ctx, completionPollInterval)); err != nil {
			return state, err
		}
	}
}

// compareReceipt returns an ErrForked if the proven states show a receipt for id that answers a batch which the source
// never sent, nil if they do not, or why the check is incomplete.
func (f *forkDetector) compareReceipt(ctx context.Context, id protocol.BatchID, getProofHeight proofHeightFunc) error {
	stored, err := f.host.Pool.Ledger.GetStateEntry(ctx, protocol.BuildReceiptKey(id))
	if err != nil || stored.Value == nil {
		return err
	}
	receipt, err := protocol.DecodeReceipt(id.StreamID, stored.Value)
	if err != nil {
		return err
	}
	conflict := fmt.Errorf("%w: batch %d of stream %d was received with commitment %s, which it never sent",
		ErrForked, id.BatchIndex, id.StreamID, receipt.Commitment)
	source := f.host.Pool.Ledger.Counterparty()
	// A commitment never changes, so it decides at any height.
	commitment, err := source.GetStateEntry(ctx, protocol.BuildCommitmentKey(id))
	switch {
	case err != nil || bytes.Equal(commitment.Value, receipt.Commitment[:]):
		return err
	case commitment.Value != nil:
		return conflict
	}
	entry, err := source.GetStateEntry(ctx, protocol.BuildSendStateKey(id.StreamID))
	if err != nil {
		return err
	}
	// An absent stream has sent no batch.
	if state, _ := protocol.DecodeSendState(entry.Value); id.BatchIndex < state.NextBatchIndex {
		return nil
	}
	if proofHeight, err := getProofHeight(stored.Height); err != nil || entry.Height < proofHeight {
		return cmp.Or(err, errLagging)
	}
	return conflict
}
