package lightclient

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/proofrelay/proofrelay/protocol"
)

// maxTrailerPathLength allows far more block items than fit in a block.
const maxTrailerPathLength = 32

// Header is a signed consensus header with the proof of its block's trailer. Until Verify succeeds,
// none of its contents can be trusted.
type Header struct {
	Signed  cmttypes.SignedHeader
	Trailer protocol.Trailer
	// TrailerPath holds the left siblings from the trailer's leaf up to DataHash. A path of only
	// left siblings can lead only from the last leaf, so the proof needs no index or leaf count.
	TrailerPath []protocol.Hash
	// NextValidators signs the next height. It is nil if the set does not change.
	NextValidators protocol.ValidatorSet
}

// NewHeader builds the header of a finalized block from its consensus header, its commit and its
// items. nextValidators is the set of the next height, and may be nil if the set does not change.
func NewHeader[T ~[]byte](consensusHeader *cmttypes.Header, commit *cmttypes.Commit, items []T, nextValidators protocol.ValidatorSet) (*Header, error) {
	if len(items) == 0 {
		return nil, fmt.Errorf("block %d has no trailer", consensusHeader.Height)
	}
	reader := protocol.NewReader(items[len(items)-1])
	header := &Header{
		Signed:      cmttypes.SignedHeader{Header: consensusHeader, Commit: removeNilVotes(commit)},
		Trailer:     reader.ReadTrailer(),
		TrailerPath: computeTrailerPath(items[:len(items)-1]),
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("last item of block %d: %w", consensusHeader.Height, err)
	}
	if header.ChangesValidators() {
		header.NextValidators = nextValidators
	}
	return header, nil
}

// removeNilVotes returns a copy of commit that holds only the votes for the block.
func removeNilVotes(commit *cmttypes.Commit) *cmttypes.Commit {
	signatures := make([]cmttypes.CommitSig, len(commit.Signatures))
	for index, signature := range commit.Signatures {
		if signature.BlockIDFlag != cmttypes.BlockIDFlagCommit {
			signature = cmttypes.NewCommitSigAbsent()
		}
		signatures[index] = signature
	}
	return &cmttypes.Commit{Height: commit.Height, Round: commit.Round, BlockID: commit.BlockID, Signatures: signatures}
}

// computeTrailerPath returns the roots of the perfect subtrees that cover precedingItems, smallest
// first. In an RFC 6962 tree these are the siblings of the next leaf.
func computeTrailerPath[T ~[]byte](precedingItems []T) []protocol.Hash {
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
func (h *Header) Height() uint64 { return uint64(h.Signed.Height) }

// Time returns the consensus time of the block: the median time of the previous block's votes.
func (h *Header) Time() time.Time { return h.Signed.Time }

// CommitTime returns the median time of the votes that finalized this block. Validators hold
// different commits for one block, so it is for display only.
func (h *Header) CommitTime() time.Time {
	var timestamps []time.Time
	for _, signature := range h.Signed.Commit.Signatures {
		if signature.BlockIDFlag == cmttypes.BlockIDFlagCommit {
			timestamps = append(timestamps, signature.Timestamp)
		}
	}
	if len(timestamps) == 0 {
		return h.Time()
	}
	slices.SortFunc(timestamps, time.Time.Compare)
	return timestamps[len(timestamps)/2]
}

// Hash returns the block hash that the commit signs.
func (h *Header) Hash() protocol.Hash { return convertHash(h.Signed.Commit.BlockID.Hash) }

// ValidatorsHash identifies the set that signs this height.
func (h *Header) ValidatorsHash() protocol.Hash { return convertHash(h.Signed.ValidatorsHash) }

// NextValidatorsHash identifies the set that signs the next height.
func (h *Header) NextValidatorsHash() protocol.Hash { return convertHash(h.Signed.NextValidatorsHash) }

// ChangesValidators reports whether this is the last height of its validator set.
func (h *Header) ChangesValidators() bool { return h.ValidatorsHash() != h.NextValidatorsHash() }

func convertHash(digest []byte) (hash protocol.Hash) {
	copy(hash[:], digest)
	return hash
}

// Encode returns the canonical encoding of h.
func (h *Header) Encode() []byte {
	// Marshal fails only for a timestamp outside years 1 to 9999. The bytes are then empty, and
	// DecodeHeader rejects them.
	consensusHeader, _ := h.Signed.Header.ToProto().Marshal()
	commit, _ := h.Signed.Commit.ToProto().Marshal()
	buffer := protocol.AppendBytes(protocol.AppendBytes(nil, consensusHeader), commit)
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
	err := reader.Finish()
	if err != nil {
		return nil, err
	}
	if header.Signed, err = decodeSignedHeader(consensusHeader, commit); err != nil {
		return nil, err
	}
	if !bytes.Equal(header.Encode(), encoded) {
		return nil, errors.New("encoding is not canonical")
	}
	return header, nil
}

func decodeSignedHeader(encodedHeader, encodedCommit []byte) (signed cmttypes.SignedHeader, err error) {
	var headerMessage cmtproto.Header
	var commitMessage cmtproto.Commit
	if err = errors.Join(headerMessage.Unmarshal(encodedHeader), commitMessage.Unmarshal(encodedCommit)); err != nil {
		return signed, err
	}
	header, err := cmttypes.HeaderFromProto(&headerMessage)
	if err != nil {
		return signed, err
	}
	commit, err := cmttypes.CommitFromProto(&commitMessage)
	if err != nil {
		return signed, err
	}
	return cmttypes.SignedHeader{Header: &header, Commit: removeNilVotes(commit)}, nil
}
