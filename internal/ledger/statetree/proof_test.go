package statetree_test

import (
	"testing"

	ics23 "github.com/cosmos/ics23/go"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/proofrelay/proofrelay/internal/ledger/statetree"
)

func TestEveryKeyProvesEitherPresentOrAbsent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := rapid.MapOfN(keyGenerator, valueGenerator, 1, -1).Draw(t, "model")
		tree := buildTree(model)
		root := tree.Root()
		for _, key := range rapid.SliceOfN(keyGenerator, 20, 20).Draw(t, "keys") {
			proof, err := tree.Prove([]byte(key))
			require.NoError(t, err)
			value, present := model[key]
			require.Equal(t, present, ics23.VerifyMembership(ics23.TendermintSpec, root[:], proof, []byte(key), []byte(value)))
			require.Equal(t, !present, ics23.VerifyNonMembership(ics23.TendermintSpec, root[:], proof, []byte(key)))
		}
	})
}

func TestNoPairOfMembershipProofsShowsAPresentKeyAbsent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tree := buildTree(rapid.MapOfN(keyGenerator, valueGenerator, 1, 6).Draw(t, "model"))
		root := tree.Root()
		neighbors := []*ics23.ExistenceProof{nil}
		for key := range tree.All() {
			proof, err := tree.Prove(key)
			require.NoError(t, err)
			neighbors = append(neighbors, proof.GetExist())
		}
		for key := range tree.All() {
			for _, left := range neighbors {
				for _, right := range neighbors {
					forged := &ics23.NonExistenceProof{Key: key, Left: left, Right: right}
					require.Error(t, forged.Verify(ics23.TendermintSpec, root[:], key))
				}
			}
		}
	})
}

func TestEmptyTreeHasNoProofs(t *testing.T) {
	_, err := byteTree{}.Prove([]byte{1})
	require.ErrorIs(t, err, statetree.ErrEmptyTree)
}
