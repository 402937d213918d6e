package archivestore

import (
	"bytes"
	"errors"
	"io/fs"

	"github.com/proofrelay/proofrelay/internal/archive/layout"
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
