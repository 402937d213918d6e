// Package blocktest builds unsigned blocks for the tests of the explorer's index and tracker.
package blocktest

import (
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// NewBlock returns a block that was committed at the Unix time unixSeconds.
func NewBlock(height uint64, unixSeconds int64, events ...protocol.Event) *client.Block {
	consensusHeader := lightclient.ConsensusHeader{Height: height, Time: time.Unix(unixSeconds, 0)}
	return &client.Block{Header: &lightclient.Header{Consensus: consensusHeader}, Events: events}
}

// NewBatch returns the one batch of the block at sourceHeight.
func NewBatch(sourceHeight uint64, packets ...protocol.Packet) *protocol.BatchSent {
	sent := &protocol.BatchSent{Batch: protocol.BatchHeader{
		BatchID: protocol.BatchID{BatchIndex: sourceHeight - 1}, SourceHeight: sourceHeight, PacketCount: len(packets),
	}}
	for index := range packets {
		sent.Packets = protocol.AppendPacket(sent.Packets, &packets[index])
	}
	return sent
}

// NewBitmap returns a bitmap with the bits from start up to, but not including, end.
func NewBitmap(start, end int) protocol.Bitmap {
	bitmap := protocol.NewBitmap(end)
	for index := start; index < end; index++ {
		bitmap.Set(index)
	}
	return bitmap
}
