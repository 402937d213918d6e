package wire

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"slices"
	"time"
)

// Field numbers of tendermint.types.Header.
const (
	headerVersion     = 1
	headerChainID     = 2
	headerHeight      = 3
	headerTime        = 4
	headerLastBlockID = 5
	headerDataHash    = 7
	headerProposer    = 14
)

// Header is what the checker uses of a verified header.
type Header struct {
	Height                    uint64
	Time                      time.Time
	Hash, ParentHash          Hash
	BalancesRoot, EventsRoot  Hash
	EntriesRoot, ProtocolRoot Hash
	// NextPower is each validator's power in next_validators, or 0 if the set does not change.
	NextPower uint64
}

const (
	trailerTag         = 0xfe
	chainIDPrefixBytes = 6
)

// Ledger is what a client trusts: a ledger that started at version 2 or later, whose validators have fixed keys and equal power.
type Ledger struct {
	NetworkID  Hash
	ID         string
	Validators []ed25519.PublicKey
}

func (l Ledger) computeChainID() string {
	hash := ComputeHash([]byte("PRC2"), l.NetworkID[:], appendString(nil, l.ID))
	return l.ID[:min(len(l.ID), chainIDPrefixBytes)] + "." + base64.RawURLEncoding.EncodeToString(hash[:])
}

// VerifyHeader checks a signed header of the ledger.
func (l Ledger) VerifyHeader(encoded []byte) (Header, error) {
	r := &reader{rest: encoded}
	fields := r.parseProtobuf(r.readBytes())
	commit := r.parseProtobuf(r.readBytes())
	timestamp := r.parseProtobuf(fields.getBytes(headerTime))
	header := Header{
		Height: fields.varints[headerHeight],
		Time:   time.Unix(int64(timestamp.varints[1]), int64(timestamp.varints[2])),
		Hash:   hashHeaderFields(fields),
	}
	copy(header.ParentHash[:], r.parseProtobuf(fields.getBytes(headerLastBlockID)).getBytes(1))
	dataHash := r.readTrailerPath(r.readTrailer(&header, l.NetworkID))
	header.NextPower = r.readNextPower(l)
	committedHash := r.parseProtobuf(commit.getBytes(3)).getBytes(1)
	signerCount := r.countSigners(commit, l.computeChainID(), l.Validators)
	switch {
	case r.checkEnd() != nil:
		return Header{}, fmt.Errorf("header: %w", r.err)
	case string(fields.getBytes(headerChainID)) != l.computeChainID():
		return Header{}, fmt.Errorf("header %d does not have the chain_id of %s", header.Height, l.ID)
	case commit.varints[1] != header.Height || !bytes.Equal(committedHash, header.Hash[:]):
		return Header{}, fmt.Errorf("header %d has the commit of another block", header.Height)
	case !bytes.Equal(fields.getBytes(headerDataHash), dataHash[:]):
		return Header{}, fmt.Errorf("header %d: the trailer is not under data_hash", header.Height)
	case 3*signerCount <= 2*len(l.Validators):
		return Header{}, fmt.Errorf("header %d has %d valid signatures of %d", header.Height, signerCount, len(l.Validators))
	}
	return header, nil
}

// readTrailer sets the roots of header, and returns the hash of the trailer.
func (r *reader) readTrailer(header *Header, expectedNetworkID Hash) Hash {
	start := r.rest
	tag := r.readUint8()
	header.ProtocolRoot = r.readHash()
	header.BalancesRoot = r.readHash()
	header.EventsRoot = r.readHash()
	networkID := r.readHash()
	header.EntriesRoot = r.readHash()
	r.readHash() // set_chain_hash
	r.readHash() // recovery_id
	activationHeight := r.readUint()
	r.readUint() // max_transactions_per_second
	if tag != trailerTag || networkID != expectedNetworkID || activationHeight != 1 {
		r.setError("trailer has tag %#x, network_id %v and activation_height %d", tag, networkID, activationHeight)
	}
	return ComputeHash(start[:len(start)-len(r.rest)])
}

func hashHeaderFields(fields protobufMessage) Hash {
	var leaves [][]byte
	for number := uint64(headerVersion); number <= headerProposer; number++ {
		switch number {
		case headerVersion, headerTime, headerLastBlockID:
			leaves = append(leaves, fields.getBytes(number))
		case headerHeight:
			leaves = append(leaves, encodeVarintField(1, fields.varints[number]))
		default:
			leaves = append(leaves, encodeBytesField(1, fields.getBytes(number)))
		}
	}
	return computeMerkleRoot(leaves)
}

func (r *reader) readTrailerPath(trailerHash Hash) Hash {
	node := ComputeHash([]byte{0}, trailerHash[:])
	for range r.readLength() {
		sibling := r.readHash()
		node = ComputeHash([]byte{1}, sibling[:], node[:])
	}
	return node
}

func (r *reader) countSigners(commit protobufMessage, chainID string, validators []ed25519.PublicKey) int {
	const precommit = 2
	votes := map[string]protobufMessage{}
	for _, encoded := range commit.bytes[4] {
		vote := r.parseProtobuf(encoded)
		votes[string(vote.getBytes(2))] = vote
	}
	signerCount := 0
	for _, key := range validators {
		address := DeriveAddress(key)
		vote := votes[string(address[:])]
		canonicalVote := slices.Concat(
			encodeVarintField(1, precommit), encodeFixed64Field(2, commit.varints[1]), encodeFixed64Field(3, commit.varints[2]),
			encodeBytesField(4, commit.getBytes(3)), encodeBytesField(5, vote.getBytes(3)), encodeBytesField(6, []byte(chainID)))
		if ed25519.Verify(key, appendString(nil, string(canonicalVote)), vote.getBytes(4)) {
			signerCount++
		}
	}
	return signerCount
}
