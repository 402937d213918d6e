package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
)

// From version 4, each block appends the hash of its parent to an RFC 6962 tree, the block accumulator. The state
// stores only the tree's peaks. One verified header and a state proof of the peaks thus verify any earlier block from
// the accumulator's first height on, with no old validator set.
//
// Blocks below the first height verify by parent hashes from the first leaf, or under a HistorySeal, which governance
// computes over the old blocks that still exist.
//
// Invariants:
//   - A leaf names its height, so a block hash cannot verify at another height.
//   - The verifier takes the leaf count and the index from the state, never from the path.
//   - A seal proves nothing at or above the first height, so governance cannot contradict the accumulator.

// ErrInvalidBlockProof means that a path does not prove a block hash.
var ErrInvalidBlockProof = errors.New("invalid block proof")

// BlockLeaf is one block of a BlockAccumulator or a HistorySeal.
type BlockLeaf struct {
	Height uint64
	// BlockHash is the hash of the consensus header.
	BlockHash Hash
}

// Hash returns the leaf hash.
func (l BlockLeaf) Hash() Hash {
	return HashLeaf(append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+HashSize), l.Height), l.BlockHash[:]...))
}

// BlockAccumulator is the value of BuildBlockAccumulatorKey. It covers LeafCount consecutive heights from FirstHeight.
type BlockAccumulator struct {
	FirstHeight uint64
	LeafCount   uint64
	// Peaks are the roots of the perfect subtrees, largest first: one for each set bit of LeafCount.
	Peaks []Hash
}

// NewBlockAccumulator returns the empty accumulator of a ledger whose first block of version 4 has activationHeight.
func NewBlockAccumulator(activationHeight uint64) BlockAccumulator {
	return BlockAccumulator{FirstHeight: max(activationHeight, 2) - 1}
}

// AppendBlock returns the accumulator that also has blockHash at the height FirstHeight + LeafCount.
func (a BlockAccumulator) AppendBlock(blockHash Hash) BlockAccumulator {
	peak := BlockLeaf{Height: a.FirstHeight + a.LeafCount, BlockHash: blockHash}.Hash()
	keptCount := len(a.Peaks) - bits.TrailingZeros64(^a.LeafCount)
	a.Peaks = append(a.Peaks[:keptCount:keptCount], foldPeaks(a.Peaks[keptCount:], peak))
	a.LeafCount++
	return a
}

// foldPeaks returns the root of the tree that has peaks, and then the subtree with the root last.
func foldPeaks(peaks []Hash, last Hash) Hash {
	for _, peak := range slices.Backward(peaks) {
		last = HashChildren(peak, last)
	}
	return last
}

// Root returns the RFC 6962 root over the leaves.
func (a BlockAccumulator) Root() Hash {
	if len(a.Peaks) == 0 {
		return ComputeMerkleRoot(nil)
	}
	return foldPeaks(a.Peaks[:len(a.Peaks)-1], a.Peaks[len(a.Peaks)-1])
}

func (a BlockAccumulator) getLeafIndex(height uint64) (uint64, error) {
	if height < a.FirstHeight || height-a.FirstHeight >= a.LeafCount {
		return 0, fmt.Errorf("%w: height is %d, but the accumulator has %d blocks from height %d",
			ErrInvalidBlockProof, height, a.LeafCount, a.FirstHeight)
	}
	return height - a.FirstHeight, nil
}

// VerifyBlock checks that path proves leaf. a must come from a state proof under a verified header.
func (a BlockAccumulator) VerifyBlock(leaf BlockLeaf, path MerklePath) error {
	index, err := a.getLeafIndex(leaf.Height)
	if err != nil {
		return err
	}
	if path.Index != index {
		return fmt.Errorf("%w: the path of height %d has index %d, expected %d", ErrInvalidBlockProof, leaf.Height, path.Index, index)
	}
	return verifyBlockPath(leaf, path, a.LeafCount, a.Root())
}

func verifyBlockPath(leaf BlockLeaf, path MerklePath, leafCount uint64, expectedRoot Hash) error {
	if path.LeafCount != leafCount {
		return fmt.Errorf("%w: the path has leaf_count %d, expected %d", ErrInvalidBlockProof, path.LeafCount, leafCount)
	}
	if root, ok := path.ComputeRoot(leaf.Hash()); !ok || root != expectedRoot {
		return fmt.Errorf("%w: the path of block %s at height %d does not lead to root %s",
			ErrInvalidBlockProof, leaf.BlockHash, leaf.Height, expectedRoot)
	}
	return nil
}

// Subtree is the perfect subtree over the 2^Level leaves from FirstIndex, which is a multiple of that count. Its root
// never changes, so a prover may store it.
type Subtree struct {
	FirstIndex uint64
	Level      int
}

// ProveBlock returns the path of the block at height. It calls getRoot once for each level of the peak that has the
// block. It does not check the roots: a wrong one gives a path that VerifyBlock refuses.
func (a BlockAccumulator) ProveBlock(height uint64, getRoot func(Subtree) (Hash, error)) (MerklePath, error) {
	index, err := a.getLeafIndex(height)
	if err != nil {
		return MerklePath{}, err
	}
	path := MerklePath{Index: index, LeafCount: a.LeafCount}
	// The highest bit in which index differs from LeafCount is the bit of the leaf's peak.
	peakLevel := bits.Len64(index^a.LeafCount) - 1
	for level := range peakLevel {
		sibling, err := getRoot(Subtree{FirstIndex: (index>>level ^ 1) << level, Level: level})
		if err != nil {
			return MerklePath{}, err
		}
		path.Siblings = append(path.Siblings, sibling)
	}
	peakIndex := bits.OnesCount64(a.LeafCount>>peakLevel) - 1
	if later := a.Peaks[peakIndex+1:]; len(later) > 0 {
		path.Siblings = append(path.Siblings, BlockAccumulator{Peaks: later}.Root())
	}
	for _, peak := range slices.Backward(a.Peaks[:peakIndex]) {
		path.Siblings = append(path.Siblings, peak)
	}
	return path, nil
}

// Encode returns the value stored in the protocol tree.
func (a BlockAccumulator) Encode() []byte {
	buffer := AppendUvarint(AppendUvarint(nil, a.FirstHeight), a.LeafCount)
	return appendHashes(AppendUvarint(buffer, uint64(len(a.Peaks))), a.Peaks...)
}

// DecodeBlockAccumulator parses the encoding of BlockAccumulator.Encode.
func DecodeBlockAccumulator(encoded []byte) (BlockAccumulator, error) {
	reader := NewReader(encoded)
	accumulator := BlockAccumulator{FirstHeight: reader.ReadUvarint("first_height"), LeafCount: reader.ReadUvarint("leaf_count")}
	for range reader.ReadCount("peaks", 64) {
		accumulator.Peaks = append(accumulator.Peaks, reader.ReadHash("peaks"))
	}
	if expectedCount := bits.OnesCount64(accumulator.LeafCount); len(accumulator.Peaks) != expectedCount {
		reader.Failf("peaks", "has %d entries, expected %d for leaf_count %d", len(accumulator.Peaks), expectedCount, accumulator.LeafCount)
	}
	if err := reader.Finish(); err != nil {
		return BlockAccumulator{}, err
	}
	return accumulator, nil
}

// HistorySeal is the value of BuildHistorySealKey, and the subject of ActionSealHistory: a tree over the BlockLeaf of
// blocks below BlockAccumulator.FirstHeight, in ascending order of height. It may omit heights.
type HistorySeal struct {
	LeafCount uint64 `json:"leaf_count"`
	Root      Hash   `json:"root"`
}

func (s HistorySeal) validate() error {
	if s.LeafCount == 0 || s.Root.IsZero() {
		return Rejectf(CodeInvalidField, "leaf_count", s.LeafCount, "a seal needs a nonzero leaf_count and root")
	}
	return nil
}

// VerifySealedBlock checks that path proves leaf under seal. seal and a must come from state proofs under a verified header.
func (a BlockAccumulator) VerifySealedBlock(seal HistorySeal, leaf BlockLeaf, path MerklePath) error {
	if leaf.Height == 0 || leaf.Height >= a.FirstHeight {
		return fmt.Errorf("%w: height is %d, but a seal covers only blocks below height %d", ErrInvalidBlockProof, leaf.Height, a.FirstHeight)
	}
	return verifyBlockPath(leaf, path, seal.LeafCount, seal.Root)
}

// AppendHistorySeal appends the encoding of seal.
func AppendHistorySeal(buffer []byte, seal HistorySeal) []byte {
	return append(AppendUvarint(buffer, seal.LeafCount), seal.Root[:]...)
}

func (r *Reader) readHistorySeal() HistorySeal {
	return HistorySeal{LeafCount: r.ReadUvarint("leaf_count"), Root: r.ReadHash("root")}
}

// DecodeHistorySeal parses the encoding of AppendHistorySeal.
func DecodeHistorySeal(encoded []byte) (HistorySeal, error) {
	reader := NewReader(encoded)
	seal := reader.readHistorySeal()
	return seal, reader.Finish()
}
