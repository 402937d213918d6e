package protocol_test

import (
	"testing"

	"github.com/cometbft/cometbft/crypto/merkle"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestMerklePathsMatchCometBFTAndHoldOnlyAtTheirIndex(t *testing.T) {
	var leaves [][]byte
	var leafHashes []protocol.Hash
	for leafCount := 1; leafCount <= 70; leafCount++ {
		leaves = append(leaves, []byte{byte(leafCount)})
		leafHashes = append(leafHashes, protocol.HashLeaf(leaves[leafCount-1]))
		tree := protocol.NewMerkleTree(leafHashes)
		expectedRoot, expectedProofs := merkle.ProofsFromByteSlices(leaves)
		require.Equal(t, protocol.Hash(expectedRoot), tree.Root())
		for leafIndex, expected := range expectedProofs {
			path := tree.BuildPath(leafIndex)
			require.Len(t, path.Siblings, len(expected.Aunts))
			for depth, sibling := range path.Siblings {
				require.Equal(t, expected.Aunts[depth], sibling[:])
			}
			for path.Index = range uint64(2 * leafCount) {
				root, ok := path.ComputeRoot(leafHashes[leafIndex])
				require.Equal(t, path.Index == uint64(leafIndex), ok && root == tree.Root(), "leaf %d of %d at %d", leafIndex, leafCount, path.Index)
			}
			path = tree.BuildPath(leafIndex)
			path.Siblings = append(path.Siblings, protocol.Hash{})
			_, ok := path.ComputeRoot(leafHashes[leafIndex])
			require.False(t, ok, "an unused sibling is accepted")
		}
	}
}

func proveExampleEntry(eventIndex, entryIndex int) protocol.EntryProof {
	var leafHashes []protocol.Hash
	for _, event := range exampleEvents {
		leafHashes = append(leafHashes, protocol.HashEventEntries(event))
	}
	return protocol.EntryProof{
		Kind:      exampleEvents[eventIndex].Kind(),
		Entry:     protocol.BuildEntryTree(exampleEvents[eventIndex]).ProveLeaf(entryIndex),
		EventPath: protocol.NewMerkleTree(leafHashes).BuildPath(eventIndex),
	}
}

func TestEntryProvesOnlyAsItsOwnKind(t *testing.T) {
	root := protocol.ComputeEntriesRoot(exampleEvents)
	// The first example is a version 1 event, which no entries root covers.
	for eventIndex := 1; eventIndex < len(exampleEvents); eventIndex++ {
		for entryIndex := range protocol.BuildEntryTree(exampleEvents[eventIndex]).Len() {
			proof := proveExampleEntry(eventIndex, entryIndex)
			for _, proof.Kind = range protocol.ListEventKinds() {
				_, err := proof.Verify(root)
				require.Equal(t, proof.Kind == exampleEvents[eventIndex].Kind(), err == nil, "event %d as %s: %v", eventIndex, proof.Kind, err)
			}
		}
	}
}

func TestPacketProvesOnlyAtItsIndexAndInItsStreamsEncoding(t *testing.T) {
	batch := protocol.BatchHeader{BatchID: sharedBatchID, PacketCount: 3}
	var body []byte
	for sequence := range uint64(3) {
		body = protocol.AppendPacket(body, new(protocol.NewCloseMarker(1, sequence)))
	}
	tree, err := batch.BuildPacketTree(body)
	require.NoError(t, err)
	batch.PacketsRoot, err = batch.ComputePacketsRoot(body)
	require.NoError(t, err)
	proof := tree.ProveLeaf(2)
	packet, err := batch.VerifyPacket(2, proof)
	require.NoError(t, err)
	require.Equal(t, protocol.NewCloseMarker(1, 2), packet)

	// The same siblings also lead from leaf 1 of 2 to the root.
	proof.Path.Index = 1
	proof.Path.LeafCount = 2
	_, err = batch.VerifyPacket(1, proof)
	require.ErrorContains(t, err, "does not lead to packets_root")
	batch.StreamID = 1
	_, err = batch.DecodePackets(body)
	require.ErrorContains(t, err, "encoding of stream 1")
}

func TestLeavesRootEqualsTheRootOfTheLeafHashes(t *testing.T) {
	for _, leafCount := range []int{0, 1, 2, 3, 7, 16, 17, 33, 100, 1023, 1024, 1025, 5000} {
		var leafHashes []protocol.Hash
		root := protocol.ComputeLeavesRoot(func(visit func([]byte)) {
			var leaf []byte
			for index := range leafCount {
				leaf = append(protocol.AppendUvarint(leaf[:0], uint64(index)), make([]byte, index%300)...)
				leafHashes = append(leafHashes, protocol.HashLeaf(leaf))
				visit(leaf)
			}
		})
		require.Equal(t, protocol.ComputeMerkleRoot(leafHashes), root, "%d leaves", leafCount)
	}
}
