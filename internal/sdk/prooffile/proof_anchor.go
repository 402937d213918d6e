package prooffile

import (
	"context"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// A header that a retired set signed proves nothing offline, because those keys may have leaked. A proof file replaces the
// votes of such a header by a link to a header of the current set:
//
//	anchor header ─state proof─▶ accumulator or seal ─path─▶ successor ─parent hash─▶ header
//
// The link passes through the successor, because only that records when the validators voted for the header.

const (
	// maxAnchorLinks exceeds the number of headers that a transfer proof has of one ledger.
	maxAnchorLinks = 4
	// maxBlockPathSize fits the encoded path in a tree of 2^64 leaves.
	maxBlockPathSize = 66 * protocol.HashSize
)

// ProofAnchor verifies the headers without votes that a Proof has of one ledger.
type ProofAnchor struct {
	Accumulator chain.StateProof
	// Seal is set if a link leads to a block before the accumulator.
	Seal  *chain.StateProof
	Links []AnchorLink
}

// AnchorLink shows that the parent of the encoded header Successor is finalized.
type AnchorLink struct {
	Successor []byte
	// Path is the encoded path of Successor. It is empty if that is the header of the accumulator.
	Path []byte
}

func appendStateProof(buffer []byte, proof *chain.StateProof) []byte {
	return protocol.AppendBytes(protocol.AppendBytes(protocol.AppendBytes(buffer, proof.Header), proof.Value), proof.Proof)
}

func readStateProof(reader *protocol.Reader) chain.StateProof {
	return chain.StateProof{
		Header: reader.ReadBytes("anchor_header", protocol.MaxHeaderSize),
		Value:  reader.ReadBytes("anchor_value", protocol.MaxStateValueSize),
		Proof:  reader.ReadBytes("anchor_proof", protocol.MaxStateProofSize),
	}
}

// appendAnchor appends anchor, which may be nil.
func appendAnchor(buffer []byte, anchor *ProofAnchor) []byte {
	if buffer = protocol.AppendBool(buffer, anchor != nil); anchor == nil {
		return buffer
	}
	if buffer = protocol.AppendBool(appendStateProof(buffer, &anchor.Accumulator), anchor.Seal != nil); anchor.Seal != nil {
		buffer = appendStateProof(buffer, anchor.Seal)
	}
	buffer = protocol.AppendUvarint(buffer, uint64(len(anchor.Links)))
	for _, link := range anchor.Links {
		buffer = protocol.AppendBytes(protocol.AppendBytes(buffer, link.Successor), link.Path)
	}
	return buffer
}

func readAnchor(reader *protocol.Reader) *ProofAnchor {
	if !reader.ReadBool("has_anchor") {
		return nil
	}
	anchor := &ProofAnchor{Accumulator: readStateProof(reader)}
	if reader.ReadBool("has_seal") {
		anchor.Seal = new(readStateProof(reader))
	}
	for range reader.ReadCount("links", maxAnchorLinks) {
		anchor.Links = append(anchor.Links, AnchorLink{
			Successor: reader.ReadBytes("successor", protocol.MaxHeaderSize), Path: reader.ReadBytes("path", maxBlockPathSize),
		})
	}
	return anchor
}

func verifyValue(p *chain.StateProof, key []byte, verifySigned lightclient.HeaderVerifier) (*lightclient.Header, error) {
	header, err := verifySigned(p.Header)
	if err != nil {
		return nil, err
	}
	return header, lightclient.VerifyEntry(header.Trailer.ProtocolRoot, lightclient.Entry{Key: key, Value: p.Value}, p.Proof)
}

// newVerifier returns a verifier that passes each header with votes to verifySigned, and needs a link for every other.
// a may be nil.
func (a *ProofAnchor) newVerifier(identity protocol.LedgerIdentity, verifySigned lightclient.HeaderVerifier) lightclient.HeaderVerifier {
	return func(encoded []byte) (*lightclient.Header, error) {
		header, err := chain.DecodeBoundHeader(identity, encoded)
		if err != nil || a == nil || header.HasVotes() {
			return verifySigned(encoded)
		}
		for _, link := range a.Links {
			successor, err := chain.DecodeBoundHeader(identity, link.Successor)
			if err != nil {
				return nil, err
			}
			if successor.ParentHash() == header.Hash() {
				header.SuccessorTime = successor.Time()
				return header, a.verifyPath(successor, link.Path, verifySigned)
			}
		}
		return nil, fmt.Errorf("%w: header %d has neither votes nor a link to the anchor", lightclient.ErrInvalidProof, header.Height())
	}
}

func (a *ProofAnchor) verifyPath(header *lightclient.Header, encodedPath []byte, verifySigned lightclient.HeaderVerifier) error {
	anchorHeader, err := verifyValue(&a.Accumulator, protocol.BuildBlockAccumulatorKey(), verifySigned)
	if err != nil || (len(encodedPath) == 0 && header.Hash() == anchorHeader.Hash()) {
		return err
	}
	accumulator, err := protocol.DecodeBlockAccumulator(a.Accumulator.Value)
	if err != nil {
		return err
	}
	path, err := protocol.DecodeMerklePath(encodedPath)
	if err != nil {
		return err
	}
	leaf := protocol.BlockLeaf{Height: header.Height(), BlockHash: header.Hash()}
	if leaf.Height >= accumulator.FirstHeight || a.Seal == nil {
		return accumulator.VerifyBlock(leaf, path)
	}
	if _, err := verifyValue(a.Seal, protocol.BuildHistorySealKey(), verifySigned); err != nil {
		return err
	}
	seal, err := protocol.DecodeHistorySeal(a.Seal.Value)
	if err != nil {
		return err
	}
	return accumulator.VerifySealedBlock(seal, leaf, path)
}

// anchorHeaders removes the votes of those of the verified, encoded headers that the current set did not sign, as far as it can
// link them. It returns their anchor or nil, and the set changes that the remaining signatures need.
func anchorHeaders(ctx context.Context, l *chain.Ledger, headers []*[]byte) (result *ProofAnchor, changes [][]byte, _ error) {
	if len(headers) == 0 {
		return nil, nil, nil
	}
	current, err := l.ConfirmSigningState(ctx, chain.GetReuseCutoff())
	if err != nil {
		return nil, nil, err
	}
	decoded := make([]*lightclient.Header, len(headers))
	var retiredHeight uint64
	needsLink := func(header *lightclient.Header) bool {
		return !header.HasVotes() || header.ValidatorsHash() != current.ValidatorsHash
	}
	for index, encoded := range headers {
		if decoded[index], err = lightclient.DecodeHeader(*encoded); err != nil {
			return nil, nil, err
		}
		if needsLink(decoded[index]) {
			retiredHeight = max(retiredHeight, decoded[index].Height())
		}
	}
	var anchor *chain.ProvenAnchor
	if retiredHeight != 0 {
		// A cached anchor may be of a set that has retired since.
		if anchor, err = l.FetchAnchor(ctx, max(retiredHeight+1, current.Height)); err != nil {
			return nil, nil, err
		}
		result = &ProofAnchor{Accumulator: anchor.AccumulatorProof}
	}
	var signed [][]byte
	for index, header := range decoded {
		isSealed := needsLink(header) && anchor.IsBeforeAccumulator(header.Height()+1)
		if !needsLink(header) || header.Height() >= anchor.Header.Height() || (isSealed && anchor.Seal.LeafCount == 0) {
			if !header.HasVotes() {
				return nil, nil, fmt.Errorf("%w: block %d of %s comes from an archive, and neither the accumulator nor a seal covers it",
					sdkerr.ErrNoProof, header.Height(), l.ID())
			}
			signed = append(signed, *headers[index])
			continue
		}
		link, err := buildLink(ctx, l, anchor, header.Height()+1)
		if err != nil {
			return nil, nil, err
		}
		if isSealed {
			result.Seal, signed = &anchor.SealProof, append(signed, anchor.SealProof.Header)
		}
		result.Links, signed = append(result.Links, link), append(signed, anchor.AccumulatorProof.Header)
		*headers[index] = header.RemoveVotes().Encode()
	}
	if result != nil && len(result.Links) == 0 {
		result = nil
	}
	changes, err = downloadSetChanges(ctx, l, slices.CompactFunc(signed, slices.Equal)...)
	return result, changes, err
}

// buildLink returns the link whose successor has height, which is not above anchor.
func buildLink(ctx context.Context, l *chain.Ledger, anchor *chain.ProvenAnchor, height uint64) (AnchorLink, error) {
	if height == anchor.Header.Height() {
		return AnchorLink{Successor: anchor.Header.RemoveVotes().Encode()}, nil
	}
	successor, err := l.GetHeader(ctx, height)
	if err != nil {
		return AnchorLink{}, err
	}
	path, err := l.GetArchiveReader().ProveBlock(ctx, anchor.Anchor, protocol.BlockLeaf{Height: height, BlockHash: successor.Hash()})
	if err != nil {
		return AnchorLink{}, fmt.Errorf("%w: no archive of ledger %s proves height %d: %.600q", sdkerr.ErrArchiveUnavailable, l.ID(), height, err.Error())
	}
	return AnchorLink{Successor: successor.RemoveVotes().Encode(), Path: path.Encode()}, nil
}
