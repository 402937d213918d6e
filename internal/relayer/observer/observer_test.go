package observer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestPollsAreShortOnlyAroundASlotOfTheSlowerLedger(t *testing.T) {
	genesisTime := time.Unix(1000, 0)
	fast := protocol.Schedule{GenesisTime: genesisTime, BlockInterval: 3 * time.Second}
	slow := protocol.Schedule{GenesisTime: genesisTime, BlockInterval: 18 * time.Second}
	for offset, expected := range map[time.Duration][2]time.Duration{22: {3, 12}, 31: {3, 3}, 34: {1, 1}, 37: {1, 1}, 40: {3, 12}, -500: {20, 20}} {
		now := genesisTime.Add(offset * time.Second)
		require.Equal(t, expected[0]*time.Second, getPollDuration(fast, slow, now), "fast ledger at %d s", offset)
		require.Equal(t, expected[1]*time.Second, getPollDuration(slow, fast, now), "slow ledger at %d s", offset)
	}
}

// FuzzReadListing reads each pair of input bytes as a page: one batch index, then the next position.
func FuzzReadListing(f *testing.F) {
	for _, seed := range [][]byte{{1, 2, 2, 5, 7}, {1, 2, 1}, {3, 3}, {0, 0}, {}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		getID := func(id protocol.BatchID) protocol.BatchID { return id }
		var listing plan.Listing[protocol.BatchID]
		var err error
		alloctest.RequireBounded(t, len(input), func() {
			input := input
			listing, err = readListing(protocol.BatchID{}, getID, func(*proofrelayv1.BatchPosition) (result page[protocol.BatchID], _ error) {
				if len(input) > 0 {
					result.entries = []protocol.BatchID{{BatchIndex: uint64(input[0])}}
				}
				if len(input) > 1 {
					result.end = decodeNext(&proofrelayv1.BatchPosition{BatchIndex: uint64(input[1])})
					input = input[2:]
				}
				return result, nil
			})
		})
		if err == nil {
			positions := append(slices.Clone(listing.Entries), listing.End)
			require.True(t, slices.IsSortedFunc(positions, plan.CompareIDs))
			require.Len(t, slices.Compact(positions), len(listing.Entries)+1)
			require.LessOrEqual(t, len(listing.Entries), maxPageCount)
		}
	})
}
