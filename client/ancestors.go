package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Ancestry authenticates blocks from before the validator set in the network file.
type Ancestry struct {
	// Descendant is a verified header above the blocks. Its parent hashes authenticate them.
	Descendant *lightclient.Header
	// FindSigners returns the set with validatorsHash, or nil. It need not be trusted: it serves to check the commits,
	// which no parent hash covers.
	FindSigners func(validatorsHash protocol.Hash) protocol.ValidatorSet
}

// GetAncestorBlocks is GetEncodedBlocks for blocks below ancestry.Descendant, whichever set signed them. One endpoint must
// have every header in between.
func (l *Ledger) GetAncestorBlocks(ctx context.Context, ancestry Ancestry, firstHeight uint64, maxBlocks int) ([]*EncodedBlock, error) {
	return l.downloadEncodedBlocks(ctx, pageQuery{
		firstHeight: firstHeight,
		maxBlocks:   min(maxBlocks, apilimits.MaxBlocksPerPage),
		kinds:       protocol.ListEventKinds(),
		ancestry:    &ancestry,
		isCopying:   true,
	})
}

// verifyCommit decodes a header, and checks it against the set that it names. Anyone can forge one that passes.
func (a *Ancestry) verifyCommit(identity protocol.LedgerIdentity, encoded []byte) (*lightclient.Header, error) {
	header, err := lightclient.DecodeHeader(encoded)
	if err != nil {
		return nil, err
	}
	return header, header.Verify(identity, a.FindSigners(header.ValidatorsHash()))
}

// linkPage succeeds if the parent hashes in the headers of archive lead to each of the consecutive blocks.
func (a *Ancestry) linkPage(ctx context.Context, archive *Endpoint, blocks []*EncodedBlock) (err error) {
	link := hashLink{height: a.Descendant.Height() - 1}
	copy(link.hash[:], a.Descendant.Consensus.LastBlockID.Hash)
	for lastHeight := blocks[len(blocks)-1].Header.Height(); link.height > lastHeight; {
		if link, err = downloadLowerLink(ctx, archive, link, min(link.height-lastHeight, apilimits.MaxBlocksPerPage)); err != nil {
			// err is only quoted, because an `out_of_range` in it would mean that archive lacks the page.
			return fmt.Errorf("%w: block %d is not linked to block %d: %.400q",
				lightclient.ErrUntrustedValidators, lastHeight, a.Descendant.Height(), err.Error())
		}
	}
	expectedHash := link.hash[:]
	for _, block := range slices.Backward(blocks) {
		if hash := block.Header.Hash(); !bytes.Equal(hash[:], expectedHash) {
			return fmt.Errorf("%w: block %d has hash %s, expected %x", lightclient.ErrInvalidHeader, block.Header.Height(), hash, expectedHash)
		}
		expectedHash = block.Header.Consensus.LastBlockID.Hash
	}
	return nil
}
