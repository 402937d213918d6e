package bank_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/protocol"
)

// The addresses share few two-byte prefixes, so leaves split and merge across both directory levels.
func TestLookupsFollowLeavesAcrossDirectoryLevels(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	keys := make([]bank.Key, 400)
	for index := range keys {
		keys[index].Address = protocol.Address{byte(random.IntN(2)), byte(random.IntN(256)) & 0x81, byte(index), byte(index >> 8)}
	}
	state, _ := bank.NewBuilder(1).Build()
	expected := make([]protocol.Amount, len(keys))
	actual := make([]protocol.Amount, len(keys))
	for step := range 2 * len(keys) {
		index := step % len(keys)
		editor := state.Edit()
		if step < len(keys) {
			expected[index] = protocol.NewAmount(uint64(1 + index))
			editor.Credit(keys[index], expected[index])
		} else {
			require.True(t, editor.Debit(keys[index], expected[index]))
			expected[index] = protocol.Amount{}
		}
		state = editor.Commit()
		for index, key := range keys {
			actual[index] = state.GetBalance(key)
		}
		require.Equal(t, expected, actual, "step %d", step)
	}
}
