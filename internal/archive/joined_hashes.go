package archive

import (
	"context"

	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/protocol"
)

// A node stores the root of a group only once it has the whole group. If the sources have different gaps within one group, none
// has that root, and the reader computes it from the nodes that they have together.

// maxJoinedGroups bounds the groups that are downloaded to complete one group above them.
const maxJoinedGroups = 16

var errIncompleteGroup = missingError("the group of hashes is incomplete")

// joinNodes copies the known nodes of encoded to joined.
func joinNodes(joined, encoded []byte) {
	for start := 0; start+protocol.HashSize <= min(len(encoded), len(joined)); start += protocol.HashSize {
		if node := protocol.Hash(encoded[start:]); !node.IsZero() {
			copy(joined[start:], node[:])
		}
	}
}

// computeMissingNodes completes joined, the nodes of level from firstIndex on, from at most remainingCount groups below
// them. The result is unverified.
func (r *Reader) computeMissingNodes(
	ctx context.Context, tree layout.Tree, level int, firstIndex uint64, joined []byte, remainingCount *int,
) (nodes []protocol.Hash, isComplete bool) {
	nodeCount := len(joined) / protocol.HashSize
	for index := 0; index < nodeCount && level > 0; index++ {
		node := joined[index*protocol.HashSize:][:protocol.HashSize]
		if !protocol.Hash(node).IsZero() {
			continue
		}
		if *remainingCount--; *remainingCount < 0 {
			return nil, false
		}
		childLevel, firstChild := level-layout.LevelStride, (firstIndex+uint64(index))*layout.GroupSize
		name, offset := tree.LocateNode(childLevel, firstChild)
		encodedChildren := make([]byte, layout.GroupSize*protocol.HashSize)
		// A failure leaves nodes missing, which the recursion computes or reports.
		_ = r.proofSources.try(ctx, name, func(source *timedSource) error {
			encoded, err := source.read(ctx, name, offset, int64(len(encodedChildren)))
			joinNodes(encodedChildren, encoded)
			if _, isComplete := layout.DecodeNodes(encodedChildren, layout.GroupSize); err == nil && !isComplete {
				return errIncompleteGroup
			}
			return err
		})
		children, isComplete := r.computeMissingNodes(ctx, tree, childLevel, firstChild, encodedChildren, remainingCount)
		if !isComplete {
			return nil, false
		}
		root := protocol.ComputeMerkleRoot(children)
		copy(node, root[:])
	}
	return layout.DecodeNodes(joined, nodeCount)
}
