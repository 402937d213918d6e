// Package followertest builds blocks for the tests of follower consumers, including blocks that a
// correct ledger would never produce.
package followertest

import (
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// NewBlock returns a block that was due, committed and seen at instant.
func NewBlock(ledgerIndex int, height uint64, instant time.Time, events ...protocol.Event) *follower.ObservedBlock {
	header := &lightclient.Header{Consensus: lightclient.ConsensusHeader{Height: height}}
	return &follower.ObservedBlock{
		Block:       &client.Block{Header: header, Events: events},
		LedgerIndex: ledgerIndex, Summary: new(protocol.BlockSummary), SeenAt: instant, CommitTime: instant,
		SlotTime: instant, BlockInterval: 2 * time.Second,
	}
}

// EncodePackets returns the body of a batch.
func EncodePackets(packets ...protocol.Packet) (body []byte) {
	for index := range packets {
		body = protocol.AppendPacket(body, &packets[index])
	}
	return body
}
