package archive

import (
	"context"
	"errors"
	"fmt"
	"math/bits"

	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// hashTree is the accumulator or a seal, with verified peaks.
type hashTree struct {
	directory layout.Tree
	// peaks has FirstHeight 0, so that its heights are leaf indexes.
	peaks protocol.BlockAccumulator
}

func getAccumulatorTree(anchor *Anchor) hashTree {
	return hashTree{layout.AccumulatorTree, protocol.BlockAccumulator{LeafCount: anchor.Accumulator.LeafCount, Peaks: anchor.Accumulator.Peaks}}
}

// getSealTree needs a result of readSealIndex.
func getSealTree(seal protocol.HistorySeal, index *layout.SealIndex) hashTree {
	return hashTree{layout.GetSealTree(seal), protocol.BlockAccumulator{LeafCount: seal.LeafCount, Peaks: index.Peaks}}
}

// groupKey identifies a group of nodes by its root, so a cached group is valid under every anchor.
type groupKey struct {
	root  protocol.Hash
	level int
}

// readGroups returns the verified groups above the leaf at leafIndex, starting with the one that has the leaf. It
// descends from the leaf's peak and verifies each group by itself, so the groups may come from different sources.
func (r *Reader) readGroups(ctx context.Context, tree hashTree, leafIndex uint64) ([][]protocol.Hash, error) {
	rootLevel := bits.Len64(leafIndex^tree.peaks.LeafCount) - 1
	root := tree.peaks.Peaks[bits.OnesCount64(tree.peaks.LeafCount>>rootLevel)-1]
	if rootLevel == 0 {
		return [][]protocol.Hash{{root}}, nil
	}
	groups := make([][]protocol.Hash, (rootLevel-1)/layout.LevelStride+1)
	for index := len(groups) - 1; index >= 0; index-- {
		key := groupKey{root: root, level: index * layout.LevelStride}
		nodeCount := 1 << (rootLevel - key.level)
		nodeIndex := leafIndex >> key.level
		group, isCached := r.groups.Get(key)
		if !isCached {
			name, offset := tree.directory.LocateNode(key.level, nodeIndex&^uint64(nodeCount-1))
			joined := make([]byte, nodeCount*protocol.HashSize)
			err := r.proofSources.try(ctx, "the block hashes of ledger "+r.options.Identity.LedgerID, func(source *timedSource) (err error) {
				group, err = readGroup(ctx, source, name, offset, root, joined)
				return err
			})
			if HasEverySourceAnswered(err) && key.level > 0 {
				remainingCount := maxJoinedGroups
				computed, isComplete := r.computeMissingNodes(ctx, tree.directory, key.level, nodeIndex&^uint64(nodeCount-1), joined, &remainingCount)
				if isComplete && protocol.ComputeMerkleRoot(computed) == root {
					group, err = computed, nil
				}
			}
			if err != nil {
				return nil, err
			}
			r.groups.Add(key, group)
		}
		groups[index] = group
		root, rootLevel = group[nodeIndex%uint64(nodeCount)], key.level
	}
	return groups, nil
}

// readGroup returns the nodes at offset that have root. joined has their size. It collects the nodes of the sources that lack
// some, so that sources with different gaps complete each other.
func readGroup(ctx context.Context, source *timedSource, name string, offset int64, root protocol.Hash, joined []byte) ([]protocol.Hash, error) {
	nodeCount := len(joined) / protocol.HashSize
	encoded, err := source.read(ctx, name, offset, int64(len(joined)))
	if err != nil {
		return nil, &FileError{Name: name, Err: err}
	}
	group, isComplete := layout.DecodeNodes(encoded, nodeCount)
	if !isComplete {
		joinNodes(joined, encoded)
		if group, isComplete = layout.DecodeNodes(joined, nodeCount); isComplete && protocol.ComputeMerkleRoot(group) == root {
			return group, nil
		}
		return nil, &FileError{Name: name, Err: missingError(fmt.Sprintf("the file lacks some of %d hashes at offset %d", nodeCount, offset))}
	}
	if protocol.ComputeMerkleRoot(group) != root {
		return nil, &FileError{Name: name, Err: fmt.Errorf("%w: %d hashes at offset %d do not have root %s", layout.ErrMalformed, nodeCount, offset, root)}
	}
	return group, nil
}

// ReadLeafHashes returns up to layout.GroupSize verified leaves of the accumulator, from firstIndex on. They include the one at
// leafIndex, which is below its LeafCount. The caller must not modify them.
func (r *Reader) ReadLeafHashes(ctx context.Context, anchor *Anchor, leafIndex uint64) (firstIndex uint64, hashes []protocol.Hash, _ error) {
	groups, err := r.readGroups(ctx, getAccumulatorTree(anchor), leafIndex)
	if err != nil {
		return 0, nil, err
	}
	return leafIndex - leafIndex%uint64(len(groups[0])), groups[0], nil
}

// ErrWrongBlock reports a block that contradicts a verified hash.
var ErrWrongBlock = errors.New("the ledger finalized another block")

// verifyLeaf returns the groups above leaf, or ErrWrongBlock if the tree has another one at leafIndex.
func (r *Reader) verifyLeaf(ctx context.Context, tree hashTree, leafIndex uint64, leaf protocol.BlockLeaf) ([][]protocol.Hash, error) {
	groups, err := r.readGroups(ctx, tree, leafIndex)
	if err == nil && groups[0][leafIndex%uint64(len(groups[0]))] != leaf.Hash() {
		err = fmt.Errorf("%w at height %d than %s", ErrWrongBlock, leaf.Height, leaf.BlockHash)
	}
	return groups, err
}

// locatedLeaf is a leaf that is verified in a tree.
type locatedLeaf struct {
	tree      hashTree
	leafIndex uint64
	groups    [][]protocol.Hash
}

// locateLeaf verifies leaf, which is below the anchor, in the accumulator or else under the seal.
func (r *Reader) locateLeaf(ctx context.Context, anchor *Anchor, leaf protocol.BlockLeaf) (located locatedLeaf, err error) {
	if !anchor.IsBeforeAccumulator(leaf.Height) {
		located = locatedLeaf{tree: getAccumulatorTree(anchor), leafIndex: leaf.Height - anchor.Accumulator.FirstHeight}
		if located.leafIndex >= located.tree.peaks.LeafCount {
			return located, fmt.Errorf("%w height %d yet: the verified header has height %d", ErrUnavailable, leaf.Height, anchor.Header.Height())
		}
		located.groups, err = r.verifyLeaf(ctx, located.tree, located.leafIndex, leaf)
		return located, err
	}
	if anchor.Seal.LeafCount == 0 {
		return located, fmt.Errorf("%w a path of height %d: it is before the accumulator, and governance has sealed no history", ErrUnavailable, leaf.Height)
	}
	r.sealMutex.Lock()
	index, isCached := r.sealIndex, r.indexedSeal == anchor.Seal
	r.sealMutex.Unlock()
	if isCached {
		if located, err = r.locateSealedLeaf(ctx, anchor.Seal, index, leaf); err == nil {
			return located, nil
		}
	}
	// The seal does not bind an index's heights, so a leaf that fails may be the fault of the index.
	err = r.proofSources.try(ctx, fmt.Sprintf("a seal of height %d", leaf.Height), func(source *timedSource) (err error) {
		if index, err = readSealIndex(ctx, source, anchor.Seal); err == nil {
			located, err = r.locateSealedLeaf(ctx, anchor.Seal, index, leaf)
		}
		return err
	})
	if err == nil {
		r.sealMutex.Lock()
		defer r.sealMutex.Unlock()
		r.sealIndex, r.indexedSeal = index, anchor.Seal
	}
	return located, err
}

func (r *Reader) locateSealedLeaf(ctx context.Context, seal protocol.HistorySeal, index *layout.SealIndex, leaf protocol.BlockLeaf) (located locatedLeaf, err error) {
	located.tree = getSealTree(seal, index)
	var isSealed bool
	if located.leafIndex, isSealed = index.FindLeafIndex(leaf.Height); !isSealed {
		return located, missingError("the seal omits the height")
	}
	located.groups, err = r.verifyLeaf(ctx, located.tree, located.leafIndex, leaf)
	return located, err
}

// ProveBlock returns the path of leaf, whose height is below the anchor's. The path is for
// BlockAccumulator.VerifySealedBlock if anchor.IsBeforeAccumulator, and otherwise for VerifyBlock.
func (r *Reader) ProveBlock(ctx context.Context, anchor *Anchor, leaf protocol.BlockLeaf) (protocol.MerklePath, error) {
	located, err := r.locateLeaf(ctx, anchor, leaf)
	if err != nil {
		return protocol.MerklePath{}, err
	}
	return located.tree.peaks.ProveBlock(located.leafIndex, func(subtree protocol.Subtree) (protocol.Hash, error) {
		group := located.groups[subtree.Level/layout.LevelStride]
		firstIndex := subtree.FirstIndex >> (subtree.Level - subtree.Level%layout.LevelStride) % uint64(len(group))
		return protocol.ComputeMerkleRoot(group[firstIndex:][:1<<(subtree.Level%layout.LevelStride)]), nil
	})
}

// VerifyHash checks that the ledger finalized header, which has passed VerifyContent and is not above the anchor. It ignores
// the votes and ReaderOptions.TrustCommit.
func (r *Reader) VerifyHash(ctx context.Context, anchor *Anchor, header *lightclient.Header) error {
	err := r.verifyHash(ctx, anchor, header, nil)
	if final, isFinal := errors.AsType[finalError](err); isFinal {
		return final.err
	}
	return err
}

// verifyHash checks that the ledger finalized header.Hash(). It returns a finalError if no copy of the block could verify.
func (r *Reader) verifyHash(
	ctx context.Context, anchor *Anchor, header *lightclient.Header, trustCommit func(context.Context, *lightclient.Header) error,
) error {
	leaf := protocol.BlockLeaf{Height: header.Height(), BlockHash: header.Hash()}
	if expectedHash, isKnown := r.links.findHash(anchor, leaf.Height); isKnown {
		return compareHash(header, expectedHash)
	}
	var commitErr error
	if trustCommit != nil && anchor.IsBeforeAccumulator(leaf.Height) {
		if commitErr = trustCommit(ctx, header); commitErr == nil {
			return nil
		}
	}
	_, treeErr := r.locateLeaf(ctx, anchor, leaf)
	if !isUnavailable(treeErr) {
		return treeErr
	}
	expectedHash, linkErr := r.followParentHashes(ctx, anchor, leaf.Height)
	switch {
	case linkErr == nil:
		return compareHash(header, expectedHash)
	case !anchor.IsBeforeAccumulator(leaf.Height):
		return finalError{treeErr}
	case anchor.Seal.LeafCount > 0:
		return fmt.Errorf("height %d does not verify under the seal: %s", leaf.Height, treeErr.Error())
	case commitErr != nil:
		return fmt.Errorf("the commit of height %d: %s", leaf.Height, commitErr.Error())
	default:
		return finalError{fmt.Errorf("height %d has no seal, so it needs every later header: %w", leaf.Height, linkErr)}
	}
}

func compareHash(header *lightclient.Header, expectedHash protocol.Hash) error {
	if header.Hash() != expectedHash {
		return fmt.Errorf("%w at height %d than %s", ErrWrongBlock, header.Height(), header.Hash())
	}
	return nil
}
