package protocol_test

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/crypto/merkle"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

const firstAccumulatedHeight = 41

func buildBlockLeaf(height uint64) protocol.BlockLeaf {
	return protocol.BlockLeaf{Height: height, BlockHash: protocol.HashBytes(protocol.AppendUvarint(nil, height))}
}

// encodeBlockLeaves returns the input of the reference tree, which is CometBFT's implementation of RFC 6962.
func encodeBlockLeaves(heights ...uint64) (leaves [][]byte) {
	for _, height := range heights {
		leaves = append(leaves, append(binary.BigEndian.AppendUint64(nil, height), new(buildBlockLeaf(height).BlockHash)[:]...))
	}
	return leaves
}

func convertReferenceProof(proof *merkle.Proof) protocol.MerklePath {
	path := protocol.MerklePath{Index: uint64(proof.Index), LeafCount: uint64(proof.Total)}
	for _, sibling := range proof.Aunts {
		path.Siblings = append(path.Siblings, protocol.Hash(sibling))
	}
	return path
}

func buildAccumulator(leafCount int) (accumulator protocol.BlockAccumulator, leaves [][]byte) {
	accumulator = protocol.NewBlockAccumulator(firstAccumulatedHeight + 1)
	for index := range uint64(leafCount) {
		accumulator = accumulator.AppendBlock(buildBlockLeaf(firstAccumulatedHeight + index).BlockHash)
		leaves = append(leaves, encodeBlockLeaves(firstAccumulatedHeight+index)...)
	}
	return accumulator, leaves
}

func TestAccumulatorMatchesTheReferenceTree(t *testing.T) {
	for leafCount := range 70 {
		accumulator, leaves := buildAccumulator(leafCount)
		expectedRoot, expectedProofs := merkle.ProofsFromByteSlices(leaves)
		require.Equal(t, protocol.Hash(expectedRoot), accumulator.Root())
		decoded, err := protocol.DecodeBlockAccumulator(accumulator.Encode())
		require.NoError(t, err)
		require.Equal(t, accumulator, decoded)
		for index, expected := range expectedProofs {
			leaf := buildBlockLeaf(firstAccumulatedHeight + uint64(index))
			path, err := accumulator.ProveBlock(leaf.Height, func(subtree protocol.Subtree) (protocol.Hash, error) {
				require.Zero(t, subtree.FirstIndex%(1<<subtree.Level))
				return protocol.Hash(merkle.HashFromByteSlices(leaves[subtree.FirstIndex : subtree.FirstIndex+1<<subtree.Level])), nil
			})
			require.NoError(t, err)
			require.Equal(t, convertReferenceProof(expected), path)
			require.NoError(t, accumulator.VerifyBlock(leaf, path))
		}
	}
}

func TestAppendingABlockLeavesTheAccumulatorUnchanged(t *testing.T) {
	accumulator, _ := buildAccumulator(7)
	encoded := accumulator.Encode()
	require.NotEqual(t, accumulator.AppendBlock(protocol.Hash{1}), accumulator.AppendBlock(protocol.Hash{2}))
	require.Equal(t, encoded, accumulator.Encode())
}

func TestBlockVerifiesOnlyAtItsOwnPosition(t *testing.T) {
	const leafCount = 13
	accumulator, leaves := buildAccumulator(leafCount)
	_, proofs := merkle.ProofsFromByteSlices(leaves)
	for index, proof := range proofs {
		genuine := buildBlockLeaf(firstAccumulatedHeight + uint64(index))
		for _, height := range []uint64{0, firstAccumulatedHeight - 1, genuine.Height - 1, genuine.Height + 1, firstAccumulatedHeight + leafCount, math.MaxUint64} {
			for path := convertReferenceProof(proof); path.Index <= leafCount; path.Index++ {
				require.ErrorIs(t, accumulator.VerifyBlock(protocol.BlockLeaf{Height: height, BlockHash: genuine.BlockHash}, path), protocol.ErrInvalidBlockProof)
			}
		}
	}
	for _, height := range []uint64{firstAccumulatedHeight - 1, firstAccumulatedHeight + leafCount} {
		_, err := accumulator.ProveBlock(height, nil)
		require.ErrorIs(t, err, protocol.ErrInvalidBlockProof)
	}
	errRead := errors.New("read failed")
	_, err := accumulator.ProveBlock(firstAccumulatedHeight, func(protocol.Subtree) (protocol.Hash, error) { return protocol.Hash{}, errRead })
	require.ErrorIs(t, err, errRead)
}

func TestChangingAnyFieldFailsABlockProof(t *testing.T) {
	type blockProof struct {
		accumulator protocol.BlockAccumulator
		leaf        protocol.BlockLeaf
		path        protocol.MerklePath
	}
	mutations := map[string]func(*blockProof){
		"block hash":   func(p *blockProof) { p.leaf.BlockHash[31] ^= 1 },
		"height":       func(p *blockProof) { p.leaf.Height++ },
		"index":        func(p *blockProof) { p.path.Index ^= 1 },
		"first height": func(p *blockProof) { p.accumulator.FirstHeight--; p.leaf.Height-- },
		// This path has the same shape under the larger count.
		"path leaf count": func(p *blockProof) { p.path.LeafCount++ },
		"leaf count":      func(p *blockProof) { p.accumulator.LeafCount++ },
		"missing sibling": func(p *blockProof) { p.path.Siblings = p.path.Siblings[1:] },
		"extra sibling":   func(p *blockProof) { p.path.Siblings = append(p.path.Siblings, protocol.Hash{}) },
		"sibling order":   func(p *blockProof) { slices.Reverse(p.path.Siblings) },
		"no leaves":       func(p *blockProof) { p.accumulator = protocol.BlockAccumulator{} },
	}
	for index := range 4 {
		mutations["sibling "+string(rune('0'+index))] = func(p *blockProof) { p.path.Siblings[index][0] ^= 1 }
		mutations["peak "+string(rune('0'+index%3))] = func(p *blockProof) { p.accumulator.Peaks[index%3][0] ^= 1 }
	}
	for name, mutate := range mutations {
		accumulator, leaves := buildAccumulator(13)
		_, proofs := merkle.ProofsFromByteSlices(leaves)
		proof := blockProof{accumulator: accumulator, leaf: buildBlockLeaf(firstAccumulatedHeight + 5), path: convertReferenceProof(proofs[5])}
		require.NoError(t, proof.accumulator.VerifyBlock(proof.leaf, proof.path))
		mutate(&proof)
		require.ErrorIs(t, proof.accumulator.VerifyBlock(proof.leaf, proof.path), protocol.ErrInvalidBlockProof, name)
	}
}

func TestAccumulatorNeedsOnePeakPerBitOfItsLeafCount(t *testing.T) {
	accumulator, _ := buildAccumulator(6)
	accumulator.LeafCount++
	_, err := protocol.DecodeBlockAccumulator(accumulator.Encode())
	require.ErrorContains(t, err, "has 2 entries, expected 3")
}

func TestSealProvesOnlyItsBlocksBelowTheAccumulator(t *testing.T) {
	accumulator, _ := buildAccumulator(3)
	heights := []uint64{0, 1, 2, 17, firstAccumulatedHeight - 1, firstAccumulatedHeight}
	root, proofs := merkle.ProofsFromByteSlices(encodeBlockLeaves(heights...))
	seal := protocol.HistorySeal{LeafCount: uint64(len(heights)), Root: protocol.Hash(root)}
	for index, height := range heights {
		leaf := buildBlockLeaf(height)
		path := convertReferenceProof(proofs[index])
		err := accumulator.VerifySealedBlock(seal, leaf, path)
		require.Equal(t, height > 0 && height < firstAccumulatedHeight, err == nil, "height %d: %v", height, err)
		require.Error(t, accumulator.VerifySealedBlock(seal, protocol.BlockLeaf{Height: 3, BlockHash: leaf.BlockHash}, path))
		path.LeafCount++
		require.Error(t, accumulator.VerifySealedBlock(seal, leaf, path))
	}
}
