package audit

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestEarlyRefundOfAVersion1PacketNeedsItsReceipt(t *testing.T) {
	for _, isDelivered := range []bool{true, false} {
		pair := ledgertest.NewPair(t, ledgertest.Options{Version: protocol.Version1, ValidatorCount: 1})
		pair.Kestrel.CommitTransactions(signTransfer(pair.Kestrel, 0, math.MaxUint64))
		pair.Upgrade()
		pair.Osprey.UpdateDenom("kestrel/ukes", func(denom *protocol.DenomParameters) { denom.Paused = true })
		if isDelivered {
			pair.Osprey.CommitRelays(pair.Osprey.FetchRelay(protocol.RelayKey{Kind: protocol.RelayReceiveBatch}, pair.Kestrel.Height()))
		}
		pair.Kestrel.CommitLatestHeader()

		recorded := recordHistory(t, pair)
		recorded.addToTip(kestrel, &protocol.BatchSettled{
			Batch:       listEvents[*protocol.BatchSent](recorded[kestrel]...)[0].Batch,
			ProofHeight: pair.Osprey.Height(),
			Refunded:    protocol.Bitmap{1},
		})
		supply := &getSummary(recorded.getTip(kestrel)).Supplies[0]
		*supply = protocol.DenomSupply{Denom: supply.Denom, Total: supply.Total}
		if report := recorded.runAudit(t, [2]uint64{}); isDelivered {
			require.Empty(t, report.Violations)
			require.Equal(t, 1, report.Ledgers[kestrel].UncheckedPackets)
		} else {
			require.Contains(t, fmt.Sprint(report.Violations), "below its timeout_height")
		}
	}
}
