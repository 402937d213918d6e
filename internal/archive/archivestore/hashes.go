package archivestore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// writeLeaf stores a leaf hash, and the root of each group that is then complete. It overwrites only nodes that differ,
// so repeating it for every leaf repairs a tree, and leaves an intact one untouched.
func (f *fileSet) writeLeaf(tree layout.Tree, leafIndex uint64, hash protocol.Hash) error {
	for level := 0; ; level += layout.LevelStride {
		nodeIndex := leafIndex >> level
		name, groupOffset := tree.LocateNode(level, nodeIndex&^(layout.GroupSize-1))
		stored, err := f.readRange(name, groupOffset, layout.GroupSize*protocol.HashSize)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		group := make([]byte, layout.GroupSize*protocol.HashSize)
		copy(group, stored)
		nodeOffset := int64(nodeIndex%layout.GroupSize) * protocol.HashSize
		if node := group[nodeOffset:][:protocol.HashSize]; !bytes.Equal(node, hash[:]) {
			copy(node, hash[:])
			if err := f.writeAt(name, node, groupOffset+nodeOffset); err != nil {
				return err
			}
		}
		nodes, isComplete := layout.DecodeNodes(group, layout.GroupSize)
		if !isComplete {
			return nil
		}
		hash = protocol.ComputeMerkleRoot(nodes)
	}
}

// maxFilledGroups bounds the downloads of one FillHashes, so that it does not delay the copy of blocks for long.
const maxFilledGroups = 4096

// FillHashes copies the accumulator's leaves of gaps, whose blocks the store lacks. Nodes keep those after they have dropped
// the blocks, and without them the store cannot prove its blocks before a gap. It returns an error only if the disk fails.
// A later call continues with what this one did not get.
func (s *Store) FillHashes(ctx context.Context, reader *archive.Reader, anchor *archive.Anchor, gaps eventlog.Ranges) error {
	firstHeight, groupCount := anchor.Accumulator.FirstHeight, 0
	if firstHeight == 0 {
		return nil
	}
	if err := s.SetFirstHeight(firstHeight); err != nil {
		return err
	}
	for _, gap := range slices.Backward(gaps.Intersect(eventlog.HeightRange{First: firstHeight, Last: firstHeight + anchor.Accumulator.LeafCount - 1})) {
		for leafIndex := gap.First - firstHeight; leafIndex <= gap.Last-firstHeight && groupCount < maxFilledGroups && ctx.Err() == nil; {
			lastIndex := min(leafIndex|(layout.GroupSize-1), gap.Last-firstHeight)
			if isComplete, err := s.checkLeaves(leafIndex, lastIndex); err != nil {
				return err
			} else if isComplete {
				leafIndex = lastIndex + 1
				continue
			}
			firstIndex, hashes, err := reader.ReadLeafHashes(ctx, anchor, leafIndex)
			if err != nil {
				break
			}
			if err := s.writeLeaves(firstIndex, hashes); err != nil {
				return err
			}
			leafIndex = firstIndex + uint64(len(hashes))
			groupCount++
		}
	}
	return s.Sync()
}

// checkLeaves reports whether the accumulator's leaves from firstIndex to lastIndex, which share a group, are stored. If so,
// it restores the nodes above them, which a power loss can have taken.
func (s *Store) checkLeaves(firstIndex, lastIndex uint64) (isComplete bool, _ error) {
	name, offset := layout.AccumulatorTree.LocateNode(0, firstIndex)
	leafCount := int(lastIndex - firstIndex + 1)
	stored, err := s.files.readRange(name, offset, int64(leafCount)*protocol.HashSize)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	leaves, isComplete := layout.DecodeNodes(stored, leafCount)
	if err != nil || !isComplete {
		return false, err
	}
	return true, s.writeLeaves(firstIndex, leaves[:1])
}

func (s *Store) writeLeaves(firstIndex uint64, hashes []protocol.Hash) (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for index := 0; index < len(hashes) && err == nil; index++ {
		err = s.files.writeLeaf(layout.AccumulatorTree, firstIndex+uint64(index), hashes[index])
	}
	return err
}

// restoreLostHashes computes again the missing nodes of the accumulator in and above the file of leaves at fileIndex, as far
// as the store has their blocks. A deleted or truncated file would otherwise wait for the scrub of each of its segments.
func (s *Store) restoreLostHashes(fileIndex uint64) (hasRestored bool, _ error) {
	firstHeight, stored := s.firstHeight.Load(), s.GetRanges()
	firstLeaf, endLeaf := fileIndex*layout.HashesPerFile, (fileIndex+1)*layout.HashesPerFile
	for level := 0; level < 64; level += layout.LevelStride {
		name, offset := layout.AccumulatorTree.LocateNode(level, firstLeaf>>level)
		nodes := make([]byte, max(layout.HashesPerFile>>level, 1)*protocol.HashSize)
		content, err := s.files.readRange(name, offset, int64(len(nodes)))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return hasRestored, err
		}
		copy(nodes, content)
		for leafIndex := firstLeaf; leafIndex < endLeaf; leafIndex, nodes = leafIndex+1<<level, nodes[protocol.HashSize:] {
			height := firstHeight + leafIndex
			heights, isStored := stored.FindRange(height)
			// A node above the leaves exists only once its last leaf does.
			if !protocol.Hash(nodes).IsZero() || !isStored || heights.Last < firstHeight+(leafIndex|(1<<level-1)) {
				continue
			}
			if header, err := s.GetHeader(height); err == nil {
				if err := s.AppendCommit(header); err != nil {
					return hasRestored, err
				}
				hasRestored = hasRestored || level == 0
			}
		}
	}
	return hasRestored, nil
}

// hashScrub visits the files of leaves from the newest to the oldest, and then starts again.
type hashScrub struct {
	// endIndex is the index of the file that was visited last.
	endIndex uint64
}

// scrubHashes calls restoreLostHashes for the newest file, and then for the next older ones until one is complete.
func (s *Store) scrubHashes(ctx context.Context, scrub *hashScrub) error {
	firstHeight, stored := s.firstHeight.Load(), s.GetRanges()
	if firstHeight == 0 || len(stored) == 0 || stored[len(stored)-1].Last < firstHeight {
		return nil
	}
	newestIndex := (stored[len(stored)-1].Last - firstHeight) / layout.HashesPerFile
	_, err := s.restoreLostHashes(newestIndex)
	scrub.endIndex = cmp.Or(scrub.endIndex, newestIndex)
	for hasRestored := true; hasRestored && err == nil && scrub.endIndex > 0 && ctx.Err() == nil; {
		scrub.endIndex--
		hasRestored, err = s.restoreLostHashes(scrub.endIndex)
	}
	return err
}
