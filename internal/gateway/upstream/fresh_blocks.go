package upstream

import (
	"context"

	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/protocol"
)

// FreshBlock is a block whose credits and settlements can be proven, and whose large bodies may be missing. It is not
// safe for concurrent use.
type FreshBlock struct {
	// VerifiedBlock is replaced by each DownloadBodies.
	*index.VerifiedBlock
	Encoded *chain.EncodedBlock
}

// DownloadFreshBlocks returns 1 to maxBlocks verified blocks from firstHeight on. It asks preferred first.
func (s *Source) DownloadFreshBlocks(ctx context.Context, preferred *remote.Endpoint, firstHeight uint64, maxBlocks int) ([]*FreshBlock, error) {
	page, err := s.GetOutlinedBlocks(ctx, preferred, firstHeight, maxBlocks)
	if err != nil {
		return nil, err
	}
	blocks := make([]*FreshBlock, len(page))
	for position, encoded := range page {
		header := s.trimSignatures(encoded.Header)
		block, err := index.NewOutlinedBlock(header, encoded.Events, encoded.Outline)
		// A block of version 1 has no outline, an earlier release sends none, and a faulty endpoint may send a wrong one.
		if err != nil {
			if err = s.DownloadEventBodies(ctx, encoded, func(protocol.EventKind) bool { return true }); err == nil {
				block, err = index.NewBlock(header, encoded.Events)
			}
		}
		if err != nil {
			return nil, err
		}
		blocks[position] = &FreshBlock{VerifiedBlock: block, Encoded: encoded}
	}
	return blocks, nil
}

// DownloadBodies adds to block the missing bodies whose kinds isSelected accepts.
func (s *Source) DownloadBodies(ctx context.Context, block *FreshBlock, isSelected func(protocol.EventKind) bool) error {
	if err := s.DownloadEventBodies(ctx, block.Encoded, isSelected); err != nil {
		return err
	}
	extended, err := block.AddBodies(block.Encoded.Events)
	if err == nil {
		block.VerifiedBlock = extended
	}
	return err
}
