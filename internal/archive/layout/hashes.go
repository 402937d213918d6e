package layout

import (
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// A Merkle tree over block hashes is stored as every sixth of its levels, starting with the leaf hashes. A level is an
// array of hashes, split into files. A path needs one group of 64 sibling nodes from each stored level, and computes the
// five levels between. A node that the archive does not know is zero, or beyond the end of its file.
const (
	// LevelStride is the distance between two stored levels.
	LevelStride = 6
	// GroupSize is the number of nodes below one node of the next stored level.
	GroupSize = 1 << LevelStride
	// HashesPerFile is a multiple of GroupSize.
	HashesPerFile = 16384
)

// Tree is the directory of a Merkle tree.
type Tree string

// AccumulatorTree is the tree of the block accumulator.
const AccumulatorTree Tree = "accumulator"

// GetSealTree returns the tree of seal.
func GetSealTree(seal protocol.HistorySeal) Tree { return Tree("seals/" + seal.Root.String()) }

// FormatSealIndexName returns the file that holds the SealIndex of seal.
func FormatSealIndexName(seal protocol.HistorySeal) string {
	return string(GetSealTree(seal)) + "/seal.json"
}

// LocateNode returns the file and offset of the node at nodeIndex of level, a multiple of LevelStride.
func (t Tree) LocateNode(level int, nodeIndex uint64) (name string, offset int64) {
	return fmt.Sprintf("%s/%d/%06d.hashes", t, level, nodeIndex/HashesPerFile), int64(nodeIndex%HashesPerFile) * protocol.HashSize
}

// DecodeNodes parses consecutive nodes. isComplete is false unless encoded has nodeCount known ones.
func DecodeNodes(encoded []byte, nodeCount int) (nodes []protocol.Hash, isComplete bool) {
	if len(encoded) != nodeCount*protocol.HashSize {
		return nil, false
	}
	nodes = make([]protocol.Hash, nodeCount)
	for index := range nodes {
		if nodes[index] = protocol.Hash(encoded[index*protocol.HashSize:]); nodes[index].IsZero() {
			return nil, false
		}
	}
	return nodes, true
}
