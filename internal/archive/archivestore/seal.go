package archivestore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// sealCheck records that the tree of seal was intact.
type sealCheck struct {
	seal protocol.HistorySeal
	// expiryTime keeps the checks within the share of a scrub.
	expiryTime time.Time
}

// StoreSeal writes the tree of anchor.Seal, unless there is none or a recent check found it intact. It computes the tree from the stored
// blocks: all that are before the accumulator, or else the heights that a source of reader lists. If neither gives the
// seal's root, it returns archive.ErrUnavailable.
func (s *Store) StoreSeal(ctx context.Context, reader *archive.Reader, anchor *archive.Anchor) error {
	seal := anchor.Seal
	startedAt := time.Now()
	if last := s.lastSealCheck.Load(); seal.LeafCount == 0 || last != nil && last.seal == seal && startedAt.Before(last.expiryTime) {
		return nil
	}
	if archive.HasIntactSeal(ctx, s, seal) {
		s.lastSealCheck.Store(&sealCheck{seal: seal, expiryTime: startedAt.Add(max(minScrubPause, scrubPauseFactor*time.Since(startedAt)))})
		return nil
	}
	stored := s.GetRanges().Intersect(eventlog.HeightRange{First: 1, Last: anchor.GetLastOldHeight()})
	var candidates []eventlog.Ranges
	switch {
	case stored.Count() == seal.LeafCount:
		candidates = []eventlog.Ranges{stored}
	case stored.Count() > seal.LeafCount:
		candidates = slices.CompactFunc(reader.ListSealedHeights(ctx, seal), slices.Equal)
	}
	for _, heights := range candidates {
		var builder archive.SealBuilder
		err := s.scanLeaves(ctx, heights, func(leaf protocol.BlockLeaf) error {
			builder.AddLeaf(leaf)
			return nil
		})
		if err == nil && builder.GetSeal() == seal {
			return s.writeSeal(ctx, &builder)
		} else if err != nil && !errors.Is(err, archive.ErrUnavailable) {
			return err
		}
	}
	return fmt.Errorf("%w the %d blocks of seal %s here: this archive has heights %s", archive.ErrUnavailable, seal.LeafCount, seal.Root, stored)
}

func (s *Store) scanLeaves(ctx context.Context, ranges eventlog.Ranges, visit func(protocol.BlockLeaf) error) error {
	for _, heights := range ranges {
		for height := heights.First; height <= heights.Last; height++ {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			header, err := s.GetHeader(height)
			if err != nil {
				return fmt.Errorf("%w a sealed block: %s", archive.ErrUnavailable, err.Error())
			}
			if err := visit(protocol.BlockLeaf{Height: height, BlockHash: header.Hash()}); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeSeal writes the index last, so an index means that the tree is complete.
func (s *Store) writeSeal(ctx context.Context, builder *archive.SealBuilder) error {
	seal := builder.GetSeal()
	var leafIndex uint64
	err := s.scanLeaves(ctx, eventlog.Ranges(builder.Index.Blocks), func(leaf protocol.BlockLeaf) error {
		s.writeMutex.Lock()
		defer s.writeMutex.Unlock()
		leafIndex++
		return s.files.writeLeaf(layout.GetSealTree(seal), leafIndex-1, leaf.Hash())
	})
	if err != nil {
		return err
	}
	index, _ := json.Marshal(builder.Index) // Its fields cannot fail to encode.
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.files.replaceContent(layout.FormatSealIndexName(seal), append(index, '\n'))
}
