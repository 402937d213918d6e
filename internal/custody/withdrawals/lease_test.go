package withdrawals

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLatestTermIsFoundWithFewLookups(t *testing.T) {
	for _, latestNumber := range []uint64{0, 1, 2, 3, 7, 8, 100, 1_000_000} {
		for _, knownNumber := range []uint64{0, latestNumber / 2, latestNumber} {
			var lookupCount, lastUnusedHeight uint64
			latest, err := findLatestTerm(term{number: knownNumber}, func(number uint64) (*term, uint64, error) {
				if lookupCount++; number <= latestNumber {
					return &term{number: number}, 0, nil
				} else if number == latestNumber+1 {
					lastUnusedHeight = lookupCount
				}
				return nil, lookupCount, nil
			})
			require.NoError(t, err)
			require.Equal(t, &term{number: latestNumber, unusedHeight: lastUnusedHeight}, latest)
			require.LessOrEqual(t, lookupCount, min(latestNumber-knownNumber+2, 42))
		}
	}
}

// The second term has a short validity, and the third follows it before the first term's payments have expired.
func TestNoTermStartsBeforeEarlierPaymentsExpire(t *testing.T) {
	const secondHeight = 101
	first := &term{validityBlocks: 50, unusedHeight: secondHeight - 1}
	second := &term{validityBlocks: 2, startHeight: secondHeight + first.countWaitBlocks()}
	require.True(t, first.covers(second.startHeight))
	require.False(t, first.covers(second.startHeight+1))
	for thirdHeight := uint64(secondHeight + 1); thirdHeight < 200; thirdHeight++ {
		second.unusedHeight = thirdHeight - 1
		startHeight := thirdHeight + second.countWaitBlocks()
		require.False(t, first.covers(startHeight+1) || second.covers(startHeight+1), thirdHeight)
	}
}
