package protocol

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/internal/batchhash"
)

// maxMerkleDepth allows far more leaves than a block has items or events.
const maxMerkleDepth = 32

// HashLeaf returns the RFC 6962 leaf hash, SHA-256(0x00 || leaf).
func HashLeaf(leaf []byte) Hash {
	var buffer [1 + MaxPacketSize]byte // A packet or an entry hashes without allocating.
	return HashBytes(append(buffer[:1], leaf...))
}

// HashChildren returns the RFC 6962 inner node hash, SHA-256(0x01 || left || right).
func HashChildren(left, right Hash) Hash {
	buffer := [1 + 2*HashSize]byte{1}
	copy(buffer[1:], left[:])
	copy(buffer[1+HashSize:], right[:])
	return HashBytes(buffer[:])
}

// ComputeMerkleRoot returns the RFC 6962 root over leafHashes, without allocating.
func ComputeMerkleRoot(leafHashes []Hash) Hash {
	switch len(leafHashes) {
	case 0:
		return HashBytes(nil)
	case 1:
		return leafHashes[0]
	}
	splitIndex := 1 << (bits.Len(uint(len(leafHashes)-1)) - 1)
	return HashChildren(ComputeMerkleRoot(leafHashes[:splitIndex]), ComputeMerkleRoot(leafHashes[splitIndex:]))
}

// levelPool holds the working memory of ComputeLeavesRoot.
var levelPool = sync.Pool{New: func() any { return new([]Hash) }}

// ComputeLeavesRoot returns ComputeMerkleRoot over the HashLeaf of each leaf that scanLeaves visits. It hashes
// many nodes at once. scanLeaves may reuse leaf between calls of visit.
func ComputeLeavesRoot(scanLeaves func(visit func(leaf []byte))) Hash {
	memory := levelPool.Get().(*[]Hash)
	defer levelPool.Put(memory)
	batch := batchhash.SHA256.StartBatch()
	defer batch.Finish()
	level := (*memory)[:0]
	scanLeaves(func(leaf []byte) {
		if len(level) == cap(level) {
			batch.Flush() // It writes to the memory that level is about to leave.
			level = slices.Grow(level, max(len(level), MaxBatchPackets))
		}
		level = level[:len(level)+1]
		batch.AddMessage(level[len(level)-1][:], []byte{0}, leaf)
	})
	*memory = level
	batch.Flush()
	// The last node of a level with an odd length moves up unchanged.
	for len(level) > 1 {
		hashPairs(batch, level, level)
		level = append(level[:len(level)/2], level[len(level)/2*2:]...)
	}
	return ComputeMerkleRoot(level)
}

// hashPairs sets parents[i] to HashChildren of children[2i] and children[2i+1]. The two slices may be the same.
func hashPairs(batch *batchhash.Batch, parents, children []Hash) {
	prefix := [1 + HashSize]byte{1}
	for index := range len(children) / 2 {
		copy(prefix[1:], children[2*index][:])
		batch.AddMessage(parents[index][:], prefix[:], children[2*index+1][:])
	}
	batch.Flush()
}

// MerkleTree holds every node of an RFC 6962 tree, so that a path costs no hashing. It is immutable.
type MerkleTree struct {
	// levels[0] holds the leaf hashes. The last node of a level with an odd length moves up unchanged,
	// which gives the same root as the recursive split of ComputeMerkleRoot.
	levels [][]Hash
}

// NewMerkleTree takes ownership of leafHashes, which must not be empty.
func NewMerkleTree(leafHashes []Hash) MerkleTree {
	batch := batchhash.SHA256.StartBatch()
	defer batch.Finish()
	levels := [][]Hash{leafHashes}
	for level := leafHashes; len(level) > 1; level = levels[len(levels)-1] {
		parents := make([]Hash, (len(level)+1)/2)
		parents[len(parents)-1] = level[len(level)-1]
		hashPairs(batch, parents, level)
		levels = append(levels, parents)
	}
	return MerkleTree{levels: levels}
}

// Root returns the root.
func (t MerkleTree) Root() Hash { return t.levels[len(t.levels)-1][0] }

// BuildPath returns the path of the leaf at leafIndex.
func (t MerkleTree) BuildPath(leafIndex int) MerklePath {
	path := MerklePath{Index: uint64(leafIndex), LeafCount: uint64(len(t.levels[0]))}
	path.Siblings = make([]Hash, 0, len(t.levels)-1)
	for depth, level := range t.levels {
		if siblingIndex := (leafIndex >> depth) ^ 1; siblingIndex < len(level) {
			path.Siblings = append(path.Siblings, level[siblingIndex])
		}
	}
	return path
}

// MerklePath leads from one leaf to the root. The root does not bind LeafCount, so a path proves Index
// only to a verifier that knows the leaf count from another source.
type MerklePath struct {
	Index     uint64
	LeafCount uint64
	// Siblings start at the leaf.
	Siblings []Hash
}

// ComputeRoot returns the root that the path reaches from leafHash. ok is false if Index is out of
// range or the number of siblings does not fit it.
func (p MerklePath) ComputeRoot(leafHash Hash) (root Hash, ok bool) {
	if p.Index >= p.LeafCount {
		return Hash{}, false
	}
	root = leafHash
	siblings := p.Siblings
	lastIndex := p.LeafCount - 1
	for depth := range bits.Len64(lastIndex) {
		index := p.Index >> depth
		if index^1 > lastIndex>>depth {
			continue
		}
		if len(siblings) == 0 {
			return Hash{}, false
		}
		if index%2 == 0 {
			root = HashChildren(root, siblings[0])
		} else {
			root = HashChildren(siblings[0], root)
		}
		siblings = siblings[1:]
	}
	return root, len(siblings) == 0
}

// Encode returns the canonical encoding of p.
func (p MerklePath) Encode() []byte { return appendMerklePath(nil, p) }

// DecodeMerklePath is the inverse of MerklePath.Encode.
func DecodeMerklePath(encoded []byte) (MerklePath, error) {
	reader := NewReader(encoded)
	path := reader.readMerklePath("path")
	return path, reader.Finish()
}

func appendMerklePath(buffer []byte, path MerklePath) []byte {
	buffer = AppendUvarint(AppendUvarint(buffer, path.Index), path.LeafCount)
	return appendHashes(AppendUvarint(buffer, uint64(len(path.Siblings))), path.Siblings...)
}

func (r *Reader) readMerklePath(field string) MerklePath {
	path := MerklePath{Index: r.ReadUvarint(field), LeafCount: r.ReadUvarint(field)}
	path.Siblings = make([]Hash, r.ReadCount(field, maxMerkleDepth))
	for index := range path.Siblings {
		path.Siblings[index] = r.ReadHash(field)
	}
	return path
}
