package lightclient

import (
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/proofrelay/proofrelay/protocol"
)

// blockProtocol is the version of CometBFT's block format.
const blockProtocol = 11

// BlockID is CometBFT's tendermint.types.BlockID.
type BlockID struct {
	Hash      []byte
	PartCount uint32
	PartsHash []byte
}

func (id *BlockID) encode() message {
	parts := make(message, 0, 48).appendInteger(1, uint64(id.PartCount)).appendBytes(2, id.PartsHash)
	return make(message, 0, 80).appendBytes(1, id.Hash).appendMessage(2, parts)
}

func decodeBlockID(fields message) BlockID {
	hash := fields.readBytes(1)
	parts := message(fields.readBytes(2))
	return BlockID{Hash: hash, PartCount: uint32(parts.readInteger(1)), PartsHash: parts.readBytes(2)}
}

// ConsensusHeader is CometBFT's tendermint.types.Header.
type ConsensusHeader struct {
	BlockVersion       uint64
	AppVersion         uint64
	ChainID            string
	Height             uint64
	Time               time.Time
	LastBlockID        BlockID
	LastCommitHash     []byte
	DataHash           []byte
	ValidatorsHash     []byte
	NextValidatorsHash []byte
	ConsensusHash      []byte
	AppHash            []byte
	LastResultsHash    []byte
	EvidenceHash       []byte
	ProposerAddress    []byte
}

// listBytesFields returns fields 6 to 14.
func (h *ConsensusHeader) listBytesFields() [9]*[]byte {
	return [...]*[]byte{
		&h.LastCommitHash, &h.DataHash, &h.ValidatorsHash, &h.NextValidatorsHash, &h.ConsensusHash,
		&h.AppHash, &h.LastResultsHash, &h.EvidenceHash, &h.ProposerAddress,
	}
}

func (h *ConsensusHeader) encodeVersion() message {
	return message{}.appendInteger(1, h.BlockVersion).appendInteger(2, h.AppVersion)
}

func (h *ConsensusHeader) encode() message {
	fields := make(message, 0, 512).appendMessage(1, h.encodeVersion()).appendBytes(2, []byte(h.ChainID))
	fields = fields.appendInteger(3, h.Height).appendTime(4, h.Time).appendMessage(5, h.LastBlockID.encode())
	for index, field := range h.listBytesFields() {
		fields = fields.appendBytes(protowire.Number(6+index), *field)
	}
	return fields
}

func decodeConsensusHeader(fields message) ConsensusHeader {
	version := message(fields.readBytes(1))
	header := ConsensusHeader{
		BlockVersion: version.readInteger(1),
		AppVersion:   version.readInteger(2),
		ChainID:      string(fields.readBytes(2)),
		Height:       fields.readInteger(3),
		Time:         fields.readTime(4),
		LastBlockID:  decodeBlockID(fields.readBytes(5)),
	}
	for index, field := range header.listBytesFields() {
		*field = fields.readBytes(protowire.Number(6 + index))
	}
	return header
}

// ComputeHash returns the block hash: the RFC 6962 root over the header's 14 fields.
func (h *ConsensusHeader) ComputeHash() protocol.Hash {
	scratch := make(message, 0, 64)
	leafHashes := append(make([]protocol.Hash, 0, 14),
		protocol.HashLeaf(h.encodeVersion()),
		protocol.HashLeaf(scratch.appendBytes(1, []byte(h.ChainID))),
		protocol.HashLeaf(scratch.appendInteger(1, h.Height)),
		protocol.HashLeaf(scratch.appendTimeFields(h.Time)),
		protocol.HashLeaf(h.LastBlockID.encode()),
	)
	for _, field := range h.listBytesFields() {
		leafHashes = append(leafHashes, protocol.HashLeaf(scratch.appendBytes(1, *field)))
	}
	return protocol.ComputeMerkleRoot(leafHashes)
}

func (h *ConsensusHeader) validate() error {
	switch {
	case h.BlockVersion != blockProtocol:
		return fmt.Errorf("block protocol is %d, expected %d", h.BlockVersion, blockProtocol)
	case h.Height == 0 || h.Height > math.MaxInt64:
		return fmt.Errorf("height %d is out of range", h.Height)
	case len(h.ProposerAddress) != protocol.AddressSize:
		return fmt.Errorf("proposer_address has %d bytes, expected %d", len(h.ProposerAddress), protocol.AddressSize)
	}
	return validateHashes(h.LastBlockID.Hash, h.LastBlockID.PartsHash, h.LastCommitHash, h.DataHash,
		h.ValidatorsHash, h.NextValidatorsHash, h.ConsensusHash, h.LastResultsHash, h.EvidenceHash)
}

func validateHashes(hashes ...[]byte) error {
	for _, hash := range hashes {
		if len(hash) != 0 && len(hash) != protocol.HashSize {
			return fmt.Errorf("a hash has %d bytes, expected 0 or %d", len(hash), protocol.HashSize)
		}
	}
	return nil
}
