package relayer

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/protocol"
)

// ErrUnsettled needs evidence of a held packet: one that the destination has declined or cannot take, and that no
// relay message could refund at the start of the run. The source's proven commitment binds the batch, which has the
// packet's timeout, and the destination's proven receipt shows that the packet is not credited. A batch that merely
// waits for a message has no such packet, however long it waits and whatever a listing says.

// maxHintAttemptCount keeps one validator's false listings from failing every check of many batches.
const maxHintAttemptCount = 4

// holdVerifier checks the batches of source below endIndexes. Any failed query makes a check fail; the caller repeats it.
type holdVerifier struct {
	source      *upstream.Pool
	destination *chunkSender
	endIndexes  map[uint64]uint64
	// destinationHeight is that of the start of the run.
	destinationHeight uint64
}

// verifyUnsettled reports whether a batch is left, and each stream that has one is held.
func (v *holdVerifier) verifyUnsettled(ctx context.Context) bool {
	version, err := v.source.Ledger.GetProtocolVersion(ctx)
	if err != nil {
		return false
	}
	streamIDs := slices.Sorted(maps.Keys(v.endIndexes))
	var hasUnsettled, isRefuted atomic.Bool
	runConcurrently(len(streamIDs), func(index int) {
		if isRefuted.Load() {
			return
		}
		streamID := streamIDs[index]
		switch state, err := getSendState(ctx, v.source.Ledger, streamID); {
		case err == nil && state.SettledBelow >= v.endIndexes[streamID]:
		case err == nil && v.verifyStream(ctx, version, streamID, state):
			hasUnsettled.Store(true)
		default:
			isRefuted.Store(true)
		}
	})
	return hasUnsettled.Load() && !isRefuted.Load()
}

// verifyStream reports whether the oldest batch of a stream is held, and no later one waits for a delivery or an
// acknowledgement. From version 3, a shared stream's state proves the latter. Otherwise each batch must be held.
func (v *holdVerifier) verifyStream(ctx context.Context, version protocol.Version, streamID uint64, state protocol.SendState) bool {
	endIndex := v.endIndexes[streamID]
	id := &protocol.BatchID{StreamID: streamID, BatchIndex: state.SettledBelow}
	if protocol.IsSharedStream(streamID) && version >= protocol.Version3 {
		return state.GetReceivedBelow(streamID) >= endIndex && v.verifyBatch(ctx, version, *id, state)
	}
	for id != nil && id.StreamID == streamID && id.BatchIndex < endIndex {
		if !v.verifyBatch(ctx, version, *id, state) {
			return false
		}
		next := protocol.BatchID{StreamID: streamID, BatchIndex: id.BatchIndex + 1}
		id, _ = findBatchKey(ctx, v.source.Ledger, protocol.KeyPrefixCommitment, next) // It fails only when ctx ends.
	}
	return ctx.Err() == nil
}

// verifyBatch reports whether the batch id is held. state is that of its stream.
func (v *holdVerifier) verifyBatch(ctx context.Context, version protocol.Version, id protocol.BatchID, state protocol.SendState) bool {
	sent, commitment, err := v.downloadBatch(ctx, id)
	if err != nil {
		return false
	}
	destination := v.destination.host.Ledger
	entry, err := destination.GetStateEntry(ctx, protocol.BuildReceiptKey(id))
	if err != nil {
		return false
	}
	isShared := protocol.IsSharedStream(id.StreamID)
	if entry.Value == nil {
		awaitsPrevious := sent.Batch.Ordered && id.BatchIndex > state.SettledBelow
		return !isShared && (awaitsPrevious || v.verifyBlocked(ctx, sent)) && v.hasHeldPacket(ctx, sent, nil, state)
	}
	if !isShared && version >= protocol.Version3 {
		tip, err := destination.GetTip(ctx)
		if err != nil || v.destinationHeight >= destination.Schedule().GetMaxDeclinedTimeoutHeight(id.StreamID, tip.Trailer.ActivationHeight) {
			return false
		}
	}
	receipt, _ := protocol.DecodeReceipt(id.StreamID, entry.Value) // The ledger encoded this proven value.
	if isShared && receipt.Commitment != commitment {
		receipt.Credited = nil // It answers a batch from the other side of a fork.
	}
	return v.hasHeldPacket(ctx, sent, receipt.Credited, state)
}

// downloadBatch returns the batch that the source's proven commitment binds. One endpoint's listing supplies only the
// height by which to ask for it.
func (v *holdVerifier) downloadBatch(ctx context.Context, id protocol.BatchID) (sent *protocol.BatchSent, commitment protocol.Hash, err error) {
	query := &proofrelayv1.ListOutgoingBatchesRequest{Start: &proofrelayv1.BatchPosition{StreamId: id.StreamID, BatchIndex: id.BatchIndex}, Limit: 1}
	for range maxHintAttemptCount {
		var sourceHeight uint64
		sourceHeight, _, err = upstream.Call(ctx, v.source, upstream.Request[uint64]{
			Send: func(ctx context.Context, endpoint *upstream.Endpoint) (uint64, error) {
				response, err := endpoint.Relay.ListOutgoingBatches(ctx, connect.NewRequest(query))
				if err != nil || len(response.Msg.GetBatches()) == 0 {
					return 0, err
				}
				return response.Msg.GetBatches()[0].GetSourceHeight(), nil
			},
		})
		if err == nil {
			sent, err = txquery.GetSentBatch(ctx, v.source.Ledger, sourceHeight, id, nil)
		}
		if err == nil {
			break
		}
	}
	if err != nil {
		return nil, commitment, err
	}
	commitment = sent.Batch.ComputeCommitment(v.source.Ledger.Route())
	entry, err := v.source.Ledger.GetStateEntry(ctx, protocol.BuildCommitmentKey(id))
	if err == nil && !bytes.Equal(entry.Value, commitment[:]) {
		err = errors.New("the source has no commitment to the batch")
	}
	return sent, commitment, err
}

// hasHeldPacket reports whether sent has a packet that is neither credited nor refundable.
func (v *holdVerifier) hasHeldPacket(ctx context.Context, sent *protocol.BatchSent, credited protocol.Bitmap, state protocol.SendState) bool {
	packets, err := sent.Batch.DecodePackets(sent.Packets)
	if err != nil {
		return false
	}
	// The first uncredited packet of an ordered channel decides for the later ones, which are refunded with it.
	isDecided := make(map[uint64]bool)
	for index, packet := range packets {
		if packet.IsCloseMarker() || credited.IsSet(index) || isDecided[packet.ChannelID] {
			continue
		}
		isDecided[packet.ChannelID] = sent.Batch.Ordered
		if packet.TimeoutHeight > v.destinationHeight && packet.Sequence < v.getClosedAt(ctx, &sent.Batch, packet.ChannelID, state) {
			return true
		}
	}
	return false
}

// getClosedAt returns the sequence from which a channel's packets are refunded without a timeout, or 0 if it is unknown.
func (v *holdVerifier) getClosedAt(ctx context.Context, batch *protocol.BatchHeader, channelID uint64, state protocol.SendState) uint64 {
	if !batch.Ordered {
		return math.MaxUint64
	}
	if !protocol.IsSharedStream(batch.StreamID) {
		return state.ClosedAt
	}
	entry, err := v.source.Ledger.GetStateEntry(ctx, protocol.BuildChannelKey(channelID))
	if err != nil {
		return 0
	}
	channel, _ := protocol.DecodeChannelState(entry.Value) // An absent channel has no unsettled packet.
	return channel.ClosedAt
}

// verifyBlocked reports whether the destination refuses a version 1 batch with credit_blocked, and proves a pause or an
// inflow limit that can explain it.
func (v *holdVerifier) verifyBlocked(ctx context.Context, sent *protocol.BatchSent) bool {
	destination := v.destination.host
	parameters, err := destination.Ledger.GetParameters(ctx)
	if err != nil {
		return false
	}
	isRestricted := false
	err = sent.Batch.ScanPackets(sent.Packets, func(_ int, packet protocol.Packet, _ []byte) {
		denom := parameters.FindDenom(v.source.Ledger.Route().ConvertDenom(packet.Denom))
		isRestricted = isRestricted || (denom != nil && (denom.Paused || !denom.FlowLimit.MaxInflow.IsZero()))
	})
	return err == nil && isRestricted && v.destination.blocked.isConfirmed(ctx, destination, sent.Batch.BatchID)
}
