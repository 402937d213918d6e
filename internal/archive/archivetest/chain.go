// Package archivetest builds chains of signed blocks with synthetic events, for tests of archives.
package archivetest

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Options configures a Chain.
type Options struct {
	// Seed selects the events. Chains with different seeds are forks that the same validator signed.
	Seed uint64
	// Network names the network.
	Network string
	// ActivationHeight is the first height of protocol version 4, or 0 for none.
	ActivationHeight uint64
	// TransfersPerBlock is the number of transfers that each block sends, and also receives.
	TransfersPerBlock int
}

// Chain is one ledger with one validator.
type Chain struct {
	Identity protocol.LedgerIdentity
	// Anchor is that of the latest block.
	Anchor *archive.Anchor

	options    Options
	key        protocol.PrivateKey
	validators protocol.ValidatorSet
	random     *rand.ChaCha8
}

// NewChain returns a chain without blocks.
func NewChain(options Options) *Chain {
	key := protocol.NewPrivateKey(protocol.HashBytes([]byte("archivetest")))
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], options.Seed)
	return &Chain{
		Identity: protocol.LedgerIdentity{NetworkID: protocol.HashBytes([]byte(options.Network)), LedgerID: "kestrel", GenesisVersion: protocol.Version2},
		options:  options, key: key, validators: protocol.ValidatorSet{{PublicKey: key.PublicKey(), Power: 1}}, random: rand.NewChaCha8(seed),
	}
}

// CheckCommit is a value for archive.ReaderOptions.
func (c *Chain) CheckCommit(_ context.Context, header *lightclient.Header) error {
	return header.Verify(c.Identity, c.validators)
}

// AppendBlocks finalizes blockCount blocks and returns them, with their votes.
func (c *Chain) AppendBlocks(blockCount int) (blocks []*archive.Block) {
	for range blockCount {
		blocks = append(blocks, c.AppendBlock())
	}
	return blocks
}

// AppendBlock finalizes one block and returns it, with its votes.
func (c *Chain) AppendBlock() *archive.Block {
	anchor, height := new(archive.Anchor), uint64(1)
	var parentID lightclient.BlockID
	if c.Anchor != nil {
		*anchor = *c.Anchor
		height, parentID = anchor.Header.Height()+1, anchor.Header.Commit.BlockID
	}
	if height == c.options.ActivationHeight {
		anchor.Accumulator = protocol.NewBlockAccumulator(height)
	}
	if anchor.Accumulator.FirstHeight != 0 && height > 1 {
		anchor.Accumulator = anchor.Accumulator.AppendBlock(anchor.Header.Hash())
	}
	block := new(archive.Block)
	for _, event := range c.buildEvents(height) {
		block.Events = append(block.Events, protocol.EncodeEvent(event))
		block.EntriesHashes = append(block.EntriesHashes, protocol.HashEventEntries(event))
	}
	block.Header = c.signHeader(height, parentID, protocol.Trailer{
		ProtocolRoot: c.drawHash(), BalancesRoot: c.drawHash(), NetworkID: c.Identity.NetworkID, ActivationHeight: 1,
		EventsRoot: protocol.ComputeEventsRoot(block.Events), EntriesRoot: protocol.ComputeMerkleRoot(block.EntriesHashes),
	})
	anchor.Header = block.Header
	c.Anchor = anchor
	return block
}

func (c *Chain) signHeader(height uint64, parentID lightclient.BlockID, trailer protocol.Trailer) *lightclient.Header {
	itemHash := protocol.HashBytes(trailer.Encode())
	dataHash, validatorsHash, address := protocol.HashLeaf(itemHash[:]), lightclient.HashValidators(c.validators), c.key.PublicKey().Address()
	header := &lightclient.Header{Trailer: trailer, Consensus: lightclient.ConsensusHeader{
		BlockVersion: 11, ChainID: c.Identity.ChainID(), Height: height, Time: time.Unix(1_800_000_000+int64(height), 0).UTC(), LastBlockID: parentID,
		DataHash: dataHash[:], ValidatorsHash: validatorsHash[:], NextValidatorsHash: validatorsHash[:], ProposerAddress: address[:],
		LastCommitHash: dataHash[:], ConsensusHash: dataHash[:], AppHash: dataHash[:], LastResultsHash: dataHash[:], EvidenceHash: dataHash[:],
	}}
	hash := header.Consensus.ComputeHash()
	vote := &lightclient.Vote{Validator: address, Timestamp: header.Time()}
	header.Commit = lightclient.Commit{Height: height, BlockID: lightclient.BlockID{Hash: hash[:], PartCount: 1, PartsHash: hash[:]}, Votes: []*lightclient.Vote{vote}}
	vote.Signature = c.key.Sign(header.Commit.GetSignedBytes(c.Identity.ChainID(), vote))
	return header
}

func (c *Chain) drawHash() (hash protocol.Hash) {
	_, _ = c.random.Read(hash[:]) // It never fails.
	return hash
}

func (c *Chain) drawAddress() protocol.Address {
	hash := c.drawHash()
	return protocol.Address(hash[:protocol.AddressSize])
}

// buildEvents gives every transfer its own random sender, receiver and amount, which is the worst case for compression.
func (c *Chain) buildEvents(height uint64) (events []protocol.Event) {
	for sentCount := 0; sentCount < c.options.TransfersPerBlock; sentCount += protocol.MaxBatchPackets {
		id := protocol.BatchID{StreamID: protocol.FirstSharedStreamID, BatchIndex: height*1000 + uint64(sentCount/protocol.MaxBatchPackets)}
		included := &protocol.TransactionsIncluded{Detailed: true}
		sent := c.buildBatch(height, id, min(protocol.MaxBatchPackets, c.options.TransfersPerBlock-sentCount))
		for index := range sent.Batch.PacketCount {
			included.Transactions = append(included.Transactions, protocol.IncludedTransaction{
				ID: c.drawHash(), Kind: protocol.OperationTransfer, BatchID: id, PacketIndex: index, Fee: protocol.NewAmount(300),
			})
		}
		incoming := c.buildBatch(height, id, sent.Batch.PacketCount)
		bitmap := protocol.NewBitmap(sent.Batch.PacketCount)
		events = append(events, included, sent,
			&protocol.BatchReceived{Batch: incoming.Batch, Credited: bitmap, Packets: incoming.Packets},
			&protocol.BatchSettled{Batch: sent.Batch, Acknowledged: bitmap, Refunded: bitmap})
	}
	return append(events, &protocol.BlockSummary{Proposer: c.drawAddress(), ClientHeight: height})
}

func (c *Chain) buildBatch(height uint64, id protocol.BatchID, packetCount int) *protocol.BatchSent {
	sent := &protocol.BatchSent{Batch: protocol.BatchHeader{BatchID: id, SourceHeight: height, PacketCount: packetCount}}
	for index := range packetCount {
		sent.Packets = protocol.AppendPacket(sent.Packets, &protocol.Packet{
			Sender: c.drawAddress(), TimeoutHeight: height + 600, InSharedStream: true, Sequence: id.BatchIndex*protocol.MaxBatchPackets + uint64(index),
			Payment: protocol.Payment{Receiver: c.drawAddress(), Denom: "ukes", Amount: protocol.NewAmount(1 + c.random.Uint64()>>34), Fee: protocol.NewAmount(100)},
		})
	}
	var err error
	if sent.Batch.PacketsRoot, err = sent.Batch.ComputePacketsRoot(sent.Packets); err != nil {
		panic(fmt.Sprintf("archivetest: batch %d: %s", id.BatchIndex, err))
	}
	return sent
}
