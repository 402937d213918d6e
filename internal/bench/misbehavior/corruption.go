package misbehavior

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/protocol"
)

// uploadPartialBatches drops, repeats or splices packets within and across batches.
func (a *actor) uploadPartialBatches(ctx context.Context, view observer.View) {
	a.uploadAltered(ctx, view, selectSample(view.Inbound.ListDeliveries()), func(messages []transport.Message) {
		var batches [][]protocol.Packet
		for index := range messages {
			batches = append(batches, decodePackets(&messages[index]))
		}
		for index, packets := range batches {
			replacePackets(&messages[index], rearrangePackets(packets, batches[rand.IntN(len(batches))]))
		}
	})
}

// rearrangePackets returns a changed copy of packets. donor is the same or another batch.
func rearrangePackets(packets, donor []protocol.Packet) []protocol.Packet {
	index := rand.IntN(len(packets))
	dropped := slices.Concat(packets[:index], packets[index+1:])
	repeated := slices.Concat(packets[:index+1], packets[index:])
	rotated := slices.Concat(packets[index:], packets[:index])
	spliced := slices.Concat(packets[:index], donor[:min(len(donor), len(packets)-index)])
	// At least one of dropped and repeated remains.
	variants := slices.DeleteFunc([][]protocol.Packet{dropped, repeated, rotated, spliced}, func(variant []protocol.Packet) bool {
		return len(variant) == 0 || len(variant) > protocol.MaxBatchPackets || slices.Equal(variant, packets)
	})
	return variants[rand.IntN(len(variants))]
}

// uploadCorruptMessages alters proofs, proven values, channels, sequences, amounts and receivers.
func (a *actor) uploadCorruptMessages(ctx context.Context, view observer.View) {
	tasks := slices.Concat(view.Inbound.ListDeliveries(), view.Outbound.ListSettlements(), view.Inbound.ListPrunings())
	a.uploadAltered(ctx, view, selectSample(tasks), func(messages []transport.Message) {
		for index := range messages {
			corruptMessage(&messages[index])
		}
	})
}

func corruptMessage(message *transport.Message) {
	switch {
	case rand.IntN(3) == 0 || message.Kind == protocol.RelayTimeoutBatch:
		message.Proof = FlipRandomBit(message.Proof)
	case message.Kind == protocol.RelayAcknowledgeBatch:
		message.Receipt = FlipRandomBit(message.Receipt)
	case message.Kind == protocol.RelayPruneReceipts:
		message.SendState.SettledBelow++
	default:
		packets := decodePackets(message)
		switch packet := &packets[rand.IntN(len(packets))]; {
		case packet.InSharedStream && rand.IntN(4) == 0:
			packet.ChannelID++
		case packet.InSharedStream && rand.IntN(3) == 0:
			packet.Sequence++
		case rand.IntN(2) == 0:
			packet.Amount, _ = packet.Amount.Add(protocol.NewAmount(1_000_000))
		default:
			packet.Receiver = message.FeeReceiver
		}
		replacePackets(message, packets)
	}
}

// FlipRandomBit returns a copy of original, which must not be empty, that differs in one bit.
func FlipRandomBit(original []byte) []byte {
	altered := bytes.Clone(original)
	altered[rand.IntN(len(altered))] ^= 1 << rand.IntN(8)
	return altered
}

func decodePackets(message *transport.Message) []protocol.Packet {
	packets, _ := message.Batch.DecodePackets(message.Body) // The download verified the body.
	return packets
}

// replacePackets sets the body of a delivery. Half the time it makes the batch header match, so that
// only the commitment proof can expose the change.
func replacePackets(message *transport.Message, packets []protocol.Packet) {
	message.Body = nil
	for index := range packets {
		message.Body = protocol.AppendPacket(message.Body, &packets[index])
	}
	if rand.IntN(2) == 0 {
		message.Batch.PacketCount = len(packets)
		message.Batch.PacketsRoot, _ = message.Batch.ComputePacketsRoot(message.Body) // The body was just encoded.
	}
}
