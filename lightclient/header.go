package lightclient

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// maxTrailerPathLength allows far more block items than fit in a block.
const maxTrailerPathLength = 32

// Header is a signed consensus header with the proof of its block's trailer. Until Verify succeeds,
// none of its contents can be trusted.
type Header struct {
	Consensus ConsensusHeader
	Commit    Commit
	Trailer   protocol.Trailer
	// TrailerPath holds the left siblings from the trailer's leaf up to DataHash. A path of only
	// left siblings can lead only from the last leaf, so the proof needs no index or leaf count.
	TrailerPath []protocol.Hash
	// NextValidators signs the next height. It is nil if the set does not change.
	NextValidators protocol.ValidatorSet
	// SuccessorTime is not encoded. The reader of a header without votes may set it to the Time of the next header,
	// which is the median time of those votes.
	SuccessorTime time.Time
}

// FinalizedBlock holds the parts of a block from which its Header is built.
type FinalizedBlock struct {
	// ConsensusHeader and Commit are CometBFT's protobuf messages, as it encodes them.
	ConsensusHeader []byte
	Commit          []byte
	Items           [][]byte
	// NextValidators is the set of the next height. It may be nil if the set does not change.
	NextValidators protocol.ValidatorSet
}

// NewHeader builds the header of block.
func NewHeader(block FinalizedBlock) (*Header, error) {
	header := &Header{Consensus: decodeConsensusHeader(block.ConsensusHeader), Commit: decodeCommit(block.Commit)}
	lastIndex := len(block.Items) - 1
	if lastIndex < 0 {
		return nil, fmt.Errorf("block %d has no trailer", header.Height())
	}
	reader := protocol.NewReader(block.Items[lastIndex])
	header.Trailer = reader.ReadTrailer()
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("last item of block %d: %w", header.Height(), err)
	}
	header.TrailerPath = computeTrailerPath(block.Items[:lastIndex])
	if header.ChangesValidators() {
		header.NextValidators = block.NextValidators
	}
	return header, nil
}

// computeTrailerPath returns the roots of the perfect subtrees that cover precedingItems, smallest
// first. In an RFC 6962 tree these are the siblings of the next leaf.
func computeTrailerPath(precedingItems [][]byte) []protocol.Hash {
	leafHashes := make([]protocol.Hash, len(precedingItems))
	for index, item := range precedingItems {
		leafHashes[index] = hashItem(item)
	}
	var path []protocol.Hash
	for len(leafHashes) > 0 {
		start := len(leafHashes) - 1<<bits.TrailingZeros(uint(len(leafHashes)))
		path = append(path, protocol.ComputeMerkleRoot(leafHashes[start:]))
		leafHashes = leafHashes[:start]
	}
	return path
}

func hashItem(item []byte) protocol.Hash {
	digest := protocol.HashBytes(item)
	return protocol.HashLeaf(digest[:])
}

// Height returns the block's height.
func (h *Header) Height() uint64 { return h.Consensus.Height }

// Time returns the consensus time of the block: the median time of the previous block's votes.
func (h *Header) Time() time.Time { return h.Consensus.Time }

// CommitTime returns the median time of the votes that finalized this block. Validators hold
// different commits for one block, so it is for display only.
func (h *Header) CommitTime() time.Time {
	var timestamps []time.Time
	for _, vote := range h.Commit.Votes {
		if vote != nil {
			timestamps = append(timestamps, vote.Timestamp)
		}
	}
	if len(timestamps) == 0 {
		return cmp.Or(h.SuccessorTime, h.Time())
	}
	slices.SortFunc(timestamps, time.Time.Compare)
	return timestamps[len(timestamps)/2]
}

// Hash returns the block hash that the commit signs.
func (h *Header) Hash() protocol.Hash { return convertHash(h.Commit.BlockID.Hash) }

// ParentHash returns the hash of the previous block, or zero at height 1.
func (h *Header) ParentHash() protocol.Hash { return convertHash(h.Consensus.LastBlockID.Hash) }

// HasVotes reports whether h has a commit. A result of RemoveVotes has none.
func (h *Header) HasVotes() bool { return len(h.Commit.Votes) > 0 }

// RemoveVotes returns a copy of h whose commit only names the block. It is the same on every node.
func (h *Header) RemoveVotes() *Header {
	unsigned := *h
	unsigned.Commit = Commit{Height: h.Commit.Height, BlockID: BlockID{Hash: h.Commit.BlockID.Hash}}
	return &unsigned
}

// ValidatorsHash identifies the set that signs this height.
func (h *Header) ValidatorsHash() protocol.Hash { return convertHash(h.Consensus.ValidatorsHash) }

// NextValidatorsHash identifies the set that signs the next height.
func (h *Header) NextValidatorsHash() protocol.Hash {
	return convertHash(h.Consensus.NextValidatorsHash)
}

// ChangesValidators reports whether this is the last height of its validator set.
func (h *Header) ChangesValidators() bool { return h.ValidatorsHash() != h.NextValidatorsHash() }

// ExtendSetChain returns the Trailer.SetChainHash of h, a validator set change, if previous is that of the change
// before it. A change of protocol version 1 is not part of the chain.
func (h *Header) ExtendSetChain(previous protocol.Hash) protocol.Hash {
	if h.Trailer.Version() == protocol.Version1 {
		return previous
	}
	return protocol.ExtendSetChain(previous, h.Height(), h.NextValidators)
}

func convertHash(digest []byte) (hash protocol.Hash) {
	copy(hash[:], digest)
	return hash
}

// Encode returns the canonical encoding of h.
func (h *Header) Encode() []byte {
	buffer := protocol.AppendBytes(protocol.AppendBytes(nil, h.Consensus.encode()), h.Commit.encode())
	buffer = append(buffer, h.Trailer.Encode()...)
	buffer = protocol.AppendUvarint(buffer, uint64(len(h.TrailerPath)))
	for _, sibling := range h.TrailerPath {
		buffer = append(buffer, sibling[:]...)
	}
	return protocol.AppendValidatorSet(buffer, h.NextValidators)
}

// DecodeHeader parses the encoding of Header.Encode. It verifies nothing.
func DecodeHeader(encoded []byte) (*Header, error) {
	header, err := decodeHeader(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidHeader, err)
	}
	return header, nil
}

func decodeHeader(encoded []byte) (*Header, error) {
	reader := protocol.NewReader(encoded)
	if len(encoded) > protocol.MaxHeaderSize {
		reader.Failf("header", "%d bytes exceed the limit of %d", len(encoded), protocol.MaxHeaderSize)
	}
	consensusHeader := reader.ReadBytes("consensus_header", protocol.MaxHeaderSize)
	commit := reader.ReadBytes("commit", protocol.MaxHeaderSize)
	header := &Header{Trailer: reader.ReadTrailer()}
	for range reader.ReadCount("trailer_path", maxTrailerPathLength) {
		header.TrailerPath = append(header.TrailerPath, reader.ReadHash("trailer_path"))
	}
	header.NextValidators = reader.ReadValidatorSet("next_validators")
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	// A retained header must not retain encoded, which can be part of a large response.
	header.Consensus = decodeConsensusHeader(bytes.Clone(consensusHeader))
	header.Commit = decodeCommit(commit)
	header.Commit.BlockID = decodeBlockID(header.Commit.BlockID.encode())
	if err := header.validateFields(); err != nil {
		return nil, err
	}
	if !bytes.Equal(header.Encode(), encoded) {
		return nil, errors.New("encoding is not canonical")
	}
	return header, nil
}

func (h *Header) validateFields() error {
	return errors.Join(h.Consensus.validate(), h.Commit.validate())
}
