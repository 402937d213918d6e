package relayer

import (
	"context"
	"encoding/binary"

	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

// The functions of this file read proven state. They repeat a failed query, and so fail only when ctx ends.

// findBatchKey returns the first batch from start on that has a key with prefix, or nil.
func findBatchKey(ctx context.Context, ledger *chain.Ledger, prefix byte, start protocol.BatchID) (id *protocol.BatchID, err error) {
	startKey := protocol.BuildStateKey(prefix, start.StreamID, start.BatchIndex)
	err = poll.WaitUntil(ctx, completionPollInterval, func() bool {
		key, _, err := ledger.FindStateEntry(ctx, startKey)
		if len(key) == len(startKey) && key[0] == prefix {
			id = &protocol.BatchID{StreamID: binary.BigEndian.Uint64(key[1:]), BatchIndex: binary.BigEndian.Uint64(key[9:])}
		}
		return err == nil
	})
	return id, err
}

// getSendState returns the zero state for an absent stream, which has sent no batch.
func getSendState(ctx context.Context, source *chain.Ledger, streamID uint64) (state protocol.SendState, err error) {
	err = poll.WaitUntil(ctx, completionPollInterval, func() bool {
		entry, err := source.GetStateEntry(ctx, protocol.BuildSendStateKey(streamID))
		state, _ = protocol.DecodeSendState(entry.Value)
		return err == nil
	})
	return state, err
}

// listStreamIDs returns the streams that have a batch key with prefix on ledger.
func listStreamIDs(ctx context.Context, ledger *chain.Ledger, prefix byte) (streamIDs []uint64, err error) {
	for streamID := uint64(0); ; {
		id, err := findBatchKey(ctx, ledger, prefix, protocol.BatchID{StreamID: streamID})
		if id == nil {
			return streamIDs, err
		}
		streamIDs = append(streamIDs, id.StreamID)
		streamID = id.StreamID + 1
	}
}

// listSendStates returns, by stream ID, the source's state of each stream that has a batch key with prefix on ledger.
func listSendStates(ctx context.Context, ledger *chain.Ledger, prefix byte, source *chain.Ledger) (map[uint64]protocol.SendState, error) {
	streamIDs, err := listStreamIDs(ctx, ledger, prefix)
	if err != nil {
		return nil, err
	}
	results := make([]protocol.SendState, len(streamIDs))
	runConcurrently(len(streamIDs), func(index int) {
		results[index], _ = getSendState(ctx, source, streamIDs[index]) // It fails only when ctx ends.
	})
	states := make(map[uint64]protocol.SendState, len(streamIDs))
	for index, streamID := range streamIDs {
		states[streamID] = results[index]
	}
	return states, context.Cause(ctx)
}

// listEndIndexes returns, by stream ID, the next batch index of each stream of source that has a batch in flight.
func listEndIndexes(ctx context.Context, source *chain.Ledger) (map[uint64]uint64, error) {
	states, err := listSendStates(ctx, source, protocol.KeyPrefixCommitment, source)
	endIndexes := make(map[uint64]uint64, len(states))
	for streamID, state := range states {
		endIndexes[streamID] = state.NextBatchIndex
	}
	return endIndexes, err
}

// waitForDeletion returns once ledger has no batch key with prefix below the endIndexes of its stream.
func waitForDeletion(ctx context.Context, ledger *chain.Ledger, prefix byte, endIndexes map[uint64]uint64) error {
	var start protocol.BatchID
	return poll.RepeatStep(ctx, completionPollInterval, func() (bool, error) {
		for {
			id, err := findBatchKey(ctx, ledger, prefix, start)
			if id == nil {
				return true, err
			}
			if id.BatchIndex < endIndexes[id.StreamID] {
				return false, nil
			}
			start.StreamID = id.StreamID + 1
		}
	})
}

// waitForPruning returns once destination has no receipt that the source's settled_below has passed by now. A declined
// packet holds that watermark back until its timeout, and it never passes a receipt that a fork left.
func waitForPruning(ctx context.Context, destination *chain.Ledger) error {
	states, err := listSendStates(ctx, destination, protocol.KeyPrefixReceipt, destination.Counterparty())
	if err != nil {
		return err
	}
	endIndexes := make(map[uint64]uint64, len(states))
	for streamID, state := range states {
		endIndexes[streamID] = state.SettledBelow
	}
	return waitForDeletion(ctx, destination, protocol.KeyPrefixReceipt, endIndexes)
}
