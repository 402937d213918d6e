package spec

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestFaultToleranceAssumesThatTheMostPowerfulValidatorsFail(t *testing.T) {
	for _, testCase := range []struct {
		powers                          []uint64
		toleratedFailures, forgingCount int
	}{
		{[]uint64{1}, 0, 1},
		{[]uint64{1, 1, 1}, 0, 3},
		{[]uint64{1, 1, 1, 1}, 1, 3},
		{[]uint64{1, 1, 1, 1, 1, 1, 1}, 2, 5},
		{[]uint64{3, 90, 3, 4}, 0, 1},
		{[]uint64{1, 1, 1, 1, 1, 1, 2}, 1, 5},
	} {
		var validators protocol.ValidatorSet
		for _, power := range testCase.powers {
			validators = append(validators, protocol.Validator{Power: power})
		}
		expected := LedgerSummary{
			LedgerID: "kestrel", ValidatorCount: len(validators), ToleratedFailures: testCase.toleratedFailures, ForgingCount: testCase.forgingCount,
		}
		require.Equal(t, expected, summarizeValidators("kestrel", validators), "powers %v", testCase.powers)
	}
}
