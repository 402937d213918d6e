package relaystats

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	cmttypes "github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	inspectionInterval = 200 * time.Millisecond
	downloadTimeout    = 3 * time.Second
)

// blockEffects counts the state changes of one block, by the key of the relay message that makes
// them. Both settlement kinds count as RelayAcknowledgeBatch, because their events are alike.
type blockEffects struct {
	header *lightclient.Header
	counts map[protocol.RelayKey]int
}

// matchesItems reports whether an endpoint's answer has the items of the block.
func (e blockEffects) matchesItems(items [][]byte) bool {
	return bytes.Equal(cmttypes.ToTxs(items).Hash(), e.header.Consensus.DataHash)
}

func countEffects(events []protocol.Event) map[protocol.RelayKey]int {
	counts := make(map[protocol.RelayKey]int)
	addBatch := func(kind protocol.RelayKind, id protocol.BatchID, packetCount int) {
		// In an ordered shared stream, an empty receipt advances the stream, and its proof deletes the batch.
		if packetCount > 0 || protocol.IsOrderedSharedStream(id.StreamID) {
			counts[protocol.RelayKey{Kind: kind, StreamID: id.StreamID, Index: id.BatchIndex}]++
		}
	}
	for _, event := range events {
		switch event := event.(type) {
		case *protocol.BatchReceived:
			addBatch(protocol.RelayReceiveBatch, event.Batch.BatchID, event.Credited.Count())
		case *protocol.BatchSettled:
			addBatch(protocol.RelayAcknowledgeBatch, event.Batch.BatchID, event.Acknowledged.Count()+event.Refunded.Count())
		case *protocol.ReceiptsPruned:
			counts[protocol.RelayKey{Kind: protocol.RelayPruneReceipts, StreamID: event.StreamID}]++
		}
	}
	return counts
}

// itemTotals accumulates the items of one ledger's blocks.
type itemTotals struct {
	relayBytes, redundantCount uint64
	// includedHeaders holds the key of every header and of all evidence in earlier items.
	includedHeaders map[protocol.RelayKey]bool
}

// addItem counts one encoded block item. A relay message uses up one of effects, or is redundant.
func (t *itemTotals) addItem(encoded []byte, effects map[protocol.RelayKey]int) error {
	item, err := protocol.DecodeBlockItem(encoded)
	if err != nil || !item.Kind.IsRelay() {
		return err
	}
	message, err := protocol.DecodeRelayMessage(item.Envelope)
	if err != nil {
		return err
	}
	t.relayBytes += uint64(len(encoded) + item.Reference.Size)
	key := message.Key()
	if key.Kind == protocol.RelayTimeoutBatch {
		key.Kind = protocol.RelayAcknowledgeBatch
	}
	switch {
	case effects[key] > 0:
		effects[key]--
	case (key.Kind == protocol.RelayHeader || key.Kind == protocol.RelayEvidence) && !t.includedHeaders[key]:
		if t.includedHeaders == nil {
			t.includedHeaders = make(map[protocol.RelayKey]bool)
		}
		t.includedHeaders[key] = true
	default:
		t.redundantCount++
	}
	return nil
}

// InspectBlocks downloads and counts the items of each consumed block, until ctx ends. It is
// separate from ConsumeBlock so that an unreachable ledger does not delay the other's blocks.
func (c *Collector) InspectBlocks(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range c.ledgers {
		group.Go(func() error { return c.inspectLedger(ctx, &c.ledgers[index]) })
	}
	return group.Wait()
}

// HasInspected reports whether the items of a ledger's blocks up to height are counted.
func (c *Collector) HasInspected(ledgerIndex int, height uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := &c.ledgers[ledgerIndex]
	return uint64(len(state.history)-len(state.uninspected)) >= height
}

func (c *Collector) inspectLedger(ctx context.Context, state *ledgerState) error {
	endpoints := state.ledger.Endpoints()
	for endpointIndex := 0; ; {
		var effects blockEffects
		var block *connect.Response[proofrelayv1.GetBlockResponse]
		err := poll.WaitUntil(ctx, inspectionInterval, func() bool {
			if effects = c.peekUninspected(state); effects.header == nil {
				return false
			}
			requestCtx, cancel := context.WithTimeout(ctx, downloadTimeout)
			defer cancel()
			request := connect.NewRequest(&proofrelayv1.GetBlockRequest{Height: effects.header.Height()})
			var err error
			block, err = endpoints[endpointIndex].BlockService.GetBlock(requestCtx, request)
			isVerified := err == nil && effects.matchesItems(block.Msg.GetItems())
			if !isVerified {
				endpointIndex = (endpointIndex + 1) % len(endpoints)
			}
			return isVerified
		})
		if err != nil {
			return fmt.Errorf("download the blocks of ledger %s: %w", state.ledger.ID(), err)
		}
		if err := c.addItems(state, block.Msg, effects); err != nil {
			return fmt.Errorf("items of block %d of ledger %s: %w", effects.header.Height(), state.ledger.ID(), err)
		}
	}
}

// peekUninspected returns the oldest queued block, or one without a header.
func (c *Collector) peekUninspected(state *ledgerState) blockEffects {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(state.uninspected) == 0 {
		return blockEffects{}
	}
	return state.uninspected[0]
}

func (c *Collector) addItems(state *ledgerState, block *proofrelayv1.GetBlockResponse, effects blockEffects) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state.uninspected = state.uninspected[1:]
	for _, encoded := range block.GetItems() {
		if err := state.items.addItem(encoded, effects.counts); err != nil {
			return err
		}
	}
	return nil
}
