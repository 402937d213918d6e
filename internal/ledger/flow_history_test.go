package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestUsedQuotaCoversEveryIntervalWhateverIsRefunded(t *testing.T) {
	const windowBlocks = 5 * bucketsPerWindow
	rapid.Check(t, func(t *rapid.T) {
		var history flowHistory
		changeHeight := rapid.IntRange(1, windowBlocks).Draw(t, "height of the window change")
		windows := [2]uint64{windowBlocks, rapid.Uint64Range(windowBlocks/2, 20*windowBlocks).Draw(t, "new window")}
		// These are by height. A refund sets its element of sent to zero.
		var sent, credited [windowBlocks / 2]int64
		for height := 1; height < len(sent); height++ {
			if refundedHeight := height - rapid.IntRange(1, 12).Draw(t, "refund age"); refundedHeight > 0 {
				history = history.removePackets(uint64(refundedHeight), slices.Values([]protocol.Amount{protocol.NewAmount(uint64(sent[refundedHeight]))}))
				sent[refundedHeight] = 0
			}
			sent[height] = rapid.Int64Range(0, 100).Draw(t, "sent")
			credited[height] = rapid.Int64Range(0, 60).Draw(t, "credited")
			history = history.applyBlock(blockFlow{
				height: uint64(height), added: protocol.NewAmount(uint64(sent[height])), offset: protocol.NewAmount(uint64(credited[height])),
			}, protocol.NewAmount(1_000_000), windows[min(height/changeHeight, 1)])
			var netFlow int64
			for firstHeight := height; firstHeight > 0; firstHeight-- {
				netFlow += sent[firstHeight] - credited[firstHeight]
				require.GreaterOrEqual(t, history.sum.Float64(), float64(netFlow))
			}
		}
	})
}

func TestRefundOfAnOffsetPacketReturnsNoQuotaAfterTheWindowGrows(t *testing.T) {
	limit, amount := protocol.NewAmount(1000), protocol.NewAmount(990)
	var history flowHistory
	history = history.applyBlock(blockFlow{height: 1, added: protocol.NewAmount(5)}, limit, 48)
	history = history.applyBlock(blockFlow{height: 10, added: amount}, limit, 48)
	history = history.applyBlock(blockFlow{height: 11, offset: amount}, limit, 48)
	history = history.applyBlock(blockFlow{height: 12, offset: protocol.NewAmount(1)}, limit, 4800)
	history = history.applyBlock(blockFlow{height: 20, added: amount}, limit, 4800)
	require.Equal(t, protocol.NewAmount(994), history.removePackets(10, slices.Values([]protocol.Amount{amount})).sum)
}
