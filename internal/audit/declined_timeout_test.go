package audit

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxTimeoutBlocks is protocol.MaxTimeout in the schedule of history.runAudit.
const maxTimeoutBlocks = 10

func TestRefundOfADeclinedVersion1PacketNeedsItsReceiptAndBoundedTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		isDelivered, isDue bool
		blockCount         uint64
	}{
		"at the timeout": {isDelivered: true, isDue: true, blockCount: maxTimeoutBlocks},
		"before it":      {isDelivered: true, blockCount: maxTimeoutBlocks - 1},
		"undelivered":    {blockCount: maxTimeoutBlocks},
	} {
		pair := ledgertest.NewPair(t, ledgertest.Options{Version: protocol.Version1, ValidatorCount: 1})
		pair.Kestrel.CommitTransactions(signTransfer(pair.Kestrel, 0, math.MaxUint64))
		pair.Upgrade()
		pair.Osprey.UpdateDenom("kestrel/ukes", func(denom *protocol.DenomParameters) { denom.Paused = true })
		if test.isDelivered {
			pair.Osprey.CommitRelays(pair.Osprey.FetchRelay(protocol.RelayKey{Kind: protocol.RelayReceiveBatch}, pair.Kestrel.Height()))
		}
		pair.Osprey.CommitEmptyBlocks(maxTimeoutBlocks)
		pair.Kestrel.CommitLatestHeader()

		recorded := recordHistory(t, pair)
		recorded.addToTip(kestrel, &protocol.BatchSettled{
			Batch:       listEvents[*protocol.BatchSent](recorded[kestrel]...)[0].Batch,
			ProofHeight: pair.Osprey.State().ActivationHeight() + test.blockCount,
			Refunded:    protocol.Bitmap{1},
		})
		supply := &getSummary(recorded.getTip(kestrel)).Supplies[0]
		*supply = protocol.DenomSupply{Denom: supply.Denom, Total: supply.Total}
		if violations := recorded.runAudit(t, [2]uint64{}).Violations; test.isDue {
			require.Empty(t, violations, name)
		} else {
			require.Contains(t, fmt.Sprint(violations), "below its timeout_height", name)
		}
	}
}
