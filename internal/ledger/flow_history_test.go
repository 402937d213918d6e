package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestUsedQuotaCoversEveryIntervalWhateverIsRefunded(t *testing.T) {
	const windowBlocks = 5 * bucketsPerWindow
	rapid.Check(t, func(t *rapid.T) {
		var history flowHistory
		// These are by height. A refund sets its element of sent to zero.
		var sent, credited [windowBlocks / 2]int64
		for height := 1; height < len(sent); height++ {
			if refundedHeight := height - rapid.IntRange(1, 12).Draw(t, "refund age"); refundedHeight > 0 {
				history = history.removePacket(uint64(refundedHeight), protocol.NewAmount(uint64(sent[refundedHeight])))
				sent[refundedHeight] = 0
			}
			sent[height] = rapid.Int64Range(0, 100).Draw(t, "sent")
			credited[height] = rapid.Int64Range(0, 60).Draw(t, "credited")
			history = history.applyBlock(blockFlow{
				height: uint64(height), added: protocol.NewAmount(uint64(sent[height])), offset: protocol.NewAmount(uint64(credited[height])),
			}, protocol.NewAmount(1_000_000), windowBlocks)
			var netFlow int64
			for firstHeight := height; firstHeight > 0; firstHeight-- {
				netFlow += sent[firstHeight] - credited[firstHeight]
				require.GreaterOrEqual(t, history.sum.Float64(), float64(netFlow))
			}
		}
	})
}
