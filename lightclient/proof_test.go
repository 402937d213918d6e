package lightclient_test

import (
	"slices"
	"testing"

	ics23 "github.com/cosmos/ics23/go"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/ledger/statetree"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const exampleKeyCount = 15

type exampleTree struct {
	statetree.Tree[statetree.Bytes]
	t testing.TB
}

func buildKey(batchIndex uint64) []byte {
	return protocol.BuildReceiptKey(protocol.BatchID{BatchIndex: batchIndex})
}

// buildTree returns a tree with the odd keys below exampleKeyCount, and extraKeys.
func buildTree(t testing.TB, extraKeys ...[]byte) exampleTree {
	editor := statetree.Tree[statetree.Bytes]{}.Edit()
	for index := uint64(1); index < exampleKeyCount; index += 2 {
		extraKeys = append(extraKeys, buildKey(index))
	}
	for index, key := range extraKeys {
		editor.Set(key, statetree.Bytes{byte(index)})
	}
	return exampleTree{Tree: editor.Commit(), t: t}
}

func (e exampleTree) proveKey(key []byte) *ics23.CommitmentProof {
	proof, err := e.Prove(key)
	require.NoError(e.t, err)
	return proof
}

func (e exampleTree) verifyEntry(entry lightclient.Entry, proof *ics23.CommitmentProof) error {
	encoded, err := proof.Marshal()
	require.NoError(e.t, err)
	return lightclient.VerifyEntry(e.Root(), entry, encoded)
}

func (e exampleTree) verifyAbsence(key []byte, left, right *ics23.ExistenceProof) error {
	absence := &ics23.NonExistenceProof{Key: key, Left: left, Right: right}
	return e.verifyEntry(lightclient.Entry{Key: key}, &ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Nonexist{Nonexist: absence}})
}

func (e exampleTree) requireHashesToRoot(proof *ics23.ExistenceProof) {
	root, err := proof.Calculate()
	require.NoError(e.t, err)
	require.Equal(e.t, e.Root(), [32]byte(root), "the re-sliced proof must be consistent, or the test shows nothing")
}

func TestDragonberryNoPairOfNeighborsProvesPresentKeyAbsent(t *testing.T) {
	tree := buildTree(t)
	neighbors := []*ics23.ExistenceProof{nil}
	for key, value := range tree.All() {
		require.NoError(t, tree.verifyEntry(lightclient.Entry{Key: key, Value: value}, tree.proveKey(key)))
		neighbors = append(neighbors, tree.proveKey(key).GetExist())
	}
	for index := range uint64(exampleKeyCount) {
		var acceptedCount uint64
		for _, left := range neighbors {
			for _, right := range neighbors {
				if tree.verifyAbsence(buildKey(index), left, right) == nil {
					acceptedCount++
				}
			}
		}
		require.Equal(t, 1-index%2, acceptedCount, "proofs of the absence of key %d", index)
	}
}

func TestDragonberryResliceOfLeafIsRejected(t *testing.T) {
	// The key ends with the bytes of a length-prefixed shorter key, which sorts after all others.
	realKey := protocol.BuildCommitmentKey(protocol.BatchID{BatchIndex: 0x01ff})
	forgedKey := []byte{0xff}
	tree := buildTree(t, realKey)
	proof := tree.proveKey(realKey)
	leftmost := proof.GetExist()
	leftmost.Key = forgedKey
	leftmost.Leaf.Prefix = slices.Concat([]byte{0, byte(len(realKey))}, realKey[:len(realKey)-2])
	tree.requireHashesToRoot(leftmost)

	require.ErrorIs(t, tree.verifyEntry(lightclient.Entry{Key: forgedKey, Value: leftmost.Value}, proof), lightclient.ErrInvalidProof)
	require.ErrorIs(t, tree.verifyAbsence(buildKey(1), nil, leftmost), lightclient.ErrInvalidProof)
}

func TestDragonberryResliceOfInnerNodeIsRejected(t *testing.T) {
	tree := buildTree(t)
	proof := tree.proveKey(buildKey(1))
	leftmost := proof.GetExist()
	// One step appends the right sibling without hashing, and the next hashes with no sibling.
	step := leftmost.Path[0]
	leftmost.Path = slices.Insert(leftmost.Path, 0, &ics23.InnerOp{Hash: ics23.HashOp_NO_HASH, Suffix: step.Suffix})
	step.Suffix = nil

	require.ErrorIs(t, tree.verifyEntry(lightclient.Entry{Key: buildKey(1), Value: leftmost.Value}, proof), lightclient.ErrInvalidProof)
	require.ErrorIs(t, tree.verifyAbsence(buildKey(3), leftmost, nil), lightclient.ErrInvalidProof)
}

func FuzzVerifyEntry(f *testing.F) {
	tree := buildTree(f)
	for index := range uint64(exampleKeyCount) {
		key := buildKey(index)
		value, _ := tree.Get(key)
		proof, err := tree.proveKey(key).Marshal()
		require.NoError(f, err)
		require.NoError(f, lightclient.VerifyEntry(tree.Root(), lightclient.Entry{Key: key, Value: value}, proof))
		f.Add(key, []byte(value), proof)
	}
	// An existence proof with the most empty steps that fit.
	f.Add([]byte{1}, []byte{1}, protocol.AppendBytes([]byte{0x0a}, slices.Repeat([]byte{0x22, 0}, 8000)))
	f.Fuzz(func(t *testing.T, key, value, proof []byte) {
		alloctest.RequireBounded(t, len(key)+len(proof), func() { _ = lightclient.VerifyEntry(tree.Root(), lightclient.Entry{Key: key}, proof) })
		actual, found := tree.Get(key)
		if lightclient.VerifyEntry(tree.Root(), lightclient.Entry{Key: key}, proof) == nil {
			require.False(t, found)
		}
		if lightclient.VerifyEntry(tree.Root(), lightclient.Entry{Key: key, Value: append([]byte{}, value...)}, proof) == nil {
			require.True(t, found)
			require.Equal(t, []byte(actual), value)
		}
	})
}
